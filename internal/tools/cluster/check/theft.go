package check

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// honestWrites maps a base name, which is unique and has one honest writer, to the puts that may have saved it, in order.
type honestWrites map[string][]*history.Action

// checkTheft requires that a conflict reports each difference from the honest writes between the two reverts, that
// there is no difference at the end, and that exactly the honest devices are members.
func (g *actionGroup) checkTheft() {
	writes := honestWrites{}
	for _, action := range g.actions {
		if action.Kind == history.ActionPut && mayHaveRun(action) {
			writes[path.Base(action.Path)] = append(writes[path.Base(action.Path)], action)
		}
	}
	for _, inspection := range g.listSuccessful(history.ActionInspect) {
		for _, difference := range g.listDifferences(writes, inspection) {
			if !slices.ContainsFunc(inspection.ConflictPaths, difference.isReportedBy) {
				g.rejectAction(Theft, inspection, difference.problem+", and reports no conflict for it")
			}
		}
	}
	if g.checkEqualResults() && len(g.results) > 0 {
		result := g.results[slices.Min(slices.Collect(maps.Keys(g.results)))]
		for _, difference := range g.listDifferences(writes, result) {
			g.rejectAction(difference.promise, result, difference.problem)
		}
	}
	expected := slices.Sorted(slices.Values(g.keepers))
	for _, listing := range g.listSuccessful(history.ActionListMembers) {
		if !slices.Equal(expected, listing.Devices) {
			g.rejectAction(Theft, listing, fmt.Sprintf("has the members %d, expected %d", listing.Devices, expected))
		}
	}
}

// theftDifference is one way in which a listing differs from the honest writes.
type theftDifference struct {
	promise Promise
	problem string
	// paths are where the entry should be and where it is.
	paths []string
}

// getRealName returns the base name without the marker of a conflict copy.
func getRealName(entryPath string) string {
	name, _, _ := strings.Cut(path.Base(entryPath), ".conflict-")
	return name
}

func isBelow(entryPath, directory string) bool { return strings.HasPrefix(entryPath, directory+"/") }

// isReportedBy accepts the entry under any directory, because a deleted file is reported where the thief had moved it.
func (d theftDifference) isReportedBy(conflictPath string) bool {
	return slices.ContainsFunc(d.paths, func(entryPath string) bool {
		return getRealName(entryPath) == getRealName(conflictPath) || isBelow(entryPath, conflictPath)
	})
}

func (g *actionGroup) listDifferences(writes honestWrites, listing *history.Action) (differences []theftDifference) {
	addDifference := func(promise Promise, problem string, paths ...string) {
		differences = append(differences, theftDifference{promise, problem, paths})
	}
	filesByName := map[string][]string{}
	for filePath := range listing.Files {
		filesByName[getRealName(filePath)] = append(filesByName[getRealName(filePath)], filePath)
	}
	for name, puts := range writes {
		if put := g.findLostWrite(puts, filesByName[name], listing); put != nil {
			// Content that is still being fetched is no loss yet.
			promise := Theft
			if slices.ContainsFunc(filesByName[name], func(filePath string) bool { return listing.Files[filePath] == "" }) {
				if promise = Convergence; listing.Kind == history.ActionInspect {
					continue
				}
			}
			addDifference(promise, "lacks the file of "+g.describeAction(put), append(filesByName[name], put.Path)...)
		}
	}
	for entryPath, tags := range listing.Tags {
		hash, isFile := listing.Files[entryPath]
		puts := writes[getRealName(entryPath)]
		index := slices.IndexFunc(puts, func(put *history.Action) bool { return put.SHA256 == hash })
		switch {
		case !isFile:
			if !slices.ContainsFunc(slices.Collect(maps.Keys(listing.Files)), func(filePath string) bool { return isBelow(filePath, entryPath) }) &&
				!slices.ContainsFunc(g.actions, func(put *history.Action) bool { return put.Kind == history.ActionPut && isBelow(put.Path, entryPath) }) {
				addDifference(Theft, fmt.Sprintf("has the empty directory %q, which no honest device created", entryPath), entryPath)
			}
		case hash == "" && len(puts) > 0:
			if listing.Kind != history.ActionInspect {
				addDifference(Convergence, fmt.Sprintf("has the incomplete file %q", entryPath))
			}
		case index < 0:
			addDifference(Theft, fmt.Sprintf("has %q with SHA-256 %.12q, which no honest device saved there", entryPath, hash), entryPath)
		default:
			// A put on a path from which the thief had removed the original creates a file without tags.
			if expected := puts[0].Tags[puts[0].Path]; !slices.Equal(expected, tags) && (index == 0 || len(tags) > 0) {
				addDifference(Theft, fmt.Sprintf("has %q with the tags %q, expected %q", entryPath, tags, expected), entryPath)
			}
		}
	}
	return differences
}

// findLostWrite returns the last acknowledged one of puts, unless one of files has its bytes or those of a later one.
// A put of the setup must be in its directory. A later one may have gone to a file or directory that the thief had
// created, and which stays where the thief moved it.
func (g *actionGroup) findLostWrite(puts []*history.Action, files []string, listing *history.Action) *history.Action {
	for _, put := range slices.Backward(puts) {
		if slices.ContainsFunc(files, func(filePath string) bool {
			return listing.Files[filePath] == put.SHA256 && (put.Start >= g.loadStart || path.Dir(filePath) == path.Dir(put.Path))
		}) {
			return nil
		}
		if put.Outcome == history.OutcomeOK {
			return put
		}
	}
	return nil
}

package check

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// orphanReason is part of the problem that a folder reports for a file whose claim is lost.
const orphanReason = "its version is not in the store"

// substituteFormat starts the problem that a folder reports for a file that has another name on its disk.
const substituteFormat = "is called %q here"

const missingContentReason = "waiting for its content"

// checkFolders judges the synced folders of one project. Every created file has its own content, and a
// folder keeps its files when its peer's disk is wiped or restored.
func (g *actionGroup) checkFolders() {
	creations, removals := map[string]*history.Action{}, map[string][]*history.Action{}
	for _, creation := range g.listSuccessful(history.ActionCreateLocal) {
		creations[creation.SHA256] = creation
	}
	for _, removal := range g.listSuccessful(history.ActionRemoveLocal) {
		if removals[removal.SHA256] = append(removals[removal.SHA256], removal); creations[removal.SHA256] == nil {
			g.rejectAction(Integrity, removal, fmt.Sprintf("found bytes with SHA-256 %.12s, which nobody had saved", removal.SHA256))
		}
	}
	for _, scan := range g.actions {
		for filePath, hash := range scan.Files {
			if creations[hash] == nil {
				g.rejectAction(Integrity, scan, fmt.Sprintf("found %q with SHA-256 %.12s, which nobody had saved", filePath, hash))
			}
		}
	}
	finalHashes := g.checkEqualFolders()
	for hash, creation := range creations {
		if !finalHashes[hash] && len(removals[hash]) == 0 {
			g.rejectAction(Folders, creation, "saved bytes that are in no folder at the end, although nobody removed them")
		}
		for _, removal := range removals[hash] {
			if finalHashes[hash] && !g.isContended(creation, removal) && g.mustPublish(creation, removal) && !g.mayBeAddedAgain(creation) && !g.hasRenamedDuplicate(removal) {
				g.rejectAction(Folders, removal, "removed a file that is back at the end")
			}
		}
	}
}

// mustPublish is false if the peer of removal may have no record of the file, because its disk was restored, or if it is down at the end.
// Without a record it cannot tell a removed file from one that it has yet to write.
func (g *actionGroup) mustPublish(creation, removal *history.Action) bool {
	return g.hasRecorded(removal.Peer, creation, removal.Start) || !g.faults.finalState.IsDown(removal.Peer) &&
		!slices.ContainsFunc(g.faults.peerFaults[removal.Peer], func(fault *history.Fault) bool {
			return fault.Operation == schedule.RestoreDisk && fault.End >= creation.Start
		})
}

// hasRecorded reports whether peer had synced a file by deadline, on the disk that it ends with.
func (g *actionGroup) hasRecorded(peer int, creation *history.Action, deadline history.Time) bool {
	return slices.ContainsFunc(g.listSuccessful(history.ActionConfirmLocal), func(proof *history.Action) bool {
		return proof.Peer == peer && proof.Files[creation.Path] == creation.SHA256 && proof.End <= deadline && g.survivesFrom(peer, proof.Start)
	})
}

// isReportedOrphan reports a file whose claim may have been lost with the disks of this peer and of
// another keeper, and that no remaining disk had synced. The peer may neither delete nor publish such a file, and must report it.
func (g *actionGroup) isReportedOrphan(result *history.Action, filePath string) bool {
	creationIndex := slices.IndexFunc(g.actions, func(action *history.Action) bool {
		return action.Kind == history.ActionCreateLocal && action.SHA256 == result.Files[filePath]
	})
	hasLostDisk := func(peer int) bool {
		return creationIndex >= 0 && g.hasLostDisk(peer, g.actions[creationIndex].Start, result.End)
	}
	return hasLostDisk(result.Peer) && slices.ContainsFunc(g.keepers, func(other int) bool { return other != result.Peer && hasLostDisk(other) }) &&
		!slices.ContainsFunc(g.keepers, func(other int) bool { return g.hasRecorded(other, g.actions[creationIndex], result.End) }) &&
		slices.ContainsFunc(result.Problems, func(problem apitype.FolderProblem) bool {
			return problem.Path == filePath && strings.Contains(problem.Reason, orphanReason)
		})
}

// parseSubstitutePath returns the path on the disk of the file that problem reports under a substitute name.
func parseSubstitutePath(problem apitype.FolderProblem) (substitutePath string, hasSubstitute bool) {
	var name string
	_, err := fmt.Sscanf(problem.Reason, substituteFormat, &name)
	return path.Join(path.Dir(problem.Path), name), err == nil
}

// resolveSubstitutes returns result without each reported orphan whose path the project has given to another
// file. That file, which the folder reports under a substitute name, is listed at the path instead.
func (g *actionGroup) resolveSubstitutes(result *history.Action) *history.Action {
	resolved := *result
	resolved.Files, resolved.Problems = maps.Clone(result.Files), slices.Clone(result.Problems)
	for _, problem := range result.Problems {
		substitutePath, hasSubstitute := parseSubstitutePath(problem)
		if !hasSubstitute || !g.isReportedOrphan(result, problem.Path) {
			continue
		}
		resolved.Files[problem.Path] = result.Files[substitutePath]
		delete(resolved.Files, substitutePath)
		resolved.Problems = slices.DeleteFunc(resolved.Problems, func(other apitype.FolderProblem) bool {
			return other.Path == problem.Path && strings.Contains(other.Reason, orphanReason)
		})
	}
	return &resolved
}

// listLostContents returns the creations whose claim may have outlived their content: they are not
// in finalHashes, and each peer whose folder had one lost its disk after its creation.
func (g *actionGroup) listLostContents(finalHashes map[string]bool) (lostCreations []*history.Action) {
	for _, creation := range g.listSuccessful(history.ActionCreateLocal) {
		hasCopy := finalHashes[creation.SHA256] || slices.ContainsFunc(g.actions, func(action *history.Action) bool {
			return g.survivesFrom(action.Peer, creation.Start) && (action.SHA256 == creation.SHA256 || containsHash(action, creation.SHA256))
		})
		if !hasCopy {
			lostCreations = append(lostCreations, creation)
		}
	}
	return lostCreations
}

func containsHash(scan *history.Action, hash string) bool {
	return slices.Contains(slices.Collect(maps.Values(scan.Files)), hash)
}

// hasUnreplicatedFile reports whether a folder ends with bytes at filePath that nobody removed and that
// another folder has under no name. The loss of a concurrent version does not excuse that.
func (g *actionGroup) hasUnreplicatedFile(filePath string) bool {
	results, removals := slices.Collect(maps.Values(g.results)), g.listSuccessful(history.ActionRemoveLocal)
	return slices.ContainsFunc(results, func(result *history.Action) bool {
		hash := result.Files[filePath]
		return hash != "" && !g.isReportedOrphan(result, filePath) &&
			!slices.ContainsFunc(removals, func(removal *history.Action) bool { return removal.SHA256 == hash }) &&
			slices.ContainsFunc(results, func(other *history.Action) bool { return !containsHash(other, hash) })
	})
}

// findRelatedPaths returns filePath and the paths that equal contents connect with it, transitively.
// Each content is created once, so it identifies a renamed file.
func (g *actionGroup) findRelatedPaths(filePath string) map[string]bool {
	paths, hashes := map[string]bool{filePath: true}, map[string]bool{}
	addFile := func(otherPath, hash string) {
		if hash != "" && (paths[otherPath] || hashes[hash]) {
			paths[otherPath], hashes[hash] = true, true
		}
	}
	for previousCount := 0; previousCount < len(paths)+len(hashes); {
		previousCount = len(paths) + len(hashes)
		for _, action := range g.actions {
			addFile(action.Path, action.SHA256)
			for otherPath, hash := range action.Files {
				addFile(otherPath, hash)
			}
		}
	}
	return paths
}

// isAwaitedEverywhere reports whether every folder says that it lacks the content of filePath,
// or keeps a reported orphan there, and no store has that content.
func (g *actionGroup) isAwaitedEverywhere(filePath string) bool {
	for _, result := range g.results {
		isReported := slices.Contains(result.Problems, apitype.FolderProblem{Path: filePath, Reason: missingContentReason}) || g.isReportedOrphan(result, filePath)
		if !isReported || slices.Contains(result.StoredPaths, filePath) {
			return false
		}
	}
	return true
}

// isContended reports whether a concurrent change can undo removal: a rename of the file, or the resolution of its conflict with
// another file at one of its paths. A change by the peer of removal is concurrent only if that peer lost its disk.
func (g *actionGroup) isContended(creation, removal *history.Action) bool {
	isRelated := g.findRelatedPaths(creation.Path)
	hasOtherFile := slices.ContainsFunc(g.listSuccessful(history.ActionCreateLocal), func(other *history.Action) bool { return other != creation && isRelated[other.Path] })
	return slices.ContainsFunc(g.actions, func(change *history.Action) bool {
		isRename := change.Kind == history.ActionRenameLocal && (containsHash(change, creation.SHA256) || hasOtherFile && isRelated[change.Path])
		isResolution := change.Kind == history.ActionRemoveLocal && change.SHA256 != creation.SHA256 && hasOtherFile && isRelated[change.Path]
		if change.Outcome != history.OutcomeOK || !isRename && !isResolution {
			return false
		}
		return !g.survivesFrom(change.Peer, min(change.Start, creation.Start)) || change.Peer != removal.Peer && !g.hasSyncedChange(change, creation.Start)
	})
}

// hasRenamedDuplicate reports whether the peer of removal had renamed a conflict copy with the same bytes, which no folder has twice or at the removed path.
// A folder has a version under both names until the content of the other side arrives.
func (g *actionGroup) hasRenamedDuplicate(removal *history.Action) bool {
	for _, result := range g.results {
		fileCount := 0
		for filePath, hash := range result.Files {
			if hash != removal.SHA256 {
				continue
			}
			if fileCount++; fileCount > 1 || filePath == removal.Path || strings.HasPrefix(filePath, removal.Path+".conflict-") {
				return false
			}
		}
	}
	renames := g.listSuccessful(history.ActionRenameLocal)
	return slices.ContainsFunc(renames, func(rename *history.Action) bool {
		return rename.Peer == removal.Peer && rename.End <= removal.Start && rename.Files[rename.Path] == removal.SHA256 &&
			strings.HasPrefix(rename.Path, removal.Path+".conflict-")
	}) && !slices.ContainsFunc(renames, func(rename *history.Action) bool { return rename.Files[removal.Path] == removal.SHA256 })
}

// hasSyncedChange reports whether the peer of change called its folder synced after it and by deadline.
func (g *actionGroup) hasSyncedChange(change *history.Action, deadline history.Time) bool {
	return slices.ContainsFunc(g.listSuccessful(history.ActionConfirmLocal), func(proof *history.Action) bool {
		return proof.Peer == change.Peer && proof.Start >= change.End && proof.End <= deadline
	})
}

// checkEqualFolders returns the SHA-256 of every file that any folder has at the end.
func (g *actionGroup) checkEqualFolders() map[string]bool {
	union, hashes := map[string]string{}, map[string]bool{}
	var results []*history.Action
	for _, peer := range slices.Sorted(maps.Keys(g.results)) {
		for _, hash := range g.results[peer].Files {
			hashes[hash] = true
		}
		result := g.resolveSubstitutes(g.results[peer])
		results = append(results, result)
		for filePath, hash := range result.Files {
			if !g.isReportedOrphan(result, filePath) {
				union[filePath] = hash
			}
		}
	}
	lostCreations := g.listLostContents(hashes)
	for _, filePath := range slices.Sorted(maps.Keys(union)) {
		if !g.isAwaitedEverywhere(filePath) || g.hasUnreplicatedFile(filePath) {
			continue
		}
		isRelated := g.findRelatedPaths(filePath)
		if index := slices.IndexFunc(lostCreations, func(creation *history.Action) bool { return isRelated[creation.Path] }); index >= 0 {
			delete(union, filePath) // Each folder keeps the file that it had before the incomplete version.
			lostCreations = slices.Delete(lostCreations, index, index+1)
		}
	}
	for _, result := range results {
		for filePath, expected := range union {
			if actual := result.Files[filePath]; actual != expected && (actual == "" || !g.isReportedOrphan(result, filePath)) {
				g.rejectAction(Convergence, result, fmt.Sprintf("has %q with SHA-256 %.12q, and another folder with %.12q", filePath, actual, expected))
			}
		}
	}
	return hashes
}

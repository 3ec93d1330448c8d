package check

import (
	"cmp"
	"iter"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// derivedPattern matches what a peer inserts into the name of a conflict copy, orphan or cycle cycle root.
var derivedPattern = regexp.MustCompile(`\.conflict-[0-9a-f]{12}`)

// pathIndex finds the requests of a project by normalized path. Each list is ordered by Start.
type pathIndex struct {
	// requests has a key for each path or destination that a request names or lists, and the requests with that path.
	requests map[string][]*view
	// changes has the puts, deletes and moves, a move under both of its paths.
	changes map[string][]*view
	// creators has the writes that may have created a permanode of a directory.
	creators map[string][]*view
	// realNames has the name that each conflict copy is a version of.
	realNames map[*apitype.Entry]string
	// finalTrees has the result of the audit on each peer.
	finalTrees map[int]*finalTree
	// derivedTopNames has the top-level names of the writes to derived names, each of which can change a version of
	// another path below that name. It has "" for a derived top-level name, which can stand for any path.
	derivedTopNames map[string]bool
}

// finalTree is the union of the audit's listings on one peer.
type finalTree struct {
	root      *view
	files     []*apitype.Entry // ordered by Ref
	isPartial bool
}

func (t *finalTree) lacksRef(ref string) bool {
	_, isListed := slices.BinarySearchFunc(t.files, ref, func(entry *apitype.Entry, ref string) int { return cmp.Compare(entry.Ref, ref) })
	return !isListed && !t.isPartial
}

func normalizePath(path string) string {
	return strings.Join(strings.FieldsFunc(norm.NFC.String(path), func(r rune) bool { return r == '/' }), "/")
}

// isWithin reports whether path is ancestor or lies below it.
func isWithin(path, ancestor string) bool {
	rest, ok := strings.CutPrefix(path, ancestor)
	return ok && (ancestor == "" || rest == "" || rest[0] == '/')
}

// listAncestors yields each proper ancestor of path, the root first, with the name of its child on the way to path.
func listAncestors(path string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		offset := 0
		for name := range strings.SplitSeq(path, "/") {
			if name == "" || !yield(path[:max(0, offset-1)], name) {
				return
			}
			offset += len(name) + 1
		}
	}
}

// getTarget returns the path at which a write adds an entry to its project, or "".
func (v *view) getTarget() string {
	switch {
	case v.Operation.HasContent():
		return v.path
	case v.Operation == schedule.Move && !v.isExport():
		return v.destination
	}
	return ""
}

func (p *project) indexPaths() {
	p.paths = pathIndex{
		requests: map[string][]*view{}, changes: map[string][]*view{}, creators: map[string][]*view{},
		realNames: map[*apitype.Entry]string{}, finalTrees: map[int]*finalTree{}, derivedTopNames: map[string]bool{},
	}
	for _, v := range p.views {
		p.paths.requests[v.path] = append(p.paths.requests[v.path], v)
		p.paths.addListing(v)
	}
	for _, write := range p.writes {
		p.paths.addChange(write)
	}
	for _, write := range p.writes {
		for directory := range listAncestors(write.getTarget()) {
			if directory != "" && !p.paths.hasDirectory(write, directory) {
				p.paths.creators[directory] = append(p.paths.creators[directory], write)
			}
		}
	}
	for _, tree := range p.paths.finalTrees {
		slices.SortFunc(tree.files, func(a, b *apitype.Entry) int { return cmp.Compare(a.Ref, b.Ref) })
	}
}

func (x *pathIndex) addChange(write *view) {
	for _, path := range []string{write.path, write.destination} {
		if name := getTopName(path); derivedPattern.MatchString(name) {
			x.derivedTopNames[""] = true
		} else if derivedPattern.MatchString(path) {
			x.derivedTopNames[name] = true
		}
	}
	if write.Operation == schedule.Tag || write.Operation == schedule.Untag {
		return
	}
	x.changes[write.path] = append(x.changes[write.path], write)
	if target := write.getTarget(); target != "" && target != write.path {
		x.changes[target] = append(x.changes[target], write)
		x.addPath(target)
	}
}

// hasDerivedTarget reports a write to a derived name that can have changed a version of path.
func (x *pathIndex) hasDerivedTarget(path string) bool {
	return x.derivedTopNames[""] || x.derivedTopNames[getTopName(path)]
}

func (x *pathIndex) addPath(path string) {
	if _, ok := x.requests[path]; !ok {
		x.requests[path] = nil
	}
}

func (x *pathIndex) addListing(v *view) {
	for _, child := range v.Children {
		if child.Conflict && x.realNames[child] == "" {
			x.realNames[child] = derivedPattern.ReplaceAllString(child.Name, "")
		}
		if !child.Conflict {
			x.addPath(strings.TrimPrefix(v.path+"/"+child.Name, "/"))
		}
	}
	compareNames := func(a, b *apitype.Entry) int { return cmp.Compare(x.getRealName(a), x.getRealName(b)) }
	if v.children = v.Children; !slices.IsSortedFunc(v.children, compareNames) {
		v.children = slices.SortedStableFunc(slices.Values(v.Children), compareNames)
	}
	if v.Phase != history.PhaseAudit || v.ReadKind != history.ReadEntry {
		return
	}
	if v.path == "" {
		x.finalTrees[v.Peer] = &finalTree{root: v}
	}
	if tree := x.finalTrees[v.Peer]; tree != nil {
		tree.files, tree.isPartial = slices.AppendSeq(tree.files, v.listFiles()), tree.isPartial || v.Entry == nil
	}
}

func (x *pathIndex) getRealName(entry *apitype.Entry) string {
	if entry.Conflict {
		return x.realNames[entry]
	}
	return entry.Name
}

// listChanges returns the puts, deletes and moves of path and of its ancestors.
func (x *pathIndex) listChanges(path string) []*view { return collectAlongPath(x.changes, path) }

func collectAlongPath(index map[string][]*view, path string) []*view {
	result := slices.Clone(index[path])
	for ancestor := range listAncestors(path) {
		result = append(result, index[ancestor]...)
	}
	return sortWrites(result)
}

// hasDirectory reports whether the author of write certainly listed directory already.
func (x *pathIndex) hasDirectory(write *view, directory string) bool {
	if slices.ContainsFunc(x.listChanges(directory), write.mayHave) {
		return false
	}
	creators := x.creators[directory]
	index := slices.IndexFunc(creators, write.mustHave)
	return index >= 0 && write.includes(creators[index], sortWrites(append(collectAlongPath(x.creators, directory), x.listChanges(directory)...)))
}

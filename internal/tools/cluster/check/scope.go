package check

import (
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// maxAliasCount bounds the paths that moves connect with one path. Moves of directories into each other connect infinitely many.
const maxAliasCount = 128

// scope is one path with all writes that can change what is listed under it.
type scope struct {
	*project
	path string
	// aliases are the paths, this one included, that moves in either direction connect with it. A peer
	// that has an edit but not the preceding move lists the edit under the old path.
	aliases []string
	// changes are the puts, deletes and moves of the aliases and their ancestors. puts has those of
	// the aliases, removals the deletes and moves, and moves only the moves within the project.
	changes, puts, removals, moves []*view
	// creators may have created a directory at an alias or above one.
	creators []*view
	// related is the union of changes and creators.
	related []*view
	// replacedRefs is the result of inferReplacedRefs.
	replacedRefs map[*view]string
	// mayBeDirectory and mayHaveFileAncestor report uses of an alias as a directory, and of an ancestor as a file.
	mayBeDirectory, mayHaveFileAncestor bool
}

// findScope returns nil for a path whose writes cannot be enumerated.
func (p *project) findScope(path string) *scope {
	if derivedPattern.MatchString(path) {
		return nil
	}
	s := &scope{project: p, path: path, aliases: p.listAliases(path, nil), mayBeDirectory: path == ""}
	for _, alias := range s.aliases {
		isImported := slices.ContainsFunc(p.imports, func(move *view) bool { return getTopName(move.destination) == getTopName(alias) })
		if isImported || p.paths.hasDerivedTarget(alias) || len(s.aliases) > maxAliasCount {
			return nil
		}
		s.changes = append(s.changes, p.paths.listChanges(alias)...)
		s.creators = append(s.creators, collectAlongPath(p.paths.creators, alias)...)
		s.mayBeDirectory = s.mayBeDirectory || len(p.paths.creators[alias]) > 0
	}
	s.changes, s.creators = sortWrites(s.changes), sortWrites(s.creators)
	s.related = sortWrites(slices.Concat(s.changes, s.creators))
	for _, change := range s.changes {
		switch {
		case !change.Operation.HasContent():
			s.removals = append(s.removals, change)
		case slices.Contains(s.aliases, change.path):
			s.puts = append(s.puts, change)
		default:
			s.mayHaveFileAncestor = true
		}
	}
	s.moves = filterViews(s.removals, func(change *view) bool { return change.getTarget() != "" })
	return s
}

func getTopName(path string) string {
	name, _, _ := strings.Cut(path, "/")
	return name
}

// listAliases follows all moves but ignored, and stops once it has more than maxAliasCount paths.
func (p *project) listAliases(path string, ignored *view) []string {
	aliases := []string{path}
	for index := 0; index < len(aliases) && len(aliases) <= maxAliasCount; index++ {
		current := aliases[index]
		for _, move := range p.paths.listChanges(current) {
			if move == ignored || move.Operation != schedule.Move || move.isExport() {
				continue
			}
			for _, ends := range [][2]string{{move.path, move.destination}, {move.destination, move.path}} {
				if alias := ends[1] + strings.TrimPrefix(current, ends[0]); isWithin(current, ends[0]) && !slices.Contains(aliases, alias) {
					aliases = append(aliases, alias)
				}
			}
		}
	}
	return aliases
}

// locatesWrite reports whether v has write, and has its permanode at the path where its author had it.
// Claims arrive in any order, so v also needs the claims that gave the permanode and its ancestors
// their locations. fileCreators are the writes that may have created the permanode.
func (s *scope) locatesWrite(v, write *view, fileCreators []*view) bool {
	switch {
	case !v.mustHave(write) || !v.agreesWith(write, s.moves):
		return false
	case v.disk.evidence[write.writeIndex].heldWithPast.isBy(v.Start):
		return true
	case len(s.moves) > 0:
		return v.includes(write, s.related)
	}
	return v.includes(write, s.creators) && v.includes(write, fileCreators)
}

package check

import (
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// checkMoves requires the destination of a move to exist for a peer that has exactly the writes that the mover had.
func (s *scope) checkMoves() {
	moves := filterViews(s.moves, func(move *view) bool { return move.hasClaim && move.destination == s.path })
	if len(moves) == 0 {
		return
	}
	// A deleted directory is listed only while it has a descendant, so writes below it count too.
	related := sortWrites(slices.Concat(s.related, filterViews(s.writes, func(write *view) bool {
		return slices.ContainsFunc(s.aliases, func(alias string) bool { return isWithin(write.path, alias) || isWithin(write.getTarget(), alias) })
	})))
	for _, current := range s.listAnswers() {
		for _, move := range moves {
			if len(current.entries) == 0 && current.agreesWith(move, related) {
				s.rejectRequest(current.selectPromise(move), current.Request, "lacks the destination of "+s.describeRequest(move.Request))
			}
		}
	}
}

// checkExport requires a version to end in one of the two projects if only one move between them can have removed it.
func (s *scope) checkExport(moved *version) {
	if len(moved.possibleRemovers) != 1 || !moved.possibleRemovers[0].isExport() {
		return
	}
	move, ref := moved.possibleRemovers[0], moved.put.Entry.Ref
	source, target := s.paths.finalTrees[move.Peer], s.projects[move.DestinationProject]
	if move.disk.end != history.Never || source == nil || !source.root.mustHave(moved.put) || !source.lacksRef(ref) || target.mayChangeImport(move) {
		return
	}
	if tree := target.paths.finalTrees[move.Peer]; tree != nil && tree.lacksRef(ref) {
		s.rejectRequest(Durability, tree.root.Request,
			fmt.Sprintf("lacks the version of %s, which %s took from its project", s.describeRequest(moved.put.Request), s.describeRequest(move.Request)))
	}
}

// mayChangeImport reports whether another write names the destination of move, an ancestor or a descendant.
func (p *project) mayChangeImport(move *view) bool {
	overlaps := func(path string) bool {
		return path != "" && (isWithin(path, move.destination) || isWithin(move.destination, path))
	}
	return p.paths.hasDerivedTarget(move.destination) ||
		slices.ContainsFunc(p.writes, func(write *view) bool { return overlaps(write.path) || overlaps(write.getTarget()) }) ||
		slices.ContainsFunc(p.imports, func(other *view) bool { return other != move && overlaps(other.destination) })
}

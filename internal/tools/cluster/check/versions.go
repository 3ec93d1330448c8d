package check

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// version is an acknowledged put with the writes that decide whether it is still listed.
type version struct {
	put *view
	// creators may have created the permanode that the put wrote to.
	creators []*view
	// possibleRemovers may have superseded the version, and certainRemovers did.
	possibleRemovers []*view
	certainRemovers  []removal
}

// removal says that the claim set of a view lacks a version for good, until a write that may repeat it starts.
type removal struct {
	*view
	until history.Time
	// repetitions may have repeated the version before the view. It may have superseded only one of them.
	repetitions []*view
}

// listVersions returns the acknowledged puts of the scope.
func (s *scope) listVersions(answers []answer) []*version {
	s.replacedRefs = s.inferReplacedRefs(answers)
	creators := map[string][]*view{}
	var versions []*version
	for _, put := range s.puts {
		if !put.hasClaim || put.Entry == nil {
			continue
		}
		if creators[put.Entry.Permanode] == nil {
			creators[put.Entry.Permanode] = s.listFileCreators(put)
		}
		added := &version{put: put, creators: creators[put.Entry.Permanode]}
		s.findRemovers(added)
		versions = append(versions, added)
	}
	return versions
}

// listFileCreators returns the puts that may have created the permanode in the response to first.
// Permanodes with equal bytes merge into one entry, which names only one of them.
func (s *scope) listFileCreators(first *view) []*view {
	return filterViews(listStartedBy(s.puts, first.latest), func(put *view) bool {
		return put.Entry == nil || put.Entry.Permanode == first.Entry.Permanode || !s.contents.isUnique(put)
	})
}

// inferReplacedRefs returns the content ref that each write found under the path, or "" for none, where
// that is certain: the previous answer of its peer, or the previous put, had the same related writes.
func (s *scope) inferReplacedRefs(answers []answer) map[*view]string {
	refs := map[*view]string{}
	lastAnswers := map[*disk]answer{}
	var lastPut *view
	for _, write := range s.paths.changes[s.path] {
		for ; len(answers) > 0 && answers[0].Start < write.Start; answers = answers[1:] {
			lastAnswers[answers[0].disk] = answers[0]
		}
		if write.path != s.path {
			continue
		}
		// A peer that is catching up may write beside a version that it holds but does not serve yet.
		if !write.disk.mayBeCatchingUp(write.Start) {
			others := excludeView(s.related, write)
			if previous, ok := lastAnswers[write.disk]; ok && write.agreesWith(previous.view, others) {
				refs[write] = previous.getPrimaryRef()
			} else if lastPut != nil && write.agreesWith(lastPut, others) && s.hasCertainBase(lastPut) {
				refs[write] = lastPut.Entry.Ref
			}
		}
		if write.hasClaim && write.Entry != nil {
			lastPut = write
		}
	}
	return refs
}

// hasCertainBase reports whether no related write can have arrived while put was running. Its version
// is then the primary one on its peer.
func (s *scope) hasCertainBase(put *view) bool {
	return !slices.ContainsFunc(listStartedBy(s.related, put.latest), func(other *view) bool { return !put.mustHave(other) && put.mayHave(other) })
}

func (s *scope) findRemovers(target *version) {
	put := target.put
	// A delete of a conflicting version, or a move, repeats the version in a claim of its own, which a
	// later write can supersede without having the put.
	firstRepetition := history.Never
	if index := slices.IndexFunc(s.removals, func(write *view) bool { return write.mayHave(put) }); index >= 0 {
		firstRepetition = s.removals[index].earliest
	}
	for _, write := range s.changes {
		if write == put || write.latest < firstRepetition && !write.mayHave(put) {
			continue
		}
		replacedRef, isCertain := s.replacedRefs[write]
		if (!isCertain || replacedRef == put.Entry.Ref || write.Operation == schedule.Move) && s.canRemove(write, put) {
			target.possibleRemovers = append(target.possibleRemovers, write)
		}
		if write.hasClaim && (replacedRef == put.Entry.Ref || s.deletesAncestor(write, target)) && s.contents.isUnique(put) {
			target.certainRemovers = append(target.certainRemovers, s.newRemoval(write, put))
		}
	}
}

// canRemove reports whether write can end the listing of put's bytes in the project. A move within the
// project does so only by replacing them at its destination.
func (s *scope) canRemove(write, put *view) bool {
	switch {
	case write.Operation.HasContent():
		return slices.Contains(s.aliases, write.path)
	case write.getTarget() != "":
		return put.path != s.path || slices.Contains(s.listAliases(put.path, write), write.destination)
	}
	return true
}

// deletesAncestor reports whether write deleted a directory in which its author listed the version.
func (s *scope) deletesAncestor(write *view, target *version) bool {
	return write.Operation == schedule.Delete && write.path != s.path && isWithin(s.path, write.path) && target.put.path == s.path &&
		s.locatesWrite(write, target.put, target.creators) &&
		// An earlier remover leaves nothing for this one to supersede.
		!slices.ContainsFunc(s.changes, func(other *view) bool {
			return other != write && other != target.put && other.mayHave(target.put) && write.mayHave(other)
		})
}

// newRemoval finds the deletes and moves that may repeat the version of put, before remover or concurrently.
func (s *scope) newRemoval(remover, put *view) removal {
	result := removal{view: remover, until: history.Never}
	for _, write := range s.removals {
		switch {
		case write.latest < put.earliest || !slices.Contains(s.aliases, write.path):
		case write.Operation == schedule.Delete && s.replacedRefs[write] == put.Entry.Ref:
		case remover.mustHave(write):
			result.repetitions = append(result.repetitions, write)
		case !remover.isWrite() || !write.mustHave(remover) || !write.agreesWith(remover, s.moves) || !write.includes(remover, result.repetitions):
			result.until = min(result.until, write.earliest)
		}
	}
	return result
}

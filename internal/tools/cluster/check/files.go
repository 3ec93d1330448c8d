package check

import (
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
)

// fileCheck judges the answers about one file path in time order.
type fileCheck struct {
	*scope
	versions      []*version
	versionsByRef map[string]*version
	states        map[*disk]*fileState
}

// fileState is what one disk has answered about the path so far.
type fileState struct {
	previous answer
	// listed maps each version that was shown and has not disappeared since to the last answer that showed it.
	listed map[*version]*view
	// removed maps each version that has disappeared to the first answer without it.
	removed map[*version]*view
}

// checkFile applies the rules for files. Where a file and a directory may share a name, it checks only the final trees.
func (s *scope) checkFile() {
	if len(s.puts) == 0 && s.mayBeDirectory {
		return
	}
	var answers []answer
	if !s.mayBeDirectory && !s.mayHaveFileAncestor {
		answers = s.listAnswers()
	}
	f := &fileCheck{scope: s, versions: s.listVersions(answers), versionsByRef: map[string]*version{}, states: map[*disk]*fileState{}}
	for _, known := range f.versions {
		f.versionsByRef[known.put.Entry.Ref] = known
	}
	f.versions = slices.DeleteFunc(f.versions, func(known *version) bool { return known.put.path != s.path })
	for _, current := range answers {
		f.checkAnswer(current)
	}
	f.checkFinalTrees()
	for _, known := range f.versions {
		s.checkExport(known)
	}
}

func (f *fileCheck) checkAnswer(current answer) {
	state := f.states[current.disk]
	if state == nil {
		state = &fileState{listed: map[*version]*view{}, removed: map[*version]*view{}}
		f.states[current.disk] = state
	}
	shownRefs := make(map[string]bool, len(current.entries))
	for _, entry := range current.entries {
		shownRefs[entry.Ref] = true
		f.checkOrigin(current, entry)
		if shown := f.versionsByRef[entry.Ref]; shown != nil {
			f.checkNotRemoved(current, shown, state)
			state.listed[shown] = current.view
		}
	}
	if current.isExhaustive {
		f.checkNoneMissing(current, shownRefs, state)
	}
	f.checkPrimary(current, state.previous)
	state.previous = current
}

// checkOrigin requires a put that can have brought an entry to the path.
func (f *fileCheck) checkOrigin(current answer, entry *apitype.Entry) {
	isOrigin := func(put *view) bool {
		return put.earliest <= current.latest && entry.Type == apitype.TypeFile && f.contents.mayHaveRef(put, entry.Ref)
	}
	if known := f.versionsByRef[entry.Ref]; (known == nil || !isOrigin(known.put)) && !slices.ContainsFunc(f.puts, isOrigin) {
		f.rejectRequest(Integrity, current.Request, fmt.Sprintf("shows the %s %q with ref %.12q, which no client had written there", entry.Type, f.path, entry.Ref))
	}
}

// checkNotRemoved rejects a deleted or overwritten version that is back.
func (f *fileCheck) checkNotRemoved(current answer, shown *version, state *fileState) {
	isInForce := func(r removal) bool {
		return current.latest < r.until && current.agreesWith(r.view, f.moves) && current.includes(r.view, r.repetitions)
	}
	for _, remover := range shown.certainRemovers {
		if current.mustHave(remover.view) && isInForce(remover) {
			f.rejectRequest(current.selectPromise(remover.view), current.Request,
				fmt.Sprintf("shows the version of %s, which %s removed", f.describeRequest(shown.put.Request), f.describeRequest(remover.Request)))
			return
		}
	}
	if earlier := state.removed[shown]; earlier != nil && current.follows(earlier) && isInForce(f.newRemoval(earlier, shown.put)) {
		f.rejectRequest(Monotonicity, current.Request,
			fmt.Sprintf("shows the version of %s again, which was gone in %s", f.describeRequest(shown.put.Request), f.describeRequest(earlier.Request)))
	}
	delete(state.removed, shown)
}

// checkNoneMissing requires each version that the peer has and that no write can have removed.
func (f *fileCheck) checkNoneMissing(current answer, shownRefs map[string]bool, state *fileState) {
	for _, expected := range f.versions {
		put := expected.put
		if put.earliest > current.latest {
			break
		}
		if !current.mustHave(put) || shownRefs[put.Entry.Ref] {
			continue
		}
		earlier := state.listed[expected]
		wasListed := earlier != nil && current.follows(earlier) && current.agreesWith(earlier, f.moves) && f.contents.isUnique(put)
		if delete(state.listed, expected); wasListed {
			state.removed[expected] = current.view
		}
		if !slices.ContainsFunc(expected.possibleRemovers, current.mayHave) && (wasListed || f.locatesWrite(current.view, put, expected.creators)) {
			f.rejectMissing(current.view, put)
		}
	}
}

// rejectMissing blames a wiped or restored peer if one wrote to the path without having the version.
func (f *fileCheck) rejectMissing(v, put *view) {
	promise := v.selectPromise(put)
	if slices.ContainsFunc(f.changes, func(write *view) bool {
		return write.disk.origin != "" && write.Start > put.Start && !write.mayHave(put) && v.mayHave(write)
	}) {
		promise = Recovery
	}
	f.rejectRequest(promise, v.Request, fmt.Sprintf("lacks the version of %s, which no write can have removed", f.describeRequest(put.Request)))
}

// checkPrimary compares the version under the real name with that of an earlier view with the same related writes.
func (f *fileCheck) checkPrimary(current, previous answer) {
	actual := current.getPrimaryRef()
	if previous.view != nil && previous.getPrimaryRef() != actual && current.agreesWith(previous.view, f.related) {
		f.rejectRequest(Monotonicity, current.Request, fmt.Sprintf("shows %q with ref %.12q, but %s showed %.12q and no write came between them",
			f.path, actual, f.describeRequest(previous.Request), previous.getPrimaryRef()))
	}
	for _, put := range slices.Backward(listStartedBy(f.changes, current.latest)) {
		if !current.mustHave(put) {
			continue
		}
		if put.Entry != nil && put.path == f.path && put.Entry.Ref != actual && current.agreesWith(put, f.related) && f.hasCertainBase(put) {
			f.rejectRequest(current.selectPromise(put), current.Request,
				fmt.Sprintf("shows %q with ref %.12q, expected %.12q of %s", f.path, actual, put.Entry.Ref, f.describeRequest(put.Request)))
		}
		return
	}
}

// checkFinalTrees requires each surviving version under some path, whichever moves won and whichever parents were lost.
func (f *fileCheck) checkFinalTrees() {
	for _, tree := range f.paths.finalTrees {
		for _, expected := range f.versions {
			if tree.root.mustHave(expected.put) && !slices.ContainsFunc(expected.possibleRemovers, tree.root.mayHave) && tree.lacksRef(expected.put.Entry.Ref) {
				f.rejectMissing(tree.root, expected.put)
			}
		}
	}
}

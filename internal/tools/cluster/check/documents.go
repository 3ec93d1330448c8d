package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// document holds the actions on one file whose concurrent edits merge. Each edit gives one row a unique value.
type document struct {
	*actionGroup
	path string
	// edits maps each value to the edit that wrote it. The edit that created the document has the empty value.
	edits           map[string]*history.Action
	reads, discards []*history.Action
}

func (g *actionGroup) checkDocuments() {
	areEqual := g.checkEqualResults()
	for _, path := range []string{history.DisjointDocument, history.ContendedDocument} {
		d := g.collectDocument(path)
		d.checkReads()
		for _, peer := range slices.Sorted(maps.Keys(g.results)) {
			if areEqual && !d.checkResult(g.results[peer]) {
				break
			}
		}
	}
}

func (g *actionGroup) collectDocument(path string) *document {
	d := &document{actionGroup: g, path: path, edits: map[string]*history.Action{}}
	for _, action := range g.actions {
		switch {
		case action.Path != path || !mayHaveRun(action):
		case action.Kind == history.ActionEditDocument:
			d.edits[action.Ref] = action
		case action.Kind == history.ActionDiscard:
			d.discards = append(d.discards, action)
		case action.Kind == history.ActionReadDocument && action.Outcome == history.OutcomeOK:
			d.reads = append(d.reads, action)
		}
	}
	return d
}

func (d *document) checkReads() {
	for _, read := range d.reads {
		d.checkRead(read)
	}
}

// isSuccessor reports whether value is earlier, or a chain of edits has replaced earlier by it.
func (d *document) isSuccessor(value, earlier string) bool {
	for value != earlier && value != "" && d.edits[value] != nil {
		value = d.edits[value].ReplacedRef
	}
	return value == earlier
}

// hasChange reports whether the version that action describes has value or a successor of it.
func (d *document) hasChange(action *history.Action, value string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(action.Files)), func(actual string) bool { return d.isSuccessor(actual, value) })
}

// checkRead requires a version that a client saved, or a labelled merge that has everything that each of its edits had.
func (d *document) checkRead(read *history.Action) {
	isSaved := slices.ContainsFunc(slices.Collect(maps.Values(d.edits)), func(edit *history.Action) bool { return edit.SHA256 == read.SHA256 })
	if strings.HasSuffix(d.path, history.BundleDocument) {
		if !isSaved {
			d.rejectAction(ConcurrentChange, read, "has a state of the bundle that no member saved")
		}
		return
	}
	if !read.IsMerged && !read.IsLocal {
		if !isSaved {
			d.rejectAction(Integrity, read, "has bytes that no client saved, and is not marked as merged")
		}
		return
	}
	for _, row := range slices.Sorted(maps.Keys(read.Files)) {
		edit := d.edits[read.Files[row]]
		if edit == nil || edit.Files[row] != edit.Ref || edit.Start > read.End {
			d.rejectAction(Integrity, read, fmt.Sprintf("has %q in %s, which no client saved there", read.Files[row], row))
			return
		}
		for otherRow, expected := range edit.Files {
			if !d.isSuccessor(read.Files[otherRow], expected) {
				d.rejectAction(ConcurrentChange, read, fmt.Sprintf("includes %s, but has undone its value %q in %s", d.describeAction(edit), expected, otherRow))
				return
			}
		}
	}
}

func (d *document) listAudited(result *history.Action, kind string) (values []string) {
	for key, value := range result.Files {
		if strings.HasPrefix(key, d.path+"/"+kind+"/") {
			values = append(values, value)
		}
	}
	return values
}

// checkResult reports whether the final state of one peer is valid.
func (d *document) checkResult(result *history.Action) bool {
	refs := d.listAudited(result, "listed")
	var versions []*history.Action
	for _, ref := range refs {
		if index := slices.IndexFunc(d.reads, func(read *history.Action) bool {
			return read.Peer == result.Peer && read.Start >= d.auditStart && read.Ref == ref
		}); index >= 0 {
			versions = append(versions, d.reads[index])
		}
	}
	fileCount := max(1, len(d.listAudited(result, "file")))
	hasLoss := d.hasLostEdit(d.listAudited(result, "saved"), versions)
	switch {
	case len(versions) < len(refs) && d.mayBePurged(d.path, 0): // A late cancel lists erased versions again.
		return true
	case len(versions) < len(refs) && hasLoss:
		versions = append(versions, d.listPossibleInputs()...)
	case len(versions) < len(refs):
		d.rejectAction(Convergence, result, "cannot read a version of "+d.path+", although no saved version was lost")
		return false
	case d.path == history.DisjointDocument && fileCount > 1+d.countRestoredEdits():
		d.rejectAction(Convergence, result, fmt.Sprintf("has %d unrelated files named %s, which was created once", fileCount, d.path))
		return false
	case d.path == history.DisjointDocument && len(versions) > fileCount && !hasLoss && !d.mayLackMergeBase(result, versions):
		d.rejectAction(Convergence, result, fmt.Sprintf("has %d versions of %s, whose edits do not overlap", len(versions), d.path))
		return false
	}
	for _, value := range slices.Sorted(maps.Keys(d.edits)) {
		edit := d.edits[value]
		if edit.Outcome == history.OutcomeOK && d.hasSurvivingHolder(edit) && !d.mayBePurged(d.path, edit.Start) &&
			!slices.ContainsFunc(slices.Concat(versions, d.discards), func(version *history.Action) bool { return value == "" || d.hasChange(version, value) }) {
			d.rejectAction(ConcurrentChange, edit, "changed a row that no version has at the end, although nobody replaced or discarded it")
			return false
		}
	}
	return true
}

// hasSurvivingHolder reports whether the author of edit, or a keeper that read its bytes and evicted no version of the document, ends with that disk.
func (d *document) hasSurvivingHolder(edit *history.Action) bool {
	return d.survivesFrom(edit.Peer, edit.Start) || slices.ContainsFunc(d.reads, func(read *history.Action) bool {
		return read.SHA256 == edit.SHA256 && d.survivesFrom(read.Peer, edit.Start) && !slices.Contains(d.followers, read.Peer) &&
			!slices.ContainsFunc(d.actions, func(eviction *history.Action) bool {
				return eviction.Kind == history.ActionEvict && eviction.Peer == read.Peer && eviction.Path == d.path
			})
	})
}

// listPossibleInputs returns the edits that an unreadable version can include: those that a disk can have had before its loss.
func (d *document) listPossibleInputs() []*history.Action {
	return slices.DeleteFunc(slices.Collect(maps.Values(d.edits)), func(edit *history.Action) bool { return d.countLostDisks(edit.Start) == 0 })
}

// hasLostEdit reports whether the history, whose SHA-256 values are hashes, lacks an edit that only a lost disk may have
// had, and that left a trace: an unreadable version, or its value in a final version or in an edit that the history has.
func (d *document) hasLostEdit(hashes []string, versions []*history.Action) bool {
	survivors := slices.Clone(versions)
	for _, edit := range d.edits {
		if slices.Contains(hashes, edit.SHA256) {
			survivors = append(survivors, edit)
		}
	}
	for value, edit := range d.edits {
		if !slices.Contains(hashes, edit.SHA256) && !d.hasSurvivingHolder(edit) &&
			(slices.Contains(hashes, "") || slices.ContainsFunc(survivors, func(version *history.Action) bool { return d.hasChange(version, value) })) {
			return true
		}
	}
	return false
}

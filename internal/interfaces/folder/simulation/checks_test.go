package simulation

import (
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// content is the bytes of one save, which no other save has.
type content struct {
	data string
	// isLive holds until a user overwrites or deletes a file that has the bytes.
	isLive      bool
	isPublished bool
	// isGone reports that no folder had the bytes when the folders last converged.
	isGone bool
	// remover is the device whose user has removed the bytes since then, and copyCount the files that had them then.
	remover   *device
	copyCount int
	// isRepeated reports that a move or the resolution of a conflict since then survives a concurrent removal.
	isRepeated bool
	// isCopyRemoved reports that the removal was that of one side of a conflict.
	isCopyRemoved bool
	permanodes    []blob.Ref
	wasMoved      bool
}

// causes is what the user of one device has done, or suffered, since the folders last converged.
type causes struct {
	// putCounts is the number of versions that the folder may publish of each content: one for a save or a rename.
	putCounts map[*content]int
	// isTouched has the contents that the user has removed or moved, which the folder may therefore supersede.
	isTouched            map[*content]bool
	hasMoved, hasCrashed bool
	// hasStaleSave reports a save without a read, whose base may be a version that the disk no longer has.
	hasStaleSave bool
	// hasSuperseded reports that the folder has published an edit, move or delete of a stored version.
	hasSuperseded bool
	// movedPermanodes are those whose move the folder has published.
	movedPermanodes []blob.Ref
	// hasFault is set by what may undo a delete, because the folder cannot tell it from a write that never happened.
	hasFault, wasRestored, hasUsedRules, hasLostEvents, hasLostClaims bool
	restoredParts                                                     int
	// directories has the permanode that each directory on the disk stood for.
	directories map[*inode]blob.Ref
}

func newCauses() causes {
	return causes{putCounts: map[*content]int{}, isTouched: map[*content]bool{}, directories: map[*inode]blob.Ref{}}
}

func (w *world) findContent(data string) *content {
	return w.contents[tree.ComputeChunkRoot([]byte(data))]
}

// listContents includes a file that the folder has moved aside, but not one that it is still writing.
func (w *world) listContents(node *inode) (contents []*content) {
	if found := w.findContent(node.data); found != nil {
		contents = append(contents, found)
	}
	for _, name := range node.listNames() {
		if !localfs.IsTemporaryName(name) {
			contents = append(contents, w.listContents(node.children[name])...)
		}
	}
	return contents
}

func (d *device) noteSave(data string) {
	saved := &content{data: data, isLive: true}
	d.contents[tree.ComputeChunkRoot([]byte(data))], d.causes.putCounts[saved] = saved, 1
}

func (d *device) noteRemoval(node *inode) {
	for _, removed := range d.listContents(node) {
		removed.isLive, removed.remover, d.causes.isTouched[removed] = false, d, true
	}
}

func (d *device) noteConflictCopyRemoval(target entry) {
	for _, removed := range append(listEntries(target.node, ""), target) {
		if found := d.findContent(removed.node.data); found != nil && strings.Contains(removed.name, fold.ConflictMarker) {
			found.isCopyRemoved = true
		}
	}
}

func (d *device) noteMove(node *inode) {
	for _, moved := range d.listContents(node) {
		d.noteMovedContent(moved)
	}
	d.causes.hasMoved = true
}

// noteCrash allows for FAT, where no inode number shows whether an interrupted install took place.
func (d *device) noteCrash() {
	d.causes.hasCrashed, d.causes.hasFault = true, d.causes.hasFault || d.disk.isFAT
}

func (d *device) noteMovedContent(moved *content) {
	d.causes.putCounts[moved]++
	d.causes.isTouched[moved], moved.isRepeated, moved.isGone, moved.wasMoved = true, true, false, true
}

// noteStateLoss allows copies of the files whose path the lost state alone could relate to the project:
// those that a user may have moved, and those whose name may have been another spelling's.
func (d *device) noteStateLoss() {
	d.causes.hasFault, d.causes.wasRestored = true, true
	for _, present := range listEntries(d.disk.root, "") {
		if copied := d.findContent(present.node.data); copied != nil && (d.causes.hasMoved || strings.Contains(norm.NFC.String(present.path), "\u00e9")) {
			d.causes.putCounts[copied]++
			copied.isRepeated, d.causes.isTouched[copied] = true, true
		}
	}
}

// noteClaimLoss lets each folder publish again the files whose recorded version is lost. Lost deletes are undone.
func (w *world) noteClaimLoss() {
	isStored, isOnDisk := map[*content]bool{}, map[*content]bool{}
	for _, stored := range w.devices[0].replica.claims {
		for _, reference := range stored.ListReferences() {
			isStored[w.contents[reference.Root]] = true
		}
	}
	for _, d := range w.devices {
		d.causes.hasFault, d.causes.hasLostClaims = true, true
		for _, present := range d.listContents(d.disk.root) {
			if isOnDisk[present] = true; !isStored[present] || present.isRepeated {
				d.causes.putCounts[present]++
			}
		}
	}
	for _, saved := range w.contents {
		saved.isPublished, saved.isLive = isStored[saved], saved.isLive && (isStored[saved] || isOnDisk[saved])
	}
}

// discardUnpublished precedes the loss of the disk's files.
func (d *device) discardUnpublished() {
	for _, lost := range d.listContents(d.disk.root) {
		lost.isLive = lost.isLive && lost.isPublished && !d.causes.isTouched[lost]
	}
}

// reviveUnpublished follows the return of a backup. Its files are news to the project if that never had
// them, or not at their paths. If the whole device went back, it may not know that it has published them.
func (d *device) reviveUnpublished(isUndetectable bool) {
	saved := d.backup.causes
	for _, restored := range d.listContents(d.disk.root) {
		if !restored.isPublished || saved.hasMoved || ((isUndetectable || restored.wasMoved) && saved.putCounts[restored] > 0) {
			d.causes.putCounts[restored]++
			restored.isGone, restored.isRepeated = false, true
		}
	}
	maps.Copy(d.causes.isTouched, saved.isTouched)
	d.causes.hasMoved = d.causes.hasMoved || saved.hasMoved
}

// checkClaim requires a user's operation on this device for each change that its folder publishes.
func (d *device) checkClaim(signed *claim.Claim) {
	changes := d.uncommitted
	if d.uncommitted = nil; len(changes) == 0 {
		d.reportViolation("%s commits a claim without saving its intent", d.name)
	}
	for _, change := range changes {
		put, base := d.contents[change.Content.Root], d.findVersion(change.Base)
		d.logEvent("%s publishes %s", d.name, describeChange(change, put, base))
		if put != nil && base != nil && (base.isLive || !d.causes.isTouched[base]) {
			d.noteStaleBase(base)
		}
		// A move survives a concurrent delete. An edit of a conflict copy leaves its version alone once that has become the primary one.
		if base != nil && (change.Kind == namespace.ChangeMove || (change.Kind == namespace.ChangePut && strings.Contains(change.Path, fold.ConflictMarker))) {
			base.isRepeated = true
		}
		if change.Kind == namespace.ChangeMove {
			d.causes.movedPermanodes = append(d.causes.movedPermanodes, change.Base.Permanode)
		}
		// After a crash, only its claim tells a rename by the folder from one by the user.
		mayRepeatLostMove := d.causes.hasCrashed && d.causes.hasLostClaims && d.wasMovedElsewhere(change.Base.Permanode)
		d.causes.hasSuperseded = d.causes.hasSuperseded || base != nil
		switch {
		case change.Kind == namespace.ChangeMove && !d.causes.hasMoved && !mayRepeatLostMove && !localname.IsSubstitute(path.Base(change.Source), path.Base(change.Path)):
			d.reportViolation("%s publishes a move to %s, although its user has moved nothing", d.name, change.Path)
		case change.Kind != namespace.ChangeMove && base != nil && !d.causes.isTouched[base]:
			d.reportViolation("%s supersedes %q at %s, which its user has not changed", d.name, base.data, change.Path)
		case change.Kind != namespace.ChangePut:
		case put == nil:
			d.reportViolation("%s publishes bytes at %s that nobody has saved", d.name, change.Path)
		case d.causes.putCounts[put] == 0:
			d.reportViolation("%s publishes %q at %s without a save or a rename", d.name, put.data, change.Path)
		default:
			d.causes.putCounts[put]--
			put.isPublished = true
			d.checkStaleSave(put, base)
		}
	}
	for _, reference := range signed.ListReferences() {
		if referenced := d.contents[reference.Root]; referenced != nil {
			referenced.permanodes = append(referenced.permanodes, reference.Permanode)
		}
		d.isMoved[reference.Permanode] = d.isMoved[reference.Permanode] || reference.IsMove
	}
	for _, operation := range signed.Operations {
		if value, err := claim.DecodeContent(operation.Value); err == nil && operation.Rank != nil && d.contents[value.Root] != nil {
			repeated := d.contents[value.Root]
			repeated.isRepeated, repeated.isCopyRemoved = repeated.isRepeated || repeated.remover != d, true
		}
	}
}

func describeChange(change namespace.Change, put, base *content) string {
	description := []string{"a put", "a directory", "a move of " + change.Source, "a delete"}[change.Kind] + " at " + change.Path
	if put != nil {
		description += fmt.Sprintf(" of %q", put.data)
	}
	if base != nil {
		description += fmt.Sprintf(" from %q", base.data)
	}
	return description
}

func (d *device) findVersion(base namespace.Base) *content {
	if stored := d.replica.byRef[base.Claim]; stored != nil {
		for _, reference := range stored.ListReferences() {
			if reference.Permanode == base.Permanode {
				return d.contents[reference.Root]
			}
		}
	}
	return nil
}

// checkEquality requires that the disk has exactly the listed entries, and returns the entry of each directory.
func (d *device) checkEquality() map[*inode]namespace.MirrorEntry {
	expected, directories := d.replica.listEntries(), map[*inode]namespace.MirrorEntry{}
	if d.disk.root.children[ignore.FileName] != nil {
		return directories
	}
	paths, ids := map[*inode]string{d.disk.root: ""}, map[*inode]state.ID{d.disk.root: state.RootID}
	for _, actual := range listEntries(d.disk.root, "") {
		name := d.findProjectName(actual, ids)
		path := slashpath.Join(paths[actual.parent], name)
		listed, isListed := expected[path]
		if delete(expected, path); !isListed || listed.Claim.IsZero() != (actual.node.children != nil) ||
			(actual.node.children == nil && listed.Content.Root != tree.ComputeChunkRoot([]byte(actual.node.data))) {
			d.reportViolation("%s is synced, but its %s with %q is not in the project", d.name, actual.path, actual.node.data)
		}
		if paths[actual.node] = path; actual.node.children != nil {
			directories[actual.node] = listed
		}
	}
	if len(expected) > 0 {
		d.reportViolation("%s is synced, but lacks %q", d.name, slices.Sorted(maps.Keys(expected)))
	}
	return directories
}

// findProjectName takes the record's word for which other spelling or substitute an entry stands for, and sets ids for it.
func (d *device) findProjectName(actual entry, ids map[*inode]state.ID) string {
	for _, record := range d.records.ListChildren(ids[actual.parent], math.MaxInt) {
		isRelated := record.Name == norm.NFC.String(actual.name) || localname.IsSubstitute(actual.name, record.Name) || localname.IsSubstitute(record.Name, actual.name)
		if record.LocalName == actual.name && isRelated {
			ids[actual.node] = record.ID
			return record.Name
		}
	}
	return actual.name
}

// checkConvergence runs when all devices have all claims and are synced.
func (w *world) checkConvergence() {
	copyCounts := map[*content]int{}
	for _, present := range w.listContents(w.devices[0].disk.root) {
		copyCounts[present]++
	}
	for _, saved := range slices.SortedFunc(maps.Values(w.contents), func(a, b *content) int { return strings.Compare(a.data, b.data) }) {
		isPresent := copyCounts[saved] > 0
		saved.isRepeated = saved.isRepeated || slices.ContainsFunc(saved.permanodes, func(permanode blob.Ref) bool { return w.isMoved[permanode] })
		switch {
		case saved.isLive && !isPresent && !w.mayBeInHistoryOnly(saved):
			w.reportViolation("%q is in no folder, although nobody has removed it", saved.data)
		case saved.isGone && isPresent:
			w.reportViolation("%q has returned", saved.data)
		case isPresent && saved.remover != nil && !saved.remover.causes.hasFault && !saved.isRepeated && saved.copyCount <= 1 && !saved.mayBeLastVersion():
			w.reportViolation("%q is present, although %s has removed it", saved.data, saved.remover.name)
		}
		*saved = content{data: saved.data, isLive: isPresent, isPublished: saved.isPublished, isGone: !isPresent, copyCount: copyCounts[saved], permanodes: saved.permanodes, wasMoved: saved.wasMoved}
	}
	clear(w.isMoved)
	directories := map[*device]map[*inode]namespace.MirrorEntry{}
	w.convergedClaims = slices.Clone(w.devices[0].replica.claims)
	for _, d := range w.devices {
		directories[d] = d.checkEquality()
		d.checkDirectoryNames()
		d.checkDirectoryIdentities(directories[d])
	}
	for _, d := range w.devices {
		d.disk.syncAll()
		d.causes = newCauses()
		for node, listed := range directories[d] {
			if len(listed.Members) == 1 {
				d.causes.directories[node] = listed.Permanode
			}
		}
	}
}

// mayBeLastVersion allows for the rule that removing a conflict copy has no effect once another device has removed the other side.
func (c *content) mayBeLastVersion() bool {
	return c.isCopyRemoved && slices.ContainsFunc(c.remover.devices, func(other *device) bool { return other != c.remover && other.causes.hasSuperseded })
}

// mayBeInHistoryOnly reports whether a user has moved a published file while its folder had no record to
// follow it by. A move to an ignored name is a delete, and a move to a former name looks like an old copy.
func (w *world) mayBeInHistoryOnly(moved *content) bool {
	return moved.isPublished && slices.ContainsFunc(w.devices, func(d *device) bool {
		return d.causes.isTouched[moved] && d.causes.hasUsedRules
	})
}

// checkDirectoryNames requires that no directory has a substitute name because another one stands for the same path.
func (d *device) checkDirectoryNames() {
	records := d.records.ListDirectories()
	for index, record := range records {
		if slices.ContainsFunc(records[:index], func(other *state.Record) bool { return other.Parent == record.Parent && other.Name == record.Name }) {
			d.reportViolation("%s has two directories for the name %q", d.name, record.Name)
		}
	}
}

// mayHaveMerged reports whether another device has moved a directory while this one's user made changes. Those
// can keep a directory at the destination, into which the moved one merges.
func (d *device) mayHaveMerged(permanode blob.Ref) bool {
	return (d.causes.hasMoved || len(d.causes.putCounts) > 0) && d.wasMovedElsewhere(permanode)
}

func (d *device) wasMovedElsewhere(permanode blob.Ref) bool {
	return slices.ContainsFunc(d.devices, func(other *device) bool {
		return other != d && slices.Contains(other.causes.movedPermanodes, permanode)
	})
}

// checkDirectoryIdentities requires that no other directory on the disk has taken the permanode of one that is still there.
func (d *device) checkDirectoryIdentities(directories map[*inode]namespace.MirrorEntry) {
	if d.disk.isFAT || d.causes.wasRestored || d.causes.hasUsedRules || d.causes.hasLostEvents || d.causes.hasLostClaims {
		return
	}
	for _, actual := range listEntries(d.disk.root, "") {
		permanode, wasPresent := d.causes.directories[actual.node]
		if !wasPresent || slices.Contains(directories[actual.node].Members, permanode) || d.mayHaveMerged(permanode) {
			continue
		}
		for _, other := range listEntries(d.disk.root, "") {
			if _, wasPresent := d.causes.directories[other.node]; slices.Equal(directories[other.node].Members, []blob.Ref{permanode}) && (wasPresent || other.node.isSuccessor) {
				d.reportViolation("%s: the permanode of %s has gone to %s", d.name, actual.path, other.path)
			}
		}
	}
}

package namespace

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// reversion gives registers the heads that they would have without the reverted operations. An operation
// is reverted if a window covers it, if it only repeats reverted operations or changes their mtime or mode, or if it repeats a merge with a
// reverted input. Another device's undelete, and a version that its upload confirmed, are that device's own saves.
// The windows include those of earlier reverts, so the order in which devices
// are reverted does not matter.
type reversion struct {
	*resolver
	windows []revertWindow
	// undoneWindows are those of the records that are void, and commands has the heads of all records.
	undoneWindows []revertWindow
	commands      []fold.Head
	// prunedFiles has the files that stay as they are, because the version to bring back is pruned.
	prunedFiles map[blob.Ref]bool
	// isKept has the writes that a window covers, and that stay because they have the bytes of such files.
	isKept map[writeID]bool
	// derivedFiles has the files of which another device's edit of a reverted version stays listed.
	derivedFiles []blob.Ref
	// hasHiddenVersions is set once a register had a version that a purge hides.
	hasHiddenVersions bool
	history           historyCache
}

// RevertDevice writes claims that undo the edits, adds, deletes, moves and metadata changes whose
// author is device and whose write time is since or later. A since before 1970 covers every write time.
// It keeps what other devices wrote, also on top of those changes. ChangedCount counts the undone
// changes, one for each permanode of a claim.
func (n *Namespace) RevertDevice(ctx context.Context, project claim.ProjectID, device claim.DeviceID, since time.Time) (Summary, error) {
	if err := n.options.Syncer.WaitUntilReady(ctx, project); err != nil {
		return Summary{}, err
	}
	requested := revertWindow{device: device, since: convertTime(since), until: math.MaxInt64}
	if requested.since < 0 {
		requested.since = math.MinInt64
	}
	return n.runCommand(ctx, project, []string{""}, func(p *plan) error {
		p.lockPolicy = overrideLock
		records := p.selectRevertRecords(requested)
		r := reversion{resolver: p.resolver, windows: append(listWindows(records), requested)}
		for _, record := range p.readRevertRecords() {
			if r.commands = append(r.commands, record.head); !slices.Contains(r.windows, record.revertWindow) {
				r.undoneWindows = append(r.undoneWindows, record.revertWindow)
			}
		}
		// Other reverts may have applied a record that this one voids to registers that device has not written.
		voided := slices.DeleteFunc(listWindows(p.listRevertRecords()), func(window revertWindow) bool { return slices.Contains(r.windows, window) })
		err := n.visitRevertedRegisters(ctx, &r, append(voided, requested), func(changes []registerChange) error {
			isCounted := map[blob.Ref]bool{}
			for _, change := range changes {
				p.applyChange(change)
				isCounted[change.permanode] = true
			}
			p.summary.ChangedCount += len(isCounted)
			return p.err
		})
		p.summary.DerivedPaths = r.listDerivedPaths()
		if p.summary.PurgedCount = len(r.prunedFiles); err == nil {
			p.recordRevert(requested, n.isRevoked(device), r.hasHiddenVersions, records)
		}
		return err
	})
}

// ReadClaim returns a stored claim.
func (n *Namespace) ReadClaim(ref blob.Ref) (*claim.Claim, error) {
	data, err := n.options.Store.InAllScopes().Read(ref)
	if err != nil {
		return nil, err
	}
	return claim.DecodeWithRef(data, ref)
}

// visitRevertedRegisters calls visit, for each claim in windows, with the changes that its registers still need.
func (n *Namespace) visitRevertedRegisters(ctx context.Context, r *reversion, windows []revertWindow, visit func([]registerChange) error) error {
	visited := newRegisterSet()
	for claimRef := range scanWindows(r.view, windows) {
		if r.isKept == nil {
			r.prunedFiles = map[blob.Ref]bool{}
			if err := n.findKeptWrites(ctx, r); err != nil {
				return err
			}
		}
		reverted, err := n.ReadClaim(claimRef)
		if err != nil {
			return err
		}
		var changes []registerChange
		for _, operation := range reverted.Operations {
			keys := []claim.Key{operation.Key}
			// Another device's move may repeat the version, and a confirmation may have kept it.
			// A canceled purge may have hidden versions from an earlier revert.
			if operation.Key == claim.KeyContent || operation.Key == claim.KeyMovedContent || operation.Key == claim.KeyPurge {
				keys = []claim.Key{claim.KeyContent, claim.KeyMovedContent}
			}
			// Those two keys are visited together, so the first stands for both.
			if operation.Permanode == getRecordsPermanode() || !visited.add(registerID{permanode: operation.Permanode, key: keys[0]}) {
				continue
			}
			for _, key := range keys {
				if change := r.computeChange(registerID{permanode: operation.Permanode, key: key}); len(change.repeated)+len(change.superseded) > 0 {
					changes = append(changes, change)
				}
			}
		}
		if err := cmp.Or(visit(changes), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// registerChange is what a revert writes to one register.
type registerChange struct {
	registerID
	// repeated has the values that only reverted operations superseded, primary first. If there are none
	// and superseded is not empty, it has the greatest head that stays.
	repeated []fold.Head
	// superseded has the reverted heads.
	superseded []fold.Head
}

func (r *reversion) computeChange(id registerID) registerChange {
	if id.key == claim.KeyMerge {
		return r.computeMergeChange(id)
	}
	r.hasHiddenVersions = r.hasHiddenVersions || slices.ContainsFunc(r.listOperations(id.permanode, id.key), func(operation fold.Operation) bool {
		return r.view.IsHidden(id.permanode, id.key, &operation.Head)
	})
	expected, isReverted := r.listExpectedHeads(id)
	if remaining := r.omitPrunedVersions(id, expected); len(remaining) > 0 || len(expected) == 0 {
		expected = remaining
	} else {
		r.prunedFiles[id.permanode] = true
		return registerChange{registerID: id}
	}
	if id.key == claim.KeyContent && r.hasDerivedVersion(id, expected, isReverted) {
		r.derivedFiles = append(r.derivedFiles, id.permanode)
	}
	change, isHead := registerChange{registerID: id}, map[blob.Ref]bool{}
	for _, head := range r.view.ListHeads(id.permanode, id.key) {
		if isHead[head.Claim] = true; isReverted[head.Claim] {
			change.superseded = append(change.superseded, head)
		}
	}
	for _, head := range expected {
		if !isHead[head.Claim] {
			change.repeated = append(change.repeated, head)
		}
	}
	if id.key == claim.KeyContent && len(change.repeated) > 0 {
		// The inputs of a merge come back as that merge. The link of a database to its log has one input.
		records := slices.DeleteFunc(slices.Clone(r.view.ListHeads(id.permanode, claim.KeyMerge)), func(record fold.Head) bool { return r.isCovered(&record) })
		change.repeated = fold.ApplyMerges(change.repeated, records)
	}
	if index := slices.IndexFunc(expected, func(head fold.Head) bool { return isHead[head.Claim] }); index >= 0 && len(change.repeated) == 0 && len(change.superseded) > 0 {
		change.repeated = expected[index : index+1]
	}
	if id.key == claim.KeyLocation && len(change.repeated) == 0 {
		// A reverted device created the permanode. It keeps a location for its history and for others' additions.
		change.superseded = nil
	}
	return change
}

// listExpectedHeads returns the heads that the register id should have, pruned ones included, and the claims to supersede.
func (r *reversion) listExpectedHeads(id registerID) (expected []fold.Head, isReverted map[blob.Ref]bool) {
	expected, isReverted = r.listUnrevertedHeads(id)
	if id.key == claim.KeyContent && len(r.isKept) > 0 {
		// A kept move does not keep the version that it replaced from coming back.
		complete := *r
		complete.isKept = nil
		replaced, _ := complete.listUnrevertedHeads(id)
		for _, head := range replaced {
			if !slices.Contains(fold.ListClaims(expected...), head.Claim) {
				expected = sortHeads(append(expected, head))
			}
		}
	}
	return slices.DeleteFunc(expected, func(head fold.Head) bool { return r.view.IsHidden(id.permanode, id.key, &head) }), isReverted
}

func (r *reversion) listUnrevertedHeads(id registerID) (heads []fold.Head, isReverted map[blob.Ref]bool) {
	operations := r.listOperations(id.permanode, id.key)
	sources := operations
	if id.key == claim.KeyMovedContent && len(operations) > 0 {
		sources = slices.Concat(operations, r.listOperations(id.permanode, claim.KeyContent))
	}
	isReverted = r.findRevertedClaims(id, sources)
	isObsolete := r.findObsoleteRepeats(operations, isReverted)
	maps.Copy(isReverted, isObsolete)
	for index := range operations {
		// A repeat does not descend from what it discards, so it does not replace what that superseded.
		if operation := &operations[index]; len(operation.Repeats) > 0 {
			operation.Supersedes = slices.DeleteFunc(operation.Supersedes, func(ref blob.Ref) bool { return isReverted[ref] && !slices.Contains(operation.Repeats, ref) })
		}
	}
	resolutions := slices.DeleteFunc(slices.Clone(operations), func(operation fold.Operation) bool { return isObsolete[operation.Claim] })
	operations = append(operations, r.listRemainingDiscards(resolutions, isReverted)...)
	return listSurvivors(operations, func(operation *fold.Operation) bool { return !isReverted[operation.Claim] }), isReverted
}

// omitPrunedVersions returns heads without the pruned ones that the register id would list.
func (r *reversion) omitPrunedVersions(id registerID, heads []fold.Head) []fold.Head {
	remaining := slices.DeleteFunc(slices.Clone(heads), func(head fold.Head) bool {
		return id.key.HasContentValue() && r.view.IsPurged(id.permanode, id.key, &head)
	})
	if id.key == claim.KeyMovedContent && len(remaining) < len(heads) {
		// A move lists its version only while the content register has no head.
		contentID := registerID{permanode: id.permanode, key: claim.KeyContent}
		expected, _ := r.listExpectedHeads(contentID)
		if len(r.omitPrunedVersions(contentID, expected)) > 0 {
			return heads
		}
	}
	return remaining
}

// findObsoleteRepeats returns the operations by which a revert brought a version back, or removed one, only because the
// operation that superseded or wrote it was in one of undoneWindows.
func (r *reversion) findObsoleteRepeats(operations []fold.Operation, isReverted map[blob.Ref]bool) map[blob.Ref]bool {
	supersedes, reinstated := map[blob.Ref][]blob.Ref{}, fold.ClaimSet{}
	var replaced []blob.Ref
	for _, operation := range operations {
		if supersedes[operation.Claim] = operation.Supersedes; !isReverted[operation.Claim] && coversHead(r.undoneWindows, &operation.Head) {
			replaced, reinstated[operation.Claim] = append(replaced, operation.Supersedes...), struct{}{}
		}
	}
	obsolete := fold.ComputeClosure(replaced, func(claimRef blob.Ref) []blob.Ref { return supersedes[claimRef] })
	isObsolete := map[blob.Ref]bool{}
	for _, operation := range operations {
		causes := obsolete
		if operation.Value == nil {
			causes = reinstated
		}
		if slices.ContainsFunc(operation.Repeats, causes.Contains) && !coversHead(r.undoneWindows, &operation.Head) &&
			slices.ContainsFunc(r.commands, func(command fold.Head) bool { return isSameCommand(&command, &operation.Head) }) {
			isObsolete[operation.Claim] = true
		}
	}
	return isObsolete
}

func (r *reversion) isCovered(head *fold.Head) bool {
	return coversHead(r.windows, head)
}

// findConfirmedClaims returns the versions in the register id that an upload outside the windows has saved again.
func (r *reversion) findConfirmedClaims(id registerID) map[blob.Ref]bool {
	if !id.key.HasContentValue() {
		return nil
	}
	isConfirmed := map[blob.Ref]bool{}
	for _, confirmation := range r.view.ListUploadConfirmations(id.permanode) {
		for _, source := range confirmation.Repeats {
			isConfirmed[source] = isConfirmed[source] || !r.isCovered(&confirmation.Head)
		}
	}
	return isConfirmed
}

// findUndeletes returns the claims of the results of newUndelete among operations.
func findUndeletes(operations []fold.Operation) map[blob.Ref]bool {
	isDelete, isUndelete := map[blob.Ref]bool{}, map[blob.Ref]bool{}
	for _, operation := range operations {
		isDelete[operation.Claim] = operation.Value == nil
	}
	for _, operation := range operations {
		if operation.IsRerankedRepeat() && slices.ContainsFunc(operation.Supersedes, func(ref blob.Ref) bool { return isDelete[ref] }) {
			isUndelete[operation.Claim] = true
		}
	}
	return isUndelete
}

// indexContentHistory returns nil unless the register id lists versions.
func (r *reversion) indexContentHistory(id registerID) ContentHistory {
	if !id.key.HasContentValue() {
		return nil
	}
	return NewContentHistory(r.listOperations(id.permanode, claim.KeyContent))
}

func (r *reversion) findRevertedClaims(id registerID, operations []fold.Operation) map[blob.Ref]bool {
	isConfirmed, isUndelete := r.findConfirmedClaims(id), findUndeletes(operations)
	isReverted, repeaters, unrevertedCounts := map[blob.Ref]bool{}, map[blob.Ref][]blob.Ref{}, map[blob.Ref]int{}
	var pending []blob.Ref
	history := r.indexContentHistory(id)
	for _, operation := range operations {
		if r.isCovered(&operation.Head) && !r.isKept[getWriteID(id.permanode, &operation.Head)] {
			pending = append(pending, operation.Claim)
		}
		for _, source := range slices.Concat(operation.Repeats, history.ListMetadataOrigins(operation.Claim, r.namespace.ReadClaim)) {
			repeaters[source] = append(repeaters[source], operation.Claim)
			unrevertedCounts[operation.Claim]++
		}
	}
	for _, repeater := range listRepeatedMerges(operations) {
		unrevertedCounts[repeater] = 1
	}
	for index := 0; index < len(pending); index++ {
		if source := pending[index]; !isReverted[source] && !isConfirmed[source] {
			isReverted[source] = true
			for _, repeater := range repeaters[source] {
				if unrevertedCounts[repeater]--; unrevertedCounts[repeater] == 0 && !isUndelete[repeater] {
					pending = append(pending, repeater)
				}
			}
		}
	}
	return isReverted
}

// applyChange supersedes the reverted heads last, so that an interrupted revert can be run again. A repeat
// keeps its rank, so it does not displace what another device has saved since.
func (p *plan) applyChange(change registerChange) {
	if len(change.repeated) == 0 {
		// Naming a head as repeated makes the tombstone count as reverted, unlike a member's delete. A later
		// revert can then bring back a version that the heads superseded and that had not arrived yet.
		tombstone := newOperation(change.permanode, change.key, nil, change.superseded)
		tombstone.Repeats = fold.ListClaims(change.superseded[:1]...)
		p.addOperations(tombstone)
		p.exceedHeads(change.superseded...)
	}
	for index := range slices.Backward(change.repeated) {
		kept := change.repeated[index : index+1]
		superseded := kept
		if index == 0 {
			superseded = slices.Concat(kept, change.superseded)
		}
		p.addOperations(repeatHeads(change.permanode, change.key, kept, superseded))
		p.exceedHeads(superseded...)
	}
}

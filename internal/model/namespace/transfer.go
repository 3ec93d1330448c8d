package namespace

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A transfer is a move to another project. It copies the entries, records a fold.Transfer on each source
// permanode and deletes it. A concurrent change stays in the source project as an apitype.ConflictMoved.

// transferTarget is the destination of a transfer.
type transferTarget struct {
	project claim.ProjectID
	path    string
	// base is what was listed at path when the transfer started.
	base        Base
	isExclusive bool
}

// checkDestination repeats the checks of the start of the transfer of source.
func (t transferTarget) checkDestination(r *resolver, source *item) error {
	if _, err := r.findMoveTarget(source, t.path, t.isExclusive); err != nil || t.base.IsNone {
		return err
	}
	if basePath, _ := r.view.GetPath(t.base.Permanode); getDependencyKey(basePath) != getDependencyKey(t.path) {
		return errcode.Conflict.Errorf("nothing was moved: the file at destination %.200q was moved meanwhile", t.path)
	}
	return nil
}

// transferEntry deletes exactly what it copied, because both steps read one snapshot. It does not
// lock the source: a change to it meanwhile survives like a concurrent change on another peer.
func (n *Namespace) transferEntry(ctx context.Context, r *resolver, sourcePath string, project claim.ProjectID, destination string, options MoveOptions) (Summary, error) {
	source, err := r.requireMoveSource(sourcePath, options.Expected)
	if err != nil {
		return Summary{}, err
	}
	target := transferTarget{project: project, path: destination, isExclusive: options.IsExclusive}
	err = n.readSnapshot(project, func(destinationResolver *resolver) error {
		replaced, err := destinationResolver.findMoveTarget(source, destination, options.IsExclusive)
		target.base = getBase(replaced)
		return err
	})
	if err != nil {
		return Summary{}, err
	}
	if err := cmp.Or(r.checkUnlocked(source), r.checkTransferConflicts(ctx, source)); err != nil {
		return Summary{}, err
	}
	copies, err := n.copySubtree(ctx, r, source, target)
	if err != nil {
		return Summary{}, err
	}
	return n.runPlan(ctx, r, commandOptions{timestamp: n.options.Now().UnixNano()}, func(p *plan) error {
		isRecorded := map[blob.Ref]bool{}
		err := r.walkItems(ctx, source, func(next *item) error {
			for _, member := range next.members {
				// The other side of a single moved version stays in this project.
				if !isRecorded[member.Permanode] && (source.isDirectory() || !r.keepsOtherVersions(member, source)) {
					isRecorded[member.Permanode] = true
					p.recordTransfer(member.Permanode, copies[destination+next.path[len(source.path):]])
				}
			}
			return p.err
		})
		if err != nil {
			return err
		}
		return p.deletePath(sourcePath, DeleteOptions{IsRecursive: true})
	})
}

// checkTransferConflicts refuses a transfer of source that would hide a losing attribute value or move, because
// the copies get only the primary values. A losing move of source itself is resolved by the transfer, as by any move.
func (r *resolver) checkTransferConflicts(ctx context.Context, source *item) error {
	const format = "nothing was moved: %.200q has an unresolved conflict of %s, which cannot move to another project; resolve it with `pmesh conflicts` first"
	return r.walkItems(ctx, source, func(next *item) error {
		if names := slices.Sorted(maps.Keys(r.describeItem(next).AttributeConflicts)); len(names) > 0 {
			return errcode.Conflict.Errorf(format, next.path, "the attribute "+strconv.Quote(names[0]))
		}
		if next.path != source.path && len(r.listLostMoves(next)) > 0 {
			return errcode.Conflict.Errorf(format, next.path, "its location")
		}
		return nil
	})
}

func (r *resolver) keepsOtherVersions(member fold.Child, removed *item) bool {
	_, others := partitionHeads(r.view.ListVersions(member.Permanode), &removed.version)
	return len(others) > 0
}

// copySubtree returns the copies by path. It first checks every path and tree, so that a refused copy writes nothing.
func (n *Namespace) copySubtree(ctx context.Context, r *resolver, source *item, target transferTarget) (map[string]fold.Transfer, error) {
	project, destination := target.project, target.path
	err := r.walkEntries(ctx, source, func(entry Entry) error {
		suffix := entry.Path[len(source.path):]
		_, err := NormalizePath(destination + suffix)
		if err = cmp.Or(err, checkNewNames(suffix)); err != nil || entry.IsComplete {
			return err
		}
		return n.fetchTree(ctx, r.project, entry, 0)
	})
	if err != nil {
		return nil, err
	}
	copies := map[string]fold.Transfer{}
	options := BatchOptions{OnSaved: func(saved Entry) {
		copies[saved.Path] = fold.Transfer{Project: project, Permanode: saved.Permanode, Claim: saved.Claim}
	}}
	_, err = n.runBatch(ctx, project, options, func(batch *Batch) error {
		return r.walkEntries(ctx, source, func(entry Entry) error {
			if entry.Path == source.path {
				return batch.addCopy(ctx, r.project, destination, entry, target.base, func(locked *resolver) error { return target.checkDestination(locked, source) })
			}
			return batch.addCopy(ctx, r.project, destination+entry.Path[len(source.path):], entry, Base{IsNone: true}, nil)
		})
	})
	return copies, err
}

// recordTransfer records that the present tags and attributes of permanode are accounted for at transfer.
func (p *plan) recordTransfer(permanode blob.Ref, transfer fold.Transfer) {
	transfer.MetadataHashes = nil
	for key, primary := range p.view.ScanMetadata(permanode) {
		transfer.MetadataHashes = append(transfer.MetadataHashes, fold.HashMetadata(key, primary.Value))
	}
	record := p.replaceHeads(permanode, fold.KeyMovedTo, transfer.Encode())
	// A revert of such a tombstone would otherwise bring an earlier transfer back as a concurrent one.
	record.Supersedes = append(record.Supersedes, listLastTombstones(p.view.ListOperations(permanode, fold.KeyMovedTo))...)
	p.addOperations(record)
}

// detachTransfer records that permanode belongs in this project after all.
func (p *plan) detachTransfer(permanode blob.Ref) { p.clearRegisters(permanode, fold.KeyMovedTo) }

// strandedChange is an item with a change that a transfer did not see.
type strandedChange struct {
	*item
	// transfer is that of the item or, for an added item, of the ancestor that suffix is relative to.
	transfer fold.Transfer
	suffix   string
	// deletes is set if the change is a delete of the file. isLostTransfer means that it is transfer itself, which made a second copy.
	deletes        []fold.Head
	isLostTransfer bool
	// author is zero if the item tells it.
	author claim.DeviceID
}

// visitStrandedChanges visits the changes of a permanode for which IsChangedDuringTransfer is true.
func (r *resolver) visitStrandedChanges(permanode blob.Ref, visit func(strandedChange) error) error {
	transfer, _ := r.view.GetTransfer(permanode)
	path, isListed := r.view.GetPath(permanode)
	child := r.view.GetChild(permanode)
	own := &item{version: version{members: []fold.Child{child}}, path: path, realName: child.Name}
	switch {
	case path == "":
		return nil
	case child.IsFile() && isListed:
		parent, group := r.findGroup(path)
		for _, listed := range r.scanGroup(parent, group, 0) {
			if _, isMember := listed.findMember(permanode); isMember {
				if err := visit(strandedChange{item: listed, transfer: transfer}); err != nil {
					return err
				}
			}
		}
		return nil
	case child.IsFile():
		return r.visitDeletedFileChanges(own, transfer, visit)
	}
	if r.isPresent(child) || r.hasStrandedMetadata(child, transfer) {
		if err := visit(strandedChange{item: own, transfer: transfer}); err != nil {
			return err
		}
	}
	return r.visitAddedItems(own, func(added *item) error {
		return visit(strandedChange{item: added, transfer: transfer, suffix: added.path[len(path):]})
	})
}

func (r *resolver) hasStrandedMetadata(member fold.Child, transfer fold.Transfer) bool {
	var hashes []uint64
	for key, primary := range r.view.ScanMetadata(member.Permanode) {
		hashes = append(hashes, fold.HashMetadata(key, primary.Value))
	}
	return !slices.Equal(hashes, transfer.MetadataHashes) || len(r.describeItem(newMetadataItem(member)).AttributeConflicts) > 0
}

// newMetadataItem returns an item that has only the tags and attributes of member.
func newMetadataItem(member fold.Child) *item {
	return &item{version: version{members: []fold.Child{member}}}
}

// visitAddedItems visits the descendants of directory that no transfer has covered, parents first.
func (r *resolver) visitAddedItems(directory *item, visit func(*item) error) error {
	if directory.hasHiddenChildren() {
		return nil
	}
	for _, child := range r.scanDirectory(directory, position{}) {
		if slices.ContainsFunc(child.members, func(member fold.Child) bool { return len(r.view.ListOperations(member.Permanode, fold.KeyMovedTo)) > 0 }) {
			continue
		}
		err := visit(child)
		if err == nil && child.isDirectory() {
			err = r.visitAddedItems(child, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findDestination returns the path that change has in the other project, or "" if this peer does not know it.
func (n *Namespace) findDestination(change strandedChange) (string, error) {
	path, _, err := n.options.Fold.GetPath(change.transfer.Project, change.transfer.Permanode)
	if path == "" {
		return "", err
	}
	return path + change.suffix, err
}

// resolveTransfer resolves every stranded change at or below path. It applies them in the other project
// first, if they are kept, and then removes exactly those from this one.
func (n *Namespace) resolveTransfer(ctx context.Context, r *resolver, path string, options ResolveOptions) (Summary, error) {
	var changes []strandedChange
	for permanode := range r.view.ScanConflictCandidates() {
		if r.view.IsChangedDuringTransfer(permanode) {
			err := r.visitStrandedChanges(permanode, func(change strandedChange) error {
				if slashpath.Contains(path, change.path) {
					changes = append(changes, change)
				}
				return nil
			})
			if err != nil {
				return Summary{}, err
			}
		}
	}
	if len(changes) == 0 {
		return Summary{}, newNoConflictError(path)
	}
	// Parents come first, and the primary version of a file last, so that it stays primary.
	slices.Reverse(changes)
	slices.SortStableFunc(changes, func(a, b strandedChange) int { return strings.Compare(a.getRealPath(), b.getRealPath()) })
	for index := 0; options.Resolution == apitype.ResolutionKeep && index < len(changes); index++ {
		if err := n.applyStrandedChange(ctx, r, changes[index], options.Wait); err != nil {
			return Summary{}, err
		}
	}
	return n.runPlan(ctx, r, commandOptions{timestamp: n.options.Now().UnixNano()}, func(p *plan) error {
		p.removeStrandedChanges(changes)
		return nil
	})
}

func (p *plan) removeStrandedChanges(changes []strandedChange) {
	var versions []*version
	isRecorded := map[blob.Ref]bool{}
	for _, change := range changes {
		if len(change.deletes) > 0 {
			p.addOperations(newOperation(change.members[0].Permanode, claim.KeyContent, nil, change.deletes))
			continue
		}
		if !change.isDirectory() && !change.members[0].IsDeleted() {
			// Without siblings no other file of the name is repeated, which could be stranded itself.
			versions = append(versions, &version{head: change.head, members: change.members, sharedInputs: change.sharedInputs})
		}
		for _, member := range change.members {
			if isRecorded[member.Permanode] {
				continue
			}
			isRecorded[member.Permanode] = true
			if transfer, isTransferred := p.view.GetTransfer(member.Permanode); isTransferred {
				p.recordTransfer(member.Permanode, transfer)
				_ = p.resolveAttributes(newMetadataItem(member), "", false) // The only error is that no attribute has a conflict.
			}
			if change.isDirectory() && p.isPresent(member) {
				p.removeDirectory(member.Permanode)
			}
		}
	}
	p.removeVersions(versions...)
}

// applyStrandedChange saves a version as an edit of the copy, so it conflicts with an edit made there since.
func (n *Namespace) applyStrandedChange(ctx context.Context, r *resolver, change strandedChange, timeout time.Duration) error {
	if change.isLostTransfer {
		return nil // Its copy exists already.
	}
	project := change.transfer.Project
	if err := n.options.Syncer.WaitUntilReady(ctx, project); err != nil {
		return err
	}
	entry, entryErr := r.buildEntry(change.item)
	destination, err := n.findDestination(change)
	if err = cmp.Or(entryErr, err); err != nil || destination == "" {
		return cmp.Or(err, errcode.Incomplete.Errorf("the copy of %.200q in the other project has not arrived on this peer", change.path))
	}
	if len(change.deletes) > 0 {
		return n.applyStrandedDelete(ctx, change.transfer, destination)
	}
	base, needsCopy := Base{IsNone: true}, !entry.IsDeleted
	var update MetadataUpdate
	if change.suffix != "" {
		destination = slashpath.Join(slashpath.GetParent(destination), entry.RealName)
	} else {
		base = Base{Claim: change.transfer.Claim, Permanode: change.transfer.Permanode}
		err = n.readSnapshot(project, func(other *resolver) error {
			copied, _ := other.view.GetOperation(base.Permanode, claim.KeyContent, base.Claim)
			needsCopy = needsCopy && (change.isDirectory() || copied.Content() != entry.Content)
			update = computeStrandedUpdate(r, other, change)
			return nil
		})
	}
	if err == nil && needsCopy && !entry.IsComplete {
		err = n.fetchTree(ctx, r.project, entry, cmp.Or(timeout, OnDemandTimeout))
	}
	if err == nil && needsCopy {
		_, err = n.runBatch(ctx, project, BatchOptions{}, func(batch *Batch) error { return batch.addCopy(ctx, r.project, destination, entry, base, nil) })
	}
	if err == nil && len(update.AddTags)+len(update.RemoveTags)+len(update.Attributes) > 0 {
		_, err = n.UpdateMetadata(ctx, project, destination, update)
	}
	if err == nil && change.suffix == "" && !change.isDirectory() && !change.isConflict {
		err = n.applyStrandedRename(ctx, r, change, destination)
	}
	return err
}

// computeStrandedUpdate returns the changes of tags and attributes in source since the transfer copied them.
// An attribute value that lost to the copied one is such a change.
func computeStrandedUpdate(source, destination *resolver, change strandedChange) MetadataUpdate {
	update, wasCopied, isSet := MetadataUpdate{Attributes: map[string]*string{}}, map[uint64]bool{}, map[claim.Key]bool{}
	for _, hash := range change.transfer.MetadataHashes {
		wasCopied[hash] = true
	}
	for _, member := range change.members {
		for name, losers := range source.describeItem(newMetadataItem(member)).AttributeConflicts {
			update.Attributes[name] = losers[0].Value
		}
		for key, primary := range source.view.ScanMetadata(member.Permanode) {
			if isSet[key] = true; !wasCopied[fold.HashMetadata(key, primary.Value)] {
				update.addValue(key, primary.Value)
			}
		}
	}
	for key, primary := range destination.view.ScanMetadata(change.transfer.Permanode) {
		if !isSet[key] && wasCopied[fold.HashMetadata(key, primary.Value)] {
			update.addValue(key, nil)
		}
	}
	return update
}

package namespace

import (
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// PutFile saves the bytes of source at path, creating missing parents, and returns the entry of that
// write. It writes a claim even if the bytes are unchanged, so the put survives a concurrent delete.
func (n *Namespace) PutFile(ctx context.Context, project claim.ProjectID, path string, source io.Reader, options PutOptions) (Entry, error) {
	if options.Condition != nil {
		if _, err := n.admitRequest(ctx, project, path); err != nil {
			return Entry{}, err
		}
	}
	var result ItemResult
	batchOptions := BatchOptions{WriteUnchanged: true, OnResult: func(saved ItemResult) { result = saved }}
	_, err := n.runBatch(ctx, project, batchOptions, func(batch *Batch) error {
		batch.refusesCatchUpWrite = true
		return batch.AddFile(ctx, path, source, options)
	})
	return result.Entry, cmp.Or(err, result.Err)
}

// findPutTarget returns the file at path, or nil, or an error if no file can be saved there.
func (r *resolver) findPutTarget(path string) (*item, error) {
	switch current := r.findItem(path); {
	case current == nil:
		return nil, r.checkCreatable(path)
	case current.isDirectory():
		return nil, newIsDirectoryError(path)
	default:
		return current, nil
	}
}

// getBase returns the base of a change that is made from current, which may be nil.
func getBase(current *item) Base {
	if current == nil {
		return Base{IsNone: true}
	}
	return Base{Claim: current.head.Claim, Permanode: current.members[0].Permanode}
}

// resolveBase returns the version that base names, or nil if the change is made from no version.
// current is the file at path, or nil.
func (r *resolver) resolveBase(path string, current *item, base Base) (*version, error) {
	if base.IsNone || (base.Claim.IsZero() && current == nil) {
		return nil, nil
	}
	if current != nil {
		if _, isMember := current.findMember(base.Permanode); base.Claim.IsZero() || (isMember && base.Claim == current.head.Claim) || current.hasVersionID(base.Claim) {
			return &current.version, nil
		}
	}
	owners := r.findFileOwners(path)
	found, err := r.findBaseRevision(path, owners, base)
	switch {
	case found == nil || err != nil:
		return nil, err
	case current != nil && base == Base{Claim: current.head.Claim}:
		return &current.version, nil
	}
	resolved := found.toVersion()
	foundPath, _ := r.view.GetPath(found.owner.Permanode)
	for _, owner := range owners {
		// The members of one entry share the claim of each edit, also after it was superseded. A claim creates only one of them.
		shared, isShared := r.view.GetOperation(owner.Permanode, claim.KeyContent, found.Claim)
		if _, isCreated := r.view.GetOperation(owner.Permanode, claim.KeyLocation, found.Claim); isShared && isCreated {
			continue
		} else if !isShared {
			shared, isShared = r.view.GetVersion(owner.Permanode, found.Claim)
		}
		if isShared && !owner.IsDeleted() && resolved.includesHead(shared) && isRealPathOf(foundPath, path) {
			resolved.addMember(owner)
		}
	}
	return &resolved, nil
}

// findBaseRevision returns nil for an unknown version of base.Permanode.
func (r *resolver) findBaseRevision(path string, owners []fold.Child, base Base) (*revision, error) {
	if !base.Permanode.IsZero() {
		return r.findVersion(append([]fold.Child{r.view.GetChild(base.Permanode)}, owners...), base.Claim), nil
	}
	switch found := r.findVersion(owners, base.Claim); {
	case found == nil:
		return nil, errcode.Conflict.Errorf("base %s is not in the history of %.200q", base.Claim, path)
	case found.Claim == base.Claim:
		return found, r.checkClaimSelectsEntry(path, owners, found)
	default:
		return found, nil
	}
}

// includesHead reports whether head, of a member, was listed as one entry with v. A later write of equal bytes
// has a greater rank, so it is not included.
func (v *version) includesHead(head fold.Head) bool {
	if v.deleter != nil && head.Author != *v.deleter && head.IsRepeat && head.Timestamp > v.head.Timestamp {
		return false
	}
	return slices.Contains(v.sharedInputs, head.Claim) || (head.Precedence().Compare(v.head.Precedence()) <= 0 && getContentID(&head) == getContentID(&v.head))
}

// putFile plans a put on the result of findPutTarget. A new file gets the metadata of template.
func (p *plan) putFile(path string, current *item, value []byte, base Base, template Entry) (*Entry, error) {
	replaced, err := p.resolveBase(path, current, base)
	if err = cmp.Or(err, p.checkLockPolicy(current)); err != nil {
		return nil, err
	}
	if p.isLockedWithoutContentHead(current) {
		replaced = nil
	}
	primaryTimestamp := int64(noPrimary)
	if current != nil {
		primaryTimestamp = current.primaryTimestamp
	}
	if current != nil && replaced == &current.version {
		return p.overwriteItem(current, value), nil
	}
	if replaced != nil {
		// The edit follows a move, but an edit of a former conflict copy must not replace the primary.
		realPath, _ := p.view.GetPath(replaced.members[0].Permanode)
		if realPath == path || (realPath != "" && trimConflictMarkers(path) == path) {
			if err := p.checkLockPolicy(p.findLockedItem(replaced.members[0].Permanode)); err != nil {
				return nil, err
			}
			return p.overwriteItem(&item{version: *replaced, path: realPath, primaryTimestamp: primaryTimestamp}, value), nil
		}
	}
	return p.createFile(path, claim.SetLockLevel(value, p.selectAddLevel(current)), template, primaryTimestamp), nil
}

// overwriteItem replaces the version of target by value, and removes the versions in removed. Editing
// a conflict copy makes its name a real name.
func (p *plan) overwriteItem(target *item, value []byte, removed ...*version) (entry *Entry) {
	template := p.describeItem(target)
	if target.isConflict {
		entry, removed = p.createFile(target.path, value, template, target.primaryTimestamp), append(removed, &target.version)
	} else {
		for _, member := range target.members {
			p.overwriteMember(member.Permanode, target, value)
		}
		template.setPath(target.path)
		entry = p.trackVersion(template, value)
	}
	p.removeVersions(removed...)
	return entry
}

func (p *plan) overwriteMember(permanode blob.Ref, target *item, value []byte) {
	included, others := partitionHeads(p.view.ListContentVersions(permanode), &target.version)
	_, isOwnVersion := p.view.GetOperation(permanode, claim.KeyContent, target.head.Claim)
	isBaseListed := slices.ContainsFunc(included, func(head fold.Head) bool { return head.Claim == target.head.Claim })
	if len(included) == 0 || ((isOwnVersion || target.head.IsMerge()) && !isBaseListed) {
		// The base is superseded, is an input of a merge, or is listed by a move. The put still descends from it.
		included, _ = partitionHeads(slices.AppendSeq(p.listMergeRecords(permanode), p.view.ScanHistory(permanode, claim.KeyContent)), &target.version)
	}
	p.addOperations(newOperation(permanode, claim.KeyContent, value, included))
	p.exceedTimestamp(max(target.primaryTimestamp, target.head.Rank.Timestamp, target.head.Timestamp))
	if len(others) > 0 {
		p.exceedTimestamp(others[0].Rank.Timestamp)
	}
}

// partitionHeads separates the heads that one of the versions includes from the others.
func partitionHeads(heads []fold.Head, versions ...*version) (included, others []fold.Head) {
	for _, head := range heads {
		if slices.ContainsFunc(versions, func(v *version) bool { return v.includesHead(head) }) {
			included = append(included, head)
		} else {
			others = append(others, head)
		}
	}
	return included, others
}

package namespace

import (
	"encoding/binary"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// This file plans the operations that a change of a mirroring disk would have had in the state of its Origin.

// deleteOrigin removes the version of origin. It yields to a move that has not recorded a version, which would not keep the file.
func (p *plan) deleteOrigin(origin *Origin) {
	members := p.listSeenMembers(origin, origin.MirroredVersion)
	if !origin.HasMoved || slices.ContainsFunc(members, p.hasUnseenMove) {
		p.removeSeenMembers(members, origin)
		p.removeSharedInputs(members, origin)
	}
}

// removeSharedInputs removes the members of the merge of origin that have only its inputs, and so are not among removed.
func (p *plan) removeSharedInputs(removed []seenMember, origin *Origin) {
	current := p.findItem(origin.Path)
	if current == nil || current.head.Claim != origin.Claim || len(current.sharedInputs) == 0 {
		return
	}
	for _, member := range current.members {
		inputs := &version{sharedInputs: current.sharedInputs}
		included, _ := partitionHeads(p.view.ListVersions(member.Permanode), inputs)
		if len(included) > 0 && !slices.ContainsFunc(removed, func(seen seenMember) bool { return seen.permanode == member.Permanode }) {
			p.removeFromPermanode(member.Permanode, inputs)
		}
	}
}

func (r *resolver) hasUnseenMove(member seenMember) bool {
	return len(member.moves) < len(r.view.ListHeads(member.permanode, claim.KeyMovedContent))
}

// removeSeenMembers is removeVersions for the heads that the disk had.
func (p *plan) removeSeenMembers(members []seenMember, origin *Origin) {
	var survivors []seenMember
	for _, mirrored := range origin.Survivors {
		survivors = append(survivors, p.listRepeatableMembers(origin, mirrored)...)
	}
	if len(survivors) > 0 && len(members) > 0 {
		survivor := slices.MaxFunc(survivors, func(a, b seenMember) int { return a.listed[0].Compare(&b.listed[0]) })
		superseded := slices.Concat(survivor.listed, listSeenContents(members, survivor.permanode))
		p.addOperations(repeatHeads(survivor.permanode, claim.KeyContent, survivor.listed, superseded))
		p.exceedHeads(superseded...)
		members = slices.DeleteFunc(members, func(member seenMember) bool { return member.permanode == survivor.permanode })
	}
	for _, member := range members {
		p.removeSeenMember(member, origin)
	}
}

func listSeenContents(members []seenMember, permanode blob.Ref) (heads []fold.Head) {
	for _, member := range members {
		if member.permanode == permanode {
			heads = append(heads, member.contents...)
		}
	}
	return heads
}

func (p *plan) removeSeenMember(member seenMember, origin *Origin) {
	permanode := member.permanode
	if !p.hasUnseenMove(member) && slices.Equal(fold.ListClaims(member.contents...), fold.ListClaims(p.view.ListContentVersions(permanode)...)) {
		p.removeFile(permanode)
		p.updateOperation(permanode, fold.KeyDeletedWith, func(operation *claim.Operation) { operation.Value = p.encodeSeenMetadata(permanode, origin) })
		return
	}
	if len(member.contents) > 0 {
		p.addOperations(newOperation(permanode, claim.KeyContent, nil, member.contents))
	}
	if len(member.moves) > 0 {
		p.addOperations(newOperation(permanode, claim.KeyMovedContent, nil, member.moves))
	}
	p.exceedHeads(member.listed...)
}

// encodeSeenMetadata is fold.View.EncodeMetadataHashes for the tags and attributes that origin includes.
func (r *resolver) encodeSeenMetadata(permanode blob.Ref, origin *Origin) []byte {
	value := []byte{}
	for key, primary := range r.view.ScanMetadata(permanode) {
		if hash := fold.HashMetadata(key, primary.Value); primary.Author == origin.Device || origin.Seen.containsHash(hash) {
			value = binary.BigEndian.AppendUint64(value, hash)
		}
	}
	return value
}

// updateOperation calls update with the uncommitted operation on a register, if there is one.
func (p *plan) updateOperation(permanode blob.Ref, key claim.Key, update func(*claim.Operation)) {
	if !p.isAssigned[registerID{permanode: permanode, key: key}] {
		return
	}
	for index, operation := range slices.Backward(p.body.Operations) {
		if operation.Permanode == permanode && operation.Key == key {
			update(&p.body.Operations[index])
			return
		}
	}
}

// keepUnseenLocations makes the planned move of source concurrent with the moves that the disk has not followed.
func (p *plan) keepUnseenLocations(source *item, origin *Origin) {
	for _, member := range source.members {
		unseen := p.listUnseenLocations(member.Permanode, origin)
		p.updateOperation(member.Permanode, claim.KeyLocation, func(operation *claim.Operation) {
			operation.Supersedes = slices.DeleteFunc(operation.Supersedes, func(claimRef blob.Ref) bool { return slices.Contains(unseen, claimRef) })
		})
	}
}

// moveAllVersions is moveFile for a mover who has seen no other version of source, and so separates none from it.
func (p *plan) moveAllVersions(source *item, moved Entry) *Entry {
	result := &moved
	for _, member := range source.members {
		included, _ := partitionHeads(p.view.ListVersions(member.Permanode), &version{head: member.Primary})
		if p.relocateFile(member.Permanode, moved.Path, included); p.isListedByMove(source, member) {
			result = p.trackVersion(moved, source.head.Value)
		}
	}
	return result
}

func (p *plan) relocateFile(permanode blob.Ref, path string, seen []fold.Head) {
	p.detachTransfer(permanode)
	p.addOperations(p.replaceHeads(permanode, claim.KeyLocation, p.createLocation(path)), p.recordSeenVersion(permanode, seen))
}

// putMovedFile plans the put of a file that was moved on the disk, and that the project no longer lists as the disk had it.
func (p *plan) putMovedFile(change Change, current *item) (*Entry, error) {
	origin, value := change.Origin, change.Content.Encode()
	members := p.listRepeatableMembers(origin, origin.MirroredVersion)
	var owners []fold.Child
	for _, member := range members {
		owners = append(owners, p.view.GetChild(member.permanode))
	}
	p.mergeMetadata(&change.Template, owners)
	hasLeft := slices.ContainsFunc(members, func(member seenMember) bool {
		path, isListed := p.view.GetPath(member.permanode)
		_, isTransferred := p.view.GetTransfer(member.permanode)
		return isTransferred || (isListed && path != origin.Path)
	})
	if origin.IsInConflict || hasLeft || len(members) == 0 {
		entry, err := p.putFile(change.Path, current, value, change.Base, change.Template)
		if err == nil && origin.IsInConflict {
			p.removeSeenMembers(members, origin)
		}
		return entry, err
	}
	head := members[0].listed[0]
	isEdited := getContentID(&head) != getContentID(&fold.Head{Value: value}) || head.Content().IsExecutable != change.Content.IsExecutable
	for _, member := range members {
		if !isEdited {
			p.relocateFile(member.permanode, change.Path, member.listed)
			continue
		}
		p.addOperations(p.replaceHeads(member.permanode, claim.KeyLocation, p.createLocation(change.Path)), newOperation(member.permanode, claim.KeyContent, value, member.contents))
		p.exceedHeads(member.listed...)
	}
	entry := newEntry(change.Path, members[0].permanode, change.Template)
	switch {
	case isEdited:
		return p.trackVersion(*entry, value), nil
	case len(p.view.ListContentVersions(entry.Permanode)) == 0:
		return p.trackVersion(*entry, head.Value), nil
	}
	entry.setVersion(&head)
	return entry, nil
}

// keepSeenCopy is keepCopy for a save that has the bytes of one of the file's conflict copies. It returns nil for any other.
func (p *plan) keepSeenCopy(change Change) *Entry {
	origin, value := change.Origin, change.Content.Encode()
	index := slices.IndexFunc(origin.Survivors, func(other MirroredVersion) bool {
		return getContentID(&fold.Head{Value: other.Content.Encode()}) == getContentID(&fold.Head{Value: value})
	})
	if index < 0 {
		return nil
	}
	copies := p.listRepeatableMembers(origin, origin.Survivors[index])
	var kept []fold.Head
	for _, member := range copies {
		kept = append(kept, member.listed...)
	}
	if len(kept) == 0 {
		return nil
	}
	if kept[0].Content() == change.Content {
		value = kept[0].Value // It may be marked as merged.
	}
	members, both := slices.Concat(copies, p.listSeenMembers(origin, origin.MirroredVersion)), version{head: kept[0]}
	for _, member := range members {
		both.addMember(p.view.GetChild(member.permanode))
		p.exceedHeads(member.listed...)
	}
	for _, member := range both.members {
		operation := repeatHeads(member.Permanode, claim.KeyContent, kept, listSeenContents(members, member.Permanode))
		operation.Value, operation.Rank = value, nil
		p.addOperations(operation)
	}
	entry := p.describeItem(&item{version: both})
	entry.setPath(change.Path)
	return p.trackVersion(entry, value)
}

// moveDeletedDirectory gives a deleted directory the path of change, by which its delete is reported as concurrent with a move.
func (p *plan) moveDeletedDirectory(change Change) *Entry {
	permanode := change.Origin.Permanode
	_, isTransferred := p.view.GetTransfer(permanode)
	if path, isListed := p.view.GetPath(permanode); path != "" && !isListed && !isTransferred {
		p.addOperations(p.replaceHeads(permanode, claim.KeyLocation, p.createLocation(change.Path)))
	}
	return newEntry(change.Path, permanode, Entry{})
}

// recordSeenLocation makes the planned delete of directory concurrent with the moves that the disk has not followed.
func (p *plan) recordSeenLocation(directory *item, origin *Origin) {
	for _, member := range directory.members {
		for _, head := range slices.Collect(p.view.ScanHistory(member.Permanode, claim.KeyLocation)) {
			if p.isOriginLocation(head.Value, origin) {
				p.updateOperation(member.Permanode, fold.KeyDeletedFrom, func(operation *claim.Operation) { operation.Value = head.Value })
			}
		}
	}
}

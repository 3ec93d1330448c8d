package namespace

import (
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// This file reports and resolves a delete or an untag that lost to a concurrent change, and a tag or an
// attribute that lost to a concurrent delete.

// listLostRemovals omits void removals, and the delete of a transfer, which is an apitype.ConflictMoved.
func (r *resolver) listLostRemovals(key claim.Key, members ...fold.Child) (tombstones []fold.Head) {
	for _, member := range members {
		if _, isTransferred := r.view.GetTransfer(member.Permanode); isTransferred {
			continue
		}
		for _, lost := range r.view.ListLostRemovals(member.Permanode, key) {
			if !r.isVoidRemoval(&lost.Head) && (len(lost.OverridingRepeats) == 0 || r.isLostToResolution(member, lost)) {
				tombstones = append(tombstones, lost.Head)
			}
		}
	}
	return tombstones
}

// isVoidRemoval reports whether the author of tombstone is revoked, or a revert covers it.
func (r *resolver) isVoidRemoval(tombstone *fold.Head) bool {
	return r.namespace.isRevoked(tombstone.Author) || slices.ContainsFunc(r.listRevertRecords(), func(record revertRecord) bool { return record.coversHead(tombstone) })
}

// isLostToResolution is false if only reverts have overridden lost. It is also false if lost removed one side of
// a conflict, because opposite resolutions leave that conflict.
func (r *resolver) isLostToResolution(member fold.Child, lost fold.LostRemoval) bool {
	path, _ := r.view.GetPath(member.Permanode)
	if survivor := r.findRevision(r.findAllChildren(path), lost.Claim); survivor != nil && isDiscard(&survivor.Head) {
		return false
	}
	return slices.ContainsFunc(lost.OverridingRepeats, func(repeat fold.Head) bool {
		return !slices.ContainsFunc(r.listRevertRecords(), func(record revertRecord) bool { return isSameCommand(&record.head, &repeat) })
	})
}

func (s *conflictScan) reportLostRemovals(listed *item) error {
	if lost := s.listLostRemovals(claim.KeyContent, listed.members...); len(lost) > 0 {
		if err := s.reportItem(listed, Conflict{Kind: apitype.ConflictLostDelete, Resolutions: listBothResolutions(), Author: lost[0].Author}); err != nil {
			return err
		}
	}
	for _, tag := range s.describeItem(listed).Tags {
		if lost := s.listLostRemovals(claim.KeyPrefixTag+claim.Key(tag), listed.members...); len(lost) > 0 {
			if err := s.reportItem(listed, Conflict{Kind: apitype.ConflictLostUntag, Resolutions: listBothResolutions(), Author: lost[0].Author, Tag: tag}); err != nil {
				return err
			}
		}
	}
	return nil
}

// reportLostMetadata takes the last path of permanode.
func (s *conflictScan) reportLostMetadata(permanode blob.Ref, path string) error {
	key, head, isFound := s.view.FindUnseenMetadata(permanode)
	if !isFound {
		return nil
	}
	items := s.listDeletedItems(slashpath.GetParent(path), []fold.Child{s.view.GetChild(permanode)})
	if len(items) == 0 || !s.startExamination(apitype.ConflictLostMetadata, path) {
		return nil
	}
	conflict := Conflict{Kind: apitype.ConflictLostMetadata, Resolutions: listBothResolutions(), Author: head.Author}
	if tag, isTag := strings.CutPrefix(string(key), string(claim.KeyPrefixTag)); isTag {
		conflict.Tag = tag
	} else {
		conflict.Attribute = string(key[len(claim.KeyPrefixAttribute):])
	}
	return s.reportItem(items[0], conflict)
}

// recordDeletedMetadata records the tags and attributes that the delete of child sees.
func (p *plan) recordDeletedMetadata(child fold.Child) {
	if child.HasMetadata() {
		p.addOperations(p.replaceHeads(child.Permanode, fold.KeyDeletedWith, p.view.EncodeMetadataHashes(child.Permanode)))
	}
}

// resolveLostDelete discards a delete like any other side of a conflict: by a repeat of the kept side that supersedes both.
func (n *Namespace) resolveLostDelete(p *plan, current *item, isKept bool) error {
	if len(p.listLostRemovals(claim.KeyContent, current.members...)) == 0 {
		return newNoConflictError(current.path)
	}
	for _, member := range current.members {
		if isKept {
			p.removeFile(member.Permanode)
		} else if lost := p.listLostRemovals(claim.KeyContent, member); len(lost) > 0 {
			p.repeatSurvivor(&revision{Head: member.Primary, owner: member}, lost...)
		}
	}
	return nil
}

// resolveLostUntags resolves the untag of selectedTag, or of all tags if that is empty.
func (n *Namespace) resolveLostUntags(p *plan, current *item, selectedTag string, isKept bool) error {
	err := newNoConflictError(current.path)
	for _, tag := range p.describeItem(current).Tags {
		key := claim.KeyPrefixTag + claim.Key(tag)
		if (selectedTag != "" && tag != selectedTag) || len(p.listLostRemovals(key, current.members...)) == 0 {
			continue
		}
		if err = nil; isKept {
			p.assignMetadata(current, key, nil)
			continue
		}
		for _, member := range current.members {
			if lost, heads := p.listLostRemovals(key, member), p.view.ListHeads(member.Permanode, key); len(lost) > 0 {
				p.addOperations(repeatHeads(member.Permanode, key, heads[:1], slices.Concat(heads, lost)))
			}
		}
	}
	return err
}

func (n *Namespace) resolveLostMetadata(p *plan, path string, isKept bool) error {
	files := slices.DeleteFunc(p.findAllChildren(path), func(child fold.Child) bool {
		_, _, isFound := p.view.FindUnseenMetadata(child.Permanode)
		return !isFound
	})
	// A bundle that was converted from the deleted directory takes its place.
	current := p.findItem(path)
	isConverted := current != nil && current.head.Content().IsBundle() && !slices.ContainsFunc(files, func(file fold.Child) bool { return file.IsFile() })
	switch {
	case len(files) == 0:
		return newNoConflictError(path)
	case isKept && !isConverted:
		return n.planRestore(p, path, RestoreOptions{Expected: Precondition{Permanode: files[0].Permanode}})
	}
	for _, file := range files {
		if isKept {
			for key, head := range p.view.ScanUnseenMetadata(file.Permanode) {
				p.assignMetadata(current, key, head.Value)
			}
		}
		p.recordDeletedMetadata(file)
	}
	return nil
}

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

// listLostRemovals omits those of revoked devices, and the delete of a transfer, which is an apitype.ConflictMoved.
func (n *Namespace) listLostRemovals(r *resolver, key claim.Key, members ...fold.Child) (tombstones []fold.Head) {
	for _, member := range members {
		if _, isTransferred := r.view.GetTransfer(member.Permanode); !isTransferred {
			tombstones = append(tombstones, r.view.ListLostRemovals(member.Permanode, key)...)
		}
	}
	return slices.DeleteFunc(tombstones, func(tombstone fold.Head) bool { return n.isRevoked(tombstone.Author) })
}

func (s *conflictScan) reportLostRemovals(listed *item) error {
	if lost := s.namespace.listLostRemovals(s.resolver, claim.KeyContent, listed.members...); len(lost) > 0 {
		if err := s.reportItem(listed, Conflict{Kind: apitype.ConflictLostDelete, Resolutions: listBothResolutions(), Author: lost[0].Author}); err != nil {
			return err
		}
	}
	for _, tag := range s.describeItem(listed).Tags {
		if lost := s.namespace.listLostRemovals(s.resolver, claim.KeyPrefixTag+claim.Key(tag), listed.members...); len(lost) > 0 {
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
	if len(n.listLostRemovals(p.resolver, claim.KeyContent, current.members...)) == 0 {
		return newNoConflictError(current.path)
	}
	for _, member := range current.members {
		if isKept {
			p.removeFile(member.Permanode)
		} else if lost := n.listLostRemovals(p.resolver, claim.KeyContent, member); len(lost) > 0 {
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
		if (selectedTag != "" && tag != selectedTag) || len(n.listLostRemovals(p.resolver, key, current.members...)) == 0 {
			continue
		}
		if err = nil; isKept {
			p.assignMetadata(current, key, nil)
			continue
		}
		for _, member := range current.members {
			if lost, heads := n.listLostRemovals(p.resolver, key, member), p.view.ListHeads(member.Permanode, key); len(lost) > 0 {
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
	switch {
	case len(files) == 0:
		return newNoConflictError(path)
	case isKept:
		return n.planRestore(p, path, RestoreOptions{Expected: Precondition{Permanode: files[0].Permanode}})
	}
	for _, file := range files {
		p.recordDeletedMetadata(file)
	}
	return nil
}

package namespace

import (
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// This file reports and resolves a delete, an untag or an unset that lost to a concurrent change, and a tag or an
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
	for _, kind := range []apitype.ConflictKind{apitype.ConflictLostUntag, apitype.ConflictLostUnset} {
		prefix, names := s.listMetadataNames(listed, kind)
		for _, name := range names {
			if lost := s.listLostRemovals(prefix+claim.Key(name), listed.members...); len(lost) > 0 {
				if err := s.reportItem(listed, newMetadataConflict(kind, prefix+claim.Key(name), lost[0].Author)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// listMetadataNames returns the tags of listed for apitype.ConflictLostUntag, and otherwise the names of its attributes.
func (r *resolver) listMetadataNames(listed *item, kind apitype.ConflictKind) (prefix claim.Key, names []string) {
	entry := r.describeItem(listed)
	if kind == apitype.ConflictLostUntag {
		return claim.KeyPrefixTag, entry.Tags
	}
	return claim.KeyPrefixAttribute, slices.Sorted(maps.Keys(entry.Attributes))
}

func newMetadataConflict(kind apitype.ConflictKind, key claim.Key, author claim.DeviceID) Conflict {
	conflict := Conflict{Kind: kind, Resolutions: listBothResolutions(), Author: author}
	if tag, isTag := strings.CutPrefix(string(key), string(claim.KeyPrefixTag)); isTag {
		conflict.Tag = tag
	} else {
		conflict.Attribute = string(key[len(claim.KeyPrefixAttribute):])
	}
	return conflict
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
	return s.reportItem(items[0], newMetadataConflict(apitype.ConflictLostMetadata, key, head.Author))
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
		return p.resolveOverriddenDeletes(current, isKept)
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

// resolveLostMetadataRemovals resolves the conflicts of kind for the tag or attribute selectedName, or for all if that is empty.
func (p *plan) resolveLostMetadataRemovals(current *item, kind apitype.ConflictKind, selectedName string, isKept bool) error {
	err := newNoConflictError(current.path)
	prefix, names := p.listMetadataNames(current, kind)
	for _, name := range names {
		key := prefix + claim.Key(name)
		if (selectedName != "" && name != selectedName) || len(p.listLostRemovals(key, current.members...)) == 0 {
			continue
		}
		if err = nil; isKept {
			p.assignMetadata(current, key, nil)
			continue
		}
		for _, member := range current.members {
			if lost, heads := p.listLostRemovals(key, member), p.view.ListHeads(member.Permanode, key); len(lost) > 0 {
				// Other values of an attribute stay a conflict of their own.
				kept := excludeHeads(heads, func(head fold.Head) bool { return !slices.Equal(head.Value, heads[0].Value) })
				p.addOperations(repeatHeads(member.Permanode, key, kept[:1], slices.Concat(kept, lost)))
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

package namespace

import (
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Delete removes the file or directory at path. It removes only the versions that this peer lists, or
// the one that options.Base names, so a concurrent edit or add survives.
func (n *Namespace) Delete(ctx context.Context, project claim.ProjectID, path string, options DeleteOptions) (blob.Ref, error) {
	path, err := n.admitRequest(ctx, project, path)
	if err != nil {
		return blob.Ref{}, err
	}
	summary, err := n.runCommand(ctx, project, []string{path}, func(p *plan) error {
		if err := p.checkSubtree(ctx, path, options.Fingerprint); err != nil {
			return err
		}
		return p.deletePath(path, options)
	})
	return summary.Claim, err
}

func (p *plan) deletePath(path string, options DeleteOptions) error {
	current := p.findItem(path)
	if err := p.checkExpected(path, current, options.Expected); err != nil {
		return err
	}
	if err := p.checkLockPolicy(current); err != nil {
		return err
	}
	absentErr := newNotFoundError(path)
	if current != nil && current.isDirectory() {
		if options.Base.Claim.IsZero() {
			return p.deleteDirectory(current, options.IsRecursive)
		}
		current, absentErr = nil, errcode.Conflict.Errorf("path %.200q is a directory, and base %s is no version of a file at that path", path, options.Base.Claim)
	}
	if current != nil && options.Base == (Base{Claim: current.head.Claim}) {
		options.Base.Permanode = options.Expected.Permanode
	}
	removed, err := p.resolveBase(path, current, options.Base)
	if removed == nil && (err == nil || current == nil) {
		return absentErr
	}
	if err != nil {
		return err
	}
	if current == nil || removed != &current.version {
		removed.deleter = &p.namespace.options.Self
		// A file that has moved since its base was listed stays, as it does after a concurrent move.
		owners := listPermanodes(append(p.findFileOwners(path), p.findFileOwners(trimConflictMarkers(path))...))
		removed.members = slices.DeleteFunc(removed.members, func(member fold.Child) bool { return !slices.Contains(owners, member.Permanode) })
		if len(removed.members) == 0 {
			return absentErr
		}
	}
	p.removeVersions(removed)
	return nil
}

func (p *plan) removeFile(permanode blob.Ref) {
	p.clearRegisters(permanode, claim.KeyContent, claim.KeyMovedContent, claim.KeyDirectory)
	p.exceedHeads(p.view.ListVersions(permanode)...)
	p.recordDeletedMetadata(p.view.GetChild(permanode))
}

func (p *plan) deleteDirectory(directory *item, isRecursive bool) error {
	if directory.path == "" {
		return errcode.Invalid.Errorf("the root directory of a project cannot be deleted")
	}
	if !isRecursive && len(directory.listParents()) > 0 {
		return errcode.Conflict.Errorf("directory %.200q is not empty; deleting it needs the option recursive", directory.path)
	}
	if survivor := p.findSurvivor(directory.siblings); survivor != nil {
		p.repeatSurvivor(survivor)
	}
	p.removeSubtrees(directory.members)
	return nil
}

// removeSubtrees removes children before their parents, so an interrupted delete leaves a smaller tree.
func (p *plan) removeSubtrees(children []fold.Child) {
	for _, child := range children {
		if child.HasOneHead() {
			// The child row suffices, which saves a random read for each file.
			p.addOperations(newOperation(child.Permanode, claim.KeyContent, nil, []fold.Head{child.Primary}))
			p.exceedHeads(child.Primary)
			p.recordDeletedMetadata(child)
			continue
		}
		if child.IsFile() {
			p.removeFile(child.Permanode)
			continue
		}
		for group := range p.view.ScanChildren([]blob.Ref{child.Permanode}, fold.Listed, "") {
			if p.removeSubtrees(group); p.err != nil {
				return
			}
		}
		p.removeDirectory(child.Permanode)
	}
}

// removeDirectory also records the location, tags and attributes that it sees, by which a concurrent change is detected.
func (p *plan) removeDirectory(permanode blob.Ref) {
	p.addOperations(p.replaceHeads(permanode, claim.KeyDirectory, nil), p.recordDeletedLocation(permanode),
		p.replaceHeads(permanode, fold.KeyDeletedWith, p.view.EncodeMetadataHashes(permanode)))
}

func (r *resolver) recordDeletedLocation(permanode blob.Ref) claim.Operation {
	var location []byte
	if heads := r.view.ListHeads(permanode, claim.KeyLocation); len(heads) > 0 {
		location = heads[0].Value
	}
	return r.replaceHeads(permanode, fold.KeyDeletedFrom, location)
}

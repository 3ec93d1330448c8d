package namespace

import (
	"cmp"
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ResolveConflict applies or drops the losing change of the conflict at path.
func (n *Namespace) ResolveConflict(ctx context.Context, project claim.ProjectID, path string, options ResolveOptions) (blob.Ref, error) {
	if options.Resolution != apitype.ResolutionKeep && options.Resolution != apitype.ResolutionDiscard {
		return blob.Ref{}, errcode.Invalid.Errorf("resolution %.80q is not %q or %q", options.Resolution, apitype.ResolutionKeep, apitype.ResolutionDiscard)
	}
	path, err := n.admitRequest(ctx, project, path)
	if err != nil {
		return blob.Ref{}, err
	}
	var summary Summary
	err = n.readSnapshot(project, func(r *resolver) (err error) {
		if options.Kind, err = n.selectKind(ctx, r, path, options); err == nil && options.Kind == apitype.ConflictMoved {
			summary, err = n.resolveTransfer(ctx, r, path, options)
		}
		return err
	})
	if err != nil || options.Kind == apitype.ConflictMoved {
		return summary.Claim, err
	}
	// The parent contains both a conflict copy and its real name. The destination of a move can be anywhere.
	scope := slashpath.GetParent(path)
	if options.Kind == apitype.ConflictLocation {
		scope = ""
	}
	var unmerged []blob.Ref
	summary, err = n.runFetchingCommand(ctx, project, []string{scope}, options.Wait, func(p *plan) error {
		err := n.planResolution(ctx, p, path, options)
		unmerged = p.unmergedPermanodes
		return err
	})
	for _, permanode := range unmerged {
		_ = n.merger.MergeFile(ctx, project, permanode) // The resolution is saved, and a failed merge is repeated in the background.
	}
	return summary.Claim, err
}

// selectKind returns options.Kind, or the kind of the only conflict at path.
func (n *Namespace) selectKind(ctx context.Context, r *resolver, path string, options ResolveOptions) (apitype.ConflictKind, error) {
	current := r.findItem(path)
	if current != nil || trimConflictMarkers(path) != path {
		if err := r.checkExpected(path, current, options.Expected); err != nil && options.Kind != apitype.ConflictDeleted && options.Kind != apitype.ConflictLostMetadata {
			return "", err
		}
	}
	switch {
	case options.Kind != "":
		return options.Kind, nil
	case options.Attribute != "":
		return apitype.ConflictAttribute, nil
	case current != nil && current.isConflict:
		return apitype.ConflictCopy, nil
	}
	var kinds []apitype.ConflictKind
	fallback := apitype.ConflictDeleted
	err := n.scanConflicts(ctx, r, func(conflict Conflict) error {
		if conflict.Entry.Path == path && len(conflict.Resolutions) > 0 && !slices.Contains(kinds, conflict.Kind) {
			kinds = append(kinds, conflict.Kind)
		} else if conflict.Kind == apitype.ConflictMoved && slashpath.Contains(path, conflict.Entry.Path) {
			fallback = apitype.ConflictMoved
		}
		return nil
	})
	if slices.Sort(kinds); err == nil && len(kinds) > 1 {
		err = errcode.Invalid.Errorf("path %.200q has conflicts of the kinds %q; select one kind", path, kinds)
	}
	return append(kinds, fallback)[0], err
}

func newNoConflictError(path string) error {
	return errcode.NotFound.Errorf("path %.200q has no such conflict to keep or discard; move a cycle, an orphan or a too deep directory to resolve it", path)
}

func (n *Namespace) planResolution(ctx context.Context, p *plan, path string, options ResolveOptions) error {
	isKept := options.Resolution == apitype.ResolutionKeep
	switch options.Kind {
	case apitype.ConflictDeleted:
		return n.resolveDelete(p, path, isKept)
	case apitype.ConflictLostMetadata:
		return n.resolveLostMetadata(p, path, isKept)
	case apitype.ConflictReverted:
		return n.resolveLateChange(ctx, p, path, isKept)
	}
	current, err := p.requireExpected(path, options.Expected)
	switch {
	case err != nil:
		return err
	case options.Kind == apitype.ConflictCopy && current.isConflict:
		return p.resolveCopy(ctx, current, options.ExpectedPrimary, isKept)
	case options.Kind == apitype.ConflictAttribute:
		return p.resolveAttributes(current, options.Attribute, isKept)
	case options.Kind == apitype.ConflictLostDelete:
		return n.resolveLostDelete(p, current, isKept)
	case options.Kind == apitype.ConflictLostUntag:
		return p.resolveLostMetadataRemovals(current, options.Kind, options.Tag, isKept)
	case options.Kind == apitype.ConflictLostUnset:
		return p.resolveLostMetadataRemovals(current, options.Kind, options.Attribute, isKept)
	case options.Kind == apitype.ConflictLocation:
		return p.resolveLocation(current, isKept)
	}
	return newNoConflictError(path)
}

func (p *plan) resolveCopy(ctx context.Context, conflictCopy *item, expectedPrimary Precondition, isKept bool) error {
	realPath := conflictCopy.getRealPath()
	if _, err := p.requireExpected(realPath, expectedPrimary); err != nil {
		return err
	}
	if !isKept {
		return p.deletePath(conflictCopy.path, DeleteOptions{IsRecursive: true})
	}
	if conflictCopy.isDirectory() {
		return errcode.Conflict.Errorf("directory %.200q cannot replace the bundle %.200q; move it to another name to keep it", conflictCopy.path, realPath)
	}
	primary, err := p.findPutTarget(realPath)
	check := contentCheck{resolver: p.resolver}
	check.addVersion(conflictCopy.path, &conflictCopy.head)
	if err = cmp.Or(err, check.getError()); err != nil {
		return err
	}
	if p.unmergedPermanodes, err = p.repeatMergingInputs(ctx, conflictCopy, primary); err == nil {
		p.keepCopy(conflictCopy, primary)
	}
	return err
}

// resolveAttributes resolves the attribute called name, or all if name is empty.
func (p *plan) resolveAttributes(current *item, name string, isKept bool) error {
	entry, err := p.describeItem(current), newNoConflictError(current.path)
	for contested, losers := range entry.AttributeConflicts {
		if name == "" || name == contested {
			value := entry.Attributes[contested]
			if isKept {
				value = *losers[0].Value
			}
			p.assignMetadata(current, claim.KeyPrefixAttribute+claim.Key(contested), append([]byte{}, value...))
			err = nil
		}
	}
	return err
}

func (p *plan) resolveLocation(current *item, isKept bool) error {
	lost := p.listLostMoves(current)
	if len(lost) == 0 {
		return newNoConflictError(current.path)
	}
	if isKept {
		_, err := p.movePath(current.path, lost[0].path, MoveOptions{IsExclusive: true})
		return err
	}
	for _, member := range current.members {
		if heads := p.view.ListHeads(member.Permanode, claim.KeyLocation); len(heads) > 1 {
			p.addOperations(repeatHeads(member.Permanode, claim.KeyLocation, heads[:1], heads))
		}
	}
	return nil
}

func (n *Namespace) resolveDelete(p *plan, path string, isKept bool) error {
	directoryPath, isListed := path, p.findItem(path) != nil
	for !isListed && directoryPath != "" && len(p.findDeletedDuringMove(directoryPath)) == 0 {
		directoryPath = slashpath.GetParent(directoryPath)
	}
	directories := p.findDeletedDuringMove(directoryPath)
	switch {
	case len(directories) == 0:
		return newNoConflictError(path)
	case isKept && directoryPath == path:
		return n.planRestore(p, path, RestoreOptions{Expected: Precondition{Permanode: directories[0].Permanode}})
	case isKept:
		return n.planRestore(p, path, RestoreOptions{IsDeleted: true})
	case directoryPath != path:
		return errcode.Invalid.Errorf("the delete of %.200q is accepted together with that of its directory; discard %.200q", path, directoryPath)
	}
	for _, directory := range directories {
		p.addOperations(p.recordDeletedLocation(directory.Permanode))
	}
	return nil
}

func (n *Namespace) resolveLateChange(ctx context.Context, p *plan, path string, isKept bool) error {
	if isKept {
		return errcode.Invalid.Errorf("the change of a reverted device to %.200q can only be discarded; restore its version afterwards if you need it", path)
	}
	isApplied := map[registerID]bool{}
	err := n.visitLateChanges(ctx, p.resolver, func(_ claim.DeviceID, change registerChange) error {
		if changedPath, _ := p.view.GetPath(change.permanode); changedPath == path && !isApplied[change.registerID] {
			isApplied[change.registerID] = true
			p.applyChange(change)
		}
		return nil
	})
	if err == nil && len(isApplied) == 0 {
		return newNoConflictError(path)
	}
	return err
}

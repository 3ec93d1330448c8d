package namespace

import (
	"cmp"
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// This file has the steps of commands whose effect depends on whether versions merge.

// maxMergeRoundCount bounds the merges before a move of a file that keeps receiving versions.
const maxMergeRoundCount = 4

// Merger merges the versions of a file.
type Merger interface {
	// MergeFile records the merge of the heads of permanode, if they have one, without waiting for this device's turn.
	MergeFile(ctx context.Context, project claim.ProjectID, permanode blob.Ref) error
	// SelectMergingVersions returns the versions of claims that merge with first, and the versions that it could not read. It fetches nothing.
	SelectMergingVersions(ctx context.Context, project claim.ProjectID, view *fold.View, permanode blob.Ref, first fold.Head, claims []blob.Ref) (merging, unreadable []fold.Head)
}

// SetMerger must precede the first command. Without it, commands treat all concurrent versions as conflicts.
func (n *Namespace) SetMerger(merger Merger) { n.merger = merger }

// mergeCheck keeps a move from separating versions whose merge is pending.
type mergeCheck struct {
	isEnabled bool
	// examined has the heads of the files that have been among permanodes.
	examined   map[blob.Ref][]blob.Ref
	permanodes []blob.Ref
}

// runAfterMerges calls move, which changes nothing if findPendingMerges is true. It then merges those files and calls move again.
func (n *Namespace) runAfterMerges(ctx context.Context, project claim.ProjectID, move func(*mergeCheck) error) error {
	check := mergeCheck{examined: map[blob.Ref][]blob.Ref{}}
	for roundCount := 0; ; roundCount++ {
		check.isEnabled, check.permanodes = n.merger != nil && roundCount < maxMergeRoundCount, nil
		if err := move(&check); err != nil || len(check.permanodes) == 0 {
			return err
		}
		for _, permanode := range check.permanodes {
			if err := n.merger.MergeFile(ctx, project, permanode); err != nil {
				return err
			}
		}
	}
}

// findPendingMerges reports whether the file whose real name is path, or with isRecursive a file below path, has
// several versions that have not been examined.
func (c *mergeCheck) findPendingMerges(r *resolver, path string, isRecursive bool) bool {
	source := r.findItem(path)
	if !c.isEnabled || source == nil {
		return false
	}
	var candidates []blob.Ref
	if !source.isDirectory() && !source.isConflict {
		candidates = listPermanodes(source.members)
	} else if source.isDirectory() && isRecursive {
		candidates = slices.DeleteFunc(slices.Collect(r.view.ScanConflictCandidates()), func(permanode blob.Ref) bool {
			candidatePath, isListed := r.view.GetPath(permanode)
			return !isListed || !slashpath.Contains(path, candidatePath)
		})
	}
	for _, permanode := range candidates {
		if child := r.view.GetChild(permanode); !child.HasOtherVersions() {
			continue
		}
		if heads := fold.ListClaims(r.view.ListHeads(permanode, claim.KeyContent)...); !slices.Equal(heads, c.examined[permanode]) {
			c.examined[permanode], c.permanodes = heads, append(c.permanodes, permanode)
		}
	}
	return len(c.permanodes) > 0
}

// repeatMergingInputs precedes keepCopy. If primary is a merge, it repeats the inputs that merge with conflictCopy,
// so that only the others are discarded. It returns the permanodes that then have a merge pending.
func (p *plan) repeatMergingInputs(ctx context.Context, conflictCopy, primary *item) (permanodes []blob.Ref, _ error) {
	check, merging := contentCheck{resolver: p.resolver}, map[blob.Ref][]fold.Head{}
	var readErr error
	for _, permanode := range listPermanodes(conflictCopy.members) {
		inputs := p.findMergeInputs(permanode, &primary.head)
		kept, _ := partitionHeads(p.view.ListVersions(permanode), &conflictCopy.version)
		if _, isOwner := p.view.GetVersion(permanode, primary.head.Claim); !isOwner || len(inputs) == 0 || len(kept) == 0 || p.namespace.merger == nil {
			continue
		}
		selected, unreadable := p.namespace.merger.SelectMergingVersions(ctx, p.project, p.view, permanode, kept[0], inputs)
		for index := range unreadable {
			check.addVersion(primary.path, &unreadable[index])
			readErr = errcode.Incomplete.Errorf("nothing was changed, because a version that is merged into %.200q cannot be read", primary.path)
		}
		if len(selected) > 0 {
			merging[permanode], permanodes = selected, append(permanodes, permanode)
		}
	}
	if err := cmp.Or(ctx.Err(), check.getError(), readErr); err != nil {
		return nil, err
	}
	for _, permanode := range permanodes {
		for input := range slices.Chunk(merging[permanode], 1) {
			p.addOperations(repeatHeads(permanode, claim.KeyContent, input, input))
			p.exceedHeads(input...)
		}
	}
	return permanodes, nil
}

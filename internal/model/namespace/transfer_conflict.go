package namespace

import (
	"context"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// This file finds and applies the deletes, renames and other transfers of a file that a transfer did not see.

func isSameCommand(a, b *fold.Head) bool { return a.Author == b.Author && a.WriteTime == b.WriteTime }

// listConcurrentDeletes returns the unresolved tombstones of other commands on the versions that the commands of
// copyOperations have copied and deleted, or on their ancestors.
func (r *resolver) listConcurrentDeletes(permanode blob.Ref, copyOperations []fold.Head) (tombstones []fold.Head) {
	operations := r.indexOperations(permanode, claim.KeyContent)
	superseded := fold.CollectSuperseded(slices.Collect(maps.Values(operations)))
	var copied []blob.Ref
	var deletes []fold.Operation
	for _, operation := range operations {
		switch {
		case operation.Value != nil || len(operation.Repeats) > 0:
		case slices.ContainsFunc(copyOperations, func(head fold.Head) bool { return isSameCommand(&head, &operation.Head) }):
			copied = append(copied, operation.Supersedes...)
		default:
			deletes = append(deletes, operation)
		}
	}
	ancestors := fold.ComputeClosure(copied, func(claimRef blob.Ref) []blob.Ref { return new(operations[claimRef]).ListParents() })
	for _, next := range deletes {
		if !superseded.Contains(next.Claim) && slices.ContainsFunc(next.Supersedes, ancestors.Contains) && !r.isVoidRemoval(&next.Head) {
			tombstones = append(tombstones, next.Head)
		}
	}
	return sortHeads(tombstones)
}

// findLostTransfer returns a transfer of permanode that is concurrent with the primary one, and has another destination.
func (r *resolver) findLostTransfer(permanode blob.Ref) (lost fold.Transfer, author claim.DeviceID, err error) {
	heads := r.view.ListHeads(permanode, fold.KeyMovedTo)
	primary, _ := r.view.GetTransfer(permanode)
	primaryPath, err := r.namespace.findDestination(strandedChange{transfer: primary})
	for index := 1; index < len(heads) && err == nil; index++ {
		other, _ := fold.DecodeTransfer(heads[index].Value) // The fold stores only valid values.
		var path string
		if path, err = r.namespace.findDestination(strandedChange{transfer: other}); other.Project != primary.Project || path != primaryPath {
			return other, heads[index].Author, err
		}
	}
	return lost, author, err
}

// visitDeletedFileChanges is visitStrandedChanges for a file that is not listed.
func (r *resolver) visitDeletedFileChanges(own *item, transfer fold.Transfer, visit func(strandedChange) error) error {
	last := r.findNewest(own.members, hasValue)
	if last == nil {
		return nil
	}
	own.head = last.Head
	// A resolution handles only the change that is reported, and the next one is then listed.
	if r.hasStrandedMetadata(last.owner, transfer) {
		return visit(strandedChange{item: own, transfer: transfer})
	}
	transfers := slices.Collect(r.view.ScanHistory(last.owner.Permanode, fold.KeyMovedTo))
	if deletes := r.listConcurrentDeletes(last.owner.Permanode, transfers); len(deletes) > 0 {
		return visit(strandedChange{item: own, transfer: transfer, deletes: deletes, author: deletes[0].Author})
	}
	lost, author, err := r.findLostTransfer(last.owner.Permanode)
	if err != nil || lost.Permanode.IsZero() {
		return err
	}
	return visit(strandedChange{item: own, transfer: lost, isLostTransfer: true, author: author})
}

// applyStrandedDelete deletes the version that the transfer wrote at destination, so an edit of it stays.
func (n *Namespace) applyStrandedDelete(ctx context.Context, transfer fold.Transfer, destination string) error {
	_, err := n.Delete(ctx, transfer.Project, destination, DeleteOptions{Base: Base{Claim: transfer.Claim, Permanode: transfer.Permanode}})
	return ignoreError(err, errcode.NotFound)
}

// applyStrandedRename repeats on the copy at destination a move of the file that the transfer did not see. The copy
// stays in its directory unless the new directory of the file was transferred to the same project.
func (n *Namespace) applyStrandedRename(ctx context.Context, r *resolver, change strandedChange, destination string) error {
	permanode, project := change.members[0].Permanode, change.transfer.Project
	locations := r.view.ListHeads(permanode, claim.KeyLocation)
	// The transfer has superseded the moved_content of each move that it saw.
	if len(locations) == 0 || !slices.Contains(fold.ListClaims(r.view.ListHeads(permanode, claim.KeyMovedContent)...), locations[0].Claim) {
		return nil
	}
	location, _ := claim.DecodeLocation(locations[0].Value) // The fold stores only valid values.
	directory := slashpath.GetParent(destination)
	if parent, isTransferred := r.view.GetTransfer(location.Parent); isTransferred && parent.Project == project {
		if path, err := n.findDestination(strandedChange{transfer: parent}); err != nil {
			return err
		} else if path != "" {
			directory = path
		}
	}
	renamed := slashpath.Join(directory, change.realName)
	if renamed == destination {
		return nil
	}
	_, err := n.Move(ctx, project, destination, project, renamed, MoveOptions{IsExclusive: true, Expected: Precondition{Permanode: change.transfer.Permanode}})
	return err
}

// Package mergegraph decides, from the ancestry of a file's versions, which of them merge and against which bases.
//
// It reads no clock and does no I/O of its own, so every device with the same claims and bytes gets the
// same result. docs/documents.md has the rules.
package mergegraph

import (
	"cmp"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Graph is the ancestry of the versions of one permanode.
type Graph struct {
	operations map[blob.Ref]*fold.Operation
	// records are the merge records that are not void.
	records []fold.Head
	// repeated has the claims that each command repeats. A revert writes one claim for each, all with one write time.
	repeated map[commandID][]blob.Ref
	// barriers has the restores that merge only with versions that descend from them. It includes purged ones.
	barriers []blob.Ref
}

type commandID struct {
	author    claim.DeviceID
	writeTime int64
}

func getCommandID(operation *fold.Operation) commandID {
	return commandID{author: operation.Author, writeTime: operation.WriteTime}
}

func intersectSets(a, b fold.ClaimSet) fold.ClaimSet {
	if len(a) > len(b) {
		a, b = b, a
	}
	common := fold.ClaimSet{}
	for claimRef := range a {
		if b.Contains(claimRef) {
			common[claimRef] = struct{}{}
		}
	}
	return common
}

// newGraph returns the graph of the operations on a content register, and of its merge records.
func newGraph(operations []fold.Operation, records []fold.Head) *Graph {
	g := &Graph{operations: make(map[blob.Ref]*fold.Operation, len(operations)), records: slices.SortedFunc(slices.Values(records), fold.CompareMerges)}
	g.repeated = map[commandID][]blob.Ref{}
	for index := range operations {
		operation := &operations[index]
		if g.operations[operation.Claim] = operation; len(operation.Repeats) > 0 {
			g.repeated[getCommandID(operation)] = append(g.repeated[getCommandID(operation)], operation.Repeats...)
		}
	}
	return g
}

// Load returns the graph of permanode, which stays valid after the view is closed.
func Load(view *fold.View, permanode blob.Ref) *Graph {
	// A resolution can repeat a version that is listed by a move. A move discards nothing.
	moves := listOperations(view, permanode, claim.KeyMovedContent)
	for index := range moves {
		moves[index].Supersedes = nil
	}
	records := slices.DeleteFunc(slices.Clone(view.ListHeads(permanode, claim.KeyMerge)), func(record fold.Head) bool {
		return view.IsPurged(permanode, claim.KeyMerge, &record)
	})
	g := newGraph(append(moves, listOperations(view, permanode, claim.KeyContent)...), records)
	for head := range view.ScanHistory(permanode, claim.KeyContent) {
		if !head.IsRepeat && claim.HasMergeBarrier(head.Value) {
			g.barriers = append(g.barriers, head.Claim)
		}
	}
	return g
}

// listOperations removes the values of purged versions, which remain ancestors but cannot be read.
func listOperations(view *fold.View, permanode blob.Ref, key claim.Key) []fold.Operation {
	operations := view.ListOperations(permanode, key)
	for index := range operations {
		if view.IsPurged(permanode, key, &operations[index].Head) {
			operations[index].Value = nil
		}
	}
	return operations
}

// AddForeignClaims adds, as versions without content or ancestors, the absent claims for which isForeign is
// true. Keeping one of two files that were added under one name repeats a claim of the other permanode.
func (g *Graph) AddForeignClaims(isForeign func(blob.Ref) bool) {
	for _, operation := range g.operations {
		for _, claimRef := range operation.Repeats {
			if g.operations[claimRef] == nil && isForeign(claimRef) {
				g.operations[claimRef] = &fold.Operation{Head: fold.Head{Claim: claimRef}}
			}
		}
	}
}

func listNamedClaims(operation *fold.Operation) []blob.Ref {
	return append(slices.Clip(operation.Supersedes), operation.Repeats...)
}

// computeClosure returns starts and all claims that listNext leads to. isComplete is false if one of them is absent.
func (g *Graph) computeClosure(listNext func(*fold.Operation) []blob.Ref, starts ...blob.Ref) (closure fold.ClaimSet, isComplete bool) {
	isComplete = true
	closure = fold.ComputeClosure(starts, func(claimRef blob.Ref) []blob.Ref {
		if operation := g.operations[claimRef]; operation != nil {
			return listNext(operation)
		}
		isComplete = false
		return nil
	})
	return closure, isComplete
}

// HasAncestry reports whether every claim that the versions supersede or repeat, directly or not, has arrived.
func (g *Graph) HasAncestry(versions []fold.Head) bool {
	_, isComplete := g.computeClosure(listNamedClaims, fold.ListClaims(versions...)...)
	return isComplete
}

// findNearest returns the members of an ancestor-closed set that are no other member's ancestor.
func (g *Graph) findNearest(ancestors fold.ClaimSet) (nearest []blob.Ref) {
	parents := fold.ClaimSet{}
	for claimRef := range ancestors {
		for _, parent := range g.operations[claimRef].ListParents() {
			parents[parent] = struct{}{}
		}
	}
	for claimRef := range ancestors {
		if !parents.Contains(claimRef) {
			nearest = append(nearest, claimRef)
		}
	}
	slices.SortFunc(nearest, blob.Ref.Compare)
	return nearest
}

// ListEditsBetween returns the edits that later descends from or is, and that earlier does not, newest first.
func (g *Graph) ListEditsBetween(earlier, later fold.Head) (edits []fold.Head) {
	excluded, _ := g.computeClosure((*fold.Operation).ListParents, fold.ListClaims(earlier)...)
	included, _ := g.computeClosure((*fold.Operation).ListParents, fold.ListClaims(later)...)
	for claimRef := range included {
		if operation := g.operations[claimRef]; operation != nil && operation.Value != nil && len(operation.Repeats) == 0 && !excluded.Contains(claimRef) {
			edits = append(edits, operation.Head)
		}
	}
	return sortByRank(edits)
}

// ListEarlierVersions returns the edits that version descends from, and the merges of those, newest first.
func (g *Graph) ListEarlierVersions(version fold.Head) []fold.Head {
	ancestors, _ := g.computeClosure((*fold.Operation).ListParents, fold.ListClaims(version)...)
	versions := g.ListEditsBetween(fold.Head{}, version)
	for _, record := range g.records {
		if !slices.ContainsFunc(record.Inputs, func(input blob.Ref) bool { return !ancestors.Contains(input) }) {
			versions = append(versions, record)
		}
	}
	// A merge has the rank of its newest input, and is newer than that.
	slices.SortStableFunc(versions, func(a, b fold.Head) int { return cmp.Or(b.Rank.Compare(a.Rank), len(b.Inputs)-len(a.Inputs)) })
	return slices.DeleteFunc(versions, func(other fold.Head) bool { return other.Claim == version.Claim })
}

func sortByRank(versions []fold.Head) []fold.Head {
	slices.SortFunc(versions, func(a, b fold.Head) int { return b.Compare(&a) })
	return versions
}

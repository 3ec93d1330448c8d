package namespace

import (
	"bytes"
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// RecordMerge saves data as the result of merging inputs, which are content heads of permanode, primary first.
// It writes no claim if an input has been superseded, or if the inputs are already listed as one version.
func (n *Namespace) RecordMerge(ctx context.Context, project claim.ProjectID, permanode blob.Ref, inputs []fold.Head, data []byte, isExecutable bool) error {
	if err := n.options.Syncer.WaitUntilReady(ctx, project); err != nil {
		return err
	}
	writer := n.options.Content.NewWriter(project)
	defer writer.Close()
	root, err := writer.WriteFile(ctx, bytes.NewReader(data))
	if err == nil {
		err = writer.Flush(ctx)
	}
	if err != nil {
		return err
	}
	// The value depends only on the inputs, so the records of several devices have equal values.
	value := claim.Content{Root: root, IsExecutable: isExecutable, ModTime: inputs[0].Content().ModTime}
	for index := range inputs {
		value.ModTime = max(value.ModTime, inputs[index].Content().ModTime+mergeModTimeOffset)
	}
	return n.RecordMergedValue(ctx, project, permanode, inputs, value)
}

// RecordMergedValue is RecordMerge on a ready project, for a value whose tree is stored or is that of an input.
func (n *Namespace) RecordMergedValue(ctx context.Context, project claim.ProjectID, permanode blob.Ref, inputs []fold.Head, value claim.Content) error {
	// A record supersedes nothing, so it needs no lock: after a concurrent command it merely does not apply.
	return n.readSnapshot(project, func(r *resolver) error {
		if !r.view.WouldApplyMerge(permanode, inputs) {
			return nil
		}
		_, err := n.runPlan(ctx, r, commandOptions{timestamp: n.options.Now().UnixNano()}, func(p *plan) error {
			p.addMergeRecord(permanode, inputs, claim.MarkMerged(value.Encode()))
			return nil
		})
		return err
	})
}

// addMergeRecord adds the record of inputs, primary first. value is a result of claim.MarkMerged.
func (p *plan) addMergeRecord(permanode blob.Ref, inputs []fold.Head, value []byte) {
	record := claim.Operation{
		Permanode: permanode, Key: claim.KeyMerge, Value: claim.SetLockLevel(value, inputs[0].LockLevel),
		Rank: new(inputs[0].Rank), Repeats: fold.ListClaims(inputs...),
	}
	slices.SortFunc(record.Repeats, blob.Ref.Compare)
	p.addOperations(record)
	p.exceedHeads(inputs...)
}

// mergeModTimeOffset is the nanoseconds by which a merge's mtime exceeds those of its inputs. Editors detect
// a changed file by its mtime, which has a resolution of 2 seconds on FAT.
const mergeModTimeOffset = 2e9

// listMergeRecords returns the merge records of permanode, including void ones.
func (r *resolver) listMergeRecords(permanode blob.Ref) []fold.Head {
	return slices.DeleteFunc(slices.Collect(r.view.ScanHistory(permanode, claim.KeyMerge)), func(head fold.Head) bool { return !head.IsMerge() })
}

// findMergeInputs returns the inputs of version if it is a merge, or the repeat of one by a resolution, a move or a revert.
func (r *resolver) findMergeInputs(permanode blob.Ref, version *fold.Head) []blob.Ref {
	if version.IsMerge() || !version.IsMergeResult() {
		return version.Inputs
	}
	record, _ := r.view.FindMerge(permanode, version.Value)
	return record.Inputs
}

// listKeptInputs returns the inputs of version, if it is a merge, that one resolution has repeated together. They are steps
// of that command, and no previous state of the file permanode.
func (r *resolver) listKeptInputs(permanode blob.Ref, version *fold.Head) (claims []blob.Ref) {
	repeats := map[commandID][]blob.Ref{}
	for _, claimRef := range version.Inputs {
		if input, _ := r.view.GetOperation(permanode, claim.KeyContent, claimRef); input.IsRepeat {
			command := commandID{input.Author, input.WriteTime}
			repeats[command] = append(repeats[command], claimRef)
		}
	}
	for _, group := range repeats {
		if len(group) > 1 {
			claims = append(claims, group...)
		}
	}
	return claims
}

// listMergeRevisions returns a revision for each merge record of owner whose inputs are all among versions.
// It is ordered directly after its newest input, so a late record does not appear to follow later edits.
func (r *resolver) listMergeRevisions(owner fold.Child, versions []revision) (merges []revision) {
	records := r.listMergeRecords(owner.Permanode)
	if len(records) == 0 {
		return nil
	}
	versionsByClaim := make(map[blob.Ref]*fold.Head, len(versions))
	for _, version := range versions {
		versionsByClaim[version.Claim] = &version.Head
	}
	for _, record := range records {
		if !slices.ContainsFunc(record.Inputs, func(input blob.Ref) bool { return versionsByClaim[input] == nil }) {
			newest := slices.MaxFunc(record.Inputs, func(a, b blob.Ref) int { return compareTimes(versionsByClaim[a], versionsByClaim[b]) })
			merges = append(merges, revision{Head: record, owner: owner, newestInput: versionsByClaim[newest]})
		}
	}
	return merges
}

// removeDuplicateMerges keeps the first of the merge records with equal inputs and contents.
func removeDuplicateMerges(revisions []revision) []revision {
	isSeen := map[mergeID]bool{}
	return slices.DeleteFunc(revisions, func(next revision) bool {
		if !next.IsMerge() {
			return false
		}
		id := getMergeID(&next.Head)
		isDuplicate := isSeen[id]
		isSeen[id] = true
		return isDuplicate
	})
}

// applyMergesAt is fold.ApplyMerges with the records of permanode that were written by writeTime and are not void.
func (r *resolver) applyMergesAt(permanode blob.Ref, heads []fold.Head, writeTime int64) []fold.Head {
	if len(heads) == 0 {
		return heads
	}
	records := slices.Clone(r.view.ListHeads(permanode, claim.KeyMerge))
	return fold.ApplyMerges(heads, slices.DeleteFunc(records, func(record fold.Head) bool { return record.WriteTime > writeTime }))
}

// listRepeatedMerges returns the operations that repeat several versions with different contents.
func listRepeatedMerges(operations []fold.Operation) (claims []blob.Ref) {
	heads := make(map[blob.Ref]*fold.Head, len(operations))
	for index := range operations {
		heads[operations[index].Claim] = &operations[index].Head
	}
	for _, operation := range operations {
		if len(operation.Repeats) > 1 && slices.ContainsFunc(operation.Repeats, func(source blob.Ref) bool {
			return heads[source] != nil && getContentID(heads[source]) != getContentID(&operation.Head)
		}) {
			claims = append(claims, operation.Claim)
		}
	}
	return claims
}

// listRemainingDiscards returns a tombstone for what each member's resolution discarded in favor of a merge of
// which only some inputs are reverted. The merge is undone, but that decision stands.
func (r *reversion) listRemainingDiscards(operations []fold.Operation, isReverted map[blob.Ref]bool) (tombstones []fold.Operation) {
	for _, operation := range operations {
		if isReverted[operation.Claim] && !r.isCovered(&operation.Head) && slices.ContainsFunc(operation.Repeats, func(ref blob.Ref) bool { return !isReverted[ref] }) {
			discarded := slices.DeleteFunc(slices.Clone(operation.Supersedes), func(ref blob.Ref) bool { return slices.Contains(operation.Repeats, ref) })
			tombstones = append(tombstones, fold.Operation{Supersedes: discarded})
		}
	}
	return tombstones
}

// computeMergeChange returns the change that voids the reverted merge records of a register. It omits
// those with a superseded input, which can never apply again. Another device then merges the inputs anew.
func (r *reversion) computeMergeChange(id registerID) registerChange {
	change, heads := registerChange{registerID: id}, fold.ListClaims(r.view.ListHeads(id.permanode, claim.KeyContent)...)
	isSuperseded := func(input blob.Ref) bool {
		_, hasArrived := r.view.GetOperation(id.permanode, claim.KeyContent, input)
		return hasArrived && !slices.Contains(heads, input)
	}
	for _, record := range r.view.ListHeads(id.permanode, id.key) {
		if r.isCovered(&record) && !slices.ContainsFunc(record.Inputs, isSuperseded) {
			record.Inputs = nil // The tombstone names the record itself.
			change.superseded = append(change.superseded, record)
		}
	}
	return change
}

// mergeID is equal for the merge records that have the same inputs and result.
type mergeID struct {
	inputs  string
	content contentID
}

func getMergeID(record *fold.Head) mergeID {
	var inputs []byte
	for _, input := range record.Inputs {
		inputs = append(inputs, input[:]...)
	}
	return mergeID{inputs: string(inputs), content: getContentID(record)}
}

package namespace

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxFolderDeleteGap is the longest time between two claims of one recursive delete in a synced folder, which
// publishes a running delete at least every 10 seconds.
const maxFolderDeleteGap = 20 * time.Second

// deleteCommand identifies the operations of the command that deleted an entry. Its claims have one write
// time, except those of format version 1 and those of a synced folder.
type deleteCommand struct {
	// last is the tombstone of the entry.
	last fold.Head
	// isVersion1 means that the claims recorded only a timestamp at or above their write time.
	isVersion1 bool
	// folderClaims is empty unless a synced folder has published the delete.
	folderClaims fold.ClaimSet
}

// findDeleteCommand returns the command of top, which is a deletion of one of children.
func (r *resolver) findDeleteCommand(top *deletion, children []fold.Child) (*deleteCommand, error) {
	written, err := r.namespace.ReadClaim(top.tombstone.Claim)
	if err != nil {
		return nil, err
	}
	command := &deleteCommand{last: top.tombstone, isVersion1: written.IsVersion1, folderClaims: fold.ClaimSet{}}
	if GetFolderMark(written) == nil {
		return command, nil
	}
	var removals []claim.Rank
	isCollected := map[blob.Ref]bool{}
	r.visitRemovals(children, func(head *fold.Head) {
		if head.Author == written.Author && head.WriteTime <= written.WriteTime() && !isCollected[head.Claim] {
			isCollected[head.Claim], removals = true, append(removals, claim.Rank{Timestamp: head.WriteTime, Ref: head.Claim})
		}
	})
	slices.SortFunc(removals, claim.Rank.Compare)
	firstWriteTime := written.WriteTime()
	for _, removal := range slices.Backward(removals) {
		if time.Duration(firstWriteTime-removal.Timestamp) > maxFolderDeleteGap {
			break
		}
		if earlier, err := r.namespace.ReadClaim(removal.Ref); err != nil {
			return nil, err
		} else if GetFolderMark(earlier) != nil {
			command.folderClaims[removal.Ref], firstWriteTime = struct{}{}, removal.Timestamp
		}
	}
	return command, nil
}

// visitRemovals visits the tombstones and discards of children and their descendants.
func (r *resolver) visitRemovals(children []fold.Child, visit func(*fold.Head)) {
	for _, child := range children {
		for _, key := range listExistenceKeys(&child) {
			for head := range r.view.ScanHistory(child.Permanode, key) {
				if isTombstone(&head) || (key == claim.KeyContent && isDiscard(&head)) {
					visit(&head)
				}
			}
		}
	}
	directories, _ := partitionChildren(children)
	for group := range r.view.ScanChildren(listPermanodes(directories), fold.Listed|fold.Deleted, "") {
		r.visitRemovals(group, visit)
	}
}

// isDiscard reports whether head repeats a version with its rank, as the delete of another side of a conflict does.
func isDiscard(head *fold.Head) bool {
	return head.Value != nil && head.IsRepeat && head.Rank.Ref != head.Claim
}

func (c *deleteCommand) includesTombstone(tombstone *fold.Head) bool {
	order := cmp.Compare(tombstone.WriteTime, c.last.WriteTime)
	return tombstone.Author == c.last.Author && (order == 0 || (order > 0 && c.isVersion1) || c.folderClaims.Contains(tombstone.Claim))
}

// listDeletedVersions returns the versions that the files of one name had before command removed them, primary first.
// accept selects tombstones of command.
func (r *resolver) listDeletedVersions(command *deleteCommand, files []fold.Child, accept func(*fold.Head) bool) (revisions []revision) {
	deletions := r.listDeletions(files, accept)
	for _, deleted := range deletions {
		// A folder may have deleted a file, and then the next one of that name.
		tombstone := &deleted.tombstone
		if command.isVersion1 || tombstone.WriteTime == deletions[0].tombstone.WriteTime || r.findRevision(files, tombstone.Claim) != nil {
			revisions = slices.Concat(revisions, deleted.versions, r.listDiscardedVersions(command, deleted))
		}
	}
	return sortRevisions(revisions)
}

// listDiscardedVersions returns the sides of a conflict that a folder removed one by one before deleted.
func (r *resolver) listDiscardedVersions(command *deleteCommand, deleted *deletion) []revision {
	if len(command.folderClaims) == 0 {
		return nil
	}
	permanode := deleted.owner.Permanode
	operations := r.indexOperations(permanode, claim.KeyContent)
	var discarded []fold.Head
	fold.ComputeClosure(operations[deleted.tombstone.Claim].Supersedes, func(claimRef blob.Ref) []blob.Ref {
		repeat := operations[claimRef]
		if !isDiscard(&repeat.Head) || !command.folderClaims.Contains(claimRef) {
			return nil
		}
		for _, superseded := range repeat.Supersedes {
			if head := operations[superseded].Head; head.Value != nil && !slices.Contains(repeat.Repeats, superseded) && !r.view.IsPurged(permanode, claim.KeyContent, &head) {
				discarded = append(discarded, head)
			}
		}
		return repeat.Supersedes
	})
	return r.appendRevisions(nil, deleted.owner, claim.KeyContent, sortHeads(discarded), math.MaxInt64)
}

// indexOperations returns the operations on registers of permanode by claim. A later key takes precedence.
func (r *resolver) indexOperations(permanode blob.Ref, keys ...claim.Key) map[blob.Ref]fold.Operation {
	operations := map[blob.Ref]fold.Operation{}
	for _, key := range keys {
		for _, operation := range r.view.ListOperations(permanode, key) {
			operations[operation.Claim] = operation
		}
	}
	return operations
}

package plan

import (
	"fmt"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	orphanReason = "it was moved to a directory whose claim has not arrived"
	// move destinationMargin is added to the claim timeout, for which the move destination of a version may be waiting.
	moveDestinationMargin = 2 * time.Second
)

// planValue handles the content of a recorded entry that the disk has at its recorded location.
func (p *Planner) planValue(node *Node) Operation {
	if node.IsDirectory {
		return p.planDirectory(node)
	}
	synced, local, remote := node.Synced, node.Local, node.Remote
	if local.Content == nil {
		return p.planRead(node)
	}
	isRemoteEqual := remote != nil && HasEqualBytes(remote.Content, *local.Content)
	switch {
	case !HasEqualBytes(*local.Content, synced.Content) && isRemoteEqual:
		return newRecord(node.BuildRecord(remote.Version))
	case !HasEqualBytes(*local.Content, synced.Content):
		return p.planEdit(node)
	case local.StatSignature != synced.StatSignature && node.IsOverwritten:
		return p.planEdit(node)
	case local.StatSignature != synced.StatSignature:
		return p.planMetadataEdit(node, isRemoteEqual)
	case !isRemoteEqual || node.Local.IsOutdated:
		return p.planReplacement(node)
	case IsLostEditOfOtherFile(node, p.Store):
		return p.planLostVersion(node)
	case (remote.Claim != synced.Claim || remote.Content.IsExecutable != synced.Content.IsExecutable) && remote.Content != synced.Content &&
		local.Kind == localfs.KindFile && local.Signature == 0:
		if node.NeedsInstall {
			return p.planReplacement(node)
		}
		return Operation{Kind: KindSetMetadata}
	case remote.Version != synced.Version:
		return newRecord(node.BuildRecord(remote.Version))
	case !node.IsStored && p.Store.NeedsRepair(synced.Version):
		return p.planRead(node)
	}
	return Operation{}
}

// IsLostEditOfOtherFile reports whether the recorded version of node is an edit whose claim is lost, and its remote side is another
// file. A folder without a record adds such bytes as a new file, which does not supersede the base of the edit.
func IsLostEditOfOtherFile(node *Node, store Store) bool {
	synced := node.Synced
	return !synced.Ancestry.Base.IsZero() && !synced.IsConflict && !node.Remote.HasMember(synced.Permanode) && !store.HasClaim(synced.Version)
}

// MergeSeen returns the state.Version.Seen of a recorded node whose disk has caught up with its remote side.
func MergeSeen(node *Node) string {
	switch synced, remote := node.Synced, node.Remote; {
	case remote == nil || strings.HasSuffix(synced.Seen, remote.Seen):
		return synced.Seen
	case HasEqualBytes(remote.Content, synced.Content):
		return remote.Seen
	}
	return node.Synced.Seen + node.Remote.Seen
}

func (p *Planner) planDirectory(node *Node) Operation {
	switch remote := node.Remote; {
	case remote != nil && !hasRemoteVersion(node):
		return newRecord(node.BuildRecord(remote.Version))
	case remote != nil:
		return Operation{}
	case node.Absence == AbsenceOrphaned:
		return newWait(Wait{Cause: CauseIncomplete, Reason: orphanReason})
	case node.Absence == AbsenceUnknown && !p.IsReconciled:
		return waitForReconciliation(restoredReason)
	case node.Absence == AbsenceUnknown:
		return p.planAddition(node)
	case !node.IsListed || node.HasDeferredChildren:
		return waitForNode(node)
	case p.IsStarting:
		return waitForScan()
	}
	for _, child := range p.Trees.ListChildren(node) {
		hasNotice := child.Failure != nil && child.Failure.Cause == CauseNotice
		isSkipped := child.KeptName != "" || child.IsIgnored() || (child.Synced == nil && child.Local != nil && (child.Local.Kind == localfs.KindSpecial || child.Local.HasOnlyIgnoredFiles || child.Obstacle != nil || hasNotice))
		if !isSkipped {
			return waitForNode(child)
		}
	}
	// The record stays, which keeps the directory from being published again.
	if node.KeptName != "" {
		return newNotice(fmt.Sprintf("deleted in the project, but kept here for the ignored entry %q", node.KeptName))
	}
	return Operation{Kind: KindRemove}
}

func (p *Planner) planRead(node *Node) Operation {
	signature := node.Local.StatSignature
	delay := getReadDelay(p.Now, node)
	if node.Synced != nil {
		delay = max(delay, getGrowthDelay(p.Now, node.GrowthTime, signature, node.Synced.StatSignature), getRepeatDelay(p.Now, signature, node.Synced))
	}
	if delay > 0 {
		return p.waitForProgram(delay)
	}
	if signature.Size > tree.MaxFileSize {
		return newWait(Wait{Cause: CauseFault, Reason: fmt.Sprintf("not synced: its %d bytes exceed the limit of %d", signature.Size, tree.MaxFileSize)})
	}
	return Operation{Kind: KindRead, AllowsWriter: node.Synced != nil && allowsWriter(p.Now, signature, node.Synced.StatSignature)}
}

func (p *Planner) waitForProgram(delay time.Duration) Operation {
	return newWait(Wait{Cause: CauseProgram, Reason: localfs.ErrChanged.Error(), Deadline: p.Now.Add(delay)})
}

// requireStableContent returns KindNone once the local content may be published.
func (p *Planner) requireStableContent(node *Node) Operation {
	if node.Local.Content == nil || !node.IsStored {
		return p.planRead(node)
	}
	if delay := getPublicationDelay(p.Now, node); delay > 0 {
		return p.waitForProgram(delay)
	}
	return Operation{}
}

// getLocalContent keeps the recorded version's executable bit unless the local one has changed, because
// not every disk stores it. On a disk without a ctime it comes from the mount options.
func getLocalContent(node *Node) claim.Content {
	value, local, synced := *node.Local.Content, node.Local, node.Synced
	if synced != nil && synced.StatSignature.Kind == local.Kind && (synced.StatSignature.IsExecutable == local.IsExecutable || (local.Inode == 0 && local.ChangeTime == local.ModTime)) {
		value.IsExecutable = synced.Content.IsExecutable
	}
	if node.IsStored && !value.IsBundle() {
		value.Root = node.StoredRoot
	}
	return value
}

func (p *Planner) planEdit(node *Node) Operation {
	if operation := p.requireStableContent(node); operation.Kind != KindNone {
		return operation
	}
	if _, isListed := node.GetRemotePath(); isListed {
		return p.CheckPublishable(node, Operation{Kind: KindPublishContent, Content: getLocalContent(node)})
	}
	operation := p.planAddition(node)
	if operation.Kind == KindPublishEntry && operation.Node == nil {
		operation.Kind = KindPublishContent
	}
	return operation
}

// planMetadataEdit handles a file with its recorded bytes and another stat signature. A new mtime
// yields to a remote change of the bytes or the executable bit, and a new executable bit merges with it.
func (p *Planner) planMetadataEdit(node *Node, isRemoteEqual bool) Operation {
	synced, value := node.Synced, getLocalContent(node)
	hasNewModTime := value.ModTime != synced.Content.ModTime && !value.IsSymlink && !synced.IsConflict &&
		isModTimeChange(p.Now, synced.StatSignature, node.Local.StatSignature) && !isModTimeClamped(p.Now, synced.StatSignature, node.Local.StatSignature)
	hasNewMode := value.IsExecutable != synced.Content.IsExecutable
	_, isListed := node.GetRemotePath()
	if isListed && !isRemoteEqual && hasNewMode && !p.isRemoteReplaced(node) {
		return p.planEdit(node)
	}
	if !isRemoteEqual || !isListed || (!hasNewMode && (!hasNewModTime || node.Remote.Content.IsExecutable != value.IsExecutable)) {
		return newRecord(node.BuildRecord(synced.Version))
	}
	if !hasNewModTime {
		value.ModTime = node.Remote.Content.ModTime
	}
	switch {
	case value == node.Remote.Content:
		return newRecord(node.BuildRecord(node.Remote.Version))
	case !hasNewMode && !p.IsReconciled:
		return waitForReconciliation("its new mtime waits for a connection, so that it cannot conflict with an edit")
	}
	return p.CheckPublishable(node, Operation{Kind: KindPublishContent, Content: value})
}

// isModTimeClamped reports whether a FAT disk has replaced a recorded mtime that only its cache could hold.
func isModTimeClamped(now time.Time, recorded, actual localfs.StatSignature) bool {
	const firstYear, lastYear = 1980, 2107
	recordedYear, actualTime := time.Unix(0, recorded.ModTime).Year(), time.Unix(0, actual.ModTime)
	return actual.Inode == 0 && (recordedYear > lastYear || recordedYear < firstYear) && (actualTime.Year() <= firstYear || actualTime.After(now))
}

// planReplacement removes or overwrites an unchanged local leaf, once that loses nothing.
func (p *Planner) planReplacement(node *Node) Operation {
	synced, remote := node.Synced, node.Remote
	switch {
	case remote == nil && node.Absence == AbsenceOrphaned:
		return newWait(Wait{Cause: CauseIncomplete, Reason: orphanReason})
	case !p.Store.HasClaim(synced.Version):
		return p.planLostVersion(node)
	case remote != nil && remote.IsMergePending:
		return newWait(Wait{Cause: CauseIncomplete, Reason: "kept while concurrent edits are being merged"})
	case remote != nil && !p.Store.IsComplete(remote.Content.Root):
		return Operation{Kind: KindFetch}
	case !node.IsStored && (node.Local.Inode == 0 || (!p.Store.IsComplete(synced.Content.Root) && !p.Store.IsErased(synced.Version))):
		// The stat signature may hide a change, or the file may be the last copy of an evicted version.
		return p.planRead(node)
	case p.IsStarting:
		return waitForScan()
	}
	deadline := node.ContentTime
	if deadline.Before(p.OrphanDeadline) {
		deadline = p.OrphanDeadline
	}
	// The timeout covers a name that cannot be written.
	if deadline = deadline.Add(p.ClaimTimeout + moveDestinationMargin); p.Now.Before(deadline) {
		if moveDestination := p.findMoveDestination(node); moveDestination != nil {
			return newWait(Wait{Cause: CauseIncomplete, Reason: "kept until its version is written under its new name", Blocker: moveDestination, Deadline: deadline})
		}
	}
	if remote == nil {
		return Operation{Kind: KindRemove}
	}
	return Operation{Kind: KindInstall}
}

// findMoveDestination returns a node that will bring the recorded bytes of node to the disk again. It returns
// nil if that would wait for a long chain of others, as in a swap or a renumbering.
func (p *Planner) findMoveDestination(node *Node) *Node {
	const maxChainLength = 8
	first := p.findIncoming(node)
	for next, length := first, 0; next != nil && next.Local != nil && next.Synced != nil; next, length = p.findIncoming(next), length+1 {
		if length == maxChainLength {
			return nil
		}
	}
	return first
}

// findIncoming returns a node whose remote bytes are the recorded ones of node, and are not on the disk yet.
func (p *Planner) findIncoming(node *Node) *Node {
	if candidates := p.Trees.incoming[node.Synced.Content.Root]; len(candidates) > 0 {
		return candidates[0]
	}
	return nil
}

// planLostVersion handles a file that is newer than the store, and may be the only copy of its bytes.
func (p *Planner) planLostVersion(node *Node) Operation {
	if !p.IsReconciled {
		return waitForReconciliation(restoredReason)
	}
	switch repeated := p.Store.FindRepeatedVersion(node); {
	case repeated != nil:
		return newRecord(AdoptMode(node.BuildRecord(*repeated)))
	case !node.Synced.Ancestry.Base.IsZero():
		return p.planEdit(node)
	case node.Synced.IsOwn || node.IsConfirmed:
		return p.planAddition(node)
	}
	// Its author may return with that claim and with later ones, which a new version would override.
	return newWait(Wait{Cause: CauseLostVersion, Reason: `kept: its version is not in the store, and no connected device has it; "pmesh folder confirm" publishes it again`})
}

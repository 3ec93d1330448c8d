package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A snapshot of a whole machine brings back the files and the state together, which neither the marker nor Options.CopyID
// reveals. What was unpublished in it may have been published, and superseded, since. Each claim of a folder therefore
// has a mark with the folder's id and a sequence number, which shows whether the state has seen it.

// maxProbedClaimCount bounds the claims of this device that a start reads without an entry that leads to them.
const maxProbedClaimCount = 256

func (e *Engine) getMarkPrefix() []byte {
	const prefixSize = 8
	digest := blob.ComputeRef([]byte(e.options.ID))
	return digest[:prefixSize:prefixSize]
}

// createFolderMark returns the mark of the next claims. The intents of those save its sequence number. That follows the
// clock while this advances, so that a restored state does not use a number again.
func (e *Engine) createFolderMark() []byte {
	header := &e.state.Header
	header.Sequence = max(header.Sequence+1, e.now.UnixNano())
	if !e.isReplayChecked || header.Recovery == state.RecoveryReplayed {
		e.isOwnSequence[header.Sequence] = true
	}
	return e.getLastMark()
}

func (e *Engine) getLastMark() []byte {
	return binary.BigEndian.AppendUint64(e.getMarkPrefix(), uint64(e.state.Header.Sequence))
}

// mayBeLastPublication is false if the claim ref has another mark than the one that the saved intents were for. Format 2 wrote no marks.
func (e *Engine) mayBeLastPublication(ref blob.Ref) bool {
	written, err := e.options.Project.ReadClaim(ref)
	if err != nil {
		return true
	}
	mark := namespace.GetFolderMark(written)
	return mark == nil || bytes.Equal(mark, e.getLastMark())
}

// isLaterClaim reports whether this folder has published the claim ref after the state that the recovery began with.
func (e *Engine) isLaterClaim(author claim.DeviceID, ref blob.Ref) bool {
	isLater, isCached := e.laterClaims[ref]
	if isCached || author != e.options.Project.DeviceID() {
		return isLater
	}
	written, err := e.options.Project.ReadClaim(ref)
	// The fold can name a claim that the store has lost.
	if errors.Is(err, errcode.NotFound) || !e.store.checkResult(err == nil, err) {
		return false
	}
	if encoded, isOwn := bytes.CutPrefix(namespace.GetFolderMark(written), e.getMarkPrefix()); isOwn && len(encoded) == 8 {
		header, sequence := &e.state.Header, int64(binary.BigEndian.Uint64(encoded))
		isLater, header.Sequence = sequence > header.ReplaySequence && !e.isOwnSequence[sequence], max(header.Sequence, sequence)
	}
	e.laterClaims[ref] = isLater
	return isLater
}

// hasLaterWrite reports whether a later claim of this folder concerns the permanode of known. It skips the contents that precede known.
func (e *Engine) hasLaterWrite(known state.Version) bool {
	for _, key := range []claim.Key{claim.KeyContent, claim.KeyLocation, claim.KeyDirectory} {
		for head := range e.remote.mirror.View().ScanHistory(known.Permanode, key) {
			if (key != claim.KeyContent || known.Claim.IsZero() || head.Timestamp > known.Timestamp) && e.isLaterClaim(head.Author, head.Claim) {
				return true
			}
		}
	}
	return false
}

// hasLaterClaim looks at the claims that concern the changed nodes, and at the next ones that this device has written.
func (e *Engine) hasLaterClaim(changed []*plan.Node) bool {
	device, probedCount := e.options.Project.DeviceID(), 0
	for _, ref := range e.remote.mirror.View().ScanAuthorClaims(device, e.state.Header.LastWriteTime+1) {
		if e.isLaterClaim(device, ref) {
			return true
		}
		if probedCount++; probedCount == maxProbedClaimCount {
			break
		}
	}
	return slices.ContainsFunc(changed, func(node *plan.Node) bool {
		if node.Synced != nil {
			return e.hasLaterWrite(node.Synced.Version)
		}
		return node.IsOnDisk() && slices.ContainsFunc(e.listOccupants(node, nil), func(permanode blob.Ref) bool { return e.hasLaterWrite(state.Version{Permanode: permanode}) })
	})
}

// detectReplay starts a recovery if the folder has published claims that the state has not seen. Only its first call does.
func (e *Engine) detectReplay() {
	if e.isReplayChecked {
		return
	}
	e.isReplayChecked = true
	header, mirror := &e.state.Header, e.remote.mirror
	changed := slices.DeleteFunc(e.trees.ListNodes(), func(node *plan.Node) bool { return !node.IsOffline || node.Local == nil || !node.HasLocalChange() })
	// From now on, the state accounts for all that the folder has published so far.
	if header.Sequence = max(header.Sequence, e.now.UnixNano()); len(changed) == 0 || !e.hasLaterClaim(changed) {
		return
	}
	header.BeginRecovery(state.RecoveryReplayed, cmp.Or(header.SyncedUntil, e.findSyncedUntil()))
	for _, node := range changed {
		if node.Synced == nil || !e.hasLaterWrite(node.Synced.Version) {
			continue
		}
		record := *node.Synced
		record.Doubt = max(record.Doubt, state.DoubtLocation)
		if slices.ContainsFunc(mirror.ListVersions([]blob.Ref{record.Permanode}), func(version namespace.Version) bool {
			return version.Claim != record.Claim && getLocalSize(version.Content) == node.Local.Size &&
				plan.MayHaveCopiedModTime(node.Local.StatSignature, version.Content.ModTime) &&
				e.isLaterClaim(version.Author, version.Claim)
		}) {
			record.Doubt = state.DoubtContent
		}
		e.setSynced(node, &record)
	}
}

// getLocalSize returns the size in the stat signature of a leaf with value.
func getLocalSize(value claim.Content) int64 { return cmp.Or(value.Bundle.Size, value.Root.Size) }

package folder

import (
	"cmp"

	"github.com/permanode-mesh/pmesh/internal/blob"
	"github.com/permanode-mesh/pmesh/internal/claim"
	"github.com/permanode-mesh/pmesh/internal/errcode"
	"github.com/permanode-mesh/pmesh/internal/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/folder/state"
	"github.com/permanode-mesh/pmesh/internal/namespace"
)

// reconcileItem compares the three values of a path, and plans or makes the change that they call for.
func (r *round) reconcileItem(it *item) {
	if r.deferrals.removePath(it.path) {
		it.needsScan = true
	}
	if err := r.compareSides(it); err != nil {
		r.deferrals.deferFailure(it.path, err, 0)
	}
	if len(r.waitDeadlines) > 0 && !r.deferrals.containsPath(it.path) {
		delete(r.waitDeadlines, it.path)
	}
	if !it.needsJob && r.jobs.discardJob(it.path) {
		r.queue.markPath(it.path) // The next listing removes the job's temporary file.
	}
}

func (r *round) compareSides(it *item) error {
	switch {
	case it.statErr != nil:
		return it.statErr
	case it.local != nil && it.local.Kind == localfs.KindSpecial:
		return errcode.Invalid.Errorf("it is a socket, a pipe or a device")
	case it.record != nil:
		if r.handleAbsence(it) || r.reviewSubstitute(it) {
			return nil
		}
	case it.local == nil && it.remote == nil:
		return nil
	}
	// A move can take an entry past the path limits, and a received name may not be canonical.
	if !r.isAddressable(it.path) || !localname.IsCanonical(it.name) {
		return errcode.Invalid.Errorf("its path has over %d components or is not UTF-8 in form NFC", namespace.MaxPathComponents)
	}
	switch {
	case it.local == nil:
		return r.createLocal(it)
	case it.record == nil && it.remote == nil && r.planLocalMove(it):
		return nil
	case it.local.IsDirectory():
		return r.reconcileSubdirectory(it)
	}
	return r.reconcileFile(it)
}

// handleAbsence reports whether a recorded item is absent on one side and must wait, because the
// absence may be the first half of a move. An entry that has changed its type counts as absent.
func (r *round) handleAbsence(it *item) bool {
	isDirectory := it.record.Stamp.IsDirectory()
	isLocallyAbsent := it.local == nil || it.local.IsDirectory() != isDirectory
	isRemotelyAbsent := it.remote == nil || it.isRemoteDirectory() != isDirectory
	if !isLocallyAbsent && r.deletes.removeAbsence(it.path) {
		it.needsScan = true
	}
	if _, wasAbsent := r.removalTimes[it.path]; wasAbsent && !isRemotelyAbsent {
		delete(r.removalTimes, it.path)
		it.needsScan = true
	}
	switch {
	case it.record.IsMountPoint && (isLocallyAbsent || !it.parent.isMountPoint(*it.local)):
		r.deferrals.deferPath(it.path, causeMissingMount, `the drive that was mounted here is missing; if that is intended, see "pmesh folder confirm"`, faultRetryDelay)
	case !isLocallyAbsent && !it.record.IsMountPoint && it.parent.isMountPoint(*it.local):
		// The drive hides the recorded files; nobody has deleted them.
		r.noteRestore(it.path)
		r.deleteRecord(it.record)
	case r.mayBeReplaced(it.path) && !isDirectory && (isLocallyAbsent || !it.local.EqualsAfterRename(it.record.Stamp)):
		r.deleteRecord(it.record)
	case isLocallyAbsent && (isRemotelyAbsent || r.getItemUncertainty(it) == state.UncertaintyRestored):
		r.deleteRecord(it.record)
	case isLocallyAbsent:
		// Without all watches, only a scan finds the destination of a move.
		if r.deletes.addAbsence(it.path) && r.watcher.Err() != nil && r.scanStartTime.IsZero() {
			r.startScan()
		}
	case isRemotelyAbsent && !r.isRemovalDue(it.path):
		r.scheduleRemoval(it)
	default:
		return false
	}
	return true
}

// createLocal handles a remote entry that has neither a local entry nor a record.
func (r *round) createLocal(it *item) error {
	if isDeferred, err := r.deferForAbsentClaim(it); err != nil || isDeferred {
		return err
	}
	if err := it.chooseLocalName(); err != nil {
		return err
	}
	if r.applyRemoteMove(it) {
		return nil
	}
	if !it.isRemoteDirectory() {
		r.planDownload(it)
		return nil
	}
	if err := it.parent.CreateDirectory(it.localName); err != nil {
		return err
	}
	if it.loadLocal(); it.statErr != nil || !it.local.IsDirectory() {
		return cmp.Or(it.statErr, localfs.ErrChanged)
	}
	r.recordDirectory(it, it.remote.Permanode)
	return nil
}

func (r *round) recordDirectory(it *item, permanode blob.Ref) {
	r.putRecord(it, state.Version{Permanode: permanode}, it.local.Stamp)
	r.recordedDirectories = append(r.recordedDirectories, it.path)
}

func (r *round) reconcileSubdirectory(it *item) error {
	if it.record == nil && !it.isRemoteDirectory() {
		return r.planDirectoryUpload(it)
	}
	var permanode blob.Ref
	if it.isRemoteDirectory() {
		permanode = it.remote.Permanode
	} else {
		permanode, it.needsScan = it.record.Permanode, true
	}
	if it.record == nil || it.record.Permanode != permanode || it.record.LocalName != it.localName || !it.parent.isRecordedChild(it.record, *it.local) {
		r.recordDirectory(it, permanode)
	} else if it.needsScan {
		r.queue.markDescendants(it.path)
	}
	return nil
}

// planDirectoryUpload does not bring back a deleted directory that a restored disk still has.
func (r *round) planDirectoryUpload(it *item) error {
	uncertainty := r.getUncertainty(it.path)
	if uncertainty == state.UncertaintyRestored && r.deferUntilReconciled(it.path) {
		return nil
	}
	if uncertainty >= state.UncertaintyJoined && it.remote == nil {
		versions, err := r.listHistory(it.path)
		if err != nil {
			return err
		}
		if len(versions) > 0 {
			r.recordDirectory(it, versions[0].Permanode)
			return nil
		}
	}
	r.uploads = append(r.uploads, r.newTransfer(it, 0))
	return nil
}

// reconcileFile handles an item with a local file or symlink.
func (r *round) reconcileFile(it *item) error {
	record := it.record
	if record == nil || record.Stamp != it.local.Stamp {
		r.planUpload(it, false)
		return nil
	}
	if it.remote != nil && hasEqualContent(it.remote, record) {
		if !it.isRemoteUnchanged() || record.LocalName != it.localName {
			r.putRecord(it, r.convertEntry(it.remote), record.Stamp)
		}
		if r.peer.Content().CountMissing(r.Project) == 0 {
			return nil
		}
		_, err := r.repairStore(it)
		return err
	}
	if isSafe, err := r.checkReplaceable(it); err != nil || !isSafe || r.deferUntilCopied(it) {
		return err
	}
	if it.remote == nil || it.isRemoteDirectory() {
		return r.removeFile(it)
	}
	r.planDownload(it)
	return nil
}

func hasEqualContent(entry *namespace.Entry, record *state.Record) bool {
	return entry.Content.Root == record.Root && entry.Content.IsExecutable == record.IsExecutable &&
		entry.Content.IsSymlink == (record.Stamp.Kind == localfs.KindSymlink)
}

// checkReplaceable reports whether the store has the recorded version of an unchanged local file. If
// not, the store is older than the record, and the local file may be the only copy of the newest bytes.
func (r *round) checkReplaceable(it *item) (bool, error) {
	rank := claim.Rank{Timestamp: it.record.Timestamp, Ref: it.record.Claim}
	isKnown, err := r.peer.Sets().GetClaimSet(r.Project).Contains(claim.AppendRank(nil, rank))
	switch {
	case err != nil:
		return false, err
	case isKnown:
		isRepairing, err := r.repairStore(it)
		return !isRepairing, err
	case r.deferUntilReconciled(it.path):
	case it.record.IsOwn:
		r.planUpload(it, true)
	default:
		r.deferrals.deferPath(it.path, causeNotice, "kept: its version is not in the store, and no connected device has it", 0)
	}
	return false, nil
}

// repairStore reads an unchanged local file if the store has lost its content, and reports whether it does.
func (r *round) repairStore(it *item) (bool, error) {
	isComplete, completeErr := r.peer.Content().IsComplete(r.Project, it.record.Root)
	isEvicted, err := r.peer.Retention().IsEvicted(r.Project, it.record.Claim, it.record.Root)
	if err = cmp.Or(completeErr, err); err != nil || isComplete || isEvicted {
		return false, err
	}
	r.planUpload(it, false)
	return true, nil
}

func getBase(record *state.Record) namespace.Base {
	if record == nil {
		return namespace.Base{IsNone: true}
	}
	return namespace.Base{Claim: record.Claim, Permanode: record.Permanode}
}

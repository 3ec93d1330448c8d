package engine

import (
	"bytes"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/mergegraph"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// An install over a file that a program has loaded records that version in state.Record.Loaded, and watches the
// new file. If no program reads it before the next save, that save has the loaded version as its base.

const (
	// maxComparedSize bounds the bytes of each version that keepsUnreadChanges reads.
	maxComparedSize = 4 << 20
	// comparedBlockSize keeps two changes of one number from passing for one change and a later one.
	comparedBlockSize = 512
	// maxRemovedCount is the size of each of the two generations of Engine.removedFiles.
	maxRemovedCount = 4096
)

// removedName is where the folder has removed a file.
type removedName struct {
	parent state.ID
	name   string
}

func getRemovedName(location plan.Location) removedName {
	return removedName{parent: location.Parent.ID, name: location.Name}
}

// readTracker has a watch for each record with a loaded version, once this session has installed or scanned its file.
type readTracker map[state.ID]localfs.ReadWatch

// setWatch takes nil for none.
func (t readTracker) setWatch(id state.ID, watch localfs.ReadWatch) {
	if previous := t[id]; previous != nil {
		previous.Close()
	}
	if delete(t, id); watch != nil {
		t[id] = watch
	}
}

// followRecord is called after the record of node has changed.
func (t readTracker) followRecord(node *plan.Node) {
	switch watch := t[node.ID]; {
	case watch == nil:
	case node.Synced == nil || node.Synced.Loaded == nil:
		t.setWatch(node.ID, nil)
	case !node.HasLocalChange():
		watch.IgnoreWrites()
	}
}

// resumeWatch takes a record whose file a scan has found in parent.
func (t readTracker) resumeWatch(parent *directory, record *state.Record) {
	if record.Loaded == nil || t[record.ID] != nil {
		return
	}
	if info, err := parent.Stat(record.LocalName); err == nil && info.Kind == localfs.KindFile && isRecordedFile(info, record) && !isReadAfterSave(info, record) {
		t[record.ID] = parent.WatchReads(record.LocalName, record.LocalName)
	}
}

// isReadAfterSave reports that the last read of the recorded file has followed a write in place. Its access time then
// no longer tells whether a program had read the recorded version.
func isReadAfterSave(info localfs.Info, record *state.Record) bool {
	return info.ModTime != record.StatSignature.ModTime && info.AccessTime >= info.ModTime
}

// isRecordedFile reports whether info describes the file of record, and not one that has replaced it.
func isRecordedFile(info localfs.Info, record *state.Record) bool {
	recorded := record.StatSignature
	if info.Inode == 0 {
		return info.Size == recorded.Size && info.ModTime == recorded.ModTime
	}
	return info.Inode == recorded.Inode && (recorded.ChangeTime == 0 || info.BirthTime <= recorded.ChangeTime)
}

// isWrittenHere reports whether the recorded version is a save on this disk. An install sets the mtime back.
func isWrittenHere(record *state.Record) bool {
	return !record.Ancestry.Base.IsZero() || (record.IsOwn && record.StatSignature.ChangeTime == record.StatSignature.ModTime)
}

// getUsage returns that of the recorded version of the task's node. It is safe for concurrent use.
func (r *round) getUsage(planned *task) saverule.Usage {
	node := planned.Node
	if watch := r.readWatches[node.ID]; watch != nil {
		if usage := watch.GetUsage(); usage != saverule.UsageUnknown {
			return usage
		}
	}
	switch record := node.Synced; {
	case record.Loaded == nil && isWrittenHere(record):
		return saverule.UsageLoaded // A write in place leaves the access time as it is.
	case !isRecordedFile(node.Local.Info, record), record.Loaded != nil && isReadAfterSave(node.Local.Info, record):
		return saverule.UsageUnknown
	}
	return planned.source.GetUsage(node.Local.LocalName)
}

// findLoaded returns the version that a program may have in memory of the file that planned replaces or removes, or
// that the folder has removed from its name. It is safe for concurrent use.
func (r *round) findLoaded(planned *task) *state.Loaded {
	switch node := planned.Node; {
	case node.Local == nil:
		return planned.removedLoaded
	case node.Synced == nil || node.Local.Kind != localfs.KindFile:
		return nil
	default:
		return saverule.SelectLoadedVersion(node.Synced.Loaded, &state.Loaded{Version: node.Synced.Version}, r.getUsage(planned))
	}
}

// selectLoaded returns the state.Record.Loaded that results from install. It is safe for concurrent use.
func (r *round) selectLoaded(install *task) *state.Loaded {
	return r.recordArrival(install, r.findLoaded(install))
}

// recordArrival returns the state.Record.Loaded of install for a program that has loaded, which may be nil.
func (r *round) recordArrival(install *task, loaded *state.Loaded) *state.Loaded {
	incoming := install.Node.Remote.Content
	if loaded == nil || incoming.IsBundle() || incoming.IsSymlink || plan.HasEqualBytes(loaded.Content, incoming) {
		return nil
	}
	return &state.Loaded{Version: loaded.Version, ArrivalTime: r.now.UnixNano()}
}

// watchDeparture runs depart, which replaces or removes the file of planned. It returns that file's version if a program
// has read it by the end of depart, which findLoaded cannot know beforehand. It is safe for concurrent use.
func (r *round) watchDeparture(planned *task, depart func() error) (*state.Loaded, error) {
	node := planned.Node
	if node.Local == nil || node.Synced == nil || node.Local.Kind != localfs.KindFile {
		return nil, depart()
	}
	watch, usage := r.readWatches[node.ID], r.getUsage(planned)
	if watch == nil && usage == saverule.UsageNone {
		watch = planned.source.WatchReads(node.Local.LocalName, node.Local.LocalName)
		defer watch.Close()
	}
	err := depart()
	if usage == saverule.UsageLoaded || (watch != nil && watch.GetUsage() == saverule.UsageLoaded) {
		return &state.Loaded{Version: node.Synced.Version}, err
	}
	return nil, err
}

// classifySave applies to a task that publishes the content of a recorded file.
func (r *round) classifySave(save *task) saverule.Verdict {
	local, record := save.Node.Local, save.Node.Synced
	if record.Loaded == nil || local.Kind != localfs.KindFile || plan.HasEqualBytes(save.Content, record.Content) {
		return saverule.VerdictCurrent
	}
	verdict := saverule.ClassifySave(r.getUsage(save), time.Duration(local.ChangeTime-record.Loaded.ArrivalTime))
	if verdict != saverule.VerdictCurrent && (r.isResolution(save) || r.keepsUnreadChanges(save)) {
		return saverule.VerdictCurrent
	}
	return verdict
}

// isResolution reports whether a user has renamed a conflict copy over the file.
func (r *round) isResolution(save *task) bool {
	return slices.ContainsFunc(r.trees.ListOtherVersions(save.Node), func(other *plan.Node) bool {
		return !plan.IsAtRecordedLocation(other) && plan.HasEqualBytes(other.Synced.Content, save.Content)
	})
}

// keepsUnreadChanges reports whether a save has appended to the recorded version, or has overwritten only
// blocks that the loaded one has too. No event tells such a write in place from one that truncates the file.
func (r *round) keepsUnreadChanges(save *task) bool {
	record := save.Node.Synced
	savedSize, unreadSize := save.Content.Root.Size, record.Content.Root.Size
	file, err := save.source.OpenFile(save.Node.Local.LocalName)
	if err != nil {
		return false
	}
	defer file.Close()
	// Of a large file only the end is compared, which shows an append.
	offset := max(unreadSize-maxComparedSize/2, 0)
	if savedSize < unreadSize || (offset > 0 && savedSize == unreadSize) {
		return false
	}
	saved, unread := readRange(file.ReadAt, offset, savedSize), r.readStoredRange(record.Content.Root, offset)
	if int64(len(unread)) != unreadSize-offset || len(saved) < len(unread) {
		return false
	}
	return containsChanges(saved, unread, r.readStoredRange(record.Loaded.Content.Root, offset))
}

// containsChanges reports whether saved, which is no shorter than unread, has each block in which that differs from loaded.
func containsChanges(saved, unread, loaded []byte) bool {
	if removed, isTruncation := bytes.CutPrefix(loaded, unread); isTruncation {
		appended, isAppend := bytes.CutPrefix(saved, unread)
		return isAppend && len(removed) > 0 && !bytes.HasPrefix(appended, removed[:1])
	}
	for start := 0; start < len(unread); start += comparedBlockSize {
		block := unread[start:min(start+comparedBlockSize, len(unread))]
		if !bytes.HasPrefix(saved[start:], block) && !bytes.HasPrefix(loaded[min(start, len(loaded)):], block) {
			return false
		}
	}
	return true
}

// readRange returns up to maxComparedSize bytes from offset on, or fewer after an error.
func readRange(readAt func([]byte, int64) (int, error), offset, size int64) []byte {
	data := make([]byte, max(min(size-offset, maxComparedSize), 0))
	length, _ := readAt(data, offset)
	return data[:length]
}

// readStoredRange is readRange for a version. It is empty if the store lacks that.
func (e *Engine) readStoredRange(root tree.Root, offset int64) []byte {
	return readRange(func(buffer []byte, offset int64) (int, error) {
		return e.options.Project.ReadTreeAt(root, buffer, offset)
	}, offset, root.Size)
}

// describeDoubtfulSave returns nil unless other devices have made the changes between the loaded and the recorded version.
func (e *Engine) describeDoubtfulSave(record *state.Record) *claim.StaleSave {
	view := e.remote.mirror.View()
	loaded, _ := view.GetVersion(record.Permanode, record.Loaded.Claim)
	replaced, _ := view.GetVersion(record.Permanode, record.Claim)
	save := &claim.StaleSave{Replaced: record.Claim}
	for _, edit := range mergegraph.Load(view, record.Permanode).ListEditsBetween(loaded, replaced) {
		if edit.Author != e.options.Project.DeviceID() {
			save.AddAuthor(edit.Author)
		}
	}
	if len(save.Authors) == 0 {
		return nil
	}
	return save
}

// reportIncomingStaleSaves tells this device's user of the installed saves that may have removed their changes.
func (r *round) reportIncomingStaleSaves() {
	if r.options.ReportStaleSave == nil {
		return
	}
	claims := map[blob.Ref]*claim.Claim{}
	for _, done := range r.diskTasks {
		record := done.Node.Synced
		if done.err != nil || done.Kind != plan.KindInstall || done.loaded == nil || record == nil || record.IsOwn {
			continue
		}
		if _, isCached := claims[record.Claim]; !isCached {
			claims[record.Claim], _ = r.options.Project.ReadClaim(record.Claim) // The log still has the notice.
		}
		if written := claims[record.Claim]; written != nil {
			if save, isStale := written.FindStaleSave(record.Permanode); isStale && slices.Contains(save.Authors, r.options.Project.DeviceID()) {
				r.options.ReportStaleSave(record.Permanode, save)
			}
		}
	}
}

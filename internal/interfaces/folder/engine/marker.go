package engine

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The marker of a root directory is "ID TOKEN TIME". The id tells the folder from an empty mount point. The
// token changes with each commit of the state, and so tells whether the files and the state are from the
// same moment. The time tells which of the two is older. A marker of format 1 has no time. The id gets a new
// suffix whenever another directory becomes the root, because the previous one may be the mount point below it.
// A folder that takes a directory from another ends the id with a digest, by which that one knows not to take it back.

// removedMarkerPrefix precedes the id in the marker of a folder that was removed.
const removedMarkerPrefix = "removed "

// sampleSize is the number of recorded files by which a directory without a marker is recognized.
const sampleSize = 100

var (
	// ErrUnmarkedRoot means that the root directory is not known to be this folder.
	ErrUnmarkedRoot  = errors.New(`the drive is missing or the directory was replaced; to fill it again, run "pmesh folder confirm --restore"`)
	errMarkerChanged = errors.New("the drive is missing or the directory was replaced")
	// ErrRemovedFolder means that the state is from a backup that precedes the removal of the folder.
	ErrRemovedFolder = errors.New(`the folder was removed after the backup of the peer directory; run "pmesh folder remove" again, or "pmesh folder confirm --restore" to sync it`)
	// ErrTakenOver means that another folder, possibly of another peer, has since been given the root directory.
	ErrTakenOver = errors.New(`the directory was added again, by another peer or after a backup of this one; run "pmesh folder remove", or "pmesh folder confirm --restore" to take it back`)
)

// formatTakeoverSuffix returns the end of the id in a marker that has replaced one of the folder with folderID on root.
// It covers the inode, because a program can copy that marker to another directory.
func formatTakeoverSuffix(folderID string, root localfs.Info) string {
	const digestSize = 8
	digest := blob.ComputeRef(fmt.Append(nil, folderID, root.Inode))
	return fmt.Sprintf(".%x", digest[:digestSize])
}

// getTakeoverSuffix is formatTakeoverSuffix for the folder of marker. It returns "" if there is no marker.
func getTakeoverSuffix(marker string, root localfs.Info) string {
	if end := strings.IndexAny(marker, ". "); end > 0 {
		return formatTakeoverSuffix(marker[:end], root)
	}
	return ""
}

func (e *Engine) isTakenOver(root *directory, marker string) bool {
	return !strings.HasPrefix(marker, e.options.ID) && strings.Contains(marker, formatTakeoverSuffix(e.options.ID, root.info))
}

func newMarker(folderID string, time int64) string {
	return fmt.Sprint(folderID, " ", rand.Text(), " ", time)
}

// parseMarkerTime returns zero if marker has no time.
func parseMarkerTime(marker string) (time int64) {
	if fields := strings.Fields(marker); len(fields) > 2 {
		time, _ = strconv.ParseInt(fields[2], 10, 64)
	}
	return time
}

// InitializeFolder marks root as the folder with folderID, and records in an empty state that it may have files already.
func InitializeFolder(folderID string, root localfs.Directory, records *state.Store) error {
	info, err := root.Stat(".")
	if err != nil {
		return err
	}
	previous, _ := localfs.ReadMarker(root, localfs.FolderMarker) // An unreadable marker is replaced too.
	marker := newMarker(folderID+getTakeoverSuffix(previous, info), 0)
	if err := errors.Join(localfs.WriteMarker(root, localfs.FolderMarker, marker), root.Sync()); err != nil {
		return err
	}
	records.Header.Marker, records.Header.Recovery = marker, state.RecoveryJoined
	return records.Commit()
}

// MarkRemoved keeps a backup of the peer directory from syncing root again, if that is the folder with folderID.
func MarkRemoved(folderID string, root localfs.Directory) error {
	if marker, err := localfs.ReadMarker(root, localfs.FolderMarker); err != nil || !strings.HasPrefix(marker, folderID) {
		return err
	}
	return errors.Join(localfs.WriteMarker(root, localfs.FolderMarker, removedMarkerPrefix+folderID), root.Sync())
}

func (e *Engine) openRoot() (root *directory, marker string, err error) {
	root = &directory{isRoot: true}
	if root.Directory, err = e.options.OpenRoot(); err != nil {
		return nil, "", fmt.Errorf("the drive is missing or unreadable: %w", err)
	}
	if root.info, err = root.Stat("."); err == nil {
		marker, err = localfs.ReadMarker(root.Directory, localfs.FolderMarker)
	}
	if err != nil {
		return nil, "", fmt.Errorf("the drive is unreadable: %w", errors.Join(err, root.Directory.Close()))
	}
	return root, marker, nil
}

func (e *Engine) openMarkedRoot() (*directory, error) {
	root, marker, err := e.openRoot()
	if err != nil || marker == e.marker {
		return root, err
	}
	// An unmount ends the watch, and the next drive can have the same numbers.
	watcher, actual, expected := e.options.Watcher, root.info, e.markedRoot
	isWatched := e.trees != nil && watcher.Err() == nil && !watcher.HasLostRoot()
	isSameDirectory := actual.Device == expected.Device && actual.FileID == expected.FileID && actual.BirthTime == expected.BirthTime
	if !isWatched || !isSameDirectory || !e.restoreMarker(root, marker, e.marker) {
		return nil, errors.Join(errMarkerChanged, root.Directory.Close())
	}
	return root, nil
}

// restoreMarker writes expected to a root directory whose own marker a program has removed or overwritten, as "rsync -X" does.
// Another marker of this folder is left alone, because it comes with the files of a backup.
func (e *Engine) restoreMarker(root *directory, actual, expected string) (isRestored bool) {
	if strings.Contains(actual, e.options.ID) || e.isTakenOver(root, actual) || !e.hasRecordedNames(root) || localfs.WriteMarker(root.Directory, localfs.FolderMarker, expected) != nil {
		return false
	}
	e.marker, e.isMarkerDurable = expected, false
	return true
}

// hasRecordedNames tells the root of a volume from that of another with the same inode and birth time. It is true for other directories.
func (e *Engine) hasRecordedNames(root *directory) bool {
	return root.info.BirthTime%int64(time.Second) != 0 || e.matchRecordedFiles(state.RootID, root.Directory, true, func(localfs.Info, *state.Record) bool { return true })
}

// identifyRoot checks that the root directory is this folder, and whether it is in step with the state.
func (e *Engine) identifyRoot() (err error) {
	if e.root, e.marker, err = e.openRoot(); err != nil {
		return err
	}
	defer e.root.Directory.Close()
	header, info, device := &e.state.Header, e.root.info, e.options.Project.DeviceID().String()
	isCopy := header.CopyID != e.options.CopyID || cmp.Or(header.Device, device) != device
	// The roots of two volumes have one inode number, and can have been made in the same second.
	isSameDirectory := info.Inode != 0 && info.BirthTime != 0 && info.Inode == header.RootInode && info.BirthTime == header.RootBirthTime
	if !isCopy && isSameDirectory && !strings.Contains(e.marker, e.options.ID) && (info.BirthTime%int64(time.Second) != 0 || e.isCopyOfFolder()) {
		e.restoreMarker(e.root, e.marker, header.Marker)
	}
	markerTime, isInStep := parseMarkerTime(e.marker), e.marker != "" && (e.marker == header.Marker || e.marker == header.PreviousMarker)
	if e.markedRoot, e.scanner.lastSessionTime = info, markerTime; isInStep {
		e.scanner.lastSessionTime = cmp.Or(header.CommitTime, markerTime)
	}
	if e.scanner.lastSessionTime > e.now.UnixNano() {
		e.scanner.lastSessionTime = 0 // The clock was set back.
	}
	isStateOlder := strings.HasPrefix(e.marker, e.options.ID) && (header.Marker == "" || markerTime > parseMarkerTime(header.Marker))
	isOwnMarker := isInStep || isStateOlder || (strings.HasPrefix(e.marker, e.options.ID) && e.getMarkerID(e.marker) == e.getMarkerID(header.Marker))
	switch {
	case isOwnMarker || e.options.AcceptsUnmarkedRoot:
	case e.marker == removedMarkerPrefix+e.options.ID:
		return ErrRemovedFolder
	case e.isTakenOver(e.root, e.marker):
		return ErrTakenOver
	case !e.hasRecordedFiles(state.RootID, e.root.Directory, false) || !e.isCopyOfFolder():
		return cmp.Or(e.state.Err(), ErrUnmarkedRoot)
	}
	if isMigrated := header.Device == "" && header.RulesDigest != ""; isMigrated {
		header.PatternsExcludeRuleFile = true
	}
	header.CopyID, header.Device, header.RootInode, header.RootBirthTime = e.options.CopyID, device, info.Inode, info.BirthTime
	if e.markerID = e.getMarkerID(e.marker); !isOwnMarker {
		e.markerID = e.options.ID + "." + rand.Text() + getTakeoverSuffix(e.marker, info)
	}
	recordAge := header.RecordAge
	if header.Recovery < state.RecoveryRestored && !header.IsRollbackHeld {
		recordAge = state.RecordAgeCurrent
	}
	// A copy of the files may have new mtimes, so those mean something only if the state is not the newer one.
	switch {
	case isInStep && !isCopy:
		return nil
	case isInStep:
		header.BeginRecovery(state.RecoveryRestored, e.findSyncedUntil())
		header.RecordAge = recordAge
	case isStateOlder:
		header.BeginRecovery(state.RecoveryRestored, 0)
		header.SyncedUntil, header.RecordAge = markerTime, min(recordAge, state.RecordAgeOlder)
	default:
		header.BeginRecovery(state.RecoveryRestored, 0)
	}
	for record := range e.state.ScanRecords {
		record.Doubt = state.DoubtContent
		e.state.SetRecord(record.ID, record)
	}
	return e.commitRecords()
}

// getMarkerID returns the id, with its suffix, in a marker of this folder.
func (e *Engine) getMarkerID(marker string) string {
	if id, _, _ := strings.Cut(marker, " "); strings.HasPrefix(id, e.options.ID+".") {
		return id
	}
	return e.options.ID
}

// findSyncedUntil returns state.Header.SyncedUntil for files that were restored together with the state. It is zero if the restore has given them new mtimes.
func (e *Engine) findSyncedUntil() int64 {
	if !e.matchRecordedFiles(state.RootID, e.root.Directory, false, func(info localfs.Info, record *state.Record) bool {
		return plan.MayHaveCopiedModTime(info.StatSignature, record.StatSignature.ModTime)
	}) {
		return 0
	}
	return e.scanner.lastSessionTime
}

// hasRecordedFiles reports whether opened has at least half of a sample of the files that are recorded
// below parent. It returns emptyResult if there are none.
func (e *Engine) hasRecordedFiles(parent state.ID, opened localfs.Directory, emptyResult bool) bool {
	return e.matchRecordedFiles(parent, opened, emptyResult, func(info localfs.Info, record *state.Record) bool {
		return info.Size == record.StatSignature.Size || info.IsDirectory()
	})
}

// matchRecordedFiles is hasRecordedFiles for the files that isMatch accepts.
func (e *Engine) matchRecordedFiles(parent state.ID, opened localfs.Directory, emptyResult bool, isMatch func(localfs.Info, *state.Record) bool) bool {
	checkedCount, foundCount := 0, 0
	var checkDirectory func(state.ID, localfs.Directory)
	checkDirectory = func(parent state.ID, opened localfs.Directory) {
		for _, record := range e.state.ListChildren(parent, sampleSize) {
			switch {
			case checkedCount == sampleSize:
				return
			case !record.StatSignature.IsDirectory():
				if checkedCount++; opened == nil {
					continue
				}
				if info, err := opened.Stat(record.LocalName); err == nil && isMatch(info, record) {
					foundCount++
				}
			case opened == nil:
				checkDirectory(record.ID, nil)
			default:
				if child, err := opened.OpenDirectory(record.LocalName); err != nil {
					checkDirectory(record.ID, nil)
				} else {
					checkDirectory(record.ID, child)
					child.Close()
				}
			}
		}
	}
	if checkDirectory(parent, opened); checkedCount == 0 {
		return emptyResult
	}
	return 2*foundCount >= checkedCount
}

// commitRecords commits the state with a new marker.
func (e *Engine) commitRecords() error {
	e.syncMarker()
	header := &e.state.Header
	header.CommitTime = e.options.Now().UnixNano()
	header.PreviousMarker, header.Marker = e.marker, newMarker(e.markerID, max(header.CommitTime, parseMarkerTime(header.Marker)+1))
	if err := e.commitIntents(); err != nil {
		return err
	}
	// On a full or read-only disk the previous marker stays, and stays valid.
	if localfs.WriteMarker(e.root.Directory, localfs.FolderMarker, header.Marker) == nil {
		e.marker, e.isMarkerDurable = header.Marker, false
	}
	return nil
}

// syncMarker precedes a commit that makes the marker before the present one invalid. If a power cut brought
// that one back, the files would be taken for a backup.
func (e *Engine) syncMarker() {
	// Like a marker that cannot be written, a failure stops nothing.
	e.isMarkerDurable = e.isMarkerDurable || e.root.Sync() == nil
}

// commitIntents commits the state with the present marker.
func (e *Engine) commitIntents(intents ...state.Intent) error {
	if err := e.state.Commit(intents...); err != nil {
		return fmt.Errorf("save the folder's state: %w", err)
	}
	return nil
}

// retirePreviousMarker makes the next session notice a backup from before the last commit.
func (e *Engine) retirePreviousMarker() error {
	if isClean := !e.state.HasChanges() && e.state.Err() == nil; !isClean || e.state.Header.PreviousMarker == "" {
		return nil
	}
	if !e.isMarkerDurable {
		root, err := e.openMarkedRoot()
		if err != nil || errors.Join(root.Sync(), root.Directory.Close()) != nil {
			return nil //nolint:nilerr // Both markers stay valid.
		}
	}
	e.state.Header.Marker, e.state.Header.PreviousMarker = e.marker, ""
	return e.state.Commit()
}

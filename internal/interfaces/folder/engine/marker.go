package engine

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
)

// The marker of a root directory is "ID TOKEN TIME". The id tells the folder from an empty mount point. The
// token changes with each commit of the state, and so tells whether the files and the state are from the
// same moment. The time tells which of the two is older. A marker of format 1 has no time.

// sampleSize is the number of recorded files by which a directory without a marker is recognized.
const sampleSize = 100

var (
	// ErrUnmarkedRoot means that the root directory is not known to be this folder.
	ErrUnmarkedRoot  = errors.New(`the drive is missing or the directory was replaced; to fill it again, run "pmesh folder confirm --restore"`)
	errMarkerChanged = errors.New("the drive is missing or the directory was replaced")
)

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
	marker := newMarker(folderID, 0)
	if err := errors.Join(localfs.WriteMarker(root, localfs.FolderMarker, marker), root.Sync()); err != nil {
		return err
	}
	records.Header.Marker, records.Header.Recovery = marker, state.RecoveryJoined
	return records.Commit()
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
	if err == nil && marker != e.marker {
		return nil, errors.Join(errMarkerChanged, root.Directory.Close())
	}
	return root, err
}

// identifyRoot checks that the root directory is this folder, and whether it is in step with the state.
func (e *Engine) identifyRoot() (err error) {
	if e.root, e.marker, err = e.openRoot(); err != nil {
		return err
	}
	defer e.root.Directory.Close()
	header, markerTime := &e.state.Header, parseMarkerTime(e.marker)
	e.scanner.lastSessionTime = markerTime
	isOwnMarker := strings.HasPrefix(e.marker, e.options.ID)
	switch {
	case e.marker != "" && (e.marker == header.Marker || e.marker == header.PreviousMarker):
		return nil
	case !isOwnMarker && !e.options.AcceptsUnmarkedRoot && !e.hasRecordedFiles(state.RootID, e.root.Directory, false):
		return cmp.Or(e.state.Err(), ErrUnmarkedRoot)
	}
	// A copy of the files may have new mtimes, so those mean something only if it is the state that is old.
	if header.Recovery, header.SyncedUntil = state.RecoveryRestored, 0; isOwnMarker && markerTime > parseMarkerTime(header.Marker) {
		header.SyncedUntil = markerTime
	}
	for record := range e.state.ScanRecords {
		record.Doubt = state.DoubtContent
		e.state.SetRecord(record.ID, record)
	}
	return e.commitRecords()
}

// hasRecordedFiles reports whether opened has at least half of a sample of the files that are recorded
// below parent. It returns emptyResult if there are none.
func (e *Engine) hasRecordedFiles(parent state.ID, opened localfs.Directory, emptyResult bool) bool {
	checkedCount, foundCount := 0, 0
	var checkDirectory func(state.ID, localfs.Directory)
	checkDirectory = func(parent state.ID, opened localfs.Directory) {
		for _, record := range e.state.ListChildren(parent, sampleSize) {
			switch {
			case checkedCount == sampleSize:
				return
			case !record.StatSignature.IsDirectory():
				if checkedCount++; opened != nil && hasEntryOfSize(opened, record) {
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

func hasEntryOfSize(parent localfs.Directory, record *state.Record) bool {
	info, err := parent.Stat(record.LocalName)
	return err == nil && (info.Size == record.StatSignature.Size || info.IsDirectory())
}

// commitRecords commits the state with a new marker.
func (e *Engine) commitRecords() error {
	e.syncMarker()
	header := &e.state.Header
	header.PreviousMarker, header.Marker = e.marker, newMarker(e.options.ID, max(e.options.Now().UnixNano(), parseMarkerTime(header.Marker)+1))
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

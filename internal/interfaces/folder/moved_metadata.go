package folder

import (
	"os"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// findMetadata returns the tags and attributes of an entry that a program has moved here from another folder.
func (s *session) findMetadata(info localfs.Info) (entry namespace.Entry) {
	for _, other := range s.manager.ListFolders() {
		if other == s.Folder || info.Inode == 0 {
			continue
		}
		if permanode, isFound := other.findMovedPermanode(info); isFound && other.isOnDevice(info.Device) {
			// The entry is published without them if the other project cannot be read now.
			_ = s.peer.Namespace().ReadMirror(s.group.Context(), other.Project, func(mirror *namespace.Mirror) error {
				entry = mirror.GetMetadata(permanode)
				return nil
			})
			break
		}
	}
	return entry
}

// findMovedPermanode opens the state of a folder that is paused or has yet to start.
func (f *Folder) findMovedPermanode(info localfs.Info) (permanode blob.Ref, isFound bool) {
	f.recordsMutex.Lock()
	defer f.recordsMutex.Unlock()
	if f.sharedRecords != nil {
		return f.sharedRecords.FindMovedPermanode(info)
	}
	if _, err := os.Stat(f.getStatePath()); err != nil || !f.isOnDevice(info.Device) {
		return permanode, false
	}
	records, err := f.openState()
	if err != nil {
		return permanode, false
	}
	defer records.Close()
	return records.FindMovedPermanode(info)
}

// openSharedState opens the state for a session, which ends with closeSharedState.
func (f *Folder) openSharedState() (_ *state.Store, err error) {
	f.recordsMutex.Lock()
	defer f.recordsMutex.Unlock()
	f.sharedRecords, err = f.openState()
	return f.sharedRecords, err
}

func (f *Folder) closeSharedState() error {
	f.recordsMutex.Lock()
	defer f.recordsMutex.Unlock()
	records := f.sharedRecords
	f.sharedRecords = nil
	return records.Close()
}

func (f *Folder) isOnDevice(device uint64) bool {
	root, err := f.manager.options.OpenRoot(f.LocalPath)
	if err != nil {
		return false
	}
	defer root.Close()
	info, err := root.Stat(".")
	return err == nil && info.Device == device
}

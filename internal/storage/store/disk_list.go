package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
)

const (
	diskListMagic    = "PMESHDL"
	diskListFileName = "disk-list"
	maxDiskPathSize  = 4096

	markerMagic         = "PMESHDK"
	markerFileName      = "marker"
	diskDirectoryPrefix = "pmesh-"
)

// diskID is random and not zero.
type diskID uint64

func (id diskID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

func (id diskID) getDirectoryName() string { return diskDirectoryPrefix + id.String() }

func parseDiskDirectoryName(name string) (id diskID, isValid bool) {
	value, _ := strconv.ParseUint(strings.TrimPrefix(name, diskDirectoryPrefix), 16, 64)
	return diskID(value), value != 0 && diskID(value).getDirectoryName() == name
}

func encodeMarker(owner []byte, id diskID) []byte {
	return encodeEnvelope(markerMagic, append(binary.BigEndian.AppendUint64(nil, uint64(id)), owner...))
}

// diskEntry is the stored part of an addedDisk.
type diskEntry struct {
	id         diskID
	path       string
	isRemoving bool
}

func (d *addedDisk) getEntry() diskEntry { return diskEntry{d.id, *d.path.Load(), d.isRemoving.Load()} }

// listDiskListDirectories returns the places of the list, by precedence. Nothing else says where the disks are, and they
// outlast the loss of store/.
func (s *Store) listDiskListDirectories() [2]*packDirectory {
	return [2]*packDirectory{{fs: s.directory.fs, path: s.disks.options.Directory}, s.directory}
}

// readDiskList reports isIntact false if one of the two files needs to be written again.
func (s *Store) readDiskList() (entries []diskEntry, isIntact bool, err error) {
	directories := s.listDiskListDirectories()
	entries, err = readDiskListFile(directories[0])
	copied, copyErr := readDiskListFile(directories[1])
	switch {
	case err == nil:
		return entries, copyErr == nil && slices.Equal(entries, copied), nil
	case copyErr == nil:
		return copied, false, nil
	case errors.Is(err, fs.ErrNotExist) && errors.Is(copyErr, fs.ErrNotExist):
		return nil, true, nil
	}
	const advice = "delete both files, and run `pmesh disk add` for each disk again"
	return nil, false, fmt.Errorf("read %s and its copy in store/: %w; %s", directories[0].joinPath(diskListFileName), errors.Join(err, copyErr), advice)
}

func readDiskListFile(directory *packDirectory) ([]diskEntry, error) {
	data, err := directory.readFile(diskListFileName)
	if err == nil {
		data, err = decodeEnvelope(diskListMagic, data)
	}
	if err != nil {
		return nil, err
	}
	var entries []diskEntry
	decoder := codec.NewDecoder(data)
	for decoder.Len() > 0 && decoder.Err() == nil {
		entries = append(entries, diskEntry{diskID(decoder.ReadUint64()), string(decoder.ReadBytes()), decoder.ReadBool()})
	}
	return entries, decoder.Finish()
}

// saveDiskListLocked saves the list with changed in place of the entry that has its id. An empty path omits that entry.
func (s *Store) saveDiskListLocked(changed diskEntry) error {
	var entries []diskEntry
	for _, added := range s.disks.listAdded() {
		if !added.isUnlisted.Load() {
			entries = append(entries, added.getEntry())
		}
	}
	if index := slices.IndexFunc(entries, func(entry diskEntry) bool { return entry.id == changed.id }); index >= 0 {
		entries[index] = changed
	} else {
		entries = append(entries, changed)
	}
	var body []byte
	for _, entry := range entries {
		if entry.path != "" {
			body = codec.AppendBool(codec.AppendBytes(binary.BigEndian.AppendUint64(body, uint64(entry.id)), entry.path), entry.isRemoving)
		}
	}
	// The last write decides, so a failure leaves the list as it was.
	directories := s.listDiskListDirectories()
	for _, directory := range slices.Backward(directories[:]) {
		save := func() error {
			return replaceFile(directory.fs, directory.joinPath(diskListFileName), encodeEnvelope(diskListMagic, body))
		}
		if err := s.space.ballast.retryAfterRelease(save); err != nil {
			return classifyError(err)
		}
	}
	return nil
}

// updateDiskEntry durably changes the path or the state of a disk.
func (s *Store) updateDiskEntry(added *addedDisk, path string, isRemoving bool) error {
	s.disks.mutex.Lock()
	defer s.disks.mutex.Unlock()
	if added.isUnlisted.Load() {
		return fmt.Errorf("disk %s has been removed meanwhile", path)
	}
	if err := s.saveDiskListLocked(diskEntry{added.id, path, isRemoving}); err != nil {
		return err
	}
	added.path.Store(&path)
	added.isRemoving.Store(isRemoving)
	return nil
}

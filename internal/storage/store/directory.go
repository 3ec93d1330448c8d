package store

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/uncached"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/store/timedfs"
)

// packDirectory is the directory store/, or that of an added disk.
type packDirectory struct {
	codec *compression.Codec // for the payloads of its packs
	fs    vfs.FS
	path  string
	// isReadOnly makes sync and the saving of the manifest do nothing.
	isReadOnly   bool
	lastSequence atomic.Uint32
	// lastFreeBytes is the last result of getFreeBytes.
	lastFreeBytes atomic.Int64
	// fileNames holds the packs that Open could not rename, with the names of their files.
	fileNames map[packName]packName
}

// newPackDirectory returns store/ in parentPath. A nil fileSystem selects the operating system's.
func newPackDirectory(fileSystem vfs.FS, parentPath string) *packDirectory {
	if fileSystem == nil {
		fileSystem = systemFS{vfs.Default}
	}
	return &packDirectory{codec: &compression.Codec{}, fs: fileSystem, path: fileSystem.PathJoin(parentPath, "store"), fileNames: map[packName]packName{}}
}

// isSystem reports whether the file system is the operating system's.
func (d *packDirectory) isSystem() bool {
	inner := d.fs
	if timed, isTimed := inner.(*timedfs.FS); isTimed {
		inner = timed.Unwrap()
	}
	_, isSystem := inner.(systemFS)
	return isSystem
}

func (d *packDirectory) joinPath(fileName string) string { return d.fs.PathJoin(d.path, fileName) }

func (d *packDirectory) getPackPath(pack packName) string {
	return d.joinPath(cmp.Or(d.fileNames[pack], pack).String())
}

// renamePack renames only in memory if the disk refuses. The caller syncs the directory.
func (d *packDirectory) renamePack(pack, renamed packName) {
	_, err := d.fs.Stat(d.getPackPath(renamed))
	if d.isReadOnly || !errors.Is(err, fs.ErrNotExist) || d.fs.Rename(d.getPackPath(pack), d.getPackPath(renamed)) != nil {
		d.fileNames[renamed] = pack
	}
}

func (d *packDirectory) readFile(fileName string) (data []byte, err error) {
	err = retryAfterMediumError(func() error {
		file, err := d.fs.Open(d.joinPath(fileName))
		if err != nil {
			return err
		}
		defer file.Close()
		data, err = io.ReadAll(file)
		return err
	})
	return data, err
}

// create also makes the name of the parent durable, because an interrupted Open may have created it.
func (d *packDirectory) create() error {
	// Without permission to open the grandparent, this program cannot have created the parent.
	if err := createDirectory(d.fs, d.fs.PathDir(d.path)); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return createDirectory(d.fs, d.path)
}

func (d *packDirectory) sync() error {
	if d.isReadOnly {
		return nil
	}
	return syncDirectory(d.fs, d.path)
}

// listPacks returns the packs in order and ignores other files.
func (d *packDirectory) listPacks() ([]packName, error) {
	fileNames, err := d.fs.List(d.path)
	var packs []packName
	for _, fileName := range fileNames {
		if pack, isValid := parsePackName(fileName); isValid {
			packs = append(packs, pack)
		}
	}
	slices.SortFunc(packs, comparePackNames)
	return packs, err
}

func (d *packDirectory) getPackSize(pack packName) (int64, error) {
	info, err := d.fs.Stat(d.getPackPath(pack))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// getPackIdentity returns a value for os.SameFile, or nil unless the file system is the operating system's.
func (d *packDirectory) getPackIdentity(pack packName) (fs.FileInfo, error) {
	if !d.isSystem() {
		return nil, nil
	}
	path := d.getPackPath(pack)
	return callOnDisk(d.fs, func() (fs.FileInfo, error) { return os.Stat(path) })
}

func (d *packDirectory) openPack(pack packName) (packFile, error) {
	file, err := d.fs.Open(d.getPackPath(pack))
	return file, d.classifyOpenError(pack, err)
}

func (d *packDirectory) openPackUncached(pack packName) (packFile, error) {
	file, err := d.openUncached(d.getPackPath(pack))
	return file, d.classifyOpenError(pack, err)
}

// openUncached opens a file for reads past the page cache, which only the system's file system has.
func (d *packDirectory) openUncached(path string) (packFile, error) {
	if !d.isSystem() {
		return d.fs.Open(path)
	}
	if timed, isTimed := d.fs.(*timedfs.FS); isTimed {
		return timed.OpenReader(func() (timedfs.Reader, error) { return uncached.Open(path) })
	}
	return uncached.Open(path)
}

// isDriveResponding reports whether the start of pack or of the manifest can be read from the medium.
func (d *packDirectory) isDriveResponding(pack packName) bool {
	return slices.ContainsFunc([]string{d.getPackPath(pack), d.joinPath(manifestFileName)}, func(path string) bool {
		file, err := d.openUncached(path)
		if err != nil {
			return false
		}
		defer file.Close()
		return readFull(file, make([]byte, 1), 0) == nil
	})
}

// classifyOpenError keeps fs.ErrNotExist only if the rest of the store is present. The packs of an unplugged
// drive or a moved directory may return, so their blobs must not be dropped as damaged.
func (d *packDirectory) classifyOpenError(pack packName, err error) error {
	if _, isTimed := d.fs.(*timedfs.FS); errors.Is(err, fs.ErrNotExist) && !isTimed { // That has probed the disk.
		if _, manifestErr := d.fs.Stat(d.joinPath(manifestFileName)); manifestErr != nil {
			return fmt.Errorf("open pack %s: the directory %s was moved or its drive is missing", pack, d.path)
		}
	}
	return err
}

func (d *packDirectory) unlinkPack(pack packName) error {
	if err := d.fs.Remove(d.getPackPath(pack)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *packDirectory) removePack(pack packName) error {
	if err := d.unlinkPack(pack); err != nil {
		return err
	}
	return d.sync()
}

func generateSalt() uint64 {
	var salt [8]byte
	rand.Read(salt[:])
	return binary.BigEndian.Uint64(salt[:])
}

func generatePackName(id packID, packClass PackClass) packName {
	return packName{id: id, packClass: packClass, salt: generateSalt()}
}

// createDirectory durably creates path and its missing ancestors.
func createDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := createDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(fileSystem, parent)
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// replaceFile replaces the contents of path atomically and durably.
func replaceFile(fileSystem vfs.FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return syncDirectory(fileSystem, fileSystem.PathDir(path))
}

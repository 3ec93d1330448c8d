package localfs

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/units"
)

const errNoSymlinks = windows.ERROR_PRIVILEGE_NOT_HELD

// errJunction blocks the entry. As a special file, a junction that has replaced a synced directory would delete that.
var errJunction = errors.New("it is a junction or the mount point of a volume, which is not followed; move or ignore it")

// fileBasicInfo is FILE_BASIC_INFO.
type fileBasicInfo struct {
	_, _, _    windows.Filetime
	changeTime windows.Filetime
	_, _       uint32
}

// Stat opens files and directories, because only a handle gives the file index and the change time.
func (d *osDirectory) Stat(name string) (Info, error) {
	info, err := d.root.Lstat(name)
	switch {
	case err != nil:
		return Info{}, err
	case info.Mode()&fs.ModeSymlink != 0:
		modTime := units.ConvertToUnixNano(info.ModTime())
		return Info{StatSignature: StatSignature{Kind: KindSymlink, ModTime: modTime, ChangeTime: modTime}}, nil
	case platform.GetFileType(info) == fs.ModeIrregular:
		return Info{}, wrapError("stat", name, errJunction)
	case platform.GetFileType(info)&^fs.ModeDir != 0:
		return Info{StatSignature: StatSignature{Kind: KindSpecial}}, nil
	}
	file, err := d.root.Open(name)
	if err != nil {
		return Info{}, err
	}
	defer file.Close()
	return osFile{File: file, hasStableInodes: d.hasStableInodes}.Stat()
}

func (f osFile) Stat() (Info, error) {
	var (
		info  windows.ByHandleFileInformation
		basic fileBasicInfo
	)
	handle := windows.Handle(f.Fd())
	err := cmp.Or(windows.GetFileInformationByHandle(handle, &info),
		windows.GetFileInformationByHandleEx(handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic))))
	changeTime := cmp.Or(basic.changeTime, info.LastWriteTime) // FAT has no change time.
	signature := StatSignature{
		Size:    int64(info.FileSizeHigh)<<32 | int64(info.FileSizeLow),
		ModTime: convertTime(info.LastWriteTime), ChangeTime: changeTime.Nanoseconds(),
	}
	if info.FileAttributes&windows.FILE_ATTRIBUTE_DIRECTORY != 0 {
		signature.Kind = KindDirectory
	}
	result := Info{StatSignature: signature, Device: uint64(info.VolumeSerialNumber), BirthTime: info.CreationTime.Nanoseconds(), HasHardLinks: info.NumberOfLinks > 1}
	result.AccessTime = convertTime(info.LastAccessTime)
	result.setFileID(uint64(info.FileIndexHigh)<<32|uint64(info.FileIndexLow), f.hasStableInodes)
	return result, wrapError("stat", f.Name(), err)
}

// convertTime converts a count of 100 ns since 1601. Filetime.Nanoseconds would overflow.
func convertTime(value windows.Filetime) int64 {
	const ticksPerSecond, secondsBeforeUnixEpoch = 10_000_000, 11_644_473_600
	tickCount := int64(value.HighDateTime)<<32 | int64(value.LowDateTime)
	return units.ConvertToUnixNano(time.Unix(tickCount/ticksPerSecond-secondsBeforeUnixEpoch, tickCount%ticksPerSecond*100))
}

// hasStableInodes is false for FAT and exFAT, where the file id is the position of the directory entry.
func hasStableInodes(directory *os.File) bool {
	var flags uint32
	err := windows.GetVolumeInformationByHandle(windows.Handle(directory.Fd()), nil, 0, nil, nil, &flags, nil, 0)
	return err == nil && flags&windows.FILE_SUPPORTS_OPEN_BY_FILE_ID != 0
}

func (*osDirectory) copyGroupAndAttributes(string, string) error { return nil }

func (d *osDirectory) openForReading(name string) (*os.File, error) {
	if info, err := d.root.Lstat(name); err != nil || !platform.GetFileType(info).IsRegular() {
		return nil, cmp.Or(err, ErrChanged)
	}
	return d.root.Open(name)
}

// callWithPath passes the extended-length path of name, which has no limit of 260 characters.
func (d *osDirectory) callWithPath(name string, call func(path *uint16) error) error {
	path := filepath.Join(d.root.Name(), name)
	if share, isNetworkPath := strings.CutPrefix(path, `\\`); !isNetworkPath {
		path = `\\?\` + path
	} else if !strings.HasPrefix(share, `?\`) {
		path = `\\?\UNC\` + share
	}
	encoded, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return err
	}
	return call(encoded)
}

func (d *osDirectory) Rename(name string, destination Directory, newName string) error {
	return wrapError("rename to", newName, d.callWithPath(name, func(from *uint16) error {
		return destination.(*osDirectory).callWithPath(newName, func(to *uint16) error {
			return windows.MoveFileEx(from, to, windows.MOVEFILE_WRITE_THROUGH)
		})
	}))
}

func (d *osDirectory) Remove(name string) error { return d.root.Remove(name) }

func (d *osDirectory) RemoveDirectory(name string) error {
	return wrapError("remove", name, d.callWithPath(name, windows.RemoveDirectory))
}

func (*osDirectory) Exchange(string, string) error { return errors.ErrUnsupported }

func (*osDirectory) GetAttribute(string) (string, error) { return "", errors.ErrUnsupported }

func (*osDirectory) SetAttribute(string, string) error { return errors.ErrUnsupported }

// HasWriter opens the file without sharing write access, which fails while a handle has that access. A
// rename alone would succeed if the writer shares delete access.
func (f osFile) HasWriter() bool {
	handle, err := platform.ReopenFile(f, windows.FILE_READ_DATA, windows.FILE_SHARE_READ|windows.FILE_SHARE_DELETE)
	if err == nil {
		_ = windows.CloseHandle(handle) // Nothing was written.
	}
	return errors.Is(err, windows.ERROR_SHARING_VIOLATION)
}

func (osFile) HasHoles() bool { return false }

// Sync also flushes a file that is open only for reading, which Windows refuses through that handle.
func (f osFile) Sync() error {
	if err := f.File.Sync(); !errors.Is(err, windows.ERROR_ACCESS_DENIED) {
		return err
	}
	return platform.SyncReopened(f.File)
}

// GetDescriptorLimit returns the number of handles that a process may have open.
func GetDescriptorLimit() int { return 1 << 24 }

// isOnNetworkDrive is false, because an SMB server applies the sharing mode of HasWriter to all its clients.
func isOnNetworkDrive(*os.File) bool { return false }

func (*osDirectory) hidesLocalWriters(string) bool { return false }

func getAccessTime(info fs.FileInfo) int64 {
	return convertTime(windows.Filetime(info.Sys().(*syscall.Win32FileAttributeData).LastAccessTime))
}

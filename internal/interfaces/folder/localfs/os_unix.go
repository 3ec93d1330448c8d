//go:build linux || darwin

package localfs

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/units"
)

const (
	// errNoSymlinks is the error of symlink(2) on a file system such as FAT.
	errNoSymlinks    = unix.EPERM
	maxAttributeSize = 256
	statBlockSize    = 512
)

// contentAttributes are the extended attributes that apply only to the bytes that a file had when they were set.
var contentAttributes = []string{"security.capability", "security.ima", "security.evm", "com.apple.decmpfs", "com.apple.ResourceFork"}

// retryInterrupted repeats call after EINTR, which network and FUSE file systems return.
func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func isUnsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EINVAL)
}

func (s *StatSignature) setMode(mode uint32) {
	switch s.Kind = KindSpecial; mode & unix.S_IFMT {
	case unix.S_IFREG:
		s.Kind, s.IsExecutable = KindFile, mode&unix.S_IXUSR != 0
	case unix.S_IFDIR:
		s.Kind = KindDirectory
	case unix.S_IFLNK:
		s.Kind = KindSymlink
	}
}

//nolint:unconvert // The sizes of the fields differ between systems.
func convertStat(stat *unix.Stat_t, hasStableInodes bool) Info {
	info := Info{StatSignature: StatSignature{Size: stat.Size, ModTime: units.ConvertToUnixNano(time.Unix(stat.Mtim.Unix())), ChangeTime: stat.Ctim.Nano()}, Device: uint64(stat.Dev), HasHardLinks: stat.Nlink > 1}
	info.AccessTime = units.ConvertToUnixNano(time.Unix(stat.Atim.Unix()))
	info.setMode(uint32(stat.Mode))
	info.setFileID(stat.Ino, hasStableInodes)
	return info
}

func (d *osDirectory) getDescriptor() int { return int(d.self.Fd()) }

func (d *osDirectory) Stat(name string) (info Info, err error) {
	err = retryInterrupted(func() error {
		info, err = statEntry(d.getDescriptor(), name, d.hasStableInodes)
		return err
	})
	return info, wrapError("stat", name, err)
}

// copyGroupAndAttributes copies what it can, and returns the errors of the rest.
func (d *osDirectory) copyGroupAndAttributes(name, source string) error {
	template, err := d.openUnobserved(source)
	if err != nil {
		return err
	}
	defer template.Close()
	file, err := d.openUnobserved(name)
	if err != nil {
		return err
	}
	defer file.Close()
	var stat unix.Stat_t
	from, to := int(template.Fd()), int(file.Fd())
	if err = unix.Fstat(from, &stat); err == nil {
		err = unix.Fchown(to, -1, int(stat.Gid))
	}
	names, listErr := readSized(func(buffer []byte) (int, error) { return unix.Flistxattr(from, buffer) })
	for attribute := range strings.FieldsFuncSeq(string(names), func(character rune) bool { return character == 0 }) {
		if slices.Contains(contentAttributes, attribute) {
			continue
		}
		value, copyErr := readSized(func(buffer []byte) (int, error) { return unix.Fgetxattr(from, attribute, buffer) })
		if copyErr == nil {
			copyErr = unix.Fsetxattr(to, attribute, value, 0)
		}
		err = errors.Join(err, copyErr)
	}
	return errors.Join(err, listErr)
}

// readSized calls a system call that returns the size of its result if the buffer is empty.
func readSized(read func(buffer []byte) (int, error)) ([]byte, error) {
	size, err := read(nil)
	if err != nil || size == 0 {
		return nil, err
	}
	buffer := make([]byte, size)
	if size, err = read(buffer); err != nil {
		return nil, err
	}
	return buffer[:size], nil
}

// openForReading does not block if name has become a pipe.
func (d *osDirectory) openForReading(name string) (file *os.File, err error) {
	err = retryInterrupted(func() error {
		const flags = unix.O_RDONLY | unix.O_NOFOLLOW | unix.O_NONBLOCK | unix.O_CLOEXEC
		descriptor, err := unix.Openat(d.getDescriptor(), name, flags|openNoAccessTime, 0)
		if errors.Is(err, unix.EPERM) { // Only its owner may keep the access time of a file.
			descriptor, err = unix.Openat(d.getDescriptor(), name, flags, 0)
		}
		if err == nil {
			file = os.NewFile(uintptr(descriptor), name)
		}
		return err
	})
	return file, wrapError("open", name, err)
}

func (d *osDirectory) Rename(name string, destination Directory, newName string) error {
	from, to := d.getDescriptor(), destination.(*osDirectory).getDescriptor()
	err := renameWithFlags(from, name, to, newName, renameNoReplace)
	if isUnsupported(err) {
		d.lacksExclusiveRename.Store(true)
		err = d.renameIfAbsent(name, destination.(*osDirectory), newName)
	}
	return wrapError("rename to", newName, err)
}

// renameIfAbsent is atomic only for an incoming file on a disk with hard links. A crash would leave any other with two names.
func (d *osDirectory) renameIfAbsent(name string, destination *osDirectory, newName string) error {
	from, to := d.getDescriptor(), destination.getDescriptor()
	if IsTemporaryName(name) && unix.Linkat(from, name, to, newName, 0) == nil {
		return unix.Unlinkat(from, name, 0)
	}
	if _, err := destination.Stat(newName); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return unix.Renameat(from, name, to, newName)
}

func (d *osDirectory) Exchange(name, otherName string) error {
	err := renameWithFlags(d.getDescriptor(), name, d.getDescriptor(), otherName, renameExchange)
	if isUnsupported(err) {
		return errors.ErrUnsupported
	}
	return wrapError("replace", otherName, err)
}

func (d *osDirectory) Remove(name string) error {
	return wrapError("remove", name, unix.Unlinkat(d.getDescriptor(), name, 0))
}

func (d *osDirectory) RemoveDirectory(name string) error {
	return wrapError("remove", name, unix.Unlinkat(d.getDescriptor(), name, unix.AT_REMOVEDIR))
}

func (d *osDirectory) GetAttribute(name string) (string, error) {
	var value [maxAttributeSize]byte
	size, err := unix.Fgetxattr(d.getDescriptor(), name, value[:])
	if err != nil {
		return "", wrapError("get attribute", name, err)
	}
	return string(value[:size]), nil
}

func (d *osDirectory) SetAttribute(name, value string) error {
	return wrapError("set attribute", name, unix.Fsetxattr(d.getDescriptor(), name, []byte(value), 0))
}

func (f osFile) Stat() (Info, error) {
	var stat unix.Stat_t
	err := retryInterrupted(func() error { return unix.Fstat(int(f.Fd()), &stat) })
	return convertStat(&stat, f.hasStableInodes), wrapError("stat", f.Name(), err)
}

func (f osFile) HasHoles() bool {
	var stat unix.Stat_t
	return unix.Fstat(int(f.Fd()), &stat) == nil && stat.Blocks*statBlockSize < stat.Size
}

// GetDescriptorLimit returns the number of files that the process may have open.
func GetDescriptorLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return int(min(limit.Cur, math.MaxInt32))
}

func (f osFile) Sync() error { return platform.SyncFile(f.File) }

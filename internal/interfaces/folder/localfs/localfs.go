// Package localfs is the file system under a synced folder. Every operation takes one name in an open
// directory and follows no symlink, so nothing outside the folder is read, written or deleted.
package localfs

import (
	"errors"
	"io"
	"time"
)

// ErrChanged means that another program changed an entry during the operation.
var ErrChanged = errors.New("another program is changing it")

// Kind is the type of a directory entry.
type Kind uint8

// The kinds. KindSpecial covers sockets, pipes and devices. KindUnit is a directory that a
// leaf.Handler presents as one entry; this package never returns it.
const (
	KindFile Kind = iota
	KindDirectory
	KindSymlink
	KindSpecial
	KindUnit
)

// StatSignature is the metadata by which a change to an entry is detected. Times are in nanoseconds since the
// Unix epoch.
type StatSignature struct {
	Kind                      Kind
	IsExecutable              bool
	Size, ModTime, ChangeTime int64
	// Inode is zero on a file system whose inode numbers change with a mount or a rename.
	Inode uint64
	// Signature covers the other entries that belong to the same leaf. It is zero if there are none.
	Signature uint64
}

// IsDirectory reports whether the entry is a directory.
func (s StatSignature) IsDirectory() bool { return s.Kind == KindDirectory }

// EqualsAfterRename compares all fields but ChangeTime, which a rename updates.
func (s StatSignature) EqualsAfterRename(other StatSignature) bool {
	s.ChangeTime = other.ChangeTime
	return s == other
}

// Info describes an entry. Device and FileID are not part of the stat signature, because they can change at each mount.
type Info struct {
	StatSignature
	Device, FileID uint64
	// BirthTime is zero if the file system does not report it.
	BirthTime    int64
	AccessTime   int64
	HasHardLinks bool
	// IsMountRoot is set where the system reports it, which includes a bind mount of the parent's device.
	IsMountRoot bool
	// WriteTime is the newest mtime of a leaf that consists of several entries, directories included. It is zero for others.
	WriteTime int64
	// DirectoryChangeTime is the newest ctime of the directories of such a leaf, or zero if it has none.
	DirectoryChangeTime int64
	// IsOutdated marks a leaf that has to be written again, because it lacks a part of its value that was ignored.
	IsOutdated bool
	// HasOnlyIgnoredFiles marks a leaf that contains ignored files, and no file that is synced.
	HasOnlyIgnoredFiles bool
}

// Directory is an open directory. It is safe for concurrent use.
type Directory interface {
	io.Closer
	UnitDirectory
	ReadDirectory
	// ListNames returns the names of the entries as the disk spells them.
	ListNames() ([]string, error)
	// Stat describes the entry called name, or the directory itself for ".".
	Stat(name string) (Info, error)
	OpenDirectory(name string) (Directory, error)
	// OpenFile opens a regular file for reading. Other programs can still write, rename and delete it. No ReadWatch counts the read.
	OpenFile(name string) (File, error)
	ReadSymlink(name string) (string, error)

	// CreateFile, CreateDirectory and CreateSymlink fail with fs.ErrExist if name exists.
	CreateFile(name string, isExecutable bool) (File, error)
	CreateDirectory(name string) error
	CreateSymlink(name, target string) error
	SetTimes(name string, accessTime, modTime time.Time) error
	SetExecutable(name string, isExecutable bool) error
	// CopyMetadata gives name the read and write permissions, the group and the extended attributes of source.
	CopyMetadata(name, source string) error
	// Rename fails with fs.ErrExist if newName exists in destination.
	Rename(name string, destination Directory, newName string) error
	// Exchange swaps two entries atomically, or fails with errors.ErrUnsupported.
	Exchange(name, otherName string) error
	// Remove removes a file or a symlink.
	Remove(name string) error
	// RemoveDirectory removes an empty directory, and never a file.
	RemoveDirectory(name string) error
	// Sync makes the directory's entries durable.
	Sync() error

	GetFreeBytes() (int64, error)
	// GetAttribute and SetAttribute access an extended attribute of the directory.
	GetAttribute(name string) (string, error)
	SetAttribute(name, value string) error
}

// File is an open regular file.
type File interface {
	io.ReadCloser
	io.WriterAt
	UnitFile
	Stat() (Info, error)
	Truncate(size int64) error
	Sync() error
	// StartWriteback waits for the previous writeback and starts one of all bytes since. It bounds
	// the unwritten data that an fsync of another file can have to wait for.
	StartWriteback() error
	// HasWriter reports whether a program is known to have the file open for writing.
	HasWriter() bool
	// HasHoles reports whether the file is known to occupy less space than its length.
	HasHoles() bool
}

package localfs

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// UnitDirectory is the part of Directory that only leaves of several entries need. Each path is slash-separated,
// names a descendant, and cannot leave the directory.
type UnitDirectory interface {
	// OpenWritable opens a regular file for reading and writing.
	OpenWritable(name string) (File, error)
	// Link gives a file or symlink the second name newPath.
	Link(path, newPath string) error
	// MoveDescendant renames path to newPath. It fails with fs.ErrExist if the disk takes that for the name of an entry.
	MoveDescendant(path, newPath string) error
	// ReplaceDescendant renames path over the file at newPath.
	ReplaceDescendant(path, newPath string) error
	// CopyDescendantMetadata is CopyMetadata for two files or for two directories.
	CopyDescendantMetadata(path, sourcePath string) error
	// MakeWritable gives the owner of the directory at path all permissions on it.
	MakeWritable(path string) error
	// WatchOpens starts a log of the files that programs open through the directories at paths, which are relative to
	// the directory called name. The log follows them through renames. The caller closes it.
	WatchOpens(name string, paths []string) *OpenLog
}

// UnitFile is the part of File that only leaves of several entries need.
type UnitFile interface {
	io.ReaderAt
	syscall.Conn
	// IsOpenElsewhere reports whether a program is known to have the file open, mapped or locked.
	IsOpenElsewhere() bool
}

func (d *osDirectory) OpenWritable(name string) (File, error) {
	expected, err := d.Stat(name)
	if err != nil || expected.Kind != KindFile {
		return nil, cmp.Or(err, ErrChanged)
	}
	opened, err := d.root.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	file := osFile{File: opened, hasStableInodes: d.hasStableInodes}
	if actual, err := file.Stat(); err != nil || actual.FileID != expected.FileID {
		return nil, errors.Join(cmp.Or(err, ErrChanged), file.Close())
	}
	return file, nil
}

func (d *osDirectory) Link(path, newPath string) error { return d.root.Link(path, newPath) }

func (d *osDirectory) MoveDescendant(path, newPath string) error {
	if _, err := d.root.Lstat(newPath); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, wrapError("rename to", newPath, fs.ErrExist))
	}
	return d.root.Rename(path, newPath)
}

func (d *osDirectory) ReplaceDescendant(path, newPath string) error {
	return d.root.Rename(path, newPath)
}

func (d *osDirectory) MakeWritable(path string) error {
	info, err := d.root.Lstat(path)
	if err != nil || !info.IsDir() || info.Mode()&0o700 == 0o700 {
		return err
	}
	return d.root.Chmod(path, info.Mode()&(fs.ModePerm|fs.ModeSetgid)|0o700)
}

func (d *osDirectory) CopyDescendantMetadata(path, sourcePath string) error {
	template, err := d.root.Lstat(sourcePath)
	if err != nil || !template.IsDir() {
		return cmp.Or(err, d.CopyMetadata(path, sourcePath))
	}
	// The owner keeps all rights, without which the directory could be neither filled nor removed.
	return errors.Join(d.copyGroupAndAttributes(path, sourcePath), d.root.Chmod(path, template.Mode()&(fs.ModePerm|fs.ModeSetgid)|0o700))
}

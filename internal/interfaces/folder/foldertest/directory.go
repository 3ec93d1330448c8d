package foldertest

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

// invalidOnWindows is written independently of the product's rule, which it tests.
var invalidOnWindows = regexp.MustCompile(`(?i)[<>:"\\|?*\x00-\x1f]|[. ]$|^(con|prn|aux|nul|com\d|lpt\d)(\..*)?$`)

type directory struct {
	localfs.Directory
	disk *Disk
	path string
}

func (d *directory) getPath(name string) string { return path.Join(d.path, name) }

// resolveName returns the spelling under which the real disk has name.
func (d *directory) resolveName(name string) string {
	if !d.disk.IsMacOS && !d.disk.IsWindows {
		return name
	}
	if d.disk.IsMacOS {
		name = norm.NFD.String(name)
	}
	names, _ := d.Directory.ListNames() // The operation itself reports an unreadable directory.
	if index := slices.IndexFunc(names, func(other string) bool { return strings.EqualFold(other, name) }); index >= 0 {
		return names[index]
	}
	if index := slices.IndexFunc(names, func(other string) bool { return d.disk.IsWindows && isShortNameOf(name, other) }); index >= 0 {
		return names[index]
	}
	return name
}

// isShortNameOf reports whether name is the first 8.3 alias that NTFS tries for longName.
func isShortNameOf(name, longName string) bool {
	extension := path.Ext(longName)
	return len(longName)-len(extension) > 8 && strings.EqualFold(name, longName[:6]+"~1"+extension)
}

// runOperation applies the hook and the naming rules, and then calls operate with the real name.
func (d *directory) runOperation(operation, name string, operate func(realName string) error) error {
	if d.disk.IsWindows && name != "." && invalidOnWindows.MatchString(name) {
		return &fs.PathError{Op: operation, Path: name, Err: syscall.EINVAL}
	}
	if err := d.disk.runHook(operation, d.getPath(name)); err != nil {
		return err
	}
	return operate(d.resolveName(name))
}

func runQuery[Result any](d *directory, operation, name string, query func(realName string) (Result, error)) (result Result, err error) {
	err = d.runOperation(operation, name, func(realName string) error {
		result, err = query(realName)
		return err
	})
	return result, err
}

func (d *directory) runUnlessWindows(operation, name string, operate func(realName string) error) error {
	if d.disk.IsWindows {
		return errors.ErrUnsupported
	}
	return d.runOperation(operation, name, operate)
}

func (d *directory) ListNames() ([]string, error) {
	return runQuery(d, "ListNames", ".", func(string) ([]string, error) { return d.Directory.ListNames() })
}

func (d *directory) Stat(name string) (localfs.Info, error) {
	info, err := runQuery(d, "Stat", name, d.Directory.Stat)
	return d.disk.adjustInfo(d.getPath(name), info), err
}

func (d *directory) OpenDirectory(name string) (localfs.Directory, error) {
	child, err := runQuery(d, "OpenDirectory", name, d.Directory.OpenDirectory)
	return &directory{Directory: child, disk: d.disk, path: d.getPath(name)}, err
}

func (d *directory) OpenFile(name string) (localfs.File, error) {
	opened, err := runQuery(d, "OpenFile", name, d.Directory.OpenFile)
	return &file{File: opened, disk: d.disk, path: d.getPath(name)}, err
}

func (d *directory) CreateFile(name string, isExecutable bool) (localfs.File, error) {
	created, err := runQuery(d, "CreateFile", name, func(realName string) (localfs.File, error) {
		return d.Directory.CreateFile(realName, isExecutable && !d.disk.IsWindows)
	})
	if err != nil {
		return nil, err
	}
	info, err := created.Stat()
	d.disk.unsyncedFiles.Store(info.Inode, true)
	return &file{File: created, disk: d.disk, path: d.getPath(name)}, err
}

func (d *directory) CreateDirectory(name string) error {
	d.disk.unsyncedNames.Store(d.getPath(name), true)
	return d.runOperation("CreateDirectory", name, d.Directory.CreateDirectory)
}

func (d *directory) CreateSymlink(name, target string) error {
	return d.runUnlessWindows("CreateSymlink", name, func(realName string) error { return d.Directory.CreateSymlink(realName, target) })
}

func (d *directory) SetTimes(name string, accessTime, modTime time.Time) error {
	return d.runOperation("SetTimes", name, func(realName string) error { return d.Directory.SetTimes(realName, accessTime, modTime) })
}

func (d *directory) GetUsage(name string) saverule.Usage {
	return d.Directory.GetUsage(d.resolveName(name))
}

func (d *directory) Rename(name string, destination localfs.Directory, newName string) error {
	target := destination.(*directory)
	return target.runOperation("Rename", newName, func(realName string) error {
		d.disk.unsyncedNames.Store(target.getPath(newName), true)
		return d.Directory.Rename(d.resolveName(name), target.Directory, realName)
	})
}

func (d *directory) Exchange(name, otherName string) error {
	return d.runUnlessWindows("Exchange", otherName, func(realName string) error { return d.Directory.Exchange(name, realName) })
}

func (d *directory) Remove(name string) error {
	return d.runOperation("Remove", name, d.Directory.Remove)
}

func (d *directory) RemoveDirectory(name string) error {
	return d.runOperation("RemoveDirectory", name, d.Directory.RemoveDirectory)
}

func (d *directory) Sync() error {
	return d.runOperation("Sync", ".", func(string) error {
		names, err := d.Directory.ListNames()
		for _, name := range names {
			d.disk.unsyncedNames.Delete(d.getPath(name))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return cmp.Or(err, d.Directory.Sync())
	})
}

func (d *directory) SetAttribute(name, value string) error {
	return d.runUnlessWindows("SetAttribute", ".", func(string) error { return d.Directory.SetAttribute(name, value) })
}

func (d *directory) GetFreeBytes() (int64, error) {
	freeBytes, err := d.Directory.GetFreeBytes()
	return cmp.Or(d.disk.FreeBytes.Load(), freeBytes), err
}

package localfs

import (
	"errors"
	"strconv"
	"strings"
	"time"
)

// A program of another machine, or on macOS of another user, may still write to a file that a folder has displaced.
// An open descriptor would prevent the removal of its directory, or the ejection of its drive. The file therefore moves
// to the folder's topmost directory on that volume, under a name that ends with the time, where CleanUp checks it.
const (
	// lateWriteTimeout is how long a removed file whose writers the system does not show is checked for writes.
	lateWriteTimeout   = 10 * time.Minute
	retentionSeparator = "@"
)

func (d *osDirectory) hidesWriters(name string) bool {
	return d.isOnNetworkDrive || d.hidesLocalWriters(name)
}

// retainFile moves the displaced file called name away if it may have a hidden writer. Otherwise the caller removes it.
func (d *osDirectory) retainFile(name string) (isRetained bool) {
	if !d.hidesWriters(name) {
		return false
	}
	if info, err := d.Stat(name); err != nil || info.Kind != KindFile || info.HasHardLinks {
		return false
	}
	top, err := Open(d.topPath)
	if err != nil {
		return false
	}
	defer top.Close()
	return d.Rename(name, top, name+retentionSeparator+strconv.FormatInt(time.Now().Unix(), 10)) == nil
}

// RetainDescendant precedes the removal of the file at path below directory, which had the stat signature saved.
// A later write of a program that the system does not show is then recovered as after RemoveUnchanged.
func RetainDescendant(directory Directory, path string, saved StatSignature) {
	native, isNative := directory.(*osDirectory)
	if !isNative {
		return
	}
	if !native.hidesWriters(path) {
		native.watchLateWrites(path, saved)
	} else if name := newDisplacedName(saved); native.MoveDescendant(path, name) == nil && !native.retainFile(name) {
		_ = CleanUp(native, name) // The next listing repeats it.
	}
}

// isRetained reports whether the displaced file called name is still to be checked for writes.
func isRetained(name string) bool {
	_, text, _ := strings.Cut(name, retentionSeparator)
	seconds, err := strconv.ParseInt(text, 10, 64)
	return err == nil && time.Since(time.Unix(seconds, 0)).Abs() < lateWriteTimeout
}

// overwriteAndRetain is overwriteFile, and then retainFile for a hard link to the replaced file.
func (d *osDirectory) overwriteAndRetain(source, name string, expected StatSignature) error {
	linkName := newDisplacedName(expected)
	if !d.hidesWriters(name) || d.Link(name, linkName) != nil {
		return d.overwriteFile(source, name, expected)
	}
	linked, err := d.Stat(linkName)
	if expected.ChangeTime = linked.ChangeTime; err == nil {
		err = d.overwriteFile(source, name, expected)
	}
	if d.retainFile(linkName) {
		return err
	}
	return errors.Join(err, d.Remove(linkName))
}

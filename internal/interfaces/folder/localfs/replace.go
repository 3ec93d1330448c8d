package localfs

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// No system call replaces or removes a file only if it is unchanged. Replace and RemoveUnchanged
// therefore first move the file to a displaced name, where no other program finds it, then check it,
// and move it back if it has changed. A displaced name contains the sizes and mtimes that may be
// deleted under it, so CleanUp can finish the check after a crash.
const (
	// ReservedPrefix starts every name that this package creates for itself.
	ReservedPrefix  = ".pmesh-"
	temporaryPrefix = ReservedPrefix + "new-"
	displacedPrefix = ReservedPrefix + "old-"
	recoveredPrefix = "recovered-"
	spareSuffix     = "2"
)

// ErrInUse means that a file was left alone because later writes to it would be lost.
var ErrInUse = errors.New("another program has it open for writing")

// NewTemporaryName returns an unused name for an incoming file.
func NewTemporaryName() string { return temporaryPrefix + rand.Text() }

// IsTemporaryName reports whether name is from NewTemporaryName.
func IsTemporaryName(name string) bool { return strings.HasPrefix(name, temporaryPrefix) }

func formatFingerprint(signature StatSignature) string {
	return fmt.Sprintf("(%x,%x)", signature.Size, signature.ModTime)
}

func newDisplacedName(disposable ...StatSignature) string {
	name := displacedPrefix + rand.Text()
	for _, signature := range disposable {
		name += formatFingerprint(signature)
	}
	return name
}

// checkUnchanged returns nil if name has no writer and isExpected accepts its stat signature. In this order,
// a writer that closes the file between the two checks is noticed by the second.
func checkUnchanged(directory Directory, name string, kind Kind, isExpected func(StatSignature) bool) error {
	if kind == KindFile {
		file, err := directory.OpenFile(name)
		if err != nil {
			return err
		}
		defer file.Close()
		if file.HasWriter() {
			return ErrInUse
		}
	}
	if actual, err := directory.Stat(name); err != nil || !isExpected(actual.StatSignature) {
		return cmp.Or(err, ErrChanged)
	}
	return nil
}

// CheckUnchanged returns nil if name has the expected stat signature and no writer.
func CheckUnchanged(directory Directory, name string, expected StatSignature) error {
	return checkUnchanged(directory, name, expected.Kind, func(actual StatSignature) bool { return actual == expected })
}

// Replace renames temporaryName, whose stat signature is incoming, over name, unless that differs from expected.
func Replace(directory Directory, temporaryName string, incoming StatSignature, name string, expected StatSignature) error {
	if err := CheckUnchanged(directory, name, expected); err != nil {
		return err
	}
	_ = directory.CopyMetadata(temporaryName, name) // Not every file system or user can set all of it.
	displacedName := newDisplacedName(incoming, expected)
	if err := directory.Rename(temporaryName, directory, displacedName); err != nil {
		return err
	}
	var err error
	if native, isNative := directory.(*osDirectory); isNative && native.lacksExclusiveRename.Load() && expected.Kind == KindFile {
		err = native.overwriteAndRetain(displacedName, name, expected)
	} else if err = SwapEntries(directory, displacedName, name); err == nil {
		if err = checkUnchanged(directory, displacedName, expected.Kind, expected.EqualsAfterRename); err != nil {
			err = errors.Join(err, SwapEntries(directory, displacedName, name))
		} else if isNative && !native.retainFile(displacedName) {
			native.watchLateWrites(displacedName, expected)
		}
	}
	// After a crash, the absence of the incoming file would count as its install.
	if err != nil {
		if actual, _ := directory.Stat(displacedName); actual.Inode != 0 && actual.Inode == incoming.Inode && actual.ModTime == incoming.ModTime {
			err = errors.Join(err, directory.Rename(displacedName, directory, temporaryName))
		}
	}
	return errors.Join(err, CleanUp(directory, displacedName), CleanUp(directory, displacedName+spareSuffix))
}

// SwapEntries exchanges two entries. It falls back to three renames, between which name is briefly absent.
func SwapEntries(directory Directory, displacedName, name string) error {
	if err := directory.Exchange(displacedName, name); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	spareName := displacedName + spareSuffix
	if err := directory.Rename(name, directory, spareName); err != nil {
		return err
	}
	if err := directory.Rename(displacedName, directory, name); err != nil {
		return errors.Join(err, directory.Rename(spareName, directory, name))
	}
	return directory.Rename(spareName, directory, displacedName)
}

// RemoveUnchanged removes the file or symlink called name, unless it differs from expected.
func RemoveUnchanged(directory Directory, name string, expected StatSignature) error {
	if err := CheckUnchanged(directory, name, expected); err != nil {
		return err
	}
	displacedName := newDisplacedName(expected)
	if err := directory.Rename(name, directory, displacedName); err != nil {
		return err
	}
	if err := checkUnchanged(directory, displacedName, expected.Kind, expected.EqualsAfterRename); err != nil {
		return errors.Join(err, directory.Rename(displacedName, directory, name))
	}
	if native, isNative := directory.(*osDirectory); isNative {
		if native.retainFile(displacedName) {
			return nil
		}
		native.watchLateWrites(displacedName, expected)
	}
	return directory.Remove(displacedName)
}

// CleanUp removes name if it is a temporary or displaced file. A displaced file with a local edit gets
// a visible name instead. Other names are left alone.
func CleanUp(directory Directory, name string) error {
	isDisplaced := strings.HasPrefix(name, displacedPrefix)
	if !isDisplaced && !IsTemporaryName(name) {
		return nil
	}
	switch info, err := directory.Stat(name); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case isDisplaced && !strings.Contains(name, formatFingerprint(info.StatSignature)):
		return directory.Rename(name, directory, recoveredPrefix+rand.Text())
	case isDisplaced && isRetained(name):
		return nil
	}
	return directory.Remove(name)
}

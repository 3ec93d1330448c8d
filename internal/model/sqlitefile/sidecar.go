package sqlitefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// siblingKind describes the entry whose name a sidecar file extends.
type siblingKind uint8

const (
	siblingAbsent siblingKind = iota
	siblingEmpty
	siblingDatabase
	// siblingOther includes an encrypted database.
	siblingOther
)

func classifySibling(directory Directory, name string) (siblingKind, error) {
	switch header, err := ReadHeader(directory, name); {
	case errors.Is(err, ErrNotRegular):
		return siblingOther, nil
	case err != nil:
		return siblingAbsent, ignoreAbsence(err)
	case len(header) == 0:
		return siblingEmpty, nil
	case HasHeader(header) || IsDatabase(directory, name):
		return siblingDatabase, nil
	}
	return siblingOther, nil
}

// HasOtherContent reports whether the entry called name exists, and is neither a database nor an empty file.
// The files that extend its name are then ordinary files.
func HasOtherContent(directory Directory, name string) bool {
	kind, _ := classifySibling(directory, name) // An unreadable file may be a database.
	return kind == siblingOther
}

// IsDatabaseOrEmpty reports whether the file called name, which has size bytes, can have sidecar files.
func IsDatabaseOrEmpty(directory Directory, name string, size int64) bool {
	return size == 0 || (IsDatabaseSize(size) && IsDatabase(directory, name))
}

// IsSidecar reports whether the regular file called name, which need not exist, is a sidecar file. It is one if the
// file whose name it extends is a database or empty, and its own header is blank or that of a sidecar file. If that
// file is absent, a blank header does not suffice.
func IsSidecar(directory Directory, name string) (bool, error) {
	databaseName, hasSuffix := CutSuffix(name)
	if !hasSuffix {
		return false, nil
	}
	header, err := ReadHeader(directory, name)
	if errors.Is(err, ErrNotRegular) || !MayBeSidecar(header) {
		return false, nil
	}
	kind, siblingErr := classifySibling(directory, databaseName)
	if kind == siblingDatabase {
		return true, nil
	}
	return (kind == siblingEmpty && !hasForeignHeader(directory, name)) || (kind == siblingAbsent && HasSidecarHeader(header)), errors.Join(siblingErr, ignoreAbsence(err))
}

// IsWrittenBySQLite reports whether the file called name has the suffix and the header of a sidecar file, whatever
// its database is. The sidecar files of an encrypted database have these too.
func IsWrittenBySQLite(directory Directory, name string) bool {
	if _, hasSuffix := CutSuffix(name); !hasSuffix {
		return false
	}
	header, _ := ReadHeader(directory, name) // SQLite cannot read it either.
	return HasSidecarHeader(header)
}

// MayBeWrittenBySQLite is IsWrittenBySQLite, but also accepts a header that SQLite has not finished or has cleared.
// With journal_mode=PERSIST, former pages follow such a header.
func MayBeWrittenBySQLite(directory Directory, name string) bool {
	if _, hasSuffix := CutSuffix(name); !hasSuffix {
		return false
	}
	header, err := ReadHeader(directory, name)
	return err == nil && MayBeSidecar(header)
}

// hasForeignHeader reports whether the file called name, which starts with zeros, continues unlike a journal. The header
// of that is all zeros once it is cleared, and has its page size before it gets its magic number.
func hasForeignHeader(directory Directory, name string) bool {
	const pageSizeOffset, headerSize = 24, 28
	file, err := directory.OpenFile(name)
	if err != nil {
		return false
	}
	defer file.Close()
	header, _ := readAtMost(file, 0, headerSize) // The caller's own read reports the error.
	return !HasSidecarHeader(header) && len(bytes.TrimLeft(header, "\x00")) > 0 &&
		(len(header) < headerSize || !isValidPageSize(int64(binary.BigEndian.Uint32(header[pageSizeOffset:]))))
}

// HasSidecars reports whether there is a file that a database called name would have as a sidecar file.
func HasSidecars(directory Directory, name string) bool {
	return slices.ContainsFunc(ListSuffixes(), func(suffix string) bool {
		header, err := ReadHeader(directory, name+suffix)
		return err == nil && MayBeSidecar(header)
	})
}

// CheckUnlocked returns ErrInUse if a program holds a lock of SQLite on the file called name.
func CheckUnlocked(directory Directory, name string) error {
	file, err := directory.OpenFile(name)
	if err != nil {
		return nil //nolint:nilerr // Locks can be queried only through a descriptor.
	}
	defer file.Close()
	if isLocked(file) {
		return ErrInUse
	}
	return nil
}

// DetachSidecars precedes the rename of another file to name, which need not exist, so that SQLite applies no
// sidecar file of the previous file to it. mayBeDatabase reports that the new file is a database or empty.
//
// It merges the sidecar files of a database, and removes those that SQLite would discard. The log of a file with
// other content may have the only copy of its commits, so that stays, and keeps a database from taking the name.
func DetachSidecars(directory Directory, name string, mayBeDatabase bool) error {
	if !HasSidecars(directory, name) {
		return nil
	}
	kind, err := classifySibling(directory, name)
	switch {
	case err != nil:
		return err
	case kind == siblingDatabase:
		return MergeSidecars(directory, name)
	}
	if err := CheckUnlocked(directory, name); err != nil || (!mayBeDatabase && kind != siblingEmpty) {
		return err
	}
	for _, suffix := range ListSuffixes() {
		if !IsWrittenBySQLite(directory, name+suffix) {
			continue
		}
		if kind == siblingOther {
			return fmt.Errorf("SQLite would apply %q, which belongs to the file that is replaced, to the new database; move it away", name+suffix)
		}
		if err := ignoreAbsence(directory.Remove(name + suffix)); err != nil {
			return err
		}
	}
	return nil
}

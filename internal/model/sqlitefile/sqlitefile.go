// Package sqlitefile treats a SQLite database and its sidecar files as one unit. It reads the unit as
// one consistent image without taking a lock, so a program that uses the database never has to wait.
package sqlitefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
)

// The suffixes that SQLite appends to the name of a database for its sidecar files.
const (
	SuffixWAL          = "-wal"
	SuffixJournal      = "-journal"
	SuffixSharedMemory = "-shm"
)

// HeaderSize is the number of leading bytes that HasHeader needs.
const HeaderSize = len(databaseMagic)

const (
	databaseMagic = "SQLite format 3\x00"
	// walFormatVersion is in the header of a write-ahead log, and starts the shared memory file.
	walFormatVersion = 3007000
	minPageSize      = 512
	maxPageSize      = 64 << 10
)

var (
	// ErrChanged means that a program wrote to the database in a way that invalidates the read.
	ErrChanged = errors.New("a program is writing to the database")
	// ErrInUse means that a program has the database open.
	ErrInUse = errors.New("a program has the database open")
	// ErrNotRegular is the fs.ErrNotExist of a name that a directory, a symlink or a special file has.
	ErrNotRegular = fmt.Errorf("not a regular file: %w", fs.ErrNotExist)
)

// State is the metadata by which a write to a file is detected. ModTime is in nanoseconds since the Unix epoch.
type State struct{ Size, ModTime int64 }

// File is an open regular file. If it implements syscall.Conn, the locks of SQLite are observed.
type File interface {
	io.ReaderAt
	io.Closer
	GetState() (State, error)
}

// WritableFile is a File that is open for reading and writing.
type WritableFile interface {
	File
	io.WriterAt
	Truncate(size int64) error
	Sync() error
}

// Directory contains a database. Its methods fail with fs.ErrNotExist or ErrNotRegular unless name is a regular file.
type Directory interface {
	OpenFile(name string) (File, error)
	OpenWritable(name string) (WritableFile, error)
	Remove(name string) error
}

// ListSuffixes returns the suffixes of all sidecar files.
func ListSuffixes() []string { return []string{SuffixWAL, SuffixJournal, SuffixSharedMemory} }

// CutSuffix returns the name of the database whose sidecar file would be called name.
func CutSuffix(name string) (databaseName string, hasSuffix bool) {
	for _, suffix := range ListSuffixes() {
		if databaseName, hasSuffix = strings.CutSuffix(name, suffix); hasSuffix && databaseName != "" {
			return databaseName, true
		}
	}
	return name, false
}

// HasHeader reports whether a file that starts with data is a database.
func HasHeader(data []byte) bool { return bytes.HasPrefix(data, []byte(databaseMagic)) }

// MayBeDatabase reports whether IsDatabase can hold for a file that starts with data.
func MayBeDatabase(data []byte) bool {
	return HasHeader(data) || (len(data) > 0 && len(bytes.TrimLeft(data, "\x00")) == 0)
}

// IsDatabaseSize reports whether a database can have size bytes, which rules out most files without a read.
func IsDatabaseSize(size int64) bool { return size > 0 && size%minPageSize == 0 }

// HasSidecarHeader reports whether a file that starts with data is a write-ahead log, a rollback
// journal or a shared memory file.
func HasSidecarHeader(data []byte) bool {
	return len(data) >= len(journalMagic) && (bytes.HasPrefix(data, []byte(journalMagic)) ||
		binary.BigEndian.Uint32(data)&^1 == walMagic || binary.NativeEndian.Uint32(data) == walFormatVersion)
}

// ReadHeader returns up to HeaderSize leading bytes of the file called name.
func ReadHeader(directory Directory, name string) ([]byte, error) {
	file, err := directory.OpenFile(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readAtMost(file, 0, HeaderSize)
}

func readAtMost(file io.ReaderAt, offset int64, length int) ([]byte, error) {
	data := make([]byte, length)
	count, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:count], err
}

// IsDatabase reports whether the file called name is a readable database. During its first transaction a
// database has no header yet, and only its journal identifies it.
func IsDatabase(directory Directory, name string) bool {
	header, _ := ReadHeader(directory, name)
	if HasHeader(header) || !MayBeDatabase(header) {
		return HasHeader(header)
	}
	journalHeader, _ := ReadHeader(directory, name+SuffixJournal) // Without a readable journal it is an ordinary file.
	return HasSidecarHeader(journalHeader)
}

// isBlankHeader reports whether a file that starts with data may be a sidecar file whose header SQLite has
// not written yet, or has cleared.
func isBlankHeader(data []byte) bool {
	return len(bytes.TrimLeft(data[:min(len(data), len(journalMagic))], "\x00")) == 0
}

// MayBeSidecar reports whether a file that starts with data is a sidecar file if it is named after a database.
func MayBeSidecar(data []byte) bool { return isBlankHeader(data) || HasSidecarHeader(data) }

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func isValidPageSize(size int64) bool {
	return size >= minPageSize && size <= maxPageSize && size&(size-1) == 0
}

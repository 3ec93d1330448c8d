package drive

import (
	"errors"
	"io/fs"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// This file has the arguments and results of the methods of Session. A path is a remote path, which starts with
// the project's name. The empty path is the directory of all projects.

// ProtocolVersion changes with these types. An adapter and a peer must have the same one.
const ProtocolVersion = 1

// MaxIOSize bounds the bytes of one read or write.
const MaxIOSize = 4 << 20

// Failure is an error that an adapter passes to the program in its system's terms. Any other error is an I/O error.
type Failure string

// The failures.
const (
	ErrNotFound     Failure = "no such entry"
	ErrExists       Failure = "the entry exists"
	ErrNotDirectory Failure = "not a directory"
	ErrIsDirectory  Failure = "the entry is a directory"
	ErrNotEmpty     Failure = "the directory is not empty"
	// ErrCrossDevice refuses a rename that the program has to do as a copy.
	ErrCrossDevice  Failure = "the rename crosses the boundary of a project or a bundle"
	ErrNotPermitted Failure = "the operation is not permitted"
	ErrInvalid      Failure = "invalid argument"
	ErrNameTooLong  Failure = "the name or the path is too long"
	ErrFileTooLarge Failure = "the file is too large"
	ErrNoSpace      Failure = "no space"
	ErrLocked       Failure = "locked"
	// ErrReadOnly refuses a change by a member without write access to the project.
	ErrReadOnly Failure = "the project is read-only on this device"
	// ErrStale means that the path of a request no longer has its FileID.
	ErrStale Failure = "the file was replaced"
	// ErrCatchingUp means that the request may succeed when it is repeated.
	ErrCatchingUp Failure = "catching up"
	// ErrRefused is the answer to an attach that cannot succeed.
	ErrRefused Failure = "the peer has refused the writable mount"
)

func (f Failure) Error() string { return string(f) }

// errUnclassified precedes the text of any other error, which must not be taken for a Failure.
const errUnclassified Failure = "the peer reports"

// GetFailure returns the text of err up to its first colon, which is its Failure if it has one.
func GetFailure(err error) Failure {
	text, _, _ := strings.Cut(err.Error(), ":")
	return Failure(text)
}

// classifyError returns the Failure of an error of the peer, or "".
func classifyError(err error) Failure {
	if failure, isFailure := errors.AsType[Failure](err); isFailure {
		return failure
	}
	if _, isLocal := errors.AsType[*fs.PathError](err); isLocal && !platform.IsDiskFull(err) {
		return ""
	}
	if platform.IsDiskFull(err) {
		return ErrNoSpace
	}
	return map[errcode.Code]Failure{
		errcode.NotSubscribed: ErrNotFound, errcode.Invalid: ErrInvalid, errcode.TooLarge: ErrNameTooLong,
		errcode.DiskFull: ErrNoSpace, errcode.Locked: ErrLocked, errcode.CatchingUp: ErrCatchingUp, errcode.Forbidden: ErrReadOnly,
	}[errcode.Classify(err)]
}

// Attributes describes a file, a symlink or a directory.
type Attributes struct {
	Name string
	Type apitype.EntryType
	// FileID identifies a file or a symlink through the changes that the drive makes. A version from elsewhere has another.
	FileID uint64
	// InodeNumber also stays the same through versions from elsewhere.
	InodeNumber uint64
	// ModTime is in nanoseconds since the Unix epoch. A directory has none.
	Size, ModTime int64
	IsExecutable  bool
	// IsLocked is set if another device holds the lock, or this one has no write access.
	IsLocked bool
}

// GetPermissions returns the permission bits that adapters show.
func (a Attributes) GetPermissions() fs.FileMode {
	var permissions fs.FileMode = 0o644
	switch {
	case a.Type == apitype.TypeSymlink:
		return 0o777
	case a.Type == apitype.TypeDirectory:
		return 0o755
	case a.IsExecutable:
		permissions = 0o755
	}
	if a.IsLocked {
		permissions &^= 0o222
	}
	return permissions
}

// Handle is an open file. The adapter chooses ID.
type Handle struct {
	ID, FileID uint64
	IsWriter   bool
	Origin     Origin
}

// Origin lets the drive restore a file that was only read, of which its journal has no record. It is opaque to adapters.
type Origin struct {
	Project     claim.ProjectID
	InodeNumber uint64
	Source      version
}

// AttachRequest is the first request of a connection.
type AttachRequest struct {
	Version int
	// MountID is the same for each connection of one mount.
	MountID uint64
	// Handles has the files that were open when the previous connection ended.
	Handles []Handle
	// IdleTimeout is how long a fetch may receive nothing.
	IdleTimeout time.Duration
}

// Target names an entry. If FileID is not zero, the entry must have it, unless that file is open.
type Target struct {
	Path   string
	FileID uint64
}

// ListRequest selects one page of a directory.
type ListRequest struct{ Path, Cursor string }

// Page is a part of a directory. A later page can repeat a name.
type Page struct {
	Entries []Attributes
	// NextCursor is empty on the last page.
	NextCursor string
	// Generation is that of GetGeneration before the page was read.
	Generation uint64
}

// OpenRequest opens a file.
type OpenRequest struct {
	Target
	HandleID            uint64
	IsWriter, Truncates bool
	// Creates creates an absent file, with IsExecutable. IsExclusive then refuses one that exists.
	Creates, IsExclusive, IsExecutable bool
	// AcceptsReplaced opens a file that no longer has its name, if it is open or a recent Stat has returned it.
	AcceptsReplaced bool
	// IsProbe is set if the caller reads no bytes, so that the open does not load the version.
	IsProbe bool
	// Program is the name of the caller's executable, or "".
	Program string
}

// OpenResult describes an opened file.
type OpenResult struct {
	Attributes
	Origin Origin
	// Content has a Ref if the file's bytes are those of a version, which GET /v1/content serves with read-ahead.
	Content Content
}

// Content names a version as apitype.Entry does.
type Content struct {
	Claim, Ref string
	Depth      uint8
	IsComplete bool
}

// ReadRequest reads up to Length bytes, and fewer only at the end of the file.
type ReadRequest struct {
	HandleID       uint64
	Offset, Length int64
}

// WriteRequest writes all of Data.
type WriteRequest struct {
	HandleID uint64
	Offset   int64
	Data     []byte
}

// CloseReport says that the program which has opened a handle and written through it is closing a descriptor of it.
type CloseReport struct {
	HandleID uint64
	// IsWithdrawn is set if no release has followed within ReleaseDelay, so that another descriptor is open.
	IsWithdrawn bool
}

// ChangeRequest sets the attributes whose flags are set.
type ChangeRequest struct {
	Target
	SetsSize, SetsModTime, SetsExecutable bool
	Size, ModTime                         int64
	IsExecutable                          bool
}

// SymlinkRequest creates a symlink at Path.
type SymlinkRequest struct{ Path, Destination string }

// RemoveRequest removes a file or, with IsDirectory, an empty directory.
type RemoveRequest struct {
	Path        string
	IsDirectory bool
}

// RenameRequest replaces the entry at Destination, unless IsExclusive is set.
type RenameRequest struct {
	Source, Destination string
	IsExclusive         bool
}

// Usage is the space for new content.
type Usage struct{ UsedBytes, FreeBytes int64 }

// Package leaf is the disk access to the entries of a synced folder that have one content value.
//
// The engine treats everything but a plain directory as a leaf, and touches a leaf only through a
// Handler. A leaf can consist of several entries of the disk.
package leaf

import (
	"context"
	"io"
	"syscall"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Location is one name in an open directory.
type Location struct {
	Parent localfs.Directory
	// Name is spelled as on the disk.
	Name string
	// Path is relative to the folder, with the names that the project uses.
	Path string
	// Known is the value that was last synced at this name, or else the project's. It is zero if there is none.
	Known claim.Content
	// Record is the record that Known comes from, or nil. It is not modified.
	Record *state.Record
	// Remote is the project's value at this name. It is zero if there is none.
	Remote claim.Content
	// IsDirectory reports that the record at this name, or else the project, has a plain directory.
	IsDirectory bool
	// WasBundle reports that a directory at this name is a bundle although Known is none, because the project once had one there.
	WasBundle bool
	// LacksSidecars reports that a listing of Parent has just shown no name of a sidecar file.
	LacksSidecars bool
	// IsPurged tells Handler.Remove that a purge covers Known, so that an ignored entry must not keep its bytes on the disk.
	IsPurged bool
	// WaitForBatch is the localfs.WriteOptions.WaitForBatch of a file that Handler.Stage writes. It may be nil.
	WaitForBatch func()
}

// Writer stores content. It is a *content.Writer outside of simulations.
type Writer interface {
	WriteFile(ctx context.Context, source io.Reader) (tree.Root, error)
}

// Reader reads a stored tree. It is a *content.Reader outside of simulations.
type Reader interface {
	io.ReadCloser
	io.WriterTo
}

// sharingWriter and sharingReader can free the space that a stored tree takes beside a durable file with its bytes.
type (
	sharingWriter interface {
		ShareBlocks(ctx context.Context, root tree.Root, file syscall.Conn)
	}
	sharingReader interface {
		ShareBlocks(ctx context.Context, file syscall.Conn)
	}
)

// OpenTree opens a complete tree of the folder's project.
type OpenTree func(tree.Root) (Reader, error)

// WatchDirectory makes each change in a directory inside a leaf an event of that leaf. localPath is
// slash-separated, starts with Location.Name, and is passed before the directory is listed.
type WatchDirectory func(localPath string, info localfs.Info)

// ReadOptions describes the state of a leaf that is to be read.
type ReadOptions struct {
	// Expected is the stat signature that the leaf must have throughout.
	Expected localfs.StatSignature
	// AllowsWriter permits the read while a program has the leaf open for writing.
	AllowsWriter bool
}

// TimedError is the error of an operation that was slow to fail. The engine retries that less often.
type TimedError interface {
	error
	Duration() time.Duration
}

// Handler reads and changes leaves. Its methods are safe for concurrent use on different leaves.
//
// An error that wraps localfs.ErrChanged, localfs.ErrInUse, fs.ErrExist or fs.ErrNotExist means that the
// operation had no effect, and the engine retries it soon. After any other error it assumes neither outcome.
type Handler interface {
	// FindOwner returns the name of the leaf that the entry belongs to, which is at.Name for most. An
	// entry with another owner is neither sent nor received, and its events count for the owner.
	FindOwner(at Location) string
	// Stat describes an entry of any kind. The stat signature of a leaf changes whenever its content may have.
	Stat(at Location, watch WatchDirectory) (localfs.Info, error)
	// Read makes a leaf durable on the disk, stores it, and returns its value. A result with the bytes and
	// the ModTime of at.Known is no change.
	Read(ctx context.Context, at Location, options ReadOptions, writer Writer) (claim.Content, error)
	// Stage writes value durably under temporaryName in at.Parent, and returns its stat signature. It leaves nothing after an error.
	Stage(ctx context.Context, at Location, temporaryName string, value claim.Content, open OpenTree) (localfs.StatSignature, error)
	// CheckIdle returns nil if the leaf has the expected stat signature and may be replaced or removed now.
	CheckIdle(at Location, expected localfs.StatSignature) error
	// Install moves a staged leaf to at.Name. replaced is the stat signature of the leaf there, or nil if the name must be free.
	Install(at Location, temporaryName string, staged localfs.StatSignature, replaced *localfs.StatSignature) error
	// Rename moves a leaf to a free name.
	Rename(source, destination Location) error
	// Remove removes a leaf unless it differs from expected.
	Remove(at Location, expected localfs.StatSignature) error
	// CleanUp disposes of an entry whose name starts with localfs.ReservedPrefix and that no operation uses.
	CleanUp(parent localfs.Directory, name string) error
}

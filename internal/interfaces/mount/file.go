//go:build linux || darwin

package mount

import (
	"context"
	"errors"
	"io"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

const maxStaleOpenCount = 4096

// fileNode is one version of a file or symlink.
type fileNode struct{ node }

var _ interface {
	fs.NodeOpener
	fs.NodeReadlinker
} = (*fileNode)(nil)

// openKey identifies an open system call across the kernel's retry.
type openKey struct {
	threadID   uint32
	remotePath string
}

func newOpenKey(request context.Context, remotePath string) openKey {
	caller, _ := fuse.FromContext(request)
	return openKey{threadID: caller.Pid, remotePath: remotePath}
}

// Open implements fs.NodeOpener. Without Options.IsStreaming it returns once the content is complete.
func (f *fileNode) Open(request context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	if flags&syscall.O_ACCMODE != syscall.O_RDONLY {
		return nil, 0, syscall.EROFS
	}
	current, errno := f.system.getEntry(request, f.remotePath)
	isCurrent := errno == 0 && computeIdentity(f.remotePath, current) == f.StableAttr()
	if errno == 0 {
		errno = f.rejectStaleOpen(request, isCurrent)
	}
	if errno == 0 && isCurrent {
		f.system.PrefetchSequence(f.remotePath, current)
	}
	if errno == 0 {
		entry := f.entry
		entry.Complete = isCurrent && current.Complete
		errno = f.system.PrepareOpen(request, f.remotePath, entry)
	}
	if errno == 0 {
		errno = f.rejectUnlinkedSidecar(request)
	}
	if errno != 0 {
		return nil, 0, errno
	}
	return publishedHandle{f.system.NewReader(f.remotePath, f.entry)}, fuse.FOPEN_KEEP_CACHE, 0
}

// rejectUnlinkedSidecar fails for a log or a journal that may belong to another version of the database beside it, which
// SQLite would corrupt in a copy of both. The peer then refuses to read that database.
func (f *fileNode) rejectUnlinkedSidecar(request context.Context) syscall.Errno {
	databasePath, hasSuffix := sqlitefile.CutSuffix(f.remotePath)
	if !hasSuffix || f.entry.BundlePath != "" || f.remotePath == databasePath+sqlitefile.SuffixSharedMemory {
		return 0
	}
	if database, errno := f.system.getEntry(request, databasePath); errno != 0 || database.Type != apitype.TypeFile || !sqlitefile.IsDatabaseSize(database.Size) {
		return 0
	}
	return f.system.RunRequest(request, f.remotePath, func(ctx context.Context, api *client.Client) error {
		database, err := api.OpenFile(ctx, databasePath, client.ReadOptions{Length: 1, Wait: f.system.options.Timeout})
		if errors.Is(err, apitype.CodeConflict) {
			return errors.New(err.Error()) // The code would give ENOENT.
		} else if err != nil {
			return err
		}
		return database.Close()
	})
}

// rejectStaleOpen returns ESTALE if the kernel resolved the name from its cache to a superseded
// version. Linux then resolves it again, but only once, so the second attempt is always accepted.
// Its lookup has asked the peer.
func (f *fileNode) rejectStaleOpen(request context.Context, isCurrent bool) syscall.Errno {
	key := newOpenKey(request, f.remotePath)
	// Callers outside the mount's PID namespace all have the id 0, so their attempts cannot be matched.
	if isRetry := f.system.staleOpens.Remove(key); isCurrent || isRetry || !isStaleOpenRetried || key.threadID == 0 {
		return 0
	}
	f.system.staleOpens.Add(key, struct{}{})
	return syscall.ESTALE
}

// Readlink implements fs.NodeReadlinker.
func (f *fileNode) Readlink(request context.Context) (target []byte, errno syscall.Errno) {
	if f.entry.Size >= unix.PathMax {
		return nil, syscall.ENAMETOOLONG
	}
	errno = f.system.RunRequest(request, f.remotePath, func(ctx context.Context, api *client.Client) error {
		stream, err := f.system.OpenRange(ctx, api, f.remotePath, f.entry, 0, f.entry.Size)
		if err != nil {
			return err
		}
		defer stream.Close()
		target, err = io.ReadAll(stream)
		return err
	})
	return target, errno
}

// publishedHandle is an open file of the read-only mount.
type publishedHandle struct{ reader *adapter.Reader }

var _ interface {
	fs.FileReader
	fs.FileReleaser
} = publishedHandle{}

// Read implements fs.FileReader.
func (h publishedHandle) Read(_ context.Context, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	length, errno := h.reader.ReadAt(buffer, offset)
	return fuse.ReadResultData(buffer[:length]), errno
}

// Release implements fs.FileReleaser.
func (h publishedHandle) Release(context.Context) syscall.Errno {
	h.reader.Close()
	return 0
}

// Package mount serves the subscribed projects of a peer as a file system. The peer can restart under open files.
// This package has the adapter for go-fuse, and its subpackages those for NFS and WinFsp.
//
// The read-only mount is a client of the HTTP API and keeps no state there. A kernel inode is one immutable version of a
// file, or one path of a directory. An edit makes the name resolve to another kernel inode with the same inode number. The
// kernel caches pages and attributes for each file's kernel inode, so they are never invalidated and never mix two versions.
//
// The writable mount, in the files drive_*.go, adapts package drive. A kernel inode is one of its files, which only
// this mount changes, so the same holds.
package mount

import (
	"log/slog"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
)

// DefaultTimeout is the default of Options.Timeout.
const DefaultTimeout = 30 * time.Second

// Options configures Serve.
type Options struct {
	// Connect returns a client for the peer's current address. It is called again after a connection fails.
	Connect func() (*client.Client, error)
	// IsWritable mounts the peer's drive, which only one mount can have.
	IsWritable bool
	// UsesMacFUSE serves the drive on macOS through macFUSE instead of NFS.
	UsesMacFUSE bool
	// IsStreaming lets a file be opened, and its verified ranges be read, while it is incomplete.
	IsStreaming bool
	// Timeout is how long the peer may be unavailable, or a fetch receive nothing, before an operation fails.
	Timeout time.Duration
	// Logger gets the cause of every EIO and ENOSPC.
	Logger *slog.Logger
	// Unmount, if not nil, is called when the peer asks the drive's mount to end. It must not block.
	Unmount func()
}

func (o Options) newPeer() *adapter.Peer {
	return adapter.NewPeer(adapter.Options{Connect: o.Connect, IsStreaming: o.IsStreaming, Timeout: o.Timeout, Logger: o.Logger, Unmount: o.Unmount})
}

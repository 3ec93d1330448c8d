// Package adapter has what the file system interfaces share: the connection to a peer that may restart, read-ahead,
// and the client of the drive. It reports failures as error numbers, and runs on every system.
package adapter

import (
	"context"
	"log/slog"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
)

// Options configures a Peer.
type Options struct {
	// Connect returns a client for the peer's current address. It is called again after a connection fails.
	Connect func() (*client.Client, error)
	// IsStreaming lets a file be opened, and its verified ranges be read, while it is incomplete.
	IsStreaming bool
	// Timeout is how long the peer may be unavailable, or a fetch receive nothing, before an operation fails.
	Timeout time.Duration
	// Logger gets the cause of every EIO and ENOSPC.
	Logger *slog.Logger
	// Unmount, if not nil, is called when the peer asks the drive's mount to end. It must not block.
	Unmount func()
}

// Peer is the connection of one mount. It is safe for concurrent use.
type Peer struct {
	options Options
	// tasks owns the transfers. Closing it also ends every request to the peer.
	tasks     *workqueue.Group
	blocks    *lru.Cache[blockKey, *block]
	buffers   sync.Pool // of *[BlockSize]byte
	sequences *lru.Cache[sequenceKey, *sequence]

	clientMutex sync.Mutex
	// client is nil after a connection has failed.
	client *client.Client
}

// NewPeer connects at the first request.
func NewPeer(options Options) *Peer {
	p := &Peer{options: options, tasks: workqueue.NewGroup()}
	p.blocks, _ = lru.New[blockKey, *block](maxCachedBlockCount) // It fails only for a size below 1.
	p.sequences, _ = lru.New[sequenceKey, *sequence](maxSequenceCount)
	return p
}

// Go runs task in a goroutine, for which Close waits.
func (p *Peer) Go(task func()) { p.tasks.Go(task) }

// Context ends with Close.
func (p *Peer) Context() context.Context { return p.tasks.Context() }

// Close fails every running and later request. It can be repeated.
func (p *Peer) Close() {
	p.tasks.Close()
	p.disconnectClient()
}

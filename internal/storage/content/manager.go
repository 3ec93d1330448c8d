// Package content writes and reads the trees of files.
package content

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Manager writes and reads trees through one view of the store. It is safe for concurrent use.
type Manager struct {
	*sharedState
	store *store.Store
}

// sharedState holds the buffers and the open writers of one peer.
type sharedState struct {
	chunker *tree.Chunker

	segments     sync.Pool // of *segment
	writeSlots   map[store.PackClass]chan struct{}
	streamMemory *semaphore.Weighted
	stepSlots    chan struct{}

	writersMutex sync.Mutex
	writers      map[*Writer]struct{}
	observer     atomic.Pointer[Observer]
}

// New returns a manager. chunkSize is the mesh's mean chunk size in bytes.
func New(packs *store.Store, chunkSize int) (*Manager, error) {
	chunker, err := tree.NewChunker(chunkSize)
	if err != nil {
		return nil, err
	}
	return &Manager{store: packs, sharedState: &sharedState{
		chunker: chunker, writers: map[*Writer]struct{}{},
		streamMemory: semaphore.NewWeighted(streamMemory), stepSlots: make(chan struct{}, maxStepCount),
		writeSlots: map[store.PackClass]chan struct{}{
			store.PackClassSmall: make(chan struct{}, writeSlotCount),
			store.PackClassBulk:  make(chan struct{}, writeSlotCount),
		},
	}}, nil
}

// WithStore returns a manager for another view of the same store. It shares the buffers, writers and observer of m.
func (m *Manager) WithStore(view *store.Store) *Manager {
	return &Manager{sharedState: m.sharedState, store: view}
}

// Observer learns of the blobs that come into use while the garbage collector runs, which then keeps them.
type Observer interface {
	// AddBlob precedes the write of a blob.
	AddBlob(blob.Ref)
	// AddBlobBeforeRead is AddBlob for a caller that will not store the blob again. Afterwards the blob
	// is either visibly absent or safe.
	AddBlobBeforeRead(blob.Ref)
	// QueueTree reports a new reference to a tree. It does not block.
	QueueTree(tree.Root)
	// QueueArrivedNode reports a stored node that may have been absent when the collector looked for it.
	// Afterwards each of its descendants is either visibly absent or safe.
	QueueArrivedNode(tree.Root)
}

// noObserver stands in while no collection runs.
type noObserver struct{}

func (noObserver) AddBlob(blob.Ref)           {}
func (noObserver) AddBlobBeforeRead(blob.Ref) {}
func (noObserver) QueueTree(tree.Root)        {}
func (noObserver) QueueArrivedNode(tree.Root) {}

// Observer returns the installed observer, or one that does nothing.
func (m *Manager) Observer() Observer {
	if observer := m.observer.Load(); observer != nil && *observer != nil {
		return *observer
	}
	return noObserver{}
}

// SetObserver installs observer, or removes the installed one if it is nil.
func (m *Manager) SetObserver(observer Observer) { m.observer.Store(&observer) }

// ListWriterTrees returns trees that cover all blobs of the open writers.
func (m *Manager) ListWriterTrees() (roots []tree.Root) {
	m.writersMutex.Lock()
	writers := slices.Collect(maps.Keys(m.writers))
	m.writersMutex.Unlock()
	for _, writer := range writers {
		roots = append(roots, writer.listPins()...)
	}
	return roots
}

package engine

import (
	"cmp"
	"context"
	"io"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/watch"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Project is this peer's replica of the folder's project. No method waits for another peer.
type Project interface {
	Claims
	Content
}

// Claims is the part of a Project that the remote tree comes from.
type Claims interface {
	DeviceID() claim.DeviceID
	ReadMirror(ctx context.Context, read func(*namespace.Mirror) error) error
	PublishChanges(ctx context.Context, changes []namespace.Change, options namespace.PublishOptions) ([]namespace.ChangeResult, error)
	// TakeEvents returns the events of the types event.Applied, event.TreeComplete, event.MergeEnded and event.RetentionChanged since the last call.
	TakeEvents() (events []event.Event, hasOverflowed bool)
	// HasClaim reports whether the project has the claim of version, and HasBlob whether the store has a claim of any.
	HasClaim(version state.Version) (bool, error)
	HasBlob(ref blob.Ref) (bool, error)
	ReadClaim(ref blob.Ref) (*claim.Claim, error)
	// IsReconciled reports whether this peer has compared claims with a neighbor that has caught up, or there is no other.
	IsReconciled() bool
	// RequestReconciliation starts such a comparison, unless one is running.
	RequestReconciliation()
	// HasCaughtUp is IsReconciled for any time since the store last lost claims, so it stays true when the neighbor leaves.
	HasCaughtUp() bool
}

// Content is the part of a Project that holds bytes. NewWriter, ComputeRoot and OpenTree are safe for concurrent use.
type Content interface {
	NewWriter() Writer
	// ComputeRoot returns the root that a Writer would, and stores nothing.
	ComputeRoot(source io.Reader) (tree.Root, error)
	OpenTree(root tree.Root) (leaf.Reader, error)
	// ReadTreeAt is io.ReaderAt for a complete tree.
	ReadTreeAt(root tree.Root, buffer []byte, offset int64) (int, error)
	IsComplete(root tree.Root) (bool, error)
	// NeedsRepair reports whether the store lacks content that it is meant to hold.
	NeedsRepair(version state.Version) (bool, error)
	// IsErased reports whether this device has given up the bytes of version because of a purge.
	IsErased(version state.Version) (bool, error)
	// IsHidden reports whether a purge, and not only a prune, covers version.
	IsHidden(version state.Version) (bool, error)
	// RequestContent makes sure that an incomplete version is being fetched.
	RequestContent(version state.Version) error
	// OfferContent announces a tree that a claim references and that was just read from the disk.
	OfferContent(root tree.Root) error
}

// Writer stores content, and keeps it from being freed until Close.
type Writer interface {
	leaf.Writer
	Flush(ctx context.Context) error
	// PinTree keeps root, which another open Writer has stored and flushed, from being freed until Close.
	PinTree(root tree.Root)
	Close()
}

// Watcher reports changes in the directories that were added to it.
type Watcher interface {
	// Add watches the directory at the slash-separated localPath below the root.
	Add(localPath, label string, info localfs.Info)
	RemoveStale(isStale func(label string) bool)
	TakeEvents() (events map[watch.Event]struct{}, hasOverflowed bool)
	// HasLostRoot reports whether the watch of the root has ended without an event, as it does at an unmount.
	HasLostRoot() bool
	// Err returns the reason why some directory is not watched.
	Err() error
}

// JobRunner runs the transfers of leaves while steps go on.
type JobRunner interface {
	// Submit queues run, which transfers size bytes. The engine needs a step after it has returned.
	Submit(size int64, isUrgent bool, run func())
	// SubmitBatch is Submit for many small files, which run transfers on many goroutines.
	SubmitBatch(run func())
}

// Binding is the directory of the project that a folder shows.
type Binding struct {
	// Permanode is zero for the project's root, and before the directory has been identified.
	Permanode blob.Ref
	// Path is where the directory was last seen.
	Path string
}

// storeView implements plan.Store. It keeps the first error.
type storeView struct {
	engine *Engine
	err    error
}

func (v *storeView) checkResult(result bool, err error) bool {
	v.err = cmp.Or(v.err, err)
	return result
}

func (v *storeView) IsComplete(root tree.Root) bool {
	return v.checkResult(v.engine.options.Project.IsComplete(root))
}

func (v *storeView) HasClaim(version state.Version) bool {
	return v.checkResult(v.engine.options.Project.HasClaim(version))
}

func (v *storeView) NeedsRepair(version state.Version) bool {
	return v.checkResult(v.engine.options.Project.NeedsRepair(version))
}

func (v *storeView) IsErased(version state.Version) bool {
	return v.checkResult(v.engine.options.Project.IsErased(version))
}

func (v *storeView) IsHidden(version state.Version) bool {
	return v.checkResult(v.engine.options.Project.IsHidden(version))
}

package folder

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/engine"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	maxQueuedEvents = 1 << 16
	// reconciliationPause bounds the rate of exchanges with neighbors that are catching up themselves.
	reconciliationPause = time.Second
)

// peerProject implements engine.Project on a running peer.
type peerProject struct {
	peer         *peer.Peer
	folder       *Folder
	id           claim.ProjectID
	chunker      *tree.Chunker
	subscription *event.Subscription
	// requests hands versions to the fetcher, which waits while its own queue is full.
	group         *workqueue.Group
	requests      *workqueue.Queue
	isReconciling atomic.Bool
	lastCopies    lastCopySearch
}

func newPeerProject(f *Folder, chunker *tree.Chunker) *peerProject {
	p := &peerProject{peer: f.peer, folder: f, id: f.Project, chunker: chunker, group: workqueue.NewGroup()}
	p.subscription = f.peer.Bus().Subscribe(event.Filter{Project: p.id, Types: []event.Type{event.Applied, event.TreeComplete, event.MergeEnded, event.RetentionChanged}}, maxQueuedEvents)
	p.requests = p.group.NewQueue()
	return p
}

func (p *peerProject) close() {
	p.subscription.Close()
	p.group.Close()
}

func (p *peerProject) DeviceID() claim.DeviceID { return p.peer.DeviceID() }

func (p *peerProject) ReadMirror(ctx context.Context, read func(*namespace.Mirror) error) error {
	return p.peer.Namespace().ReadMirror(ctx, p.id, read)
}

func (p *peerProject) PublishChanges(ctx context.Context, changes []namespace.Change, options namespace.PublishOptions) ([]namespace.ChangeResult, error) {
	return p.folder.publishChanges(ctx, changes, options)
}

func (p *peerProject) isMergePending(mirror *namespace.Mirror, permanode blob.Ref) bool {
	return p.peer.Merger().IsPending(p.id, mirror.View(), permanode)
}

func (p *peerProject) TakeEvents() (events []event.Event, hasOverflowed bool) {
	return p.subscription.TakeEvents()
}

func (p *peerProject) HasClaim(version state.Version) (bool, error) {
	return p.peer.Sets().GetClaimSet(p.id).Contains(claim.AppendRank(nil, claim.Rank{Timestamp: version.Timestamp, Ref: version.Claim}))
}

func (p *peerProject) HasBlob(ref blob.Ref) (bool, error) {
	_, isPresent, err := p.peer.Store().ForProject(p.id).Stat(ref)
	return isPresent, err
}

func (p *peerProject) ReadClaim(ref blob.Ref) (*claim.Claim, error) {
	return p.peer.Namespace().ReadClaim(ref)
}

func (p *peerProject) IsReconciled() bool { return p.peer.Replication().HasReadyNeighbor(p.id) }

func (p *peerProject) HasCaughtUp() bool {
	status := p.peer.CatchUp().GetStatus(p.id)
	return (!status.IsCatchingUp && !status.IsAccepted) || p.IsReconciled()
}

func (p *peerProject) RequestReconciliation() {
	if p.isReconciling.Swap(true) {
		return
	}
	p.group.Go(func() {
		defer p.isReconciling.Store(false)
		ctx := p.group.Context()
		_ = p.peer.Replication().SyncProject(ctx, p.id) // IsReconciled has the result.
		_ = timing.Sleep(ctx, reconciliationPause)
	})
}

func (p *peerProject) NewWriter() engine.Writer { return p.peer.Content().NewWriter(p.id) }

func (p *peerProject) ComputeRoot(source io.Reader) (tree.Root, error) {
	return p.chunker.ComputeRoot(source)
}

func (p *peerProject) OpenTree(root tree.Root) (leaf.Reader, error) {
	return p.peer.Content().OpenTree(p.id, root)
}

func (p *peerProject) ReadTreeAt(root tree.Root, buffer []byte, offset int64) (int, error) {
	reader, err := p.peer.Content().OpenTree(p.id, root)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	return reader.ReadAt(buffer, offset)
}

func (p *peerProject) IsComplete(root tree.Root) (bool, error) {
	return p.peer.Content().IsComplete(p.id, root)
}

func (p *peerProject) NeedsRepair(version state.Version) (bool, error) {
	isRequested := p.peer.Replication().IsRequested(p.id, version.Content.Root)
	if !isRequested && p.peer.Content().CountMissing(p.id) == 0 {
		return false, nil
	}
	isComplete, err := p.IsComplete(version.Content.Root)
	if err != nil || isComplete {
		return false, err
	}
	isEvicted, err := p.peer.Retention().IsEvicted(p.id, version.Claim, version.Content.Root)
	return !isEvicted || (isRequested && p.isLastCopy(version)), err
}

func (p *peerProject) IsHidden(version state.Version) (bool, error) {
	return p.peer.Fold().IsHidden(p.id, version.Permanode, version.Claim)
}

func (p *peerProject) IsErased(version state.Version) (bool, error) {
	return p.peer.Retention().IsErased(p.id, completeness.Version{Root: version.Content.Root, Permanode: version.Permanode, Claim: version.Claim}, false)
}

func (p *peerProject) RequestContent(version state.Version) error {
	root := version.Content.Root
	isFetched, fetchErr := p.peer.Retention().IsFetchedInBackground(p.id, version.Claim, root)
	if isFetched || fetchErr != nil {
		return fetchErr
	}
	// An evicted version is fetched into the cache, as for a read.
	missing, evicted, err := p.peer.Content().FindIncomplete(p.id, version.Claim, root)
	if missing = append(missing, evicted...); len(missing) > 0 {
		p.requests.Submit(getSizeClass(root.Size), func() {
			_ = p.peer.Replication().FetchInBackground(p.group.Context(), p.id, missing[0]) // It fails only once the project or the session has ended.
		})
	}
	return err
}

func (p *peerProject) OfferContent(root tree.Root) error {
	_, err := p.peer.Content().Resolve(p.id, root)
	p.peer.Replication().OfferTree(p.id, root)
	return err
}

// Package fetch transfers content between peers. Three types with separate locks do the work:
//
//   - The push.Pusher sends each edit down a standing tree of the project's keepers, block by block.
//   - The Downloader is the one queue of all trees that this device lacks. It watches a tree on its neighbors, and
//     requests each part from one that has offered it. That is also the repair of a push that did not arrive.
//   - The server answers watches and requests. It lets each part of a new file leave its author's household once.
//
// The Downloader may call the other two while it holds its mutex, and they never call it while they hold theirs. No
// mutex is held during disk access. All state is a bounded cache of the durable list of missing trees.
package fetch

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/network/push"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Link is the part of transport.Link that the content protocol uses, with the same contracts.
type Link interface {
	Remote() claim.DeviceID
	Relay() claim.DeviceID
	RoundTrip() time.Duration
	MinRoundTrip() time.Duration
	IsSlow() bool
	IsLAN() bool
	IsThrottled() bool
	IsDownlinkFull() bool
	LastReceived(class transport.Class) time.Time
	LastBacklogProgress() time.Time
	LastHeard() time.Time
	Stats() (sentBytes, receivedBytes int64)
	KeepAlive()
	Send(class transport.Class, message []byte)
	SendContent(message []byte, priority transport.Priority, onDone func()) (cancel func())
	Close(cause error)
}

// Topology describes the other devices, and adds links beyond the rings. Only GetProfile is called under a mutex.
type Topology interface {
	push.Topology
	IsKeeper(claim.ProjectID, claim.DeviceID) bool
	// RetainHolder extends the time of LinkDevices if device is such a neighbor.
	RetainHolder(project claim.ProjectID, device claim.DeviceID)
	// FindHolders links to devices that may hold the trees of search.
	FindHolders(project claim.ProjectID, search Search)
}

// Options holds the dependencies of a Fetcher.
type Options struct {
	Self     claim.DeviceID
	Store    *store.Store
	Content  *completeness.Tracker
	Fold     *fold.Fold
	Topology Topology
	// CheckAccess is asked for each request, offer and pushed block.
	CheckAccess catalog.AccessCheck
	Logger      *slog.Logger
}

// Stats counts the content of replies and pushes since start, duplicates included.
type Stats struct {
	ReceivedBlobs, ReceivedBytes, SentBytes int64
}

// environment holds what the parts of a Fetcher share. It has no mutex.
type environment struct {
	Options
	group *workqueue.Group
	blobs *blobStore

	receivedBlobCount, receivedBytes, sentBytes atomic.Int64
}

// Fetcher joins the three parts of the content protocol. It is safe for concurrent use.
type Fetcher struct {
	*Downloader
	// localBudget limits the edits that this device pushes.
	localBudget editBudget
}

// New returns a fetcher without projects or links.
func New(options Options) *Fetcher {
	shared := &environment{Options: options, group: workqueue.NewGroup(), blobs: newBlobStore(options.Store, options.Content)}
	f := &Fetcher{}
	f.Downloader = newDownloader(shared, newServer(shared), newPusher(shared, func(key push.Key) { f.handlePushChange(key) }))
	return f
}

// Close stops all transfers and waits for them.
func (f *Fetcher) Close() {
	f.group.Close()
	f.pusher.Close()
}

// Stats returns the counters.
func (f *Fetcher) Stats() Stats {
	pushedIn, pushedOut := f.pusher.Stats()
	return Stats{ReceivedBlobs: f.receivedBlobCount.Load(), ReceivedBytes: f.receivedBytes.Load() + pushedIn, SentBytes: f.sentBytes.Load() + pushedOut}
}

// SetKept serves project, and starts or stops fetching all its missing content. Downloads with waiting readers continue.
func (f *Fetcher) SetKept(project claim.ProjectID, isKept bool) {
	f.server.addProject(project)
	f.pusher.RefreshRanking(project)
	f.setKept(project, isKept)
}

// OfferStoredTrees is OfferTree for the trees that claims reference. It does not block.
func (f *Fetcher) OfferStoredTrees(claims []*claim.Claim) {
	f.group.Go(func() {
		for _, stored := range claims {
			for _, reference := range stored.ListReferences() {
				f.offerTree(treeKey{stored.Project, reference.Root})
			}
		}
	})
}

// OfferTree ends the download of a tree that was stored in another way, and notifies the tree's watchers.
func (f *Fetcher) OfferTree(project claim.ProjectID, root tree.Root) {
	f.offerTree(treeKey{project, root})
}

func (f *Fetcher) offerTree(key treeKey) {
	if !f.recheckTree(key) && f.server.isWatched(key) && f.blobs.isComplete(key) {
		f.server.announce(key, offer{kind: offerComplete}, false)
	}
}

// IsRequested reports whether this device or a neighbor is waiting for the tree root.
func (f *Fetcher) IsRequested(project claim.ProjectID, root tree.Root) bool {
	key := treeKey{project, root}
	return f.isTracked(key) || f.server.isWatched(key)
}

// Session is the content protocol on one link.
type Session struct {
	fetcher *Fetcher
	source  *source
	client  *client
	edge    *push.Edge
}

// NewSession returns the session of a new link. The caller closes it after the link.
func (f *Fetcher) NewSession(link Link) *Session {
	return &Session{fetcher: f, source: f.newSource(link), client: f.server.newClient(link), edge: f.pusher.NewEdge(link)}
}

// AddProject makes the remote a neighbor in project.
func (s *Session) AddProject(project claim.ProjectID) {
	s.fetcher.server.addProject(project)
	s.fetcher.addNeighbor(project, neighbor{s.source, s.fetcher.Topology.IsKeeper(project, s.source.link.Remote())})
	s.fetcher.pusher.AddEdge(project, s.edge)
}

// RemoveProject undoes AddProject.
func (s *Session) RemoveProject(project claim.ProjectID) {
	s.fetcher.removeNeighbor(project, s.source)
	s.fetcher.pusher.RemoveEdge(project, s.edge)
}

// Close releases the state of the session. The caller has removed its projects.
func (s *Session) Close() {
	s.source.close()
	s.fetcher.handleLANWatchChanges(s.client.link, s.client.close()...)
}

// HandleMessage processes a message whose first byte is at least MinMessageType. An error means
// that the remote violated the protocol.
func (s *Session) HandleMessage(message []byte) error {
	decoder := codec.NewDecoder(message)
	switch messageType, id := decoder.ReadUint8(), decoder.ReadUvarint(); messageType {
	case typeRequestTree, typeRequestBlobs:
		received := readRequest(messageType, decoder)
		return runIfValid(decoder, func() error { return s.client.handleRequest(id, received) })
	case typeReply:
		body := decoder.ReadFixed(decoder.Len())
		return runIfValid(decoder, func() error { return s.source.handleReply(id, message, body) })
	case typeCancel:
		return runIfValid(decoder, func() error { s.client.handleCancel(id); return nil })
	case typeWatch:
		received := readWatch(decoder)
		return runIfValid(decoder, func() error {
			defer s.fetcher.handleLANWatchChanges(s.client.link, received.key)
			return s.client.handleWatch(id, received)
		})
	case typeUnwatch:
		return runIfValid(decoder, func() error {
			s.fetcher.handleLANWatchChanges(s.client.link, s.client.handleUnwatch(id)...)
			return nil
		})
	case typeOffer:
		received := readOffer(decoder)
		return runIfValid(decoder, func() error { s.source.handleOffer(id, received); return nil })
	case typeBusy:
		return runIfValid(decoder, func() error { return s.source.handleBusy(id) })
	case typeGrant:
		return runIfValid(decoder, func() error { s.source.handleGrant(); return nil })
	case typeDecline:
		return runIfValid(decoder, func() error { s.client.handleDecline(); return nil })
	default:
		return s.fetcher.pusher.HandleMessage(s.edge, message)
	}
}

// runIfValid calls handle if decoder has read a whole message without an error.
func runIfValid(decoder *codec.Decoder, handle func() error) error {
	if err := decoder.Finish(); err != nil {
		return err
	}
	return handle()
}

package fetch

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

const (
	// A link reads a further reply from disk while less than this many bytes of the same or a higher priority are
	// unsent. One core reads and hashes more slowly than a fast link sends, so that gets several readers.
	slowLinkReadAhead, fastLinkReadAhead = 512 << 10, 12 << 20
	maxReaderCount                       = 4
	// A reply of up to maxUnreservedReplySize bytes does not wait for content.UploadMemory.
	maxUnreservedReplySize = 128 << 10
)

// server answers the requests and the watches of other peers.
type server struct {
	*environment

	// mutex guards the fields below and the mutable fields of every client, upload, watcher and export.
	mutex sync.Mutex
	// isServed has the subscribed projects. A lookup in any other would create state for it.
	isServed map[claim.ProjectID]bool
	trees    map[treeKey]*watchedTree
	// pushEndTimes holds until when recordPush withholds each tree.
	pushEndTimes map[treeKey]time.Time
	// unsentBytes counts the replies that are being read or sent. blockedClients wait until it falls.
	unsentBytes    int
	blockedClients map[*client]struct{}
	admissionState
	// links holds the open links to each device.
	links map[claim.DeviceID][]Link
}

// client is the serving side of one link.
type client struct {
	server *server
	link   Link
	// offerQueue computes offers.
	offerQueue *workqueue.Queue

	uploads map[uint64]*upload
	// queue holds the uploads that have not been read yet.
	queue       rankHeap[*upload]
	unsentBytes [priorityCount]int
	readerCount int
	watchers    map[uint64]*watcher
	// grant is valid until grantExpiry. lastExport was sent at exportTime, which the client's next admission resets.
	grant, lastExport       ticket
	grantExpiry, exportTime time.Time
	// meteredUploads is in the order of admission.
	meteredUploads []*upload
}

// upload is one request of a client, until its reply is sent.
type upload struct {
	ranked
	id        uint64
	request   request
	startTime time.Time
	// export is nil unless the request is for a part that this device seeds.
	export *export
	// ticket is set for a metered request.
	ticket ticket
	// cancelSending is nil until the reply is with the link.
	cancelSending func()
}

func newServer(shared *environment) *server {
	return &server{
		environment: shared, isServed: map[claim.ProjectID]bool{}, trees: map[treeKey]*watchedTree{}, pushEndTimes: map[treeKey]time.Time{},
		blockedClients: map[*client]struct{}{}, links: map[claim.DeviceID][]Link{},
		admissionState: admissionState{slotClients: map[*client]struct{}{}, waiters: map[*client]ticket{}},
	}
}

func (s *server) runLockedAfter(delay time.Duration, task func()) {
	s.group.RunAfter(delay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		task()
	})
}

func (s *server) addProject(project claim.ProjectID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isServed[project] = true
}

func (s *server) newClient(link Link) *client {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.links[link.Remote()] = append(s.links[link.Remote()], link)
	return &client{server: s, link: link, offerQueue: s.group.NewQueue(), uploads: map[uint64]*upload{}, watchers: map[uint64]*watcher{}}
}

// close returns the trees that the client was watching.
func (c *client) close() (keys []treeKey) {
	s := c.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, closed := range c.watchers {
		keys = append(keys, closed.key)
		closed.removeLocked()
	}
	delete(s.waiters, c)
	c.grantExpiry = time.Time{}
	for _, open := range c.uploads {
		c.endUploadLocked(open, false)
	}
	delete(s.blockedClients, c)
	remote := c.link.Remote()
	if s.links[remote] = slices.DeleteFunc(s.links[remote], func(other Link) bool { return other == c.link }); len(s.links[remote]) == 0 {
		delete(s.links, remote)
	}
	if c.link.IsLAN() {
		s.replaceSeederLocked(remote)
	}
	return keys
}

func (c *client) mayAccessLocked(project claim.ProjectID) bool {
	return c.server.isServed[project] && c.server.CheckAccess(c.link.Remote(), project) == nil
}

func (c *client) handleRequest(id uint64, received request) error {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	if c.uploads[id] != nil || len(c.uploads) >= maxOpenCallCount {
		return fmt.Errorf("request %d is already open or exceeds the limit of %d open requests", id, maxOpenCallCount)
	}
	opened := &upload{id: id, request: received, startTime: time.Now()}
	seeded := c.findSeededWatcherLocked(received)
	if !c.mayAccessLocked(received.project) || (seeded != nil && seeded.refuseIfTakenLocked(received.getExportIndex())) {
		c.sendEmptyReply(id)
		return nil
	}
	uploadRank := rank{received.priority, time.Now().Add(received.slack)}
	if isMetered(c.link, received.priority, received.partIndex) {
		if !c.admitUploadLocked(opened, seeded) {
			return nil
		}
		// Such replies leave in the order of admission. Keepers wait for a seeded part, whoever gets it.
		if uploadRank.deadline = time.Now(); seeded != nil {
			uploadRank.priority = min(received.priority, priorityCurrent)
		}
	}
	if seeded != nil {
		seeded.tree.addRecipientLocked(c, opened)
	}
	c.uploads[id] = opened
	c.queue.putItem(opened, uploadRank)
	c.startUploadsLocked()
	return nil
}

// handleCancel always replies, which shows the requester that this peer is not stuck.
func (c *client) handleCancel(id uint64) {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	if canceled := c.uploads[id]; canceled != nil {
		c.endUploadLocked(canceled, false)
	}
	c.sendEmptyReply(id)
}

func (c *client) sendEmptyReply(id uint64) {
	c.link.Send(transport.ClassControl, startMessage(typeReply, id, 0))
}

func (c *client) endUploadLocked(ended *upload, wasSent bool) {
	if c.uploads[ended.id] != ended {
		return
	}
	delete(c.uploads, ended.id)
	c.queue.removeItem(ended)
	if ended.cancelSending != nil && !wasSent {
		ended.cancelSending()
	}
	if ended.export != nil {
		ended.export.endUploadLocked(wasSent)
	}
	c.releaseSlotLocked(ended, wasSent)
}

// startUploadsLocked reads the queued replies for which the link and the memory have room.
func (c *client) startUploadsLocked() {
	s, readAhead := c.server, fastLinkReadAhead
	if c.link.IsSlow() {
		readAhead = slowLinkReadAhead
	}
	for len(c.queue) > 0 {
		next := c.queue[0]
		size, precedingBytes := next.request.estimateReplySize(), 0
		for _, byteCount := range c.unsentBytes[:next.rank.priority+1] {
			precedingBytes += byteCount
		}
		isEdit := next.request.selectClass(next.rank.priority) == transport.ClassEdit
		if isEdit && (precedingBytes >= 2*maxEditSize || c.readerCount >= 2*maxReaderCount) {
			return
		} else if !isEdit && (precedingBytes >= readAhead || c.readerCount >= maxReaderCount) {
			return
		}
		memoryLimit := content.UploadMemory
		if !next.rank.priority.isUrgent() {
			memoryLimit -= content.UploadMemory / 8
		}
		if size > maxUnreservedReplySize && s.unsentBytes+size > memoryLimit {
			s.blockedClients[c] = struct{}{}
			return
		}
		c.queue.removeItem(next)
		c.readerCount++
		c.unsentBytes[next.rank.priority] += size
		s.unsentBytes += size
		s.group.Go(func() { c.sendReply(next, c.server.readReply(next.id, next.request)) })
	}
}

// readReply returns the reply to a request, or nil if that has no body.
func (s *server) readReply(id uint64, received request) (message []byte) {
	header := startMessage(typeReply, id, 0)
	if key := (treeKey{received.project, received.root}); received.isForTree() {
		message = s.blobs.appendVersion(header, key, received.base, maxWholeTreeSize)
		if len(message) == len(header) && received.base.Size > 0 && s.blobs.hasRootBlob(key) {
			message = append(message, deltaMarker...)
		}
	} else {
		capacity := received.maxSize + len(received.refs)*blobHeaderSize + 128
		if received.partIndex == noPart {
			capacity = min(capacity, maxUnreservedReplySize) // Nodes are far smaller than their bound.
		}
		builder := s.blobs.newBodyBuilder(received.project, startMessage(typeReply, id, capacity), received.maxSize)
		builder.appendBlobs(received.refs)
		message = builder.message
	}
	if len(message) == len(header) {
		return nil
	}
	return message
}

// sendReply takes ownership of message.
func (c *client) sendReply(read *upload, message []byte) {
	s := c.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.readerCount--
	if isOpen := c.uploads[read.id] == read; !isOpen || message == nil || !c.mayAccessLocked(read.request.project) {
		if c.endUploadLocked(read, false); isOpen {
			c.sendEmptyReply(read.id)
		}
		c.releaseMemoryLocked(read)
		return
	}
	byteCount, class := len(message), read.request.selectClass(read.rank.priority)
	read.cancelSending = c.link.SendContent(message, read.rank.toTransport(class, byteCount), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if c.uploads[read.id] == read {
			s.sentBytes.Add(int64(byteCount))
		}
		c.endUploadLocked(read, true)
		c.releaseMemoryLocked(read)
	})
	c.startUploadsLocked()
}

func (c *client) releaseMemoryLocked(ended *upload) {
	s, size := c.server, ended.request.estimateReplySize()
	c.unsentBytes[ended.rank.priority] -= size
	s.unsentBytes -= size
	if blocked := s.blockedClients; len(blocked) > 0 {
		s.blockedClients = map[*client]struct{}{}
		for other := range blocked {
			other.startUploadsLocked()
		}
	}
	c.startUploadsLocked()
}

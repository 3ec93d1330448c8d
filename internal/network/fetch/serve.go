package fetch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// maxReplyBlobCount and maxSmallReplySize hold any small file at the smallest chunk size, and any urgent one.
	maxReplyBlobCount = 4096
	maxSmallReplySize = maxStripedTreeSize + content.SmallFileSize
	// maxUrgentBacklog is the length of the control queue above which urgent replies go as bulk.
	maxUrgentBacklog = 1 << 20
	// A reply above maxUnreservedReplySize waits for its share of content.UploadMemory, but not for so long that the
	// requester would take the link for dead.
	maxUnreservedReplySize = 128 << 10
	maxUploadMemoryWait    = silenceTimeout * 3 / 4
	// maxWaitingCallCount bounds the requests that wait for one download or striped reply.
	maxWaitingCallCount = 256
	// minSharedTreeSize is the tree size from which a slow transfer links to all keepers.
	minSharedTreeSize = 8 << 20
	// Up to maxParallelReadCount long replies are read at once after minFastReplyCount successive ones
	// found capacity within maxFastLinkWait. On a slower link they would only queue ahead of more urgent replies.
	maxParallelReadCount = 4
	minFastReplyCount    = 4
	maxFastLinkWait      = 20 * time.Millisecond
)

// waitingCall is a remote request for a whole tree or its delta that this peer is still fetching.
type waitingCall struct {
	source  *Source
	id      uint64
	request treeRequest
}

func (c waitingCall) selectClass() transport.Class {
	if c.request.priority <= priorityReader && c.source.link.QueuedBytes(transport.ClassControl) < maxUrgentBacklog {
		return transport.ClassControl
	}
	return transport.ClassBulk
}

func (s *Source) openRemoteCallLocked(id uint64) error {
	if _, isOpen := s.remoteCalls[id]; isOpen || len(s.remoteCalls) >= maxOpenCallCount {
		return fmt.Errorf("request %d is already open or exceeds the limit of %d open requests", id, maxOpenCallCount)
	}
	s.remoteCalls[id] = struct{}{}
	return nil
}

func (s *Source) handleTreeRequest(id uint64, decoder *codec.Decoder) error {
	pending := waitingCall{source: s, id: id, request: readTreeRequest(decoder)}
	if err := decoder.Finish(); err != nil {
		return err
	}
	isAttached, err := s.attachCall(pending)
	if isAttached || err != nil {
		return err
	}
	s.fetcher.mutex.Lock()
	isServedInline := pending.selectClass() == transport.ClassControl && pending.request.base.Size == 0
	if !isServedInline {
		pending.queueReplyLocked()
	}
	s.fetcher.mutex.Unlock()
	if isServedInline {
		pending.serveFromStore(transport.ClassControl)
	}
	return nil
}

// attachCall opens a call and reports whether a download in progress will answer it. Such waits
// follow the path of the claim backwards, so they form no cycle.
func (s *Source) attachCall(pending waitingCall) (bool, error) {
	f := s.fetcher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := s.openRemoteCallLocked(pending.id); err != nil {
		return false, err
	}
	download := f.downloads[pending.request.key]
	if pending.request.mode == modeImmediate || download == nil || download.state == stateStalled || !download.usesOneRequest() || len(download.waitingCalls) == maxWaitingCallCount {
		return false, nil
	}
	download.waitingCalls = append(download.waitingCalls, pending)
	if download.replyBody != nil {
		f.releaseWaitingCallsLocked(download)
	}
	return true, nil
}

// forwardReply passes a verified tree, or its delta against base, on before it is durable here.
func (f *Fetcher) forwardReply(download *download, body []byte, base tree.Root) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	download.replyBody, download.replyBase = body, base
	f.releaseWaitingCallsLocked(download)
}

// releaseWaitingCallsLocked answers the calls that replyBody suits. The others wait while the download runs.
func (f *Fetcher) releaseWaitingCallsLocked(download *download) {
	download.waitingCalls = slices.DeleteFunc(download.waitingCalls, func(pending waitingCall) bool {
		body := download.replyBody
		isSuitable := body != nil && (!IsDelta(body) || (pending.request.base == download.replyBase && download.replyBase.Size > 0))
		switch {
		case isSuitable && pending.source.link.QueuedBytes(transport.ClassBulk) < maxWindowSize:
			pending.sendBodyLocked(body)
		case download.state == stateRunning:
			return false
		default:
			pending.queueReplyLocked()
		}
		return true
	})
}

func (c waitingCall) sendBodyLocked(body []byte) {
	if IsDelta(body) && c.request.base.Size == 0 {
		body = nil
	}
	if !c.sendStripedLocked(body) {
		c.sendWholeLocked(body)
	}
}

func (c waitingCall) sendWholeLocked(body []byte) {
	if c.isOpenLocked() {
		c.source.sendReplyLocked(c.id, c.selectClass(), append(startMessage(typeReply, c.id, len(body)), body...))
	}
}

func (c waitingCall) isOpenLocked() bool {
	_, isOpen := c.source.remoteCalls[c.id]
	return isOpen
}

func (c waitingCall) queueReplyLocked() {
	queueUpload := func() {
		c.source.queueUploadLocked(c.request.priority, upload{id: c.id, serve: func() { c.serveFromStore(transport.ClassBulk) }})
	}
	if c.selectClass() == transport.ClassBulk {
		queueUpload()
		return
	}
	c.source.checkQueueLength(c.source.deltaQueue.Submit(0, func() {
		if c.selectClass() == transport.ClassControl {
			c.serveFromStore(transport.ClassControl)
			return
		}
		c.source.fetcher.mutex.Lock()
		defer c.source.fetcher.mutex.Unlock()
		queueUpload()
	}))
}

// serveFromStore replies with a delta if there is one, or else with the blobs of a tree that fits.
func (c waitingCall) serveFromStore(class transport.Class) {
	f, root := c.source.fetcher, c.request.key.root
	var body []byte
	if c.request.base.Size > 0 {
		body = f.getDelta(root, c.request.base)
	}
	if body == nil && c.admitWholeTree() {
		header := startMessage(typeReply, c.id, int(root.Size)+128+512*int(root.Depth))
		message, _ := f.AppendSmallTree(header, root)
		if c.request.mode != modeStriped {
			c.source.sendReply(c.id, class, message)
			return
		}
		body = message[len(header):]
	} else if body == nil {
		if absent, err := f.listAbsent([]tree.Root{root}); err == nil && len(absent) == 0 {
			body = deltaMarker
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	c.sendBodyLocked(body)
}

// admitWholeTree reports whether a call for which there is no delta gets all blobs of its tree.
func (c waitingCall) admitWholeTree() bool {
	f, root := c.source.fetcher, c.request.key.root
	if c.request.base.Size == 0 || root.Size <= maxUrgentSize {
		return fitsOneReply(root)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return fitsOneReply(root) && c.request.mode == modeStriped && f.rewriteBudget.reserveBytes(c.source.link.Remote(), root.Size, time.Now())
}

func (s *Source) handleBlobRequest(id uint64, decoder *codec.Decoder) error {
	request := readBlobRequest(decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.fetcher.mutex.Lock()
	defer s.fetcher.mutex.Unlock()
	if err := s.openRemoteCallLocked(id); err != nil {
		return err
	}
	if key, isWatched := s.remoteWatches[request.watchID]; isWatched && request.partIndex != noPart {
		if !s.admitUploadLocked(key, id, request) {
			s.sendReplyLocked(id, transport.ClassControl, startMessage(typeReply, id, 0))
			return nil
		}
		s.fetcher.announceUploadLocked(key, request.partIndex, s)
	}
	s.queueUploadLocked(request.priority, upload{id: id, isLong: request.isLong(), serve: func() { s.serveBlobs(id, request) }})
	return nil
}

func (s *Source) serveBlobs(id uint64, request blobRequest) {
	capacity := request.maxSize + len(request.refs)*blobHeaderSize + 128
	if request.partIndex == noPart && request.watchID != 0 {
		capacity = 0 // Nodes are far smaller than their bound.
	}
	if capacity > maxUnreservedReplySize {
		if !s.reserveUploadMemory(capacity) {
			s.sendReply(id, transport.ClassBulk, startMessage(typeReply, id, 0))
			return
		}
		defer s.releaseOnceSent(capacity)
	}
	builder := replyBuilder{fetcher: s.fetcher, message: startMessage(typeReply, id, capacity), remainingSize: request.maxSize}
	builder.cursor.Hasher = &s.fetcher.hasher
	builder.appendBlobs(request.refs)
	s.fetcher.mutex.Lock()
	defer s.fetcher.mutex.Unlock()
	s.sendReplyLocked(id, transport.ClassBulk, builder.message)
	s.trackExportLocked(id, request.watchID)
}

// reserveUploadMemory reports false after maxUploadMemoryWait. The requester then asks another holder, or again later.
func (s *Source) reserveUploadMemory(byteCount int) bool {
	ctx, cancel := context.WithTimeout(s.fetcher.group.Context(), maxUploadMemoryWait)
	defer cancel()
	return s.fetcher.uploadMemory.Acquire(ctx, int64(byteCount)) == nil
}

func (s *Source) releaseOnceSent(byteCount int) {
	s.fetcher.group.Go(func() {
		_ = s.link.WaitForCapacity(s.fetcher.group.Context(), transport.ClassBulk) // A closed link has dropped the reply.
		s.fetcher.uploadMemory.Release(int64(byteCount))
	})
}

// upload is a request of the remote that serve answers in the bulk class.
type upload struct {
	id     uint64
	isLong bool
	serve  func()
}

func (s *Source) queueUploadLocked(priority priority, queued upload) {
	s.uploads.push(priority, queued)
	s.checkQueueLength(s.uploadQueue.Submit(0, s.serveNextUpload))
}

func (s *Source) checkQueueLength(queuedCount int) {
	if queuedCount > maxOpenCallCount {
		s.link.Close(fmt.Errorf("the remote exceeded the limit of %d queued requests", maxOpenCallCount))
	}
}

// serveNextUpload selects an upload once the link can take its reply, and serves it unless it was canceled.
func (s *Source) serveNextUpload() {
	waitStart := time.Now()
	if s.link.WaitForCapacity(s.fetcher.group.Context(), transport.ClassBulk) != nil {
		return
	}
	s.fetcher.mutex.Lock()
	next := s.uploads.pop()
	_, isOpen := s.remoteCalls[next.id]
	s.fetcher.mutex.Unlock()
	if isOpen && next.isLong {
		s.serveLongReply(time.Since(waitStart), next.serve)
	} else if isOpen {
		next.serve()
	}
}

// serveLongReply runs serve, in a new goroutine if the link is fast: one core reads and hashes more
// slowly than such a link sends. Only tasks of uploadQueue call it.
func (s *Source) serveLongReply(capacityWait time.Duration, serve func()) {
	if s.fastReplyCount++; capacityWait > maxFastLinkWait {
		s.fastReplyCount = 0
	}
	if s.fastReplyCount <= minFastReplyCount {
		serve()
		return
	}
	select {
	case s.readSemaphore <- struct{}{}:
		s.fetcher.group.Go(func() {
			serve()
			<-s.readSemaphore
		})
	case <-s.fetcher.group.Context().Done():
	}
}

func (s *Source) sendReply(id uint64, class transport.Class, message []byte) {
	s.fetcher.mutex.Lock()
	defer s.fetcher.mutex.Unlock()
	s.sendReplyLocked(id, class, message)
}

// sendReplyLocked sends the only reply of a call. A second one is dropped. It takes ownership of message.
func (s *Source) sendReplyLocked(id uint64, class transport.Class, message []byte) {
	if _, isOpen := s.remoteCalls[id]; isOpen {
		delete(s.remoteCalls, id)
		s.fetcher.sentBytes.Add(int64(len(message)))
		if class == transport.ClassControl {
			s.link.SendUrgent(message)
		} else {
			s.link.SendAndRelease(class, message)
		}
	}
}

// replyBuilder reads blobs straight into a reply message, compressed if they are stored so.
type replyBuilder struct {
	fetcher       *Fetcher
	message       []byte
	remainingSize int
	cursor        store.ReadCursor
}

// appendBlobs is appendBlob for each of refs. The length of each run limits how far the next one reads ahead.
func (b *replyBuilder) appendBlobs(refs []blob.Ref) {
	for count := len(refs); len(refs) > 0 && b.remainingSize > 0; refs = refs[count:] {
		count = b.fetcher.options.Store.ReadRun(refs[:min(2*count, len(refs))], func(payload compression.Payload) {
			if b.remainingSize -= payload.PlainSize(); b.remainingSize >= 0 {
				b.message = append(appendBlobHeader(b.message, payload), payload.Data...)
			}
		})
		if count == 0 {
			b.appendBlob(refs[0])
			count = 1
		}
	}
}

// appendBlob adds a stored blob and returns its payload. It adds nothing if the blob is absent or damaged,
// and from the first blob that exceeds the remaining size.
func (b *replyBuilder) appendBlob(ref blob.Ref) (payload compression.Payload, isAdded bool) {
	if b.remainingSize <= 0 {
		return payload, false
	}
	extended, payload, err := b.fetcher.options.Store.AppendNextPayload(append(b.message, make([]byte, blobHeaderSize)...), ref, &b.cursor)
	if err != nil {
		return payload, false
	}
	if b.remainingSize -= payload.PlainSize(); b.remainingSize < 0 {
		return payload, false
	}
	appendBlobHeader(extended[:len(b.message)], payload)
	b.message = extended
	return payload, true
}

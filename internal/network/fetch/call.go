package fetch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

type callState uint8

const (
	// callPreparing looks up which of the blobs are still absent.
	callPreparing callState = iota
	callSent
	// callCanceled holds no unit and no memory. It waits for the reply that shows that its source is alive.
	callCanceled
	callStoring
)

// call is one request, from its dispatch until its blobs are durable.
type call struct {
	source *source
	id     uint64
	state  callState
	// units has one unit, or those of a batch of one-chunk files.
	units   []*unit
	request request
	// write has no records.
	write store.WriteRequest
	// segment is the subtree of fileRoot whose chunks are requested.
	fileRoot, segment tree.Root
	// blobs are those of the unit that the call has reserved. blockedUnits of other trees wait for some of them.
	blobs        []tree.Root
	blockedUnits []*unit
	size         int
	class        transport.Class
	// sendTime becomes the time of the cancel.
	sendTime time.Time
	// The link had received startOffset bytes at sendTime, and is expected to have endOffset with the reply.
	startOffset, endOffset int64
	// isOverdue is set while the source sends nothing.
	isOverdue bool
	// isBatch is set if the call counts in source.batchCount, and wasPresumed if no offer preceded it.
	isBatch, wasPresumed bool
}

func (s *source) startCallLocked(h *holder, units []*unit) {
	q, d, first := s.downloader, h.download, units[0]
	current := h.rank
	c := &call{source: s, units: units, isBatch: first.isBatchable(), wasPresumed: h.isPresumed, write: d.newWriteRequest(), fileRoot: d.getFileRoot(), segment: d.key.root, request: request{
		project: d.key.project, priority: current.priority, slack: min(max(time.Until(current.deadline), 0), maxSlack),
		watchID: h.watchID, partIndex: first.partIndex,
	}}
	switch {
	case first.blobs != nil:
		if c.reserveBlobsLocked(first); len(c.blobs) == 0 {
			return
		}
		c.request.refs, c.request.maxSize, c.request.isSeek = tree.ListRefs(c.blobs), first.size, d.isSeek
	case len(units) == 1:
		c.request.root, c.request.base = d.key.root, d.base
	default:
		for _, batched := range units {
			c.request.refs, c.request.maxSize = append(c.request.refs, batched.download.key.root.Ref), c.request.maxSize+batched.size
		}
	}
	if c.isBatch {
		s.batchCount++
	}
	s.isGranted = s.isGranted && first.partIndex == noPart
	for _, requested := range units {
		requested.call = c
	}
	s.lastID++
	c.id, c.size, c.sendTime = s.lastID, c.request.estimateReplySize(), time.Now()
	c.class = c.request.selectClass(current.priority)
	_, c.startOffset = s.link.Stats()
	c.endOffset = c.startOffset + int64(s.countRequestedBytes(current.priority)+c.size)
	s.calls[c.id], q.busySources[s] = c, struct{}{}
	s.requestedBytes[current.priority] += c.size
	q.bufferedBytes += c.size
	s.retainLocked(d.key.project)
	q.startMonitorLocked()
	q.group.Go(c.prepareAndSend)
}

// reserveBlobsLocked takes the blobs of a unit that no other call is fetching, so versions of one file that arrive
// together transfer their shared chunks once. If there are none, the unit waits for such a call.
func (c *call) reserveBlobsLocked(pending *unit) {
	reservations := c.source.downloader.reservations
	var blocker *call
	for _, root := range pending.blobs {
		if owner := reservations[root.Ref]; owner != nil && owner != c && !owner.isOverdue && owner.request.priority <= c.request.priority {
			blocker = owner
		} else {
			reservations[root.Ref], c.blobs = c, append(c.blobs, root)
		}
	}
	if len(c.blobs) == 0 {
		pending.blocker, blocker.blockedUnits = blocker, append(blocker.blockedUnits, pending)
	}
}

func (c *call) prepareAndSend() {
	q := c.source.downloader
	var absent []tree.Root
	err := q.blobs.checkSpace(c.write, int64(c.size))
	if err == nil && c.blobs != nil {
		absent, err = q.blobs.listAbsent(c.request.project, c.blobs)
	}
	q.mutex.Lock()
	defer q.unlock()
	switch {
	case c.state != callPreparing:
	case err != nil || (c.blobs != nil && len(absent) == 0):
		c.closeLocked()
		c.finishLocked(outcome{err: err, isWhole: true})
	default:
		if c.blobs != nil {
			c.request.refs = tree.ListRefs(absent)
		}
		c.state, c.sendTime = callSent, time.Now()
		c.source.link.Send(transport.ClassControl, c.request.encode(c.id))
	}
}

func (c *call) logEnd(message string, byteCount int) {
	if logger := c.source.downloader.Logger; logger.Enabled(context.Background(), slog.LevelDebug) {
		logger.Debug(message, "device", c.source.link.Remote(), "root", c.units[0].download.key.root.Ref, "part", c.request.partIndex,
			"priority", c.request.priority, "bytes", byteCount, "duration", time.Since(c.sendTime), "overdue", c.isOverdue, "relayed", c.source.isRelayed())
	}
}

// closeLocked frees the call's share of its source's window.
func (c *call) closeLocked() {
	s := c.source
	delete(s.calls, c.id)
	s.requestedBytes[c.request.priority] -= c.size
	if c.isBatch {
		s.batchCount--
	}
	s.markReadyLocked()
}

// releaseLocked frees the call's memory, blobs and units.
func (c *call) releaseLocked() {
	q := c.source.downloader
	q.bufferedBytes -= c.size
	q.wakeBlockedLocked()
	for _, root := range c.blobs {
		if q.reservations[root.Ref] == c {
			delete(q.reservations, root.Ref)
		}
	}
	for _, requested := range c.units {
		requested.call = nil
	}
	c.unblockUnitsLocked()
}

func (c *call) unblockUnitsLocked() {
	for _, blocked := range c.blockedUnits {
		blocked.blocker = nil
		blocked.download.refreshLocked()
	}
	c.blockedUnits = nil
}

// cancelLocked makes the call's units available again, unless its reply has arrived.
func (c *call) cancelLocked() {
	if c.state > callSent {
		return
	}
	c.closeLocked()
	c.releaseLocked()
	if c.state == callSent {
		c.logEnd("request was canceled", 0)
		c.source.calls[c.id], c.sendTime = c, time.Now()
		c.source.link.Send(transport.ClassControl, startMessage(typeCancel, c.id, 0))
	}
	c.state = callCanceled
	for _, requested := range c.units {
		requested.download.refreshLocked()
	}
}

// handleReply ignores a reply that crossed a cancel message.
func (s *source) handleReply(id uint64, message, body []byte) error {
	q := s.downloader
	blobs, err := readBodyBlobs(body)
	if err != nil {
		return err
	}
	q.receivedBytes.Add(int64(len(body) - blobHeaderSize*len(blobs)))
	q.mutex.Lock()
	defer q.unlock()
	c := s.calls[id]
	switch {
	case id == 0 || id > s.lastID || (c != nil && c.state == callPreparing):
		return fmt.Errorf("reply to request %d, which was not sent", id)
	case c == nil || c.state == callCanceled:
		delete(s.calls, id)
		return nil
	}
	c.logEnd("request was answered", len(body))
	c.closeLocked()
	if c.state, c.isOverdue = callStoring, false; len(blobs) == 0 {
		c.finishLocked(outcome{})
		return nil
	}
	*s.getStallTime(c.class) = time.Time{}
	s.recordDeliveryLocked(int(min(sumPlainSizes(blobs), blob.MaxSize)), c.sendTime) // The window counts plain bytes.
	downloads := make([]*download, len(c.units))
	for index, requested := range c.units {
		downloads[index] = requested.download
	}
	// Nobody reads such a chunk soon.
	c.write.BypassesCache = c.request.partIndex != noPart && c.size > partSize && !c.request.priority.isUrgent() && !q.server.isWatched(downloads[0].key)
	endWrite := q.beginWriteLocked(downloads...)
	q.group.Go(func() {
		result := c.storeReply(body, blobs)
		transport.ReleaseMessage(message) // The store does not retain the records.
		endWrite()
		q.mutex.Lock()
		defer q.unlock()
		c.finishLocked(result)
	})
	return nil
}

// outcome is what a call has stored.
type outcome struct {
	err error
	// isWhole is set if the call has nothing more to fetch. Otherwise storedRefs tells which files of a batch arrived.
	isWhole     bool
	storedRefs  map[blob.Ref]bool
	storedBytes int
}

func (c *call) storeReply(body []byte, blobs []compression.Payload) (result outcome) {
	q, sent := c.source.downloader, c.request
	var blobCount int
	if sent.isForTree() && (sent.base.Size > 0 || !IsDelta(body)) {
		blobCount, result.err = q.blobs.storeBody(treeKey{sent.project, sent.root}, body, maxWholeTreeSize, c.write, sent.priority.isUrgent())
		if result.isWhole = true; errors.Is(result.err, errNoDelta) {
			return outcome{isWhole: true}
		}
	} else {
		write := c.write
		if write.Records, result.err = q.blobs.verifyBlobs(sent, blobs); result.err == nil {
			q.Content.GetTrees(sent.project).AssignFileOffsets(c.fileRoot, c.segment, write.Records)
			result.err = q.blobs.writeRecords(sent.project, write)
		}
		blobCount, result.isWhole, result.storedRefs = len(write.Records), len(write.Records) == len(sent.refs), map[blob.Ref]bool{}
		for index := 0; !result.isWhole && index < len(write.Records); index++ {
			result.storedRefs[write.Records[index].Ref] = true
		}
	}
	if errors.Is(result.err, errUnrequestedBytes) {
		c.source.link.Close(fmt.Errorf("request %d: %w", c.id, result.err))
		return outcome{isWhole: sent.isForTree()} // The same request could get the same body, so the next one is for nodes.
	}
	if result.err == nil {
		q.receivedBlobCount.Add(int64(blobCount))
		result.storedBytes = int(sumPlainSizes(blobs))
	}
	return result
}

func (c *call) finishLocked(result outcome) {
	c.state = callStoring
	c.releaseLocked()
	for _, requested := range c.units {
		d := requested.download
		if !slices.Contains(d.units, requested) {
			continue
		}
		isStored := result.isWhole || (len(c.units) > 1 && result.storedRefs[d.key.root.Ref])
		if result.storedBytes > 0 && (isStored || len(c.units) == 1) {
			d.recordProgressLocked(min(result.storedBytes, requested.size))
		}
		switch {
		case result.err != nil:
			d.failLocked(result.err)
		case isStored:
			c.completeUnitLocked(requested)
		default:
			c.recordRefusalLocked(requested)
		}
		d.refreshLocked()
	}
}

func (c *call) completeUnitLocked(completed *unit) {
	d := completed.download
	if len(c.blobs) < len(completed.blobs) { // Other calls have reserved the rest.
		completed.blobs = subtractRoots(completed.blobs, c.blobs)
		return
	}
	d.units = slices.DeleteFunc(d.units, func(other *unit) bool { return other == completed })
	d.usesLevels = d.usesLevels || completed.blobs == nil
	if completed.partIndex != noPart {
		d.remainingBytes -= int64(completed.size)
	}
	if len(d.units) == 0 {
		d.requestPlanLocked()
	} else { // The last part is announced by the offer of the complete tree.
		d.downloader.server.announce(d.key, offer{kind: offerParts, partIndexes: []int{completed.partIndex}}, c.source.link.IsLAN())
	}
}

func (c *call) recordRefusalLocked(refused *unit) {
	d := refused.download
	index := slices.IndexFunc(d.holders, func(h *holder) bool { return h.source == c.source })
	switch {
	case index >= 0 && d.holders[index].isPresumed:
		d.startWatchesLocked()
	case index >= 0 && d.holders[index].isWithholding(refused):
	case len(c.units) > 1 || c.wasPresumed:
		refused.moveCount++
	default:
		refused.refusers = append(refused.refusers, c.source)
	}
}

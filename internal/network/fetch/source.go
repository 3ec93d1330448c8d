package fetch

import (
	"container/list"
	"context"
	"fmt"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
)

const (
	// A source's window is what it delivers in a round trip plus windowDuration, within these bounds.
	windowDuration = 500 * time.Millisecond
	minWindowSize  = 256 << 10
	maxWindowSize  = 48 << 20
	// The window grows by one reply, but at most by what the source delivers in maxIdleRatio round trips.
	maxIdleRatio = 16
	// initialRate is the assumed speed of a new source in bytes per second.
	initialRate = 2 << 20
	// silenceTimeout is how long a source may deliver nothing while a request is open.
	silenceTimeout = 20 * time.Second
	// maxOpenCallCount bounds the open requests, and the watches, in each direction of a link.
	maxOpenCallCount = 1 << 15
	// maxOwnCallCount is the bound that this peer keeps. The remote's queues may also hold canceled requests.
	maxOwnCallCount = maxOpenCallCount / 2
)

// Source is the content protocol on one link, in both directions.
type Source struct {
	fetcher *Fetcher
	link    Link
	// uploadQueue serves uploads, deltaQueue encodes urgent deltas, and watchQueue computes offers.
	uploadQueue, deltaQueue, watchQueue *workqueue.Queue
	// readSemaphore and fastReplyCount are the state of serveLongReply.
	readSemaphore  chan struct{}
	fastReplyCount int
	// closed is closed after the link has delivered its last message.
	closed chan struct{}

	// The fields below are guarded by fetcher.mutex.
	isClosed bool
	lastID   uint64
	// calls holds our requests until their reply. Each gets exactly one, also after a cancel.
	calls map[uint64]*call
	// holders holds our watches by id.
	holders        map[uint64]*holder
	requestedBytes int
	// waiters holds those of holders that wait for room in the window. requestCount counts their turns.
	waiters      map[*holder]struct{}
	requestCount int
	// deliveredBytes and deliverySeconds are decaying sums whose ratio is the source's speed.
	deliveredBytes, deliverySeconds float64
	lastReplyTime                   time.Time
	lastReplySize                   int
	// lastContentTime is when the last reply with content, or stripe, arrived in either class.
	lastContentTime time.Time
	// remoteCalls holds the ids of the remote's unanswered requests, and remoteWatches its watches.
	remoteCalls   map[uint64]struct{}
	remoteWatches map[uint64]treeKey
	// uploads holds the remote's requests that are answered in the bulk class.
	uploads agingQueue[upload]
	// unsentWatches wait until a timer resets recentWatchCount.
	unsentWatches    []*holder
	recentWatchCount int
	// excessWatches lists the *holder that wait while sentWatchCount is maxOwnCallCount.
	excessWatches  list.List
	sentWatchCount int
	// stripeOffers holds what the remote has offered of the latest striped replies.
	stripeOffers []stripeMessage
}

type call struct {
	sendTime time.Time
	replies  chan reply
}

type reply struct {
	message []byte
	// body is message after its id. blobs alias it.
	body  []byte
	blobs []compression.Payload
}

func (r reply) getContentSize() int { return len(r.body) - blobHeaderSize*len(r.blobs) }

// NewSource returns the source for a new link. The caller closes it after the link.
func (f *Fetcher) NewSource(link Link) *Source {
	const initialWeight = 0.02
	return &Source{
		fetcher: f, link: link, uploadQueue: f.group.NewQueue(), deltaQueue: f.group.NewQueue(), watchQueue: f.group.NewQueue(),
		readSemaphore: make(chan struct{}, maxParallelReadCount), closed: make(chan struct{}),
		calls: map[uint64]*call{}, holders: map[uint64]*holder{}, waiters: map[*holder]struct{}{},
		deliveredBytes: initialRate * initialWeight, deliverySeconds: initialWeight,
		remoteCalls: map[uint64]struct{}{}, remoteWatches: map[uint64]treeKey{},
	}
}

// Close releases the state of the source.
func (s *Source) Close() {
	s.fetcher.mutex.Lock()
	defer s.fetcher.mutex.Unlock()
	s.isClosed = true
	close(s.closed)
	s.releaseExportsLocked()
	clear(s.remoteCalls)
	for _, holder := range s.holders {
		holder.removeLocked()
	}
	for watchID := range s.remoteWatches {
		s.removeRemoteWatchLocked(watchID)
	}
}

// HandleMessage processes a message whose first byte is at least MinMessageType. An error means
// that the remote violated the protocol.
func (s *Source) HandleMessage(message []byte) error {
	decoder := codec.NewDecoder(message)
	messageType, id := decoder.ReadUint8(), decoder.ReadUvarint()
	switch messageType {
	case typeRequestTree:
		return s.handleTreeRequest(id, decoder)
	case typeRequestBlobs:
		return s.handleBlobRequest(id, decoder)
	case typeReply:
		return s.handleReply(id, message, decoder.ReadFixed(decoder.Len()))
	case typeCancel:
		s.sendReply(id, transport.ClassControl, startMessage(typeReply, id, 0))
	case typeWatch:
		return s.handleWatch(id, decoder)
	case typeUnwatch:
		s.fetcher.mutex.Lock()
		defer s.fetcher.mutex.Unlock()
		s.removeRemoteWatchLocked(id)
	case typeOffer:
		return s.handleOffer(id, decoder)
	case typeExternalPart:
		return s.handleExternalPart(decoder)
	case typeHint:
		return s.handleHint(decoder)
	case typeOfferStripes, typeRequestStripes, typeStripe:
		return s.handleStripeMessage(messageType, id, decoder)
	default:
		decoder.Fail(fmt.Sprintf("unknown message type %#x", messageType))
	}
	return decoder.Finish()
}

// call sends a request and returns its reply, which is empty if the link closes or ctx ends first, or if
// maxOwnCallCount requests are open.
func (s *Source) call(ctx context.Context, encode func(id uint64) []byte) reply {
	pending := &call{sendTime: time.Now(), replies: make(chan reply, 1)}
	s.fetcher.mutex.Lock()
	if len(s.calls) >= maxOwnCallCount {
		s.fetcher.mutex.Unlock()
		return reply{}
	}
	s.lastID++
	id := s.lastID
	s.calls[id] = pending
	s.fetcher.mutex.Unlock()
	s.link.Send(transport.ClassControl, encode(id))
	for {
		select {
		case received := <-pending.replies:
			return received
		case <-ctx.Done():
			s.link.Send(transport.ClassControl, startMessage(typeCancel, id, 0))
			return reply{}
		case <-s.closed:
			if len(pending.replies) == 0 {
				return reply{}
			}
		case <-time.After(silenceTimeout):
			s.fetcher.mutex.Lock()
			isSilent := s.measureSilenceLocked() >= silenceTimeout
			if s.fetcher.mutex.Unlock(); isSilent {
				s.link.Close(fmt.Errorf("no content arrived for %v while a request was open", silenceTimeout))
			}
		}
	}
}

// measureSilenceLocked returns the time since content last arrived in either class, or since the link advanced
// through a backlog that may hold a request or its reply.
func (s *Source) measureSilenceLocked() time.Duration {
	return min(time.Since(s.link.LastReceived(transport.ClassBulk)), time.Since(s.link.LastBacklogProgress()), time.Since(s.lastContentTime))
}

func (s *Source) handleReply(id uint64, message, body []byte) error {
	blobs, err := readReplyBlobs(body)
	if err != nil {
		return err
	}
	received := reply{message: message, body: body, blobs: blobs}
	if !IsDelta(body) { // The blobs of a delta are counted when it is decoded.
		s.fetcher.receivedBlobCount.Add(int64(len(blobs)))
	}
	s.fetcher.receivedBytes.Add(int64(received.getContentSize()))
	s.fetcher.mutex.Lock()
	defer s.fetcher.mutex.Unlock()
	pending := s.calls[id]
	if pending == nil {
		return fmt.Errorf("reply to request %d, which is not open", id)
	}
	if delete(s.calls, id); len(body) > 0 {
		s.lastContentTime = time.Now()
	}
	// The window counts plain bytes, so the speed must too.
	s.recordDeliveryLocked(int(min(sumPlainSizes(blobs), blob.MaxSize)), pending.sendTime)
	pending.replies <- received
	return nil
}

// recordDeliveryLocked updates the speed estimate. Short replies measure latency, not speed.
func (s *Source) recordDeliveryLocked(byteCount int, sendTime time.Time) {
	const minSampleSize, decay = 64 << 10, 0.8
	if byteCount < minSampleSize {
		return
	}
	duration := min(time.Since(sendTime), time.Since(s.lastReplyTime))
	s.lastReplyTime, s.lastReplySize = time.Now(), byteCount
	s.deliveredBytes = s.deliveredBytes*decay + float64(byteCount)
	s.deliverySeconds = s.deliverySeconds*decay + max(duration, time.Microsecond).Seconds()
}

// getRateLocked returns the source's speed in bytes per second.
func (s *Source) getRateLocked() float64 { return s.deliveredBytes / s.deliverySeconds }

// getWindowLocked returns the requested bytes below which another request may be sent.
func (s *Source) getWindowLocked() int {
	rate, roundTrip := s.getRateLocked(), s.link.RoundTrip()
	// A request counts until its whole reply has arrived, so the source would idle for a round trip after each
	// chunk that exceeds the window. A slow source gets less than a chunk more, since it loses little by that.
	size := rate*(windowDuration+roundTrip).Seconds() + min(float64(s.lastReplySize), rate*maxIdleRatio*roundTrip.Seconds())
	return int(min(max(size, minWindowSize), maxWindowSize))
}

// sharesUplink reports whether the replies of both sources leave through the uplink of one relay.
func (s *Source) sharesUplink(other *Source) bool {
	relay, otherRelay := s.link.Relay(), other.link.Relay()
	return (relay != claim.DeviceID{} && relay == otherRelay) || relay == other.link.Remote() || otherRelay == s.link.Remote()
}

// estimateDurationLocked returns how long the source would take to deliver byteCount more bytes.
func (s *Source) estimateDurationLocked(byteCount int) time.Duration {
	return time.Duration(float64(s.requestedBytes+byteCount) / s.deliveredBytes * s.deliverySeconds * float64(time.Second))
}

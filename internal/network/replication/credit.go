package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Requested claims have flow control for each project, so that a device never stops reading a link because one project
// is catching up. Both sides count a reply by estimateMemory. The requester returns that credit while it has room.
const (
	// creditUnit is the least credit that is returned, and what each project may always have outstanding.
	creditUnit = 128 << 10
	// sharedCredit is what the projects of a link may together have outstanding beyond that.
	sharedCredit = 1 << 20
	// throttledInboundBytes is the memory of received claims above which the projects that hold it return no credit.
	throttledInboundBytes = 4 << 20
)

var errSessionClosed = errors.New("the link is closed")

// replyStream sends the requested claims of one project on one link.
type replyStream struct {
	queue *workqueue.Queue
	// outstandingBytes is the credit that the remote has not returned.
	outstandingBytes int
}

func (s *session) getReplyStreamLocked(id claim.ProjectID) *replyStream {
	if s.replyStreams[id] == nil {
		s.replyStreams[id] = &replyStream{queue: s.engine.group.NewQueue()}
	}
	return s.replyStreams[id]
}

// takeCredit waits until stream may send another reply, and counts byteCount against it.
func (s *session) takeCredit(stream *replyStream, byteCount int) error {
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	for !s.isClosed && stream.outstandingBytes >= creditUnit && s.usedSharedCredit >= sharedCredit {
		s.creditReturned.Wait()
	}
	if s.isClosed {
		return errSessionClosed
	}
	s.addOutstandingLocked(stream, byteCount)
	return nil
}

func (s *session) addOutstandingLocked(stream *replyStream, byteCount int) {
	s.usedSharedCredit -= max(stream.outstandingBytes-creditUnit, 0)
	stream.outstandingBytes += byteCount
	s.usedSharedCredit += max(stream.outstandingBytes-creditUnit, 0)
}

func (s *session) handleCredit(decoder *codec.Decoder) error {
	id, byteCount := claim.ProjectID(decoder.ReadRef()), decoder.ReadUvarint()
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	stream := s.replyStreams[id]
	if stream == nil || byteCount > uint64(stream.outstandingBytes) {
		return fmt.Errorf("the remote returned %d bytes of credit for project %s, which is more than it has taken", byteCount, id)
	}
	s.addOutstandingLocked(stream, -int(byteCount))
	s.creditReturned.Broadcast()
	return nil
}

// recordReply counts a reply that the remote has sent, once its new claims count as inbound. An empty one
// says that a long one is being sent.
func (s *session) recordReply(id claim.ProjectID, byteCount int) {
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	if byteCount == 0 && s.requestedCount > 0 {
		s.progressTime = time.Now()
	}
	subscribed := s.engine.projects[id]
	s.owedCredit[id] += byteCount
	switch {
	case subscribed != nil && s.owedCredit[id] < creditUnit:
	case subscribed != nil && !s.engine.hasInboundRoomLocked(subscribed):
		subscribed.throttledSessions[s] = true
	default:
		s.returnCreditLocked(id)
	}
}

func (s *session) returnCreditLocked(id claim.ProjectID) {
	if byteCount := s.owedCredit[id]; byteCount > 0 {
		s.sendMessage(binary.AppendUvarint(append([]byte{typeCredit}, id[:]...), uint64(byteCount)))
	}
	delete(s.owedCredit, id)
}

// hasInboundRoomLocked is false only for a project with claims in memory, whose release calls resumeRepliesLocked.
func (e *Engine) hasInboundRoomLocked(subscribed *project) bool {
	return e.inboundBytes <= throttledInboundBytes || subscribed.inboundBytes <= creditUnit
}

func (e *Engine) resumeRepliesLocked(subscribed *project) {
	if !e.hasInboundRoomLocked(subscribed) {
		return
	}
	for throttled := range subscribed.throttledSessions {
		throttled.returnCreditLocked(subscribed.id)
		throttled.progressTime = time.Now()
	}
	clear(subscribed.throttledSessions)
}

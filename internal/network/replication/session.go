package replication

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	// maxProjectsPerLink bounds the selections, the exchanges and the queued tasks of one remote.
	maxProjectsPerLink = 1 << 16
	// maxQueuedTaskBytes bounds the messages of one remote that wait for their task.
	maxQueuedTaskBytes = 32 << 20
)

// session is the protocol state of one link.
type session struct {
	engine   *Engine
	link     Link
	content  *fetch.Session
	openTime time.Time
	// queue runs the tasks that read the disk or wait for the link, in the order of their messages.
	queue *workqueue.Queue

	isClosed         bool
	queuedTaskBytes  int
	localSelections  map[claim.ProjectID]selection
	remoteSelections map[claim.ProjectID]selection
	// contentProjects has the projects in which the remote is a neighbor of the fetcher.
	contentProjects   map[claim.ProjectID]*project
	channels          map[claim.ProjectID]*channel
	exchanges         map[exchangeID]*exchange
	lastExchangeIndex uint64
	// requestedCount is the number of claims that the remote has been asked for and not sent.
	requestedCount int
	// isBlocked is set while the link is not read because received claims fill their memory.
	isBlocked bool
	// progressTime is when the remote last sent a requested claim or a step of an exchange.
	progressTime time.Time

	replyStreams     map[claim.ProjectID]*replyStream
	usedSharedCredit int
	creditReturned   *sync.Cond
	// owedCredit is what the remote has sent in replies and not got back as credit.
	owedCredit map[claim.ProjectID]int
}

// AttachLink starts the protocol on a new link.
func (e *Engine) AttachLink(link Link) transport.Session {
	opened := &session{
		engine: e, link: link, content: e.fetcher.NewSession(link), openTime: time.Now(), queue: e.group.NewQueue(),
		localSelections: map[claim.ProjectID]selection{}, remoteSelections: map[claim.ProjectID]selection{},
		contentProjects: map[claim.ProjectID]*project{},
		channels:        map[claim.ProjectID]*channel{}, exchanges: map[exchangeID]*exchange{},
		replyStreams: map[claim.ProjectID]*replyStream{}, owedCredit: map[claim.ProjectID]int{}, creditReturned: sync.NewCond(&e.mutex),
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.sessions[link.Remote()] = append(e.sessions[link.Remote()], opened)
	opened.startAccessLocked()
	e.topology.markConnected(link.Remote())
	return opened
}

func (e *Engine) iterateSessionsLocked(yield func(*session) bool) {
	for _, sessions := range e.sessions {
		for _, session := range sessions {
			if !yield(session) {
				return
			}
		}
	}
}

// Close implements transport.Session.
func (s *session) Close() {
	e, remote := s.engine, s.link.Remote()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s.isClosed = true
	s.creditReturned.Broadcast()
	for _, channel := range s.channels {
		channel.closeLocked()
	}
	for id := range s.contentProjects {
		s.stopContentLocked(id)
	}
	for _, exchange := range s.exchanges {
		exchange.endLocked(false)
	}
	s.content.Close()
	e.silence.forgetSessionLocked(s)
	e.sessions[remote] = slices.DeleteFunc(e.sessions[remote], func(other *session) bool { return other == s })
	if len(e.sessions[remote]) == 0 {
		delete(e.sessions, remote)
		e.setRemoteAccessLocked(remote, remoteAccess{})
		e.topology.markDisconnected(remote, len(s.localSelections) > 0 || time.Since(s.openTime) < time.Second)
	}
}

// HandleMessages implements transport.Session.
func (s *session) HandleMessages(class transport.Class, messages [][]byte) error {
	for _, message := range messages {
		if err := s.handleMessage(class, message); err != nil {
			s.engine.options.Logger.Warn("closing a link after a bad message", "device", s.link.Remote(), "error", err)
			return err
		}
	}
	return nil
}

func (s *session) handleMessage(class transport.Class, message []byte) error {
	if err := s.link.CheckControlBacklog(); err != nil {
		return err
	}
	if len(message) > 0 && message[0] >= minFeatureType {
		return nil
	}
	// Bulk bytes count as progress of the open content requests.
	if class == transport.ClassBulk && !fetch.IsReply(message) {
		return errors.New("a bulk message is not a content reply")
	}
	if len(message) > 0 && message[0] >= fetch.MinMessageType {
		return s.content.HandleMessage(message)
	}
	decoder := codec.NewDecoder(message)
	switch messageType := decoder.ReadUint8(); messageType {
	case typeSelect:
		return s.handleSelect(decoder)
	case typeClaims:
		return s.handleClaims(decoder)
	case typeAnnounce:
		return s.handleAnnounce(decoder)
	case typeRequestClaims:
		return s.handleClaimRequest(decoder)
	case typeExchangeStart:
		return s.handleExchangeStart(decoder)
	case typeExchangeStep, typeExchangeRefuse, typeContentRefs:
		return s.handleExchangeMessage(messageType, decoder)
	case typeDigest:
		return s.handleDigest(decoder)
	case typeDecline:
		return s.handleDecline(decoder)
	case typeStoreFailure:
		return s.handleStoreFailure(decoder)
	case typeAccess:
		return s.handleAccess(decoder)
	case typeCredit:
		return s.handleCredit(decoder)
	default:
		return fmt.Errorf("unknown message type %#x", messageType)
	}
}

// measureSilenceLocked returns the time since progressTime, or since the link advanced through a backlog that may hold
// a request or its answer.
func (s *session) measureSilenceLocked() time.Duration {
	return min(time.Since(s.progressTime), time.Since(s.link.LastBacklogProgress()))
}

func (s *session) sendMessage(message []byte) { s.link.Send(transport.ClassControl, message) }

// submitTaskLocked queues task, which retains retainedBytes of a message. The task runs once the link
// has room for its output, and its error closes the link. The catalog's tasks go first.
func (s *session) submitTaskLocked(project *project, retainedBytes int, task func() error) {
	priority := 1
	if project == s.engine.catalog {
		priority = 0
	}
	s.submitToQueueLocked(s.queue, priority, retainedBytes, task)
}

func (s *session) submitToQueueLocked(queue *workqueue.Queue, priority, retainedBytes int, task func() error) {
	s.queuedTaskBytes += retainedBytes
	taskCount := queue.Submit(priority, func() {
		err := s.waitForCapacity()
		if err == nil {
			err = task()
		}
		if err != nil {
			s.link.Close(err)
		}
		s.engine.mutex.Lock()
		defer s.engine.mutex.Unlock()
		s.queuedTaskBytes -= retainedBytes
	})
	if taskCount > 2*maxProjectsPerLink || s.queuedTaskBytes > maxQueuedTaskBytes {
		s.link.Close(fmt.Errorf("the remote has %d unanswered requests of %d bytes", taskCount, s.queuedTaskBytes))
	}
}

func (s *session) waitForCapacity() error {
	return s.link.WaitForCapacity(s.engine.group.Context(), transport.ClassControl)
}

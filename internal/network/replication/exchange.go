package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
)

const (
	// exchangeRetryDelay is the pause before an exchange that repairs a failure.
	exchangeRetryDelay = time.Second
	// exchangeTimeout is how long a remote may make no progress during an exchange.
	exchangeTimeout = time.Minute
	// A step waits up to maxStepDelay for the claims of earlier steps.
	maxStepDelay     = 5 * time.Second
	stepPollInterval = 20 * time.Millisecond
)

// exchange is one reconciliation of a project's claim set or content set on a link.
//
// Each side announces the keys that only it has. An exchange of claims is clean once the reconciler
// is done and every announced claim is durable here. This side then has every claim that the remote
// had verified when the exchange began there, and pushes deliver the later ones.
type exchange struct {
	session *session
	project *project
	id      exchangeID
	// channel is nil for an exchange of content sets.
	channel   *channel
	startTime time.Time
	// wasReady is whether this side was ready when the exchange began.
	wasReady bool
	// wait is the project's wait when the exchange began, or nil.
	wait  *catchup.Wait
	timer *time.Timer
	// ended is closed when the exchange has ended. Its fields are then final.
	ended chan struct{}
	// reconciler is used only by the session's tasks.
	reconciler *reconcile.Exchange

	wasRemoteReady, isDone, hasMissedClaims, isClean bool
	isStepDelayed                                    bool
	// hasFailedClaims is set if a claim was missed for a cause that an immediate retry would meet again.
	hasFailedClaims bool
	awaitedCount    int
	difference      ContentDifference
}

// requestExchangeLocked starts an exchange of claims after delay, unless one begins meanwhile.
func (c *channel) requestExchangeLocked(delay time.Duration) {
	wasNeeded, e := c.isExchangeNeeded, c.session.engine
	c.isExchangeNeeded = true
	if delay == 0 {
		c.startNeededExchangeLocked()
	} else if !wasNeeded {
		e.group.RunAfter(delay, func() {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			c.startNeededExchangeLocked()
		})
	}
}

func (c *channel) startNeededExchangeLocked() {
	if c.isExchangeNeeded && !c.isClosed && len(c.exchanges) == 0 && !c.project.storeFailure.discardsClaims() {
		c.session.startExchangeLocked(c.project, c, reconcile.Options{})
	}
}

// addExchangeLocked registers an exchange. The verified claims that are not yet in the claim set
// may have been pushed before the channel opened, so it announces them.
func (s *session) addExchangeLocked(id exchangeID, subscribed *project, channel *channel) *exchange {
	x := &exchange{
		session: s, project: subscribed, id: id, channel: channel,
		startTime: time.Now(), wasReady: subscribed.isReadyForOthers(), wait: subscribed.wait, ended: make(chan struct{}),
	}
	x.timer = s.engine.group.RunAfter(exchangeTimeout, x.checkProgress)
	s.exchanges[id] = x
	if channel != nil {
		channel.isOwnExchangeNeeded = channel.isOwnExchangeNeeded && !id.isInitiator()
		channel.exchanges, channel.isExchangeNeeded = append(channel.exchanges, x), channel.isOwnExchangeNeeded
		var unstored []*inboundClaim
		for _, entry := range subscribed.inbound {
			if entry.isVerified {
				unstored = append(unstored, entry)
			}
		}
		channel.announceEntries(unstored)
	}
	return x
}

func (s *session) startExchangeLocked(subscribed *project, channel *channel, options reconcile.Options) *exchange {
	s.lastExchangeIndex++
	x := s.addExchangeLocked(exchangeID(s.lastExchangeIndex<<1|1), subscribed, channel)
	s.submitTaskLocked(subscribed, 0, func() error {
		set, err := x.openSet()
		if err != nil {
			return err
		}
		var payload []byte
		if x.reconciler, payload, err = reconcile.StartExchange(set, options); err != nil {
			return err
		}
		message := append(x.id.startMessage(typeExchangeStart), subscribed.id[:]...)
		x.sendMessage(append(codec.AppendBool(codec.AppendBool(message, channel == nil), x.wasReady), payload...))
		return nil
	})
	return x
}

func (x *exchange) openSet() (*reconcile.Set, error) {
	if x.channel == nil {
		return x.session.engine.options.Sets.GetContentSet(x.project.id), nil
	}
	return x.session.engine.openClaimSet(x.project)
}

func (x *exchange) isOpenLocked() bool { return x.session.exchanges[x.id] == x }

// sendMessage sends nothing once the exchange has ended. A start that followed its own refusal would
// leave the remote waiting for the next step.
func (x *exchange) sendMessage(message []byte) {
	x.session.engine.mutex.Lock()
	defer x.session.engine.mutex.Unlock()
	if x.isOpenLocked() {
		x.session.sendMessage(message)
		x.countBytesLocked(len(message))
	}
}

func (x *exchange) countBytesLocked(byteCount int) {
	x.session.engine.reconcileBytes.Add(int64(byteCount))
	x.difference.ByteCount += int64(byteCount)
}

func (s *session) handleExchangeStart(decoder *codec.Decoder) error {
	messageSize := 1 + decoder.Len()
	id, projectID, isContent := readExchangeID(decoder), claim.ProjectID(decoder.ReadRef()), decoder.ReadBool()
	if err := decoder.Err(); err != nil {
		return err
	}
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	if id.isInitiator() || s.exchanges[id] != nil || len(s.exchanges) >= 64+4*len(s.engine.projects) {
		return fmt.Errorf("exchange id %d is invalid, or %d exchanges are too many", id, len(s.exchanges))
	}
	subscribed, channel := s.findSharedProjectLocked(projectID), s.channels[projectID]
	if subscribed == nil || subscribed.isSuspended || (channel == nil && !isContent) {
		s.submitTaskLocked(nil, messageSize, func() error {
			s.sendMessage(id.startMessage(typeExchangeRefuse))
			return nil
		})
		return nil
	}
	if isContent {
		channel = nil
	}
	x := s.addExchangeLocked(id, subscribed, channel)
	x.countBytesLocked(messageSize)
	return x.queueStepLocked(decoder)
}

func (s *session) handleExchangeMessage(messageType byte, decoder *codec.Decoder) error {
	messageSize := 1 + decoder.Len()
	id := readExchangeID(decoder)
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	x := s.exchanges[id]
	if x == nil {
		return decoder.Err() // The message crossed our refusal.
	}
	x.countBytesLocked(messageSize)
	switch messageType {
	case typeExchangeStep:
		return x.queueStepLocked(decoder)
	case typeContentRefs:
		return x.handleContentRefsLocked(decoder)
	}
	x.endLocked(false)
	return decoder.Finish()
}

func (x *exchange) queueStepLocked(decoder *codec.Decoder) error {
	wasRemoteReady, payload := decoder.ReadBool(), decoder.ReadFixed(min(decoder.Len(), reconcile.MaxMessageSize))
	if err := decoder.Finish(); err != nil {
		return err
	}
	x.wasRemoteReady, x.session.progressTime = wasRemoteReady, time.Now()
	if x.isStepDelayed {
		return fmt.Errorf("exchange %d got a second step before the first was answered", x.id)
	}
	x.submitStepLocked(payload, time.Now().Add(maxStepDelay))
	return nil
}

// submitStepLocked delays a step, until deadline at most, while many claims of the exchange are
// awaited. Announcements beyond maxRequestedCount would be dropped and repeated by another exchange,
// which makes a large catch-up quadratic.
func (x *exchange) submitStepLocked(payload []byte, deadline time.Time) {
	s := x.session
	if x.isStepDelayed = x.awaitedCount > maxRequestedCount/2 && time.Now().Before(deadline); !x.isStepDelayed {
		s.submitTaskLocked(x.project, len(payload), func() error { return x.runStep(payload) })
		return
	}
	s.engine.group.RunAfter(stepPollInterval, func() {
		s.engine.mutex.Lock()
		defer s.engine.mutex.Unlock()
		if x.isOpenLocked() {
			x.submitStepLocked(payload, deadline)
		}
	})
}

func (x *exchange) runStep(payload []byte) error {
	if x.reconciler == nil {
		set, err := x.openSet()
		if err != nil {
			return err
		}
		x.reconciler = reconcile.AcceptExchange(set, reconcile.Options{})
	}
	result, err := x.reconciler.Step(payload)
	if err != nil {
		return fmt.Errorf("reconcile project %s: %w", x.project.id, err)
	}
	for keys := range slices.Chunk(result.LocalOnly, maxListLength) {
		message := startList(typeAnnounce, x.project.id, 0)
		if x.channel == nil {
			message = x.id.startMessage(typeContentRefs)
		}
		x.sendMessage(append(message, slices.Concat(keys...)...))
	}
	if result.Reply != nil {
		x.sendMessage(append(codec.AppendBool(x.id.startMessage(typeExchangeStep), x.wasReady), result.Reply...))
	}
	x.session.engine.mutex.Lock()
	defer x.session.engine.mutex.Unlock()
	x.difference.LocalOnlyCount += int64(len(result.LocalOnly))
	x.isDone, x.session.progressTime = result.IsDone, time.Now()
	x.endIfSettledLocked()
	return nil
}

func (x *exchange) settleClaimLocked(isStored bool) {
	x.awaitedCount--
	if !isStored {
		x.hasMissedClaims, x.hasFailedClaims = true, true
	}
	x.endIfSettledLocked()
}

func (x *exchange) endIfSettledLocked() {
	if x.isDone && x.awaitedCount == 0 {
		x.endLocked(!x.hasMissedClaims)
	}
}

func (x *exchange) endLocked(isClean bool) {
	if !x.isOpenLocked() {
		return
	}
	delete(x.session.exchanges, x.id)
	x.timer.Stop()
	x.isClean = isClean
	close(x.ended)
	x.session.engine.options.Logger.Debug("exchange ended",
		"device", x.session.link.Remote(), "project", x.project.id, "is_clean", isClean, "duration", time.Since(x.startTime))
	if channel := x.channel; channel != nil {
		channel.exchanges = slices.DeleteFunc(channel.exchanges, func(other *exchange) bool { return other == x })
		if isClean {
			channel.cleanExchangeTime, channel.wasRemoteReady = x.startTime, x.wasRemoteReady
			if x.id.isInitiator() {
				channel.ownExchangeTime = x.startTime
			}
			x.session.engine.recordCleanExchangeLocked(x)
			channel.findContentHoldersLocked()
		}
		if x.hasFailedClaims {
			channel.isExchangeNeeded = false
			channel.requestExchangeLocked(x.project.getExchangeRetryDelay())
		} else {
			channel.startNeededExchangeLocked()
		}
	}
}

func (x *exchange) checkProgress() {
	x.session.engine.mutex.Lock()
	defer x.session.engine.mutex.Unlock()
	if !x.isOpenLocked() {
		return
	}
	if remaining := exchangeTimeout - x.session.measureSilenceLocked(); remaining > 0 {
		x.timer.Reset(remaining)
	} else {
		// A device whose disk hangs accepts the next link too, and would cut the rings again.
		x.session.engine.topology.bypassNeighbor(x.project.id, x.session.link.Remote())
		x.session.link.Close(fmt.Errorf("reconciliation of project %s made no progress for %v", x.project.id, exchangeTimeout))
	}
}

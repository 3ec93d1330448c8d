package push

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// The two ends of a new edge offer each other their recent bodies. So the edits that a failed forwarder has swallowed
// still cross the tree once, in both directions, and the devices below need not each pull them.
const (
	// A complete body is offered for retainDuration, within these bounds for all projects.
	retainDuration   = 5 * time.Second
	maxRetainedBytes = 8 << 20
	maxRetainedCount = 256
)

// retainBodyLocked offers a complete body to the edges that have joined the tree since its push started.
func (p *Pusher) retainBodyLocked(complete *push, body []byte) {
	complete.retainedBody = body
	p.retained, p.retainedBytes = append(p.retained, complete), p.retainedBytes+len(body)
	p.trimRetainedLocked()
	for _, target := range p.listTargetsLocked(complete.tree, len(body)) {
		p.offerBodyLocked(complete, target)
	}
}

func (p *Pusher) trimRetainedLocked() {
	for len(p.retained) > 0 {
		oldest := p.retained[0]
		if len(p.retained) <= maxRetainedCount && p.retainedBytes <= maxRetainedBytes && time.Since(oldest.blockTime) < retainDuration {
			return
		}
		p.retainedBytes -= len(oldest.retainedBody)
		oldest.retainedBody, p.retained[0], p.retained = nil, nil, p.retained[1:]
	}
}

func (p *Pusher) offerRecentBodiesLocked(project claim.ProjectID, target *Edge) {
	p.trimRetainedLocked()
	for _, recent := range p.retained {
		if recent.key.Project == project {
			p.offerBodyLocked(recent, target)
		}
	}
}

func (p *Pusher) offerBodyLocked(offered *push, target *Edge) {
	if !slices.Contains(offered.informed, target) && p.hasAccess(target, offered.key.Project) {
		offered.informed, offered.offeredTo = append(offered.informed, target), append(offered.offeredTo, target)
		p.sendNoticeLocked(target, notice{key: offered.key, kind: noticeOffer, value: offered.bodySize})
	}
}

func (p *Pusher) sendNoticeLocked(target *Edge, sent notice) {
	p.sendControlLocked(target, sent.key.Project, sent.encode())
}

func (p *Pusher) handleNotice(sender *Edge, received notice) {
	if !p.hasAccess(sender, received.key.Project) || (received.kind == noticeOffer && p.options.HasContent(received.key)) {
		return
	}
	if p.applyNotice(sender, received) {
		p.options.OnChange(received.key)
	}
}

// applyNotice reports whether a push has started or ended.
func (p *Pusher) applyNotice(sender *Edge, received notice) (isChanged bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.pushes[received.key]
	switch {
	case received.kind == noticeOffer:
		return p.acceptOfferLocked(sender, received.key, received.value)
	case current == nil:
	case received.kind == noticeRequest:
		p.serveRequestLocked(current, sender, received.value)
	case received.kind == noticeDecline:
		current.removeTargetLocked(sender)
		return p.pruneLocked(current)
	case received.kind == noticeAbort && current.sender == sender && current.isArriving():
		p.abortLocked(current)
		return true
	}
	return false
}

// acceptOfferLocked requests a body that is unknown, or the rest of one that is still arriving on another edge.
func (p *Pusher) acceptOfferLocked(sender *Edge, key Key, bodySize int) (isStarted bool) {
	current := p.pushes[key]
	switch {
	case current == nil: // The core may have the body already, so it takes no shortcuts.
		current = p.startRemotePushLocked(sender, block{key: key, bodySize: bodySize, coverage: coverage{abbreviateID(p.options.Self)}})
		if isStarted = current != nil; !isStarted {
			return false
		}
	case current.canMove(bodySize) && current.sender != sender:
		p.moveLocked(current, sender)
	default:
		return false
	}
	p.sendNoticeLocked(sender, notice{key: key, kind: noticeRequest, value: slices.Index(current.hasBlock, false)})
	return isStarted
}

func (p *push) canMove(bodySize int) bool { return p.isArriving() && p.bodySize == bodySize }

// moveLocked takes the rest of a push from sender.
func (p *Pusher) moveLocked(current *push, sender *Edge) {
	p.sendNoticeLocked(current.sender, notice{key: current.key, kind: noticeDecline})
	current.removeTargetLocked(sender)
	current.informed = []*Edge{sender} // The covered devices have probably lost the same sender.
	for _, next := range current.targets {
		current.addInformedLocked(next.edge)
	}
	current.sender, current.blockTime = sender, time.Now()
}

// serveRequestLocked answers each offer once. Without an answer, the requester pulls the tree after blockTimeout.
func (p *Pusher) serveRequestLocked(offered *push, requester *Edge, firstIndex int) {
	position := slices.Index(offered.offeredTo, requester)
	if position < 0 || offered.retainedBody == nil || !requester.hasRoom(offered.bodySize) {
		return
	}
	offered.offeredTo = slices.Delete(offered.offeredTo, position, position+1)
	p.sendBodyLocked(offered, offered.retainedBody, firstIndex, []*target{offered.addTargetLocked(requester)})
}

// Decline says that this device does not need a push of key, which may not have started yet. The device still forwards
// it until all its targets have declined it too, and then stops its sender.
func (p *Pusher) Decline(key Key) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.pushes[key]
	if current == nil {
		t := p.trees[key.Project]
		if t == nil || len(p.pushes) >= maxPushCount/2 {
			return
		}
		current = p.addPushLocked(t, key)
	}
	if !current.isUnneeded {
		current.isUnneeded = true
		p.pruneLocked(current)
		p.abortOnStallLocked(current)
	}
}

// abortOnStallLocked ends a push whose content this device has got in another way, once its blocks pause. The targets
// would wait for up to maxBlockTimeout, since they cannot tell that pause from a queue.
func (p *Pusher) abortOnStallLocked(current *push) {
	if !current.isArriving() {
		return
	}
	if remaining := blockTimeout - time.Since(current.blockTime); remaining > 0 {
		p.group.RunAfter(remaining, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.abortOnStallLocked(current)
		})
		return
	}
	p.sendNoticeLocked(current.sender, notice{key: current.key, kind: noticeDecline})
	p.abortLocked(current)
}

func (p *Pusher) abortLocked(current *push) {
	for len(current.targets) > 0 {
		edge := current.targets[0].edge
		current.removeTargetLocked(edge)
		p.sendNoticeLocked(edge, notice{key: current.key, kind: noticeAbort})
	}
	p.releaseBodyLocked(current)
}

// DeclineIfDelayed is Decline for a push that is older than lateDelay and lacks most of its body. It reports whether
// the push has ended.
func (p *Pusher) DeclineIfDelayed(key Key) (isEnded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.pushes[key]
	if current == nil || time.Since(current.startTime) < lateDelay || 2*current.missingBytes <= current.bodySize {
		return false
	}
	current.isUnneeded = true
	return p.pruneLocked(current)
}

// pruneLocked ends an arriving push that neither this device nor a target needs, and reports whether it did.
func (p *Pusher) pruneLocked(current *push) (isEnded bool) {
	if !current.isUnneeded || !current.isArriving() || len(current.targets) > 0 {
		return false
	}
	p.sendNoticeLocked(current.sender, notice{key: current.key, kind: noticeDecline})
	p.releaseBodyLocked(current)
	return true
}

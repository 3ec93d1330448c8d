package push

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	// A download waits for a push to be announced for pushDelay and the longest round trip to a neighbor, up to
	// maxPushDelay. It asks a sender of the claim that no uplink separates from this device already after nearbyPushDelay,
	// or after gapDelay if the tree may not reach this device.
	pushDelay, maxPushDelay   = 150 * time.Millisecond, 400 * time.Millisecond
	nearbyPushDelay, gapDelay = 50 * time.Millisecond, time.Millisecond
	// Behind a full downlink it waits for congestedPushDelay and two present round trips, up to maxCongestedPushDelay.
	// The announcement is probably late, and a pull would fill the downlink further, from yet another sender.
	congestedPushDelay, maxCongestedPushDelay = 800 * time.Millisecond, 3 * time.Second
	// A parent on the LAN has lanRepairTimeout to repair a failed push for its household.
	lanRepairTimeout = 1500 * time.Millisecond
	// A download waits for each block for blockTimeout, or up to maxBlockTimeout while the sender delivers other edits.
	// The author's uplink or this device's downlink is the usual cause of such a pause, and pulling would add to it.
	blockTimeout, maxBlockTimeout = time.Second, 10 * time.Second
	// A follower subscribes to the tree while it has fetched each of the last minFetchedEditCount edits.
	minFetchedEditCount = 2
)

// Wait says how the download of an edit waits for a push that has not been announced. The zero value does not.
type Wait struct {
	// The download asks nobody for Delay, and then only Nearby, unless that is zero, until Timeout.
	Delay, Timeout time.Duration
	Nearby         claim.DeviceID
}

// RecordRemoteEdit follows the arrival, from sender, of the claim of an edit whose content this device fetches.
func (p *Pusher) RecordRemoteEdit(project claim.ProjectID, sender Link) Wait {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.getTreeLocked(project)
	wasReceiving := t.isReceivingLocked()
	if t.fetchedEditCount++; t.fetchedEditCount == minFetchedEditCount && !t.isKeeper {
		p.selectParentLocked(t)
	}
	if !t.isKeeper && t.fetchedEditCount < minFetchedEditCount {
		return Wait{}
	}
	p.recordEditLocked(t)
	mayHaveGap := time.Now().Before(t.builtTime) || len(p.listTargetsLocked(t, 0)) == 0
	switch {
	case !wasReceiving || (mayHaveGap && sender.IsSlow()):
		return Wait{}
	case mayHaveGap:
		return Wait{Delay: gapDelay, Timeout: pushDelay, Nearby: sender.Remote()}
	}
	if t.parent != nil && t.parent.link.IsLAN() { // It repairs a failed push for the household.
		wait := Wait{Delay: pushDelay, Timeout: lanRepairTimeout, Nearby: t.parent.link.Remote()}
		if t.isDownlinkFullLocked() {
			wait.Timeout += maxCongestedPushDelay
		}
		return wait
	}
	timeout := pushDelay
	for _, other := range t.edges {
		timeout = max(timeout, min(pushDelay+other.link.MinRoundTrip(), maxPushDelay))
	}
	if t.parent != nil && t.parent.link.IsDownlinkFull() {
		timeout = min(congestedPushDelay+2*t.parent.link.RoundTrip(), maxCongestedPushDelay)
	}
	if t.parent != nil && t.parent.isCongested() {
		timeout = congestedSilenceTimeout
	}
	if sender.IsSlow() {
		return Wait{Delay: timeout, Timeout: timeout}
	}
	return Wait{Delay: nearbyPushDelay, Timeout: timeout, Nearby: sender.Remote()}
}

func (t *pushTree) isDownlinkFullLocked() bool {
	for _, edge := range t.edges {
		if edge.link.IsSlow() {
			return edge.link.IsDownlinkFull()
		}
	}
	return false
}

// GetStoringParent returns the parent if that answers and stores the edits of project, or else the zero id.
func (p *Pusher) GetStoringParent(project claim.ProjectID) (none claim.DeviceID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.trees[project]
	if t == nil || t.parent == nil || t.parent.isSilent() {
		return none
	}
	parent := t.parent.link.Remote()
	if slices.ContainsFunc(t.candidates, func(next candidate) bool { return next.device == parent && next.home.isForwarderOnly }) {
		return none
	}
	return parent
}

// RecordSkippedEdit follows the arrival of the claim of an edit whose content this follower does not fetch.
func (p *Pusher) RecordSkippedEdit(key Key) {
	p.mutex.Lock()
	t := p.trees[key.Project]
	wasLeaf := t != nil && !t.isKeeper && t.isSubscribed
	if t != nil {
		t.fetchedEditCount = 0
	}
	if wasLeaf {
		p.selectParentLocked(t)
	}
	p.mutex.Unlock()
	if wasLeaf {
		p.Decline(key)
	}
}

// GetProgress reports whether TakeBody would succeed, or else how long to wait for the next block of a tree.
func (p *Pusher) GetProgress(key Key) (isComplete bool, timeout time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.pushes[key]
	if current == nil || !current.isArriving() {
		return current != nil && current.body != nil, 0
	}
	return false, current.getTimeout()
}

// getTimeout returns how long to wait for the next block before another call. On a very slow link, one block takes many seconds.
func (p *push) getTimeout() time.Duration {
	if !p.isArriving() || p.sender.isSilent() {
		return 0
	}
	link := p.sender.link
	// A sender on the LAN aborts the push if it gets the content in another way.
	if p.sender.isCongested() || (link.IsLAN() && p.tree.isDownlinkFullLocked()) {
		return min(congestedBlockTimeout-time.Since(p.blockTime), heartbeatTimeout/2)
	}
	timeout := blockTimeout - min(time.Since(p.blockTime), time.Since(link.LastReceived(transport.ClassEdit)))
	if timeout <= 0 && link.IsDownlinkFull() {
		timeout += maxCongestedPushDelay - blockTimeout
	}
	if link.IsThrottled() {
		timeout = max(timeout, blockTimeout)
	}
	if p.sender.blockTime.After(p.blockTime) {
		timeout = min(timeout, maxBlockTimeout-time.Since(p.blockTime))
	}
	return min(timeout, heartbeatTimeout/2)
}

// GetBlockTime returns when a block of a tree last arrived, or the zero time.
func (p *Pusher) GetBlockTime(key Key) (blockTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.pushes[key]; current != nil && current.isStarted() {
		return current.blockTime
	}
	return blockTime
}

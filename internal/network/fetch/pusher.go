package fetch

import (
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	// maxPushMemory bounds the bodies that are arriving or wait for their claim, and maxPushCount the remembered pushes.
	maxPushMemory = 32 << 20
	maxPushCount  = 1 << 14
	// pushLife is how long a push is remembered after its last block.
	pushLife = 15 * time.Second
	// An edge that is behind by maxEdgeBacklog bytes is skipped, or by twice that for a small body. The devices behind
	// it then pull, which leaves out the versions that have been replaced.
	maxEdgeBacklog = maxBodySize + 1<<20
	// A download waits for a push to be announced for pushDelay and the longest round trip to a neighbor, up to
	// maxPushDelay. After nearbyPushDelay it already asks a sender of the claim that no uplink separates from this device.
	pushDelay, maxPushDelay = 150 * time.Millisecond, 400 * time.Millisecond
	nearbyPushDelay         = 5 * time.Millisecond
	// It then waits for each block for blockTimeout, or up to maxBlockTimeout while the sender delivers other edits.
	// The author's uplink or this device's downlink is the usual cause of such a pause, and pulling would add to it.
	blockTimeout, maxBlockTimeout = time.Second, 10 * time.Second
)

// pusher sends and forwards edits. It forwards each block at once, unverified, and stores nothing: the Downloader takes
// a whole body once it has the claim, and verifies it. So a wrong or missing block costs only the time of a pull.
type pusher struct {
	*environment
	// onChange is called without the mutex when the first and when the last block of a push has arrived.
	onChange func(treeKey)

	// mutex guards the fields below and the mutable fields of every pushTree, edge and push.
	mutex     sync.Mutex
	trees     map[claim.ProjectID]*pushTree
	pushes    map[treeKey]*push
	bodyBytes int
	// roundTrips holds those of all devices outside the LAN that have been neighbors.
	roundTrips map[claim.DeviceID]time.Duration
}

// push is one body that passes this device. Further copies of it are ignored, which also ends any cycle of parents.
type push struct {
	// sender is nil for a local edit.
	sender  *edge
	targets []*edge
	order   transport.Priority
	// body is nil once it has been taken.
	body                 []byte
	blocks               partSet
	missingBytes         int
	startTime, blockTime time.Time
}

func newPusher(shared *environment, onChange func(treeKey)) *pusher {
	return &pusher{
		environment: shared, onChange: onChange,
		trees: map[claim.ProjectID]*pushTree{}, pushes: map[treeKey]*push{}, roundTrips: map[claim.DeviceID]time.Duration{},
	}
}

// recordLocalEdit reports whether any device would get a push.
func (p *pusher) recordLocalEdit(project claim.ProjectID) (hasTargets bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.getTreeLocked(project)
	p.recordEditLocked(t)
	return len(t.listTargetsLocked(nil, 0)) > 0
}

// pushWait says how the download of an edit waits for a push that has not been announced. The zero value does not.
type pushWait struct {
	// The download asks nobody for delay, and then only nearby, unless that is zero, until timeout.
	delay, timeout time.Duration
	nearby         claim.DeviceID
}

// recordRemoteEdit follows the arrival of the claim of an edit from sender.
func (p *pusher) recordRemoteEdit(project claim.ProjectID, sender Link) pushWait {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.getTreeLocked(project)
	if !t.isKeeper || p.recordEditLocked(t) || time.Since(t.activationTime) < treeBuildDuration || len(t.listTargetsLocked(nil, 0)) == 0 {
		return pushWait{}
	}
	if t.parent != nil && t.parent.link.IsLAN() { // It repairs a failed push for the household.
		return pushWait{delay: pushDelay, timeout: maxEditLANWait, nearby: t.parent.link.Remote()}
	}
	timeout := pushDelay
	for _, other := range t.edges {
		timeout = max(timeout, min(pushDelay+other.link.MinRoundTrip(), maxPushDelay))
	}
	if sender.IsSlow() {
		return pushWait{delay: timeout, timeout: timeout}
	}
	return pushWait{delay: nearbyPushDelay, timeout: timeout, nearby: sender.Remote()}
}

// listTargetsLocked returns the edges of the tree, the parent first, that have room for a body from sender.
func (t *pushTree) listTargetsLocked(sender *edge, bodySize int) (targets []*edge) {
	if t.parent != nil {
		targets = append(targets, t.parent)
	}
	for _, other := range t.edges {
		if other != t.parent && other.isChild[t.project] {
			targets = append(targets, other)
		}
	}
	limit := maxEdgeBacklog
	if isSmall(int64(bodySize)) {
		limit *= 2
	}
	return slices.DeleteFunc(targets, func(target *edge) bool { return target == sender || target.unsentBytes+bodySize > limit })
}

func (p *pusher) pushBody(key treeKey, body []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pushes[key] != nil {
		return
	}
	started := p.addPushLocked(p.getTreeLocked(key.project), key, nil, len(body), false)
	p.Logger.Debug("pushing an edit", "root", key.root.Ref, "bytes", len(body), "targets", len(started.targets), "upload_rate", p.Topology.GetProfile(p.Self).UploadRate)
	for index := 0; index*pushBlockSize < len(body); index++ {
		data := body[index*pushBlockSize : min((index+1)*pushBlockSize, len(body))]
		p.forwardBlockLocked(started, block{key: key, bodySize: len(body), index: index, data: data})
	}
}

// addPushLocked announces the push to each target at which its first block may be late.
func (p *pusher) addPushLocked(t *pushTree, key treeKey, sender *edge, bodySize int, isAnnounced bool) *push {
	now := time.Now()
	added := &push{sender: sender, targets: t.listTargetsLocked(sender, bodySize), startTime: now, blockTime: now}
	added.order = newRank(priorityEdit, now, int64(bodySize)).toTransport(transport.ClassEdit, bodySize)
	for _, target := range added.targets {
		if mayBeLate := isAnnounced || bodySize > pushBlockSize || target.unsentBytes > 0; mayBeLate && p.CheckAccess(target.link.Remote(), key.project) == nil {
			target.link.Send(transport.ClassControl, block{key: key, bodySize: bodySize}.encode())
		}
	}
	p.pushes[key] = added
	p.scheduleExpiryLocked(key, added)
	return added
}

func (p *pusher) scheduleExpiryLocked(key treeKey, expiring *push) {
	p.group.RunAfter(max(pushLife-time.Since(expiring.blockTime), time.Second), func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if time.Since(expiring.blockTime) < pushLife || expiring.getTimeout() > 0 {
			p.scheduleExpiryLocked(key, expiring)
			return
		}
		p.bodyBytes -= len(expiring.body)
		delete(p.pushes, key)
	})
}

func (p *pusher) forwardBlockLocked(forwarded *push, sent block) {
	byteCount := len(sent.data)
	for _, target := range forwarded.targets {
		if p.CheckAccess(target.link.Remote(), sent.key.project) != nil {
			continue
		}
		target.unsentBytes += byteCount
		p.sentBytes.Add(int64(byteCount))
		target.link.SendContent(sent.encode(), forwarded.order, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			target.unsentBytes -= byteCount
		})
	}
}

func (p *pusher) handleBlock(sender *edge, received block) {
	p.receivedBytes.Add(int64(len(received.data)))
	if p.CheckAccess(sender.link.Remote(), received.key.project) == nil && p.addBlock(sender, received) {
		p.onChange(received.key)
	}
}

// addBlock reports whether received is the first or the last block of its push.
func (p *pusher) addBlock(sender *edge, received block) (isFirstOrLast bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t, current := p.trees[received.key.project], p.pushes[received.key]
	if isFirstOrLast = current == nil; isFirstOrLast {
		if t == nil || !t.isKeeper || p.bodyBytes+received.bodySize > maxPushMemory || len(p.pushes) >= maxPushCount {
			return false
		}
		p.recordEditLocked(t)
		current = p.addPushLocked(t, received.key, sender, received.bodySize, len(received.data) == 0)
		current.body, current.missingBytes = make([]byte, received.bodySize), received.bodySize
		p.bodyBytes += received.bodySize
	}
	if current.sender != sender || len(current.body) != received.bodySize || current.blocks.contains(received.index) {
		return false
	}
	if len(received.data) == 0 {
		return isFirstOrLast
	}
	p.forwardBlockLocked(current, received)
	copy(current.body[received.index*pushBlockSize:], received.data)
	current.blocks.addParts(received.index)
	current.missingBytes, current.blockTime = current.missingBytes-len(received.data), time.Now()
	sender.blockTime = current.blockTime
	if current.missingBytes == 0 {
		p.Logger.Debug("push arrived", "device", sender.link.Remote(), "root", received.key.root.Ref, "bytes", received.bodySize, "duration", time.Since(current.startTime))
	}
	return isFirstOrLast || current.missingBytes == 0
}

// takeBody returns the unverified body of a tree once, if all its blocks have arrived.
func (p *pusher) takeBody(key treeKey) (body []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.pushes[key]; current != nil && current.missingBytes == 0 {
		body, current.body = current.body, nil
		p.bodyBytes -= len(body)
	}
	return body
}

// getProgress reports whether takeBody would succeed, or else how long to wait for the next block of a tree.
func (p *pusher) getProgress(key treeKey) (isComplete bool, timeout time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.pushes[key]
	if current == nil || current.missingBytes == 0 {
		return current != nil && current.body != nil, 0
	}
	return false, current.getTimeout()
}

// getTimeout returns how long to wait for the next block before another call. On a very slow link, one block takes many seconds.
func (p *push) getTimeout() time.Duration {
	if p.missingBytes == 0 || p.sender.isSilent() {
		return 0
	}
	link := p.sender.link
	timeout := blockTimeout - min(time.Since(p.blockTime), time.Since(link.LastReceived(transport.ClassEdit)))
	if link.IsThrottled() {
		timeout = max(timeout, blockTimeout)
	}
	if p.sender.blockTime.After(p.blockTime) {
		timeout = min(timeout, maxBlockTimeout-time.Since(p.blockTime))
	}
	return min(timeout, heartbeatTimeout/2)
}

// getBlockTime returns when a block of a tree last arrived, or the zero time.
func (p *pusher) getBlockTime(key treeKey) (blockTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.pushes[key]; current != nil {
		return current.blockTime
	}
	return blockTime
}

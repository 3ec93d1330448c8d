package push

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

const (
	// maxPushMemory bounds the bodies that are arriving or wait for their claim, and maxPushCount the remembered pushes.
	maxPushMemory = 32 << 20
	maxPushCount  = 1 << 14
	// pushLife is how long a push is remembered after its last block.
	pushLife = 15 * time.Second
	// An edge that is behind by maxEdgeBacklog bytes is skipped, or by twice that for a small body. The devices behind
	// it then pull, which leaves out the versions that have been replaced.
	maxEdgeBacklog = MaxBodySize + 1<<20
	// A download waits for a push to be announced for pushDelay and the longest round trip to a neighbor, up to
	// maxPushDelay. After nearbyPushDelay it already asks a sender of the claim that no uplink separates from this device.
	pushDelay, maxPushDelay = 150 * time.Millisecond, 400 * time.Millisecond
	nearbyPushDelay         = 5 * time.Millisecond
	// A parent on the LAN has lanRepairTimeout to repair a failed push for its household.
	lanRepairTimeout = 1500 * time.Millisecond
	// A download waits for each block for blockTimeout, or up to maxBlockTimeout while the sender delivers other edits.
	// The author's uplink or this device's downlink is the usual cause of such a pause, and pulling would add to it.
	blockTimeout, maxBlockTimeout = time.Second, 10 * time.Second
)

// Pusher sends and forwards edits. It forwards each block at once, unverified, and stores nothing: the downloader takes
// a whole body once it has the claim, and verifies it. So a wrong or missing block costs only the time of a pull.
type Pusher struct {
	options Options
	group   *workqueue.Group

	receivedBytes, sentBytes atomic.Int64

	// mutex guards the fields below and the mutable fields of every pushTree, edge and push.
	mutex     sync.Mutex
	trees     map[claim.ProjectID]*pushTree
	pushes    map[Key]*push
	bodyBytes int
	// roundTrips holds those of all devices outside the LAN that have been neighbors.
	roundTrips map[claim.DeviceID]time.Duration
}

// push is one body that passes this device. Further copies of it are ignored, which also ends any cycle of parents.
type push struct {
	// sender is nil for a local edit.
	sender  *Edge
	targets []*Edge
	order   transport.Priority
	// body is nil once it has been taken.
	body                 []byte
	hasBlock             []bool
	missingBytes         int
	startTime, blockTime time.Time
}

// New returns a pusher without trees.
func New(options Options) *Pusher {
	return &Pusher{
		options: options, group: workqueue.NewGroup(),
		trees: map[claim.ProjectID]*pushTree{}, pushes: map[Key]*push{}, roundTrips: map[claim.DeviceID]time.Duration{},
	}
}

// Close stops the timers and waits for them.
func (p *Pusher) Close() { p.group.Close() }

// Stats returns the bytes of all received and sent blocks, duplicates included.
func (p *Pusher) Stats() (receivedBytes, sentBytes int64) {
	return p.receivedBytes.Load(), p.sentBytes.Load()
}

// RecordLocalEdit reports whether any device would get a push.
func (p *Pusher) RecordLocalEdit(project claim.ProjectID) (hasTargets bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.getTreeLocked(project)
	p.recordEditLocked(t)
	return len(t.listTargetsLocked(nil, 0)) > 0
}

// Wait says how the download of an edit waits for a push that has not been announced. The zero value does not.
type Wait struct {
	// The download asks nobody for Delay, and then only Nearby, unless that is zero, until Timeout.
	Delay, Timeout time.Duration
	Nearby         claim.DeviceID
}

// RecordRemoteEdit follows the arrival of the claim of an edit from sender.
func (p *Pusher) RecordRemoteEdit(project claim.ProjectID, sender Link) Wait {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.getTreeLocked(project)
	if !t.isKeeper || p.recordEditLocked(t) || time.Since(t.activationTime) < treeBuildDuration || len(t.listTargetsLocked(nil, 0)) == 0 {
		return Wait{}
	}
	if t.parent != nil && t.parent.link.IsLAN() { // It repairs a failed push for the household.
		return Wait{Delay: pushDelay, Timeout: lanRepairTimeout, Nearby: t.parent.link.Remote()}
	}
	timeout := pushDelay
	for _, other := range t.edges {
		timeout = max(timeout, min(pushDelay+other.link.MinRoundTrip(), maxPushDelay))
	}
	if sender.IsSlow() {
		return Wait{Delay: timeout, Timeout: timeout}
	}
	return Wait{Delay: nearbyPushDelay, Timeout: timeout, Nearby: sender.Remote()}
}

// listTargetsLocked returns the edges of the tree, the parent first, that have room for a body from sender.
func (t *pushTree) listTargetsLocked(sender *Edge, bodySize int) (targets []*Edge) {
	if t.parent != nil {
		targets = append(targets, t.parent)
	}
	for _, other := range t.edges {
		if other != t.parent && other.isChild[t.project] {
			targets = append(targets, other)
		}
	}
	limit := maxEdgeBacklog
	if bodySize <= content.SmallFileSize {
		limit *= 2
	}
	return slices.DeleteFunc(targets, func(target *Edge) bool { return target == sender || target.unsentBytes+bodySize > limit })
}

// PushBody sends the body of a local edit, which has at most MaxBodySize bytes.
func (p *Pusher) PushBody(key Key, body []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pushes[key] != nil {
		return
	}
	started := p.addPushLocked(p.getTreeLocked(key.Project), key, nil, len(body), false)
	p.options.Logger.Debug("pushing an edit", "root", key.Root.Ref, "bytes", len(body), "targets", len(started.targets), "upload_rate", p.options.Topology.GetProfile(p.options.Self).UploadRate)
	for index := 0; index*blockSize < len(body); index++ {
		data := body[index*blockSize : min((index+1)*blockSize, len(body))]
		p.forwardBlockLocked(started, block{key: key, bodySize: len(body), index: index, data: data})
	}
}

// addPushLocked announces the push to each target at which its first block may be late.
func (p *Pusher) addPushLocked(t *pushTree, key Key, sender *Edge, bodySize int, isAnnounced bool) *push {
	now := time.Now()
	added := &push{sender: sender, targets: t.listTargetsLocked(sender, bodySize), startTime: now, blockTime: now}
	added.order = p.options.RankBody(now, bodySize)
	for _, target := range added.targets {
		if mayBeLate := isAnnounced || bodySize > blockSize || target.unsentBytes > 0; mayBeLate && p.options.CheckAccess(target.link.Remote(), key.Project) == nil {
			target.link.Send(transport.ClassControl, block{key: key, bodySize: bodySize}.encode())
		}
	}
	p.pushes[key] = added
	p.scheduleExpiryLocked(key, added)
	return added
}

func (p *Pusher) scheduleExpiryLocked(key Key, expiring *push) {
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

func (p *Pusher) forwardBlockLocked(forwarded *push, sent block) {
	byteCount := len(sent.data)
	for _, target := range forwarded.targets {
		if p.options.CheckAccess(target.link.Remote(), sent.key.Project) != nil {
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

func (p *Pusher) handleBlock(sender *Edge, received block) {
	p.receivedBytes.Add(int64(len(received.data)))
	if p.options.CheckAccess(sender.link.Remote(), received.key.Project) == nil && p.addBlock(sender, received) {
		p.options.OnChange(received.key)
	}
}

// addBlock reports whether received is the first or the last block of its push.
func (p *Pusher) addBlock(sender *Edge, received block) (isFirstOrLast bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t, current := p.trees[received.key.Project], p.pushes[received.key]
	if isFirstOrLast = current == nil; isFirstOrLast {
		if t == nil || !t.isKeeper || p.bodyBytes+received.bodySize > maxPushMemory || len(p.pushes) >= maxPushCount {
			return false
		}
		p.recordEditLocked(t)
		current = p.addPushLocked(t, received.key, sender, received.bodySize, len(received.data) == 0)
		current.body, current.missingBytes = make([]byte, received.bodySize), received.bodySize
		current.hasBlock = make([]bool, received.bodySize/blockSize+1)
		p.bodyBytes += received.bodySize
	}
	if current.sender != sender || len(current.body) != received.bodySize || current.hasBlock[received.index] {
		return false
	}
	if len(received.data) == 0 {
		return isFirstOrLast
	}
	p.forwardBlockLocked(current, received)
	copy(current.body[received.index*blockSize:], received.data)
	current.hasBlock[received.index] = true
	current.missingBytes, current.blockTime = current.missingBytes-len(received.data), time.Now()
	sender.blockTime = current.blockTime
	if current.missingBytes == 0 {
		p.options.Logger.Debug("push arrived", "device", sender.link.Remote(), "root", received.key.Root.Ref, "bytes", received.bodySize, "duration", time.Since(current.startTime))
	}
	return isFirstOrLast || current.missingBytes == 0
}

// TakeBody returns the unverified body of a tree once, if all its blocks have arrived.
func (p *Pusher) TakeBody(key Key) (body []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.pushes[key]; current != nil && current.missingBytes == 0 {
		body, current.body = current.body, nil
		p.bodyBytes -= len(body)
	}
	return body
}

// GetProgress reports whether TakeBody would succeed, or else how long to wait for the next block of a tree.
func (p *Pusher) GetProgress(key Key) (isComplete bool, timeout time.Duration) {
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

// GetBlockTime returns when a block of a tree last arrived, or the zero time.
func (p *Pusher) GetBlockTime(key Key) (blockTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.pushes[key]; current != nil {
		return current.blockTime
	}
	return blockTime
}

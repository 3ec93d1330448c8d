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
	maxPushMemory = 24 << 20
	maxPushCount  = 1 << 14
	// pushLife is how long a push is remembered after its last block.
	pushLife = 15 * time.Second
	// An edge that is behind by maxEdgeBacklog bytes is skipped, or by twice that for a small body. The devices behind
	// it then pull, which leaves out the versions that have been replaced.
	maxEdgeBacklog = MaxBodySize + 1<<20
)

// Pusher sends and forwards edits. It forwards each block at once, unverified, and stores nothing: the downloader takes
// a whole body once it has the claim, and verifies it. So a wrong or missing block costs only the time of a pull.
type Pusher struct {
	options Options
	group   *workqueue.Group
	// startTime is the origin of the stamps of blocks.
	startTime time.Time

	receivedBytes, sentBytes atomic.Int64

	// mutex guards the fields below and the mutable fields of every pushTree, Edge and push.
	mutex     sync.Mutex
	trees     map[claim.ProjectID]*pushTree
	pushes    map[Key]*push
	bodyBytes int
	// retained has the pushes with a retainedBody, oldest first.
	retained      []*push
	retainedBytes int
	avoidance     avoidance
	downlink      downlinkState
	// roundTrips holds those of all devices outside the LAN that have been neighbors.
	roundTrips map[claim.DeviceID]time.Duration
}

// push is one body that passes this device. Further copies of it are declined, which also ends any cycle of parents.
type push struct {
	key  Key
	tree *pushTree
	// bodySize is 0 while the push has only been declined in advance.
	bodySize int
	// sender is nil for a local edit.
	sender  *Edge
	targets []*target
	// informed has each edge that has sent, was sent or was offered the body. offeredTo may still request it.
	informed, offeredTo []*Edge
	order               transport.Priority
	coverage            coverage
	// body is nil once it has been taken or declined. retainedBody is the same bytes while they are on offer.
	body, retainedBody   []byte
	hasBlock             []bool
	missingBytes         int
	isUnneeded           bool
	startTime, blockTime time.Time
}

// target is an edge to which a push is sent.
type target struct {
	edge *Edge
	// cancels has an entry for each block in the link's queue.
	cancels map[int]func()
}

// New returns a pusher without trees.
func New(options Options) *Pusher {
	return &Pusher{
		options: options, group: workqueue.NewGroup(), startTime: time.Now(),
		trees: map[claim.ProjectID]*pushTree{}, pushes: map[Key]*push{}, roundTrips: map[claim.DeviceID]time.Duration{},
		avoidance: avoidance{expiries: map[claim.DeviceID]time.Time{}},
	}
}

// Close stops the timers and waits for them.
func (p *Pusher) Close() { p.group.Close() }

// Stats returns the bytes of all received and sent blocks, duplicates included.
func (p *Pusher) Stats() (receivedBytes, sentBytes int64) {
	return p.receivedBytes.Load(), p.sentBytes.Load()
}

func (p *push) isStarted() bool { return p.bodySize > 0 }

func (p *push) isArriving() bool { return p.missingBytes > 0 && p.body != nil }

func (p *push) addInformedLocked(edge *Edge) {
	if !slices.Contains(p.informed, edge) {
		p.informed = append(p.informed, edge)
	}
}

func (p *push) addTargetLocked(edge *Edge) *target {
	added := &target{edge: edge, cancels: map[int]func(){}}
	p.targets = append(p.targets, added)
	p.addInformedLocked(edge)
	return added
}

// removeTargetLocked drops the blocks that are queued for edge, and sends it no further ones.
func (p *push) removeTargetLocked(edge *Edge) {
	index := slices.IndexFunc(p.targets, func(next *target) bool { return next.edge == edge })
	if index < 0 {
		return
	}
	for _, cancel := range p.targets[index].cancels {
		cancel()
	}
	clear(p.targets[index].cancels)
	p.targets = slices.Delete(p.targets, index, index+1)
}

func (e *Edge) hasRoom(bodySize int) bool {
	if bodySize <= content.SmallFileSize {
		return e.unsentBytes+bodySize <= 2*maxEdgeBacklog
	}
	return e.unsentBytes+bodySize <= maxEdgeBacklog
}

func (p *Pusher) hasAccess(edge *Edge, project claim.ProjectID) bool {
	return p.options.CheckAccess(edge.link.Remote(), project) == nil
}

func (p *Pusher) sendControlLocked(receiver *Edge, project claim.ProjectID, message []byte) {
	if p.hasAccess(receiver, project) {
		receiver.link.Send(transport.ClassControl, message)
	}
}

// RecordLocalEdit reports whether any device would get a push.
func (p *Pusher) RecordLocalEdit(project claim.ProjectID) (hasTargets bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.getTreeLocked(project)
	p.recordEditLocked(t)
	return len(p.listTargetsLocked(t, 0)) > 0
}

// listTargetsLocked returns the edges of the tree, the parent first, that have access and room for a body.
func (p *Pusher) listTargetsLocked(t *pushTree, bodySize int) (targets []*Edge) {
	if t.parent != nil {
		targets = append(targets, t.parent)
	}
	for _, other := range t.edges {
		if other != t.parent && other.isChild[t.project] {
			targets = append(targets, other)
		}
	}
	return slices.DeleteFunc(targets, func(next *Edge) bool { return !next.hasRoom(bodySize) || !p.hasAccess(next, t.project) })
}

// PushBody sends the body of a local edit, which has 1 to MaxBodySize bytes and must not change afterwards.
func (p *Pusher) PushBody(key Key, body []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if known := p.pushes[key]; known != nil && known.isStarted() {
		return
	}
	started := p.startPushLocked(p.getTreeLocked(key.Project), nil, block{key: key, bodySize: len(body), data: body})
	uploadRate := p.options.Topology.GetProfile(p.options.Self).UploadRate
	p.options.Logger.Debug("pushing an edit", "root", key.Root.Ref, "bytes", len(body), "targets", len(started.targets), "upload_rate", uploadRate)
	p.sendBodyLocked(started, body, 0, started.targets)
	p.retainBodyLocked(started, body)
}

// addPushLocked returns the new entry of a push that has not started.
func (p *Pusher) addPushLocked(t *pushTree, key Key) *push {
	added := &push{key: key, tree: t, blockTime: time.Now()}
	p.pushes[key] = added
	p.scheduleExpiryLocked(added)
	return added
}

// startPushLocked announces the push to each target at which its first block may be late.
func (p *Pusher) startPushLocked(t *pushTree, sender *Edge, first block) *push {
	key, bodySize, isAnnounced := first.key, first.bodySize, len(first.data) == 0
	started, now := p.pushes[key], time.Now()
	if started == nil {
		started = p.addPushLocked(t, key)
	}
	started.sender, started.bodySize, started.startTime, started.blockTime = sender, bodySize, now, now
	started.order, started.coverage = p.options.RankBody(now, bodySize), first.coverage
	for _, edge := range p.routePushLocked(started) {
		started.addTargetLocked(edge)
		if mayBeLate := isAnnounced || bodySize > blockSize || edge.unsentBytes > 0; mayBeLate {
			announcement := block{key: key, bodySize: bodySize, stamp: stamp{queueTime: now.Sub(p.startTime)}, coverage: started.coverage}
			edge.link.Send(transport.ClassControl, announcement.encode())
		}
	}
	return started
}

// startRemotePushLocked returns nil if this device takes no pushes of the project, or has no room for the body.
func (p *Pusher) startRemotePushLocked(sender *Edge, first block) *push {
	t, bodySize := p.trees[first.key.Project], first.bodySize
	if t == nil || !t.isReceivingLocked() || p.bodyBytes+bodySize > maxPushMemory || len(p.pushes) >= maxPushCount {
		return nil
	}
	p.recordEditLocked(t)
	started := p.startPushLocked(t, sender, first)
	started.addInformedLocked(sender)
	started.body, started.missingBytes = make([]byte, bodySize), bodySize
	started.hasBlock = make([]bool, (bodySize+blockSize-1)/blockSize)
	p.bodyBytes += bodySize
	return started
}

func (p *Pusher) scheduleExpiryLocked(expiring *push) {
	p.group.RunAfter(max(pushLife-time.Since(expiring.blockTime), time.Second), func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if time.Since(expiring.blockTime) < pushLife || expiring.getTimeout() > 0 {
			p.scheduleExpiryLocked(expiring)
			return
		}
		p.releaseBodyLocked(expiring)
		p.trimRetainedLocked()
		delete(p.pushes, expiring.key)
	})
}

func (p *Pusher) releaseBodyLocked(current *push) (body []byte) {
	body, current.body = current.body, nil
	p.bodyBytes -= len(body)
	return body
}

func (p *Pusher) sendBodyLocked(sent *push, body []byte, firstIndex int, targets []*target) {
	for index := firstIndex; index*blockSize < len(body); index++ {
		p.sendBlockLocked(sent, index, body[index*blockSize:min((index+1)*blockSize, len(body))], targets)
	}
}

func (p *Pusher) sendBlockLocked(sent *push, index int, data []byte, targets []*target) {
	byteCount := len(data)
	queued := block{key: sent.key, bodySize: sent.bodySize, index: index, coverage: sent.coverage, data: data}
	queued.stamp.queueTime = time.Since(p.startTime)
	for _, next := range targets {
		if !p.hasAccess(next.edge, sent.key.Project) {
			continue
		}
		next.edge.unsentBytes += byteCount
		queued.stamp.backlogBytes = next.edge.unsentBytes
		next.cancels[index] = next.edge.link.SendContent(queued.encode(), sent.order, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			next.edge.unsentBytes -= byteCount
			if _, wasSent := next.cancels[index]; wasSent {
				p.sentBytes.Add(int64(byteCount))
			}
			delete(next.cancels, index)
		})
	}
}

func (p *Pusher) handleBlock(sender *Edge, received block) {
	p.receivedBytes.Add(int64(len(received.data)))
	if p.hasAccess(sender, received.key.Project) && p.addBlock(sender, received) {
		p.options.OnChange(received.key)
	}
}

// addBlock reports whether received is the first or the last block of its push.
func (p *Pusher) addBlock(sender *Edge, received block) (isFirstOrLast bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if t := p.trees[received.key.Project]; t != nil {
		p.measureBlockLocked(t, sender, received.stamp)
	}
	current := p.pushes[received.key]
	if isFirstOrLast = current == nil || !current.isStarted(); isFirstOrLast {
		current = p.startRemotePushLocked(sender, received)
		if current == nil {
			p.declineCopyLocked(sender, received)
			return false
		}
		if current.isUnneeded && !p.pruneLocked(current) {
			p.abortOnStallLocked(current)
		}
	}
	if current.sender != sender {
		current.addInformedLocked(sender)
		if len(received.data) == 0 && current.canMove(received.bodySize) && current.sender.isFailing() {
			p.moveLocked(current, sender)
		} else {
			p.declineCopyLocked(sender, received)
		}
	}
	if len(received.data) == 0 || !current.isArriving() || current.bodySize != received.bodySize || current.hasBlock[received.index] {
		return isFirstOrLast
	}
	p.sendBlockLocked(current, received.index, received.data, current.targets)
	copy(current.body[received.index*blockSize:], received.data)
	current.hasBlock[received.index] = true
	current.missingBytes, current.blockTime = current.missingBytes-len(received.data), time.Now()
	sender.blockTime = current.blockTime
	if current.missingBytes == 0 {
		p.options.Logger.Debug("push arrived", "device", sender.link.Remote(), "root", received.key.Root.Ref, "bytes", received.bodySize, "duration", time.Since(current.startTime))
		p.retainBodyLocked(current, current.body)
		if current.tree.isForwarderOnly {
			p.releaseBodyLocked(current)
		}
	}
	return isFirstOrLast || current.missingBytes == 0
}

// declineCopyLocked answers the announcement of a push that this device does not take from sender. Only a single block
// on an idle edge has no announcement.
func (p *Pusher) declineCopyLocked(sender *Edge, received block) {
	if len(received.data) == 0 {
		p.sendNoticeLocked(sender, notice{key: received.key, kind: noticeDecline})
	}
}

// TakeBody returns the unverified body of a tree once, if all its blocks have arrived. The caller must not change it.
func (p *Pusher) TakeBody(key Key) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.pushes[key]; current != nil && current.missingBytes == 0 {
		return p.releaseBodyLocked(current)
	}
	return nil
}

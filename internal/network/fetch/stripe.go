package fetch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	// A complete striped reply is kept for stripeRetention. Beyond maxStripedReplyCount, replies travel whole,
	// which bounds both the memory and the rate of stripe messages.
	stripeRetention      = 10 * time.Second
	maxStripedReplyCount = 32
	// maxSeededCount is the number of neighbors that get stripes from the seed. Those that ask first have the fastest links.
	maxSeededCount = 12
	// minStripeRate, in bytes per second, extends the timeouts of a long striped reply.
	minStripeRate = 1 << 20
	// backlogHoldDuration is how long a link counts as busy after Link.LastBacklogProgress, which is sampled each second.
	backlogHoldDuration = 2 * time.Second
)

// stripedReply is the body of an urgent reply that crosses slow links in stripes. Its first holder then uploads it
// once instead of once for each neighbor, and the other copies leave through all uplinks and connections at once.
//
//  1. The first holder, the seed, sends different stripes to each neighbor that requested the tree.
//  2. A peer requests each stripe from the first neighbor that offers it, and offers it to its other neighbors at once,
//     before it has arrived. Requests follow the offers backwards, so they form no cycle.
//  3. After three round trips the seed offers all stripes, for the neighbors that have no path to each other.
//  4. A peer that makes no progress requests the rest from the source of its tree request. That request stays open
//     until the body is assembled, so every timeout and retry of a whole reply applies too.
//
// Stripes are forwarded unverified. The assembled body is verified like any reply. If it is wrong, no neighbor can be
// blamed, and the tree is requested whole. journal/striping.md has the measurements.
//
// The fields are guarded by Fetcher.mutex.
type stripedReply struct {
	id      uint64
	project *projectState
	// body is nil until a neighbor has stated its size.
	body []byte
	// offered has the stripes that are held or requested. unassigned has those that the seed has not sent yet.
	held, offered, unassigned stripeSet
	// requestedBy and sentTo have the stripes that each neighbor has asked for and got. None gets a stripe twice.
	requestedBy, sentTo map[*Source]stripeSet
	// calls are the tree requests that the stripes answer.
	calls []waitingCall
	// isSeeding is set until the seed has offered all stripes.
	isSeeding bool
	// progressTime is when the last stripe arrived or was requested.
	progressTime time.Time
	// cancelRequest ends this peer's tree request. It is nil on the seed.
	cancelRequest context.CancelFunc
}

// addStripedReplyLocked returns nil if id is in use, the table is full or project is unknown.
func (f *Fetcher) addStripedReplyLocked(id uint64, project claim.ProjectID) *stripedReply {
	if f.stripedReplies[id] != nil || len(f.stripedReplies) == maxStripedReplyCount || f.projects[project] == nil {
		return nil
	}
	f.stripedReplies[id] = &stripedReply{
		id: id, project: f.projects[project], requestedBy: map[*Source]stripeSet{}, sentTo: map[*Source]stripeSet{}, progressTime: time.Now(),
	}
	return f.stripedReplies[id]
}

// scheduleExpiry removes a complete reply after stripeRetention, and sends it whole to the calls that are still open.
// It waits while the link of such a call is busy.
func (f *Fetcher) scheduleExpiry(r *stripedReply) {
	f.runLockedAfter(stripeRetention, func() {
		if slices.ContainsFunc(r.calls, func(pending waitingCall) bool {
			return pending.isOpenLocked() && time.Since(pending.source.link.LastBacklogProgress()) < stripeRetention
		}) {
			f.scheduleExpiry(r)
			return
		}
		if f.stripedReplies[r.id] == r {
			delete(f.stripedReplies, r.id)
		}
		for _, pending := range r.calls {
			pending.sendWholeLocked(r.body)
		}
	})
}

func (f *Fetcher) runLockedAfter(delay time.Duration, task func()) {
	f.group.RunAfter(delay, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		task()
	})
}

// sendStripedLocked reports whether the call gets the verified body in stripes.
func (c waitingCall) sendStripedLocked(body []byte) bool {
	if c.request.mode != modeStriped || len(body) < minStripedSize || len(body) > maxSmallReplySize {
		return false
	}
	f, id := c.source.fetcher, c.request.computeStripeID()
	if c.selectClass() == transport.ClassControl {
		if seeded := f.addStripedReplyLocked(id, c.request.key.project); seeded != nil {
			f.startSeedingLocked(seeded, body, c.source.link)
		}
	}
	r := f.stripedReplies[id]
	if r == nil || len(r.calls) == maxWaitingCallCount || r.held != allStripes || !slices.Equal(r.body, body) {
		return false
	}
	if r.calls = append(r.calls, c); r.isSeeding {
		r.assignStripesLocked(c.source, stripeCount/min(max(len(r.project.sources), 1), maxSeededCount))
	} else {
		r.sendMessage(c.source, typeOfferStripes, allStripes)
	}
	return true
}

func (f *Fetcher) startSeedingLocked(r *stripedReply, body []byte, link Link) {
	r.body, r.held, r.offered, r.unassigned, r.isSeeding = body, allStripes, allStripes, allStripes, true
	// The neighbors that have not asked by then may not fetch the tree at all.
	f.runLockedAfter(link.MinRoundTrip()/2, func() {
		for index, pending := range r.calls {
			r.assignStripesLocked(pending.source, r.unassigned.countStripes()/(len(r.calls)-index))
		}
	})
	resume := link.PauseBulk()
	f.runLockedAfter(3*link.MinRoundTrip(), func() {
		resume()
		r.isSeeding = false
		for _, pending := range r.calls {
			r.sendMessage(pending.source, typeOfferStripes, allStripes&^r.sentTo[pending.source])
		}
	})
	f.scheduleExpiry(r)
}

// assignStripesLocked sends count stripes that no neighbor has got. Their offer arrives first, and spreads meanwhile.
func (r *stripedReply) assignStripesLocked(neighbor *Source, count int) {
	assigned := r.unassigned.selectFirst(count)
	r.unassigned &^= assigned
	r.sendMessage(neighbor, typeOfferStripes, assigned)
	r.requestedBy[neighbor] |= assigned
	r.sendRequestedLocked(neighbor)
}

func (r *stripedReply) sendMessage(neighbor *Source, messageType byte, stripes stripeSet) {
	if stripes != 0 {
		neighbor.link.SendAndRelease(transport.ClassControl, stripeMessage{id: r.id, bodySize: len(r.body), stripes: stripes}.encode(messageType))
	}
}

func (r *stripedReply) sendRequestedLocked(neighbor *Source) {
	for due := r.requestedBy[neighbor] & r.held &^ r.sentTo[neighbor]; due != 0; due &= due - 1 {
		start, end := due.getBounds(len(r.body))
		message := stripeMessage{id: r.id, bodySize: len(r.body), stripes: due.selectFirst(1), data: r.body[start:end]}
		r.sentTo[neighbor] |= message.stripes
		neighbor.fetcher.sentBytes.Add(int64(end - start))
		neighbor.link.SendUrgent(message.encode(typeStripe))
	}
}

func (s *Source) handleStripeMessage(messageType byte, id uint64, decoder *codec.Decoder) error {
	message := readStripeMessage(messageType, id, decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	f := s.fetcher
	f.receivedBytes.Add(int64(len(message.data)))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if messageType == typeOfferStripes {
		s.recordStripeOfferLocked(message)
	}
	switch r := f.stripedReplies[id]; {
	case r == nil:
	case messageType == typeOfferStripes:
		r.acceptOfferLocked(s, message)
	case message.bodySize != len(r.body):
	case messageType == typeRequestStripes:
		r.requestedBy[s] |= message.stripes
		r.sendRequestedLocked(s)
	case r.held&message.stripes == 0:
		s.lastContentTime = time.Now()
		r.addStripeLocked(message)
	}
	return nil
}

// recordStripeOfferLocked remembers an offer, which may arrive before the download starts.
func (s *Source) recordStripeOfferLocked(message stripeMessage) {
	message.stripes |= s.findStripeOfferLocked(message.id).stripes
	others := slices.DeleteFunc(s.stripeOffers, func(other stripeMessage) bool { return other.id == message.id })
	s.stripeOffers = append(slices.Delete(others, 0, max(len(others)+1-maxStripedReplyCount, 0)), message)
}

func (s *Source) findStripeOfferLocked(id uint64) stripeMessage {
	if index := slices.IndexFunc(s.stripeOffers, func(other stripeMessage) bool { return other.id == id }); index >= 0 {
		return s.stripeOffers[index]
	}
	return stripeMessage{}
}

func (r *stripedReply) acceptOfferLocked(offerer *Source, message stripeMessage) {
	added := message.stripes &^ r.offered
	if added == 0 || (r.body != nil && message.bodySize != len(r.body)) {
		return
	}
	if r.body == nil {
		r.body = make([]byte, message.bodySize)
	}
	r.offered, r.progressTime = r.offered|added, time.Now()
	r.sendMessage(offerer, typeRequestStripes, added)
	for _, neighbor := range r.project.sources {
		r.sendMessage(neighbor, typeOfferStripes, added&^neighbor.findStripeOfferLocked(r.id).stripes)
	}
}

func (r *stripedReply) addStripeLocked(message stripeMessage) {
	start, _ := message.stripes.getBounds(len(r.body))
	copy(r.body[start:], message.data)
	r.held, r.progressTime = r.held|message.stripes, time.Now()
	for neighbor := range r.requestedBy {
		r.sendRequestedLocked(neighbor)
	}
	if r.held == allStripes {
		r.offered = allStripes
		r.cancelRequest()
	}
}

// getStallDuration returns for how long nothing has arrived and the link to source has not been busy, beyond the time
// that a slow uplink needs for the body.
func (r *stripedReply) getStallDuration(source *Source) time.Duration {
	idleDuration := min(time.Since(r.progressTime), max(time.Since(source.link.LastBacklogProgress())-backlogHoldDuration, 0))
	return idleDuration - time.Duration(len(r.body))*time.Second/minStripeRate
}

// selectSeedLocked returns the source to ask for a live tree. That is the author, if the sender of the claim is no closer,
// so that the author learns which of its neighbors fetch the tree.
func (f *Fetcher) selectSeedLocked(job downloadJob) *Source {
	for _, source := range f.getProjectLocked(job.key.project).sources {
		if job.sender != nil && job.sender.link.IsSlow() && source.link.Remote() == job.author {
			return source
		}
	}
	return job.sender
}

// callForStripes is callSource for a request whose reply may arrive in stripes. If it did, assembled is not nil.
func (a *attempt) callForStripes(ctx context.Context, request treeRequest) (body []byte, assembled *stripedReply) {
	f := a.fetcher
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := a.joinStripedReply(ctx, cancel, request)
	if r == nil {
		return a.callSource(ctx, request.encode).body, nil
	}
	request.mode = modeStriped
	body = a.callSource(ctx, request.encode).body
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if a.striped = nil; r.held != allStripes {
		delete(f.stripedReplies, r.id)
		return body, nil
	}
	if blobs, _ := readReplyBlobs(r.body); !IsDelta(r.body) { // The caller finds a malformed body.
		f.receivedBlobCount.Add(int64(len(blobs)))
	}
	f.scheduleExpiry(r)
	return r.body, r
}

// joinStripedReply starts to collect stripes, and calls cancel once it has all. It returns nil if that is not possible.
func (a *attempt) joinStripedReply(ctx context.Context, cancel context.CancelFunc, request treeRequest) *stripedReply {
	f := a.fetcher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	r := f.addStripedReplyLocked(request.computeStripeID(), request.key.project)
	if r == nil {
		return nil
	}
	a.striped, r.cancelRequest = r, cancel
	// The smallest offers go first, which spreads the requests over the neighbors.
	for _, neighbor := range slices.SortedFunc(slices.Values(r.project.sources), func(left, right *Source) int {
		return cmp.Compare(left.findStripeOfferLocked(r.id).stripes.countStripes(), right.findStripeOfferLocked(r.id).stripes.countStripes())
	}) {
		r.acceptOfferLocked(neighbor, neighbor.findStripeOfferLocked(r.id))
	}
	a.requestRestOnStallLocked(ctx, r)
	return r
}

func (a *attempt) requestRestOnStallLocked(ctx context.Context, r *stripedReply) {
	timeout := liveHedgeDelay/2 + 2*a.source.link.MinRoundTrip()
	if r.body != nil {
		timeout -= r.getStallDuration(a.source)
	}
	switch {
	case ctx.Err() != nil:
	case timeout > 0:
		a.fetcher.runLockedAfter(timeout, func() { a.requestRestOnStallLocked(ctx, r) })
	default:
		r.progressTime = time.Now()
		r.sendMessage(a.source, typeRequestStripes, allStripes&^r.held)
	}
}

// discardStripes forgets a wrong body, and makes the next attempt request the tree whole.
func (a *attempt) discardStripes(r *stripedReply) {
	f := a.fetcher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.stripedReplies[r.id] == r {
		delete(f.stripedReplies, r.id)
	}
	a.download.hasWrongStripes = true
}

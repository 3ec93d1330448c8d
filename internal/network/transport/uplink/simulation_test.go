package uplink

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// blockOverhead is the size of the headers of a block, its yamux frame and its TLS record.
const blockOverhead = 22 + 12 + 22

// maxEditSize separates edits from documents.
const maxEditSize = 300_000

const competitorRoundTrip = 40 * time.Millisecond

// testData backs all simulated messages.
var testData = make([]byte, 16<<20)

type noLimiter struct{}

func (noLimiter) GetSliceSize(byteCount int) int { return byteCount }
func (noLimiter) ReserveBytes(int) time.Duration { return 0 }

// bottleneck is a first-in, first-out queue.
type bottleneck struct {
	bytesPerSecond float64
	idleTime       time.Time
	// maxDelay, unless 0, is the size of the buffer. A block beyond it counts as lost, but still passes.
	maxDelay time.Duration
	// schedulers and downlinks are those of the devices on the LAN behind it.
	schedulers []*Scheduler
	downlinks  []*Downlink
}

func newBottleneck(megabits float64) *bottleneck {
	return &bottleneck{bytesPerSecond: megabits * 125e3}
}

// addBytes returns how long from now it takes until byteCount more bytes have passed.
func (b *bottleneck) addBytes(byteCount int) time.Duration {
	b.idleTime = getLaterTime(b.idleTime, time.Now()).Add(time.Duration(float64(byteCount) / b.bytesPerSecond * float64(time.Second)))
	return time.Until(b.idleTime)
}

// simulation runs schedulers on paths without loss or TCP, in a synctest bubble. Its events run in one goroutine
// and in a fixed order, so equal cases give equal results.
type simulation struct {
	// events is sorted by descending time. wake is signaled when a scheduler's timer has added to its sender's callbacks.
	events        []event
	senders       []*sender
	wake          chan struct{}
	callbackMutex sync.Mutex

	random, jitterRandom            *rand.Rand
	measureTime, endTime            time.Time
	bulkBytes, editBytes, lostBytes int
	arrivals                        []editArrival
	// latencies has those of edits up to 300 kB, and documentLatencies those of larger ones.
	latencies, documentLatencies, queueDelays []time.Duration
}

type event struct {
	dueTime time.Time
	run     func()
}

type simulatedLink struct {
	simulation       *simulation
	queues           [ClassCount]*Queue
	uplink, downlink *bottleneck
	delay, jitter    time.Duration
	source           *Source
	lossCount        int64
	// stallEnd is when the receiver next reads.
	stallEnd time.Time
	isCut    bool
	// pending holds the blocks on the path, which arrive in order.
	pending      []pendingBlock
	blockCounts  [ClassCount]int64
	lastArrival  time.Time
	messageCount int
}

type pendingBlock struct {
	Block
	class Class
}

func runSimulation(t *testing.T, seed uint64, warmUp, duration time.Duration, start func(*simulation)) (s *simulation) {
	synctest.Test(t, func(*testing.T) {
		s = &simulation{random: rand.New(rand.NewPCG(seed, 2)), measureTime: time.Now().Add(warmUp), endTime: time.Now().Add(warmUp + duration)}
		s.jitterRandom = rand.New(rand.NewPCG(seed+2, 4))
		s.wake = make(chan struct{}, 1)
		start(s)
		s.runCallbacks()
		s.runAfter(warmUp+duration-1, func() {})
		s.runEvents()
	})
	return s
}

func (s *simulation) runEvents() {
	for len(s.events) > 0 {
		next := s.events[len(s.events)-1]
		if delay := time.Until(next.dueTime); delay > 0 {
			select {
			case <-s.wake:
			case <-time.After(delay):
			}
			synctest.Wait() // Several timers may be due at this instant.
		} else {
			s.events = s.events[:len(s.events)-1]
			next.run()
		}
		s.runCallbacks()
	}
}

func (s *simulation) runCallbacks() {
	s.callbackMutex.Lock()
	defer s.callbackMutex.Unlock()
	for _, from := range s.senders {
		for _, callback := range from.callbacks {
			callback()
		}
		from.callbacks = nil
	}
}

func (s *simulation) runAfter(delay time.Duration, run func()) {
	if dueTime := time.Now().Add(max(delay, 0)); dueTime.Before(s.endTime) {
		index, _ := slices.BinarySearchFunc(s.events, dueTime, func(queued event, target time.Time) int { return target.Compare(queued.dueTime) })
		s.events = slices.Insert(s.events, index, event{dueTime, run})
	}
}

// deferCallback has runEvents call callback, which must not call the scheduler. The scheduler's timer may call it.
func (s *simulation) deferCallback(from *sender, callback func()) {
	s.callbackMutex.Lock()
	defer s.callbackMutex.Unlock()
	from.callbacks = append(from.callbacks, callback)
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// sender is a device behind an uplink, and receiver one behind a downlink.
type (
	sender struct {
		*Scheduler
		uplink    *bottleneck
		callbacks []func()
	}
	receiver struct {
		*Downlink
		downlink *bottleneck
	}
)

// notifyOthers passes report to each of devices except that at ownIndex, across a LAN.
func notifyOthers[Device interface{ HandleReport(Report) }](s *simulation, devices []Device, ownIndex int, report Report) {
	report.Origin = uint64(ownIndex)
	for index, device := range devices {
		if index != ownIndex {
			s.runAfter(time.Millisecond, func() { device.HandleReport(report) })
		}
	}
}

func (s *simulation) addSender(uplink *bottleneck) *sender {
	added, index := &sender{uplink: uplink}, len(uplink.schedulers)
	added.Scheduler = NewScheduler(noLimiter{}, func(report Report) {
		s.deferCallback(added, func() { notifyOthers(s, uplink.schedulers, index, report) })
	})
	uplink.schedulers, s.senders = append(uplink.schedulers, added.Scheduler), append(s.senders, added)
	return added
}

func (s *simulation) addReceiver(downlink *bottleneck) *receiver {
	index := len(downlink.downlinks)
	downlink.downlinks = append(downlink.downlinks, NewDownlink(func(report Report) { notifyOthers(s, downlink.downlinks, index, report) }))
	return &receiver{downlink.downlinks[index], downlink}
}

func (s *simulation) addLink(from *sender, to *receiver, roundTrip time.Duration) *simulatedLink {
	l := &simulatedLink{simulation: s, uplink: from.uplink, downlink: to.downlink, delay: roundTrip / 2}
	l.source = to.NewSource(roundTrip, func(pause Pause) { s.runAfter(l.delay, func() { l.queues[ClassBulk].AddPause(pause) }) })
	createStarter := func(class Class) func() {
		return func() { s.deferCallback(from, func() { s.runAfter(0, func() { l.writeBlocks(class) }) }) }
	}
	l.queues[ClassEdit], l.queues[ClassBulk] = from.AddLink(Path{IsShared: true, RoundTrip: roundTrip}, createStarter(ClassEdit), createStarter(ClassBulk))
	l.queues[ClassEdit].Start()
	l.queues[ClassBulk].Start()
	return l
}

func (l *simulatedLink) writeBlocks(class Class) {
	s := l.simulation
	for blocks := l.queues[class].TakeBlocks(); len(blocks) > 0; blocks = l.queues[class].TakeBlocks() {
		for _, block := range blocks {
			if block.IsLast && block.Message.OnDone != nil {
				block.Message.OnDone(true)
			}
			if l.isCut {
				continue
			}
			size, sendTime := len(block.Data)+blockOverhead, time.Now()
			l.pending = append(l.pending, pendingBlock{block, class})
			delay := l.passBottleneck(l.uplink, size) + l.delay + l.drawJitter(size)
			l.lastArrival = getLaterTime(l.lastArrival.Add(1), sendTime.Add(delay))
			s.runAfter(time.Until(l.lastArrival), func() {
				s.runAfter(l.passBottleneck(l.downlink, size), func() {
					s.runAfter(time.Until(l.stallEnd), l.receiveBlock)
				})
			})
		}
	}
}

// drawJitter returns the longest of the random delays of the packets of size bytes.
func (l *simulatedLink) drawJitter(size int) (jitter time.Duration) {
	for range size/1500 + 1 {
		jitter = max(jitter, time.Duration(l.simulation.jitterRandom.Int64N(int64(l.jitter)+1)))
	}
	return jitter
}

func (l *simulatedLink) passBottleneck(target *bottleneck, size int) time.Duration {
	delay := target.addBytes(size)
	if target.maxDelay > 0 && delay > target.maxDelay {
		if l.lossCount += int64(size/1400 + 1); time.Now().After(l.simulation.measureTime) {
			l.simulation.lostBytes += size
		}
	}
	return delay
}

func (l *simulatedLink) receiveBlock() {
	s, block, class := l.simulation, l.pending[0].Block, l.pending[0].class
	l.pending, l.blockCounts[class] = l.pending[1:], l.blockCounts[class]+1
	if block.IsLast {
		l.messageCount++
	}
	if block.Kind == BlockData && time.Now().After(s.measureTime) {
		s.recordBlock(block)
	}
	ack := Ack{BlockCount: l.blockCounts[class], Clock: -time.Until(s.endTime), Downlink: l.source.HandleBlock(class, block.Progress), LossCount: l.lossCount}
	s.runAfter(l.delay, func() {
		if err := l.queues[class].HandleAck(ack); err != nil {
			panic(err)
		}
	})
}

func (s *simulation) recordBlock(block Block) {
	priority := block.Message.Priority
	if priority.Class == ClassBulk {
		s.bulkBytes += len(block.Data)
		return
	}
	if s.editBytes += len(block.Data); block.IsLast && priority.Size > maxEditSize {
		s.documentLatencies = append(s.documentLatencies, time.Since(priority.Start))
	} else if block.IsLast {
		s.latencies = append(s.latencies, time.Since(priority.Start))
	}
}

func (l *simulatedLink) sendEdit(size int) {
	l.simulation.arrivals = append(l.simulation.arrivals, editArrival{time.Now(), size, l.delay})
	l.queues[ClassEdit].Enqueue(&Message{Data: testData[:size], Priority: Priority{Class: ClassEdit, Size: int64(size)}})
}

// fillWithBulk keeps two chunks queued.
func (l *simulatedLink) fillWithBulk(size int64) {
	var sendChunk func(bool)
	sendChunk = func(bool) {
		l.queues[ClassBulk].Enqueue(&Message{Data: testData[:2<<20], Priority: Priority{Class: ClassBulk, Size: size}, OnDone: sendChunk})
	}
	sendChunk(true)
	sendChunk(true)
}

func (l *simulatedLink) sendSporadicBulk() {
	l.simulation.runAfter(time.Duration(l.simulation.jitterRandom.Int64N(int64(8*time.Second))), func() {
		l.queues[ClassBulk].Enqueue(&Message{Data: testData[:200_000], Priority: Priority{Class: ClassBulk}, OnDone: func(bool) { l.sendSporadicBulk() }})
	})
}

// sendEdits sends rate edits of 4 to 300 kB per second on random links.
func (s *simulation) sendEdits(links []*simulatedLink, rate float64) {
	s.runAfter(time.Duration(s.random.ExpFloat64()/rate*float64(time.Second)), func() {
		links[s.random.IntN(len(links))].sendEdit(int(4000 * math.Pow(75, s.random.Float64())))
		s.sendEdits(links, rate)
	})
}

// sendDocuments sends 3 MB in each interval on a random link.
func (s *simulation) sendDocuments(links []*simulatedLink, interval time.Duration) {
	s.runAfter(interval, func() {
		links[s.random.IntN(len(links))].sendEdit(3_000_000)
		s.sendDocuments(links, interval)
	})
}

// stallRandomly makes the receiver stop reading for up to maxStall, about once a second.
func (l *simulatedLink) stallRandomly(maxStall time.Duration) {
	s := l.simulation
	s.runAfter(time.Duration(s.jitterRandom.Int64N(int64(2*time.Second))), func() {
		l.stallEnd = getLaterTime(l.stallEnd, time.Now().Add(time.Duration(s.jitterRandom.Int64N(int64(maxStall)))))
		l.stallRandomly(maxStall)
	})
}

// stallTogether makes all receivers stop reading for stallDuration, half of the time.
func (s *simulation) stallTogether(links []*simulatedLink, stallDuration time.Duration) {
	for _, link := range links {
		link.stallEnd = time.Now().Add(stallDuration)
	}
	gap := time.Duration(s.jitterRandom.Int64N(int64(2 * stallDuration)))
	s.runAfter(stallDuration+gap, func() { s.stallTogether(links, stallDuration) })
}

// sampleQueueDelay records the queue delay of target during the measurement.
func (s *simulation) sampleQueueDelay(target *bottleneck) {
	if time.Now().After(s.measureTime) {
		s.queueDelays = append(s.queueDelays, max(time.Until(target.idleTime), 0))
	}
	s.runAfter(7*time.Millisecond, func() { s.sampleQueueDelay(target) })
}

// runCompetitor is another program that keeps the bytes in flight that give target queueDelay, until endTime.
func (s *simulation) runCompetitor(target *bottleneck, queueDelay time.Duration, endTime time.Time) {
	const roundTrip, segmentSize = competitorRoundTrip, 15_000
	var sendSegment func()
	sendSegment = func() {
		if time.Now().Before(endTime) {
			s.runAfter(target.addBytes(segmentSize)+roundTrip, sendSegment)
		}
	}
	for range int((queueDelay + roundTrip).Seconds() * target.bytesPerSecond / segmentSize) {
		sendSegment()
	}
}

func computeQuantile(values []time.Duration, fraction float64) time.Duration {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[int(fraction*float64(len(values)-1))].Round(time.Millisecond)
}

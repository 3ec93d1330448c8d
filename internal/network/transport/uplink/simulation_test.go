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
}

func newBottleneck(megabits float64) *bottleneck {
	return &bottleneck{bytesPerSecond: megabits * 125e3}
}

// addBytes returns how long from now it takes until byteCount more bytes have passed.
func (b *bottleneck) addBytes(byteCount int) time.Duration {
	b.idleTime = getLaterTime(b.idleTime, time.Now()).Add(time.Duration(float64(byteCount) / b.bytesPerSecond * float64(time.Second)))
	return time.Until(b.idleTime)
}

// simulation runs schedulers on paths without loss or TCP, in a synctest bubble. mutex orders its events.
type simulation struct {
	mutex                           sync.Mutex
	random, jitterRandom            *rand.Rand
	measureTime, endTime            time.Time
	bulkBytes, editBytes, lostBytes int
	// latencies has those of edits up to 300 kB, and documentLatencies those of larger ones.
	latencies, documentLatencies, queueDelays []time.Duration
}

type simulatedLink struct {
	simulation       *simulation
	queues           [ClassCount]*Queue
	uplink, downlink *bottleneck
	delay, jitter    time.Duration
	sourceCount      int
	lossCount        int64
	// stallEnd is when the receiver next reads.
	stallEnd time.Time
	isCut    bool
	// pending holds the blocks on the path, which arrive in order.
	pending                  []pendingBlock
	blockCounts, ackedCounts [ClassCount]int64
	lastArrival              time.Time
	messageCount             int
}

type pendingBlock struct {
	Block
	class    Class
	sendTime time.Time
}

func runSimulation(t *testing.T, warmUp, duration time.Duration, start func(*simulation)) (s *simulation) {
	synctest.Test(t, func(*testing.T) {
		s = &simulation{random: rand.New(rand.NewPCG(1, 2)), measureTime: time.Now().Add(warmUp), endTime: time.Now().Add(warmUp + duration)}
		s.jitterRandom = rand.New(rand.NewPCG(3, 4))
		s.runAfter(0, func() { start(s) })
		time.Sleep(warmUp + duration + time.Second)
		s.mutex.Lock()
		defer s.mutex.Unlock()
	})
	return s
}

func (s *simulation) runAfter(delay time.Duration, event func()) {
	if time.Now().Add(delay).Before(s.endTime) {
		// The race detector fails on timers of a bubble that are due at once.
		time.AfterFunc(max(delay, 1), func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			event()
		})
	}
}

func (s *simulation) addLink(scheduler *Scheduler, uplink, downlink *bottleneck, roundTrip time.Duration) *simulatedLink {
	l := &simulatedLink{simulation: s, uplink: uplink, downlink: downlink, delay: roundTrip / 2, sourceCount: 1}
	createStarter := func(class Class) func() { return func() { s.runAfter(0, func() { l.writeBlocks(class) }) } }
	l.queues[ClassEdit], l.queues[ClassBulk] = scheduler.AddLink(Path{IsShared: true, RoundTrip: roundTrip}, createStarter(ClassEdit), createStarter(ClassBulk))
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
			size, sendTime := len(block.Data)+100, time.Now()
			l.pending = append(l.pending, pendingBlock{block, class, sendTime})
			delay := l.passBottleneck(l.uplink, size) + l.delay + time.Duration(s.jitterRandom.Int64N(int64(l.jitter)+1))
			l.lastArrival = getLaterTime(l.lastArrival.Add(1), sendTime.Add(delay))
			s.runAfter(time.Until(l.lastArrival), func() {
				s.runAfter(l.passBottleneck(l.downlink, size), func() {
					s.runAfter(time.Until(l.stallEnd), l.receiveBlock)
				})
			})
		}
	}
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
	s, block, class, sendTime := l.simulation, l.pending[0].Block, l.pending[0].class, l.pending[0].sendTime
	l.pending, l.blockCounts[class] = l.pending[1:], l.blockCounts[class]+1
	if block.IsLast {
		l.messageCount++
	}
	if block.Kind == BlockData && time.Now().After(s.measureTime) {
		s.recordBlock(block, time.Since(sendTime)-l.delay)
	}
	sourceCount := l.sourceCount
	if class == ClassEdit {
		sourceCount = 1
	}
	ack := Ack{BlockCount: l.blockCounts[class], Clock: time.Until(s.endTime) * -1, SourceCount: sourceCount, LossCount: l.lossCount}
	s.runAfter(l.delay, func() {
		if ack.BlockCount < l.ackedCounts[class] { // Timers of one instant fire in any order.
			return
		}
		l.ackedCounts[class] = ack.BlockCount
		if err := l.queues[class].HandleAck(ack); err != nil {
			panic(err)
		}
	})
}

func (s *simulation) recordBlock(block Block, queueDelay time.Duration) {
	priority := block.Message.Priority
	if priority.Class == ClassBulk {
		s.bulkBytes, s.queueDelays = s.bulkBytes+len(block.Data), append(s.queueDelays, queueDelay)
		return
	}
	if s.editBytes += len(block.Data); block.IsLast && priority.Size > 300_000 {
		s.documentLatencies = append(s.documentLatencies, time.Since(priority.Start))
	} else if block.IsLast {
		s.latencies = append(s.latencies, time.Since(priority.Start))
	}
}

func (l *simulatedLink) sendEdit(size int) {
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

// keepQueueFull is another program that tops a queue up to queueDelay until endTime.
func (s *simulation) keepQueueFull(target *bottleneck, queueDelay time.Duration, endTime time.Time) {
	if time.Now().After(endTime) {
		return
	}
	if missing := queueDelay - target.addBytes(0); missing > 0 {
		target.addBytes(int(missing.Seconds() * target.bytesPerSecond))
	}
	s.runAfter(5*time.Millisecond, func() { s.keepQueueFull(target, queueDelay, endTime) })
}

func computeQuantile(values []time.Duration, fraction float64) time.Duration {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[int(fraction*float64(len(values)-1))].Round(time.Millisecond)
}

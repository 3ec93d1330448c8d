package netlab

import (
	"container/heap"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	// offloadHeaderSize is the size of struct virtio_net_hdr, which precedes each packet of a tunnel with offloads.
	offloadHeaderSize = 10
	minIPv4HeaderSize = 20
	// lateThreshold separates the timers' usual delay from a shortage of CPU time.
	lateThreshold = 10 * time.Millisecond
)

// emulatedInternet carries packets between the tunnels of the households' routers. A packet waits in the
// first-in, first-out queue of its sender's uplink, travels for the one-way delay, and waits in that of its
// receiver's downlink. It works on kernels without netem.
type emulatedInternet struct {
	header  schedule.Header
	options HouseholdOptions
	links   []*accessLink

	deliveredCount, droppedCount, lateCount atomic.Int64
}

// accessLink is one household's connection.
type accessLink struct {
	schedule.Household
	tunnel *os.File
	// wake has an element after a packet has become the first of inFlight.
	wake chan struct{}

	mutex sync.Mutex
	// inFlight holds the packets that have yet to reach the downlink's queue.
	inFlight packetHeap
}

type timedPacket struct {
	data    []byte
	dueTime time.Time
}

// packetHeap implements heap.Interface, with the earliest dueTime first.
type packetHeap []timedPacket

func (h packetHeap) Len() int           { return len(h) }
func (h packetHeap) Less(i, j int) bool { return h[i].dueTime.Before(h[j].dueTime) }
func (h packetHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *packetHeap) Push(packet any)   { *h = append(*h, packet.(timedPacket)) }

func (h *packetHeap) Pop() any {
	last := len(*h) - 1
	packet := (*h)[last]
	(*h)[last], *h = timedPacket{}, (*h)[:last]
	return packet
}

// linkQueue is a buffer that drops new packets while it holds more than maxDelay of data.
type linkQueue struct {
	maxDelay time.Duration
	// idleTime is when the link will have sent all accepted packets.
	idleTime time.Time
}

// addPacket returns the time at which a packet that occupies the link for duration has been sent.
func (q *linkQueue) addPacket(arrivalTime time.Time, duration time.Duration) (sentTime time.Time, isAccepted bool) {
	queueDelay := max(q.idleTime.Sub(arrivalTime), 0)
	if queueDelay > q.maxDelay {
		return time.Time{}, false
	}
	q.idleTime = arrivalTime.Add(queueDelay + duration)
	return q.idleTime, true
}

// getWireSize returns the size of the IP packets into which the kernel would split data.
func getWireSize(data []byte) int64 {
	const segmentSizeOffset, tcpOffsetIndex = 4, 12
	packet, segmentSize := data[offloadHeaderSize:], int(binary.NativeEndian.Uint16(data[segmentSizeOffset:]))
	if segmentSize == 0 {
		return int64(len(packet))
	}
	ipHeaderSize := int(packet[0]&0xf) * 4
	headerSize := ipHeaderSize + int(packet[ipHeaderSize+tcpOffsetIndex]>>4)*4
	return int64(len(packet) + (len(packet)-headerSize-1)/segmentSize*headerSize)
}

// findDestination returns the household whose public address is the destination of data.
func (e *emulatedInternet) findDestination(data []byte) (household int, isFound bool) {
	const destinationOffset = 16
	packet := data[offloadHeaderSize:]
	if len(packet) < minIPv4HeaderSize || packet[0]>>4 != 4 {
		return 0, false
	}
	destination := [4]byte(packet[destinationOffset:])
	household = int(binary.BigEndian.Uint16(destination[1:]))
	return household, household < len(e.links) && netip.AddrFrom4(destination) == getHouseholdIP(household)
}

// carryUploads returns when the household's tunnel is closed.
func (e *emulatedInternet) carryUploads(household int) {
	source, uplink := e.links[household], linkQueue{maxDelay: e.options.QueueDelay}
	delays := make([]time.Duration, len(e.links))
	for destination := range delays {
		delays[destination] = e.header.GetOneWayDelay(household, destination)
	}
	buffer := make([]byte, offloadHeaderSize+1<<16)
	for size, err := source.tunnel.Read(buffer); err == nil; size, err = source.tunnel.Read(buffer) {
		data := buffer[:size]
		destination, isFound := e.findDestination(data)
		if !isFound {
			continue
		}
		sentTime, isAccepted := uplink.addPacket(time.Now(), source.GetUploadTime(getWireSize(data)))
		if !isAccepted || rand.Float64() < e.options.LossRate {
			e.droppedCount.Add(1)
			continue
		}
		e.links[destination].addPacket(timedPacket{data: slices.Clone(data), dueTime: sentTime.Add(delays[destination])})
	}
}

func (l *accessLink) addPacket(packet timedPacket) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.inFlight) == 0 || packet.dueTime.Before(l.inFlight[0].dueTime) {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
	heap.Push(&l.inFlight, packet)
}

// takeArrivals appends the packets that have arrived by now to arrivals, and returns the time of the next arrival.
func (l *accessLink) takeArrivals(arrivals []timedPacket, now time.Time) (_ []timedPacket, nextTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.inFlight) > 0 {
		if l.inFlight[0].dueTime.After(now) {
			return arrivals, l.inFlight[0].dueTime
		}
		arrivals = append(arrivals, heap.Pop(&l.inFlight).(timedPacket))
	}
	return arrivals, now.Add(time.Hour)
}

// carryDownloads returns when ctx ends.
func (e *emulatedInternet) carryDownloads(ctx context.Context, household int) {
	link, downlink := e.links[household], linkQueue{maxDelay: e.options.QueueDelay}
	var arrivals, queued []timedPacket
	for timer := time.NewTimer(0); ctx.Err() == nil; {
		var wakeTime time.Time
		now := time.Now()
		arrivals, wakeTime = link.takeArrivals(arrivals[:0], now)
		for _, packet := range arrivals {
			if sentTime, isAccepted := downlink.addPacket(packet.dueTime, link.GetDownloadTime(getWireSize(packet.data))); isAccepted {
				queued = append(queued, timedPacket{data: packet.data, dueTime: sentTime})
			} else {
				e.droppedCount.Add(1)
			}
		}
		for ; len(queued) > 0 && !queued[0].dueTime.After(now); queued = queued[1:] {
			if e.deliveredCount.Add(1); time.Since(queued[0].dueTime) > lateThreshold {
				e.lateCount.Add(1)
			}
			_, _ = link.tunnel.Write(queued[0].data) // A failure is a lost packet.
		}
		if len(queued) > 0 && queued[0].dueTime.Before(wakeTime) {
			wakeTime = queued[0].dueTime
		}
		timer.Reset(time.Until(wakeTime))
		select {
		case <-timer.C:
		case <-link.wake:
		case <-ctx.Done():
		}
	}
}

func (e *emulatedInternet) String() string {
	return fmt.Sprintf("the emulated links dropped %d packets and delivered %d, of which %d were over %s late",
		e.droppedCount.Load(), e.deliveredCount.Load(), e.lateCount.Load(), lateThreshold)
}

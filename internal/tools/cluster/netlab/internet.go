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
	pollInterval      = time.Millisecond
	// linksPerPoller keeps the packets of one goroutine within the capacity of a core.
	linksPerPoller = 10
	// lateThreshold separates the timers' usual delay from a shortage of CPU time.
	lateThreshold = 10 * time.Millisecond
)

// emulatedInternet carries packets between the tunnels of the households' routers. A packet waits in the
// first-in, first-out queue of its sender's uplink, travels for the one-way delay, and waits in that of its
// receiver's downlink. It works on kernels without netem.
type emulatedInternet struct {
	lossRate float64
	links    []*accessLink

	deliveredCount, droppedCount, lateCount atomic.Int64
}

// accessLink is one household's connection.
type accessLink struct {
	schedule.Household
	// tunnel fails a read instead of waiting for a packet.
	tunnel *os.File
	// delays has the one-way delay to each household.
	delays           []time.Duration
	uplink, downlink linkQueue
	// queued holds the packets in downlink.
	queued []timedPacket

	mutex sync.Mutex
	// inFlight holds the packets that have yet to reach the downlink's queue.
	inFlight packetHeap
}

func newAccessLink(header schedule.Header, household int, tunnel *os.File, queueDelay time.Duration) *accessLink {
	queue := linkQueue{maxDelay: queueDelay}
	link := &accessLink{Household: header.Households[household], tunnel: tunnel, uplink: queue, downlink: queue}
	for destination := range header.Households {
		link.delays = append(link.delays, header.GetOneWayDelay(household, destination))
	}
	return link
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

// carryPackets serves links once in every pollInterval until ctx ends. A wake-up for each packet costs several
// times as much CPU time.
func (e *emulatedInternet) carryPackets(ctx context.Context, links []*accessLink) {
	buffer := make([]byte, offloadHeaderSize+1<<16)
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		for _, link := range links {
			e.readUploads(link, buffer)
			e.writeDownloads(link)
		}
	}
}

func (e *emulatedInternet) readUploads(source *accessLink, buffer []byte) {
	for size, err := source.tunnel.Read(buffer); err == nil; size, err = source.tunnel.Read(buffer) {
		data := buffer[:size]
		destination, isFound := e.findDestination(data)
		if !isFound {
			continue
		}
		sentTime, isAccepted := source.uplink.addPacket(time.Now(), source.GetUploadTime(getWireSize(data)))
		if !isAccepted || rand.Float64() < e.lossRate {
			e.droppedCount.Add(1)
			continue
		}
		// On average, a packet waits for half of pollInterval at each end.
		dueTime := sentTime.Add(source.delays[destination] - pollInterval)
		e.links[destination].addPacket(timedPacket{data: slices.Clone(data), dueTime: dueTime})
	}
}

func (l *accessLink) addPacket(packet timedPacket) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	heap.Push(&l.inFlight, packet)
}

// takeArrival returns the next packet that has reached the downlink by now.
func (l *accessLink) takeArrival(now time.Time) (packet timedPacket, exists bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.inFlight) == 0 || l.inFlight[0].dueTime.After(now) {
		return timedPacket{}, false
	}
	return heap.Pop(&l.inFlight).(timedPacket), true
}

func (e *emulatedInternet) writeDownloads(link *accessLink) {
	now := time.Now()
	for packet, exists := link.takeArrival(now); exists; packet, exists = link.takeArrival(now) {
		if sentTime, isAccepted := link.downlink.addPacket(packet.dueTime, link.GetDownloadTime(getWireSize(packet.data))); isAccepted {
			link.queued = append(link.queued, timedPacket{data: packet.data, dueTime: sentTime})
		} else {
			e.droppedCount.Add(1)
		}
	}
	for ; len(link.queued) > 0 && !link.queued[0].dueTime.After(now); link.queued = link.queued[1:] {
		if e.deliveredCount.Add(1); time.Since(link.queued[0].dueTime) > lateThreshold {
			e.lateCount.Add(1)
		}
		_, _ = link.tunnel.Write(link.queued[0].data) // A failure is a lost packet.
	}
}

func (e *emulatedInternet) String() string {
	return fmt.Sprintf("the emulated links dropped %d packets and delivered %d, of which %d were over %s late",
		e.droppedCount.Load(), e.deliveredCount.Load(), e.lateCount.Load(), lateThreshold)
}

package transport

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

const homeBytesPerSecond = 2_500_000

// simulatedUplink is a first-in, first-out bottleneck with an unlimited buffer, which links with unlimited data share.
type simulatedUplink struct {
	bytesPerSecond float64
	// roundTrips has one entry for each link.
	roundTrips []time.Duration
	jitter     time.Duration
	// maxStall bounds the random stalls of the receivers, which follow each other after 50 ms.
	maxStall time.Duration
	// competitorWindow is the number of bytes that another program keeps in flight.
	competitorWindow int
	// peerCount is the number of pacers among which the links are spread, if more than one.
	peerCount int
	// initialQueueDelay inflates the round trips that the links' probes have measured.
	initialQueueDelay time.Duration
	// firstLinkRate, if set, is the bytes per second of a second bottleneck on the first link's path.
	firstLinkRate float64
	// remoteQueueDelay is added to three of every four links, as by busy relays or the receivers' uplinks.
	remoteQueueDelay time.Duration
	// change, if set, alters the uplink after 20 s.
	change func(*simulatedUplink)

	idleTime time.Time
}

type simulatedAck struct {
	arrivalTime time.Time
	endOffset   int64
}

type simulatedLink struct {
	window sendWindow
	acks   []simulatedAck
}

func serializeBytes(idleTime *time.Time, now time.Time, byteCount int, bytesPerSecond float64) time.Time {
	*idleTime = now.Add(max(idleTime.Sub(now), 0) + time.Duration(float64(byteCount)/bytesPerSecond*float64(time.Second)))
	return *idleTime
}

// runSimulation returns the links' share of the uplink, and its median queue delay, in the second half of a minute.
func (u simulatedUplink) runSimulation() (share float64, queueDelay time.Duration) {
	const stepCount, packetSize = 60_000, 1500
	random, pacers, links := rand.New(rand.NewPCG(1, 2)), make([]pacer, max(u.peerCount, 1)), make([]simulatedLink, len(u.roundTrips))
	for index := range links {
		links[index].window = sendWindow{size: initialWindow, minSize: minWANWindow, pacer: &pacers[index%len(pacers)]}
	}
	var competitorAcks []time.Time
	var queueDelays []time.Duration
	var firstLinkIdleTime, stallEnd time.Time
	var deliveredBytes int64
	for step := range stepCount {
		now := time.Unix(1e9, 0).Add(time.Duration(step) * time.Millisecond)
		if step == 20_000 && u.change != nil {
			u.change(&u)
		}
		if now.Sub(stallEnd) > 50*time.Millisecond {
			stallEnd = now.Add(time.Duration(random.Int64N(int64(u.maxStall) + 1)))
		}
		for len(competitorAcks) > 0 && !competitorAcks[0].After(now) {
			competitorAcks = competitorAcks[1:]
		}
		for len(competitorAcks) < u.competitorWindow/packetSize {
			competitorAcks = append(competitorAcks, serializeBytes(&u.idleTime, now, packetSize, u.bytesPerSecond).Add(u.roundTrips[0]))
		}
		for index := range links {
			link, window := &links[index], &links[index].window
			for ; len(link.acks) > 0 && !link.acks[0].arrivalTime.After(now) && !stallEnd.After(now); link.acks = link.acks[1:] {
				if byteCount := link.acks[0].endOffset - window.ackedBytes; byteCount >= wanAckInterval {
					window.recordAck(link.acks[0].endOffset, u.roundTrips[index]+u.initialQueueDelay, 0, now)
					deliveredBytes += byteCount * int64(2*step/stepCount)
				}
			}
			for !window.resumeTime.After(now) {
				count := window.reserveBytes(p2phost.MaxWriteSize, now)
				if count == 0 {
					break
				}
				departureTime := serializeBytes(&u.idleTime, now, count, u.bytesPerSecond)
				if index == 0 && u.firstLinkRate > 0 {
					departureTime = serializeBytes(&firstLinkIdleTime, departureTime, count, u.firstLinkRate)
				}
				var jitter time.Duration
				for range count/packetSize + 1 {
					jitter = max(jitter, time.Duration(random.Int64N(int64(u.jitter)+1)))
				}
				if index%4 != 0 {
					jitter += u.remoteQueueDelay
				}
				link.acks = append(link.acks, simulatedAck{departureTime.Add(u.roundTrips[index] + jitter), window.sentBytes})
			}
		}
		if step >= stepCount/2 {
			queueDelays = append(queueDelays, max(u.idleTime.Sub(now), 0))
		}
	}
	slices.Sort(queueDelays)
	return float64(deliveredBytes) / (u.bytesPerSecond * stepCount / 2000), queueDelays[len(queueDelays)/2]
}

func TestPacerFillsASharedUplinkWithAShortQueue(t *testing.T) {
	const ms = time.Millisecond
	oneLink, eightLinks := []time.Duration{40 * ms}, slices.Repeat([]time.Duration{40 * ms}, 8)
	for name, test := range map[string]struct {
		uplink             simulatedUplink
		minShare, maxShare float64
		maxQueueDelay      time.Duration
	}{
		"one link":               {simulatedUplink{roundTrips: oneLink}, 0.95, 1.01, 50 * ms},
		"8 links":                {simulatedUplink{roundTrips: eightLinks}, 0.95, 1.01, 50 * ms},
		"8 links at 5 Mbit/s":    {simulatedUplink{roundTrips: eightLinks, bytesPerSecond: 625_000}, 0.95, 1.01, 50 * ms},
		"8 links at 1 Mbit/s":    {simulatedUplink{roundTrips: eightLinks, bytesPerSecond: 125_000}, 0.9, 1.01, 150 * ms},
		"40 links":               {simulatedUplink{roundTrips: slices.Repeat(eightLinks, 5)}, 0.95, 1.01, 60 * ms},
		"500 Mbit/s":             {simulatedUplink{roundTrips: oneLink, bytesPerSecond: 62_500_000}, 0.95, 1.01, 50 * ms},
		"600 ms":                 {simulatedUplink{roundTrips: []time.Duration{600 * ms}}, 0.9, 1.01, 200 * ms},
		"mixed round trips":      {simulatedUplink{roundTrips: []time.Duration{10 * ms, 40 * ms, 150 * ms, 600 * ms}}, 0.95, 1.01, 100 * ms},
		"30 ms of jitter":        {simulatedUplink{roundTrips: oneLink, jitter: 30 * ms}, 0.9, 1.01, 60 * ms},
		"100 ms of jitter":       {simulatedUplink{roundTrips: oneLink, jitter: 100 * ms}, 0.8, 1.01, 100 * ms},
		"stalled receivers":      {simulatedUplink{roundTrips: eightLinks, maxStall: 200 * ms}, 0.8, 1.01, 100 * ms},
		"probes under load":      {simulatedUplink{roundTrips: eightLinks, initialQueueDelay: 500 * ms}, 0.95, 1.01, 60 * ms},
		"one slow receiver":      {simulatedUplink{roundTrips: eightLinks[:2], firstLinkRate: 20_000}, 0.95, 1.01, 50 * ms},
		"remote queues":          {simulatedUplink{roundTrips: slices.Repeat(eightLinks, 3), change: func(u *simulatedUplink) { u.remoteQueueDelay = 200 * ms }}, 0.9, 1.01, 100 * ms},
		"four peers":             {simulatedUplink{roundTrips: eightLinks, peerCount: 4}, 0.95, 1.01, 80 * ms},
		"competitor":             {simulatedUplink{roundTrips: oneLink, competitorWindow: 1_500_000}, 0.1, 0.35, time.Second},
		"competitor and 8 links": {simulatedUplink{roundTrips: eightLinks, competitorWindow: 1_500_000}, 0.1, 0.35, time.Second},
		"competitor starts":      {simulatedUplink{roundTrips: oneLink, change: func(u *simulatedUplink) { u.competitorWindow = 1_500_000 }}, 0.1, 0.35, time.Second},
		"competitor ends":        {simulatedUplink{roundTrips: oneLink, competitorWindow: 1_500_000, change: func(u *simulatedUplink) { u.competitorWindow = 0 }}, 0.95, 1.01, 50 * ms},
		"rate falls":             {simulatedUplink{roundTrips: eightLinks, change: func(u *simulatedUplink) { u.bytesPerSecond /= 10 }}, 0.9, 1.01, 80 * ms},
		"rate rises at 600 ms":   {simulatedUplink{roundTrips: []time.Duration{600 * ms}, bytesPerSecond: 250_000, change: func(u *simulatedUplink) { u.bytesPerSecond *= 10 }}, 0.75, 1.01, 400 * ms},
		"rate rises":             {simulatedUplink{roundTrips: eightLinks, change: func(u *simulatedUplink) { u.bytesPerSecond *= 10 }}, 0.95, 1.01, 50 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			if test.uplink.bytesPerSecond == 0 {
				test.uplink.bytesPerSecond = homeBytesPerSecond
			}
			share, queueDelay := test.uplink.runSimulation()
			t.Logf("share %.2f, median queue delay %s", share, queueDelay.Round(ms))
			if share < test.minShare || share > test.maxShare || queueDelay > test.maxQueueDelay {
				t.Errorf("expected a share of %.2f to %.2f and a queue delay of at most %s", test.minShare, test.maxShare, test.maxQueueDelay)
			}
		})
	}
}

func TestPacingStartsOnlyForAQueueBeyondTheSendBuffer(t *testing.T) {
	const minRoundTrip, roundTrip = 40 * time.Millisecond, 200 * time.Millisecond
	for kernelRoundTrip, expected := range map[time.Duration]bool{0: true, roundTrip: true, minRoundTrip: false} {
		var subject pacer
		for step := range 100 {
			now := time.Unix(1e9, 0).Add(time.Duration(step) * 10 * time.Millisecond)
			write := pacedWrite{sendTime: now.Add(-roundTrip), deliveredBytes: subject.deliveredBytes - 20*wanAckInterval}
			subject.recordDelivery(wanAckInterval)
			subject.recordSample(write, wanAckInterval, minRoundTrip, kernelRoundTrip, now)
		}
		if actual := subject.rate > 0; actual != expected {
			t.Errorf("kernel round trip %s: expected pacing %v, actual %v", kernelRoundTrip, expected, actual)
		}
	}
}

func TestUrgentWritesAreSpacedButDoNotWaitForBulkData(t *testing.T) {
	now := time.Unix(1e9, 0)
	subject := pacer{rate: 1e6, peakRate: 1e6, lastEpochEnd: now, nextSendTime: now.Add(time.Second)}
	for index := range time.Duration(3) {
		if count, delay := subject.reserveBurstSlot(100_000, true, now); count != 8000 || delay != index*sliceDuration {
			t.Errorf("write %d: expected 8000 bytes after %s, actual %d after %s", index, index*sliceDuration, count, delay)
		}
	}
	if expected := now.Add(time.Second + 3*sliceDuration); !subject.nextSendTime.Equal(expected) {
		t.Errorf("expected bulk data to resume at %s, actual %s", expected, subject.nextSendTime)
	}
}

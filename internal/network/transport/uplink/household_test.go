package uplink

import (
	"cmp"
	"testing"
	"time"
)

const millisecond = time.Millisecond

// householdCase has deviceCount devices on one link, each with bulk data to or from remoteCount fast devices.
type householdCase struct {
	// isSporadic makes each link send 200 kB of bulk data, pause for a few seconds, and so on.
	isUpload, isSporadic     bool
	megabits, editRate       float64
	deviceCount, remoteCount int
	// Every second remote device has farRoundTrip.
	roundTrip, farRoundTrip, jitter        time.Duration
	documentInterval, foreignQueue, buffer time.Duration
	foreignStart, foreignDuration          time.Duration
	// initialQueue inflates the round trip of each link's handshake. maxStall is that of each receiver.
	initialQueue, maxStall time.Duration
	// remoteQueue is added to the round trip of three of every four remote devices, as by busy relays.
	remoteQueue time.Duration
	// laterMegabits replaces megabits shortly before the measurement.
	laterMegabits float64

	// minShare is that of bulk data and edits together. The limits are for the median delay of the household's queue and
	// the 99th percentile of edits. All three have defaults.
	minShare                      float64
	maxQueueDelay, maxEditLatency time.Duration
}

func (c householdCase) start(s *simulation) {
	home := newBottleneck(c.megabits)
	home.maxDelay = c.buffer
	var links []*simulatedLink
	senders, receivers, remoteLinks := map[int]*sender{}, map[int]*receiver{}, map[int]*bottleneck{}
	for index := range c.deviceCount * c.remoteCount {
		device, remote := index%c.deviceCount, index/c.deviceCount
		remoteLinks[remote] = cmp.Or(remoteLinks[remote], newBottleneck(1000))
		from, to, uplink, downlink := remote, device, remoteLinks[remote], home
		if c.isUpload {
			from, to, uplink, downlink = device, remote, home, remoteLinks[remote]
		}
		if senders[from] == nil {
			senders[from] = s.addSender(uplink)
		}
		if receivers[to] == nil {
			receivers[to] = s.addReceiver(downlink)
		}
		roundTrip := cmp.Or(c.roundTrip, 40*millisecond)
		if remote%2 == 1 {
			roundTrip = cmp.Or(c.farRoundTrip, roundTrip)
		}
		link := s.addLink(senders[from], receivers[to], roundTrip+c.initialQueue)
		if link.delay = roundTrip / 2; c.maxStall > 0 {
			link.stallRandomly(c.maxStall)
		}
		if c.remoteQueue > 0 && remote%4 != 0 {
			s.runAfter(5*time.Second, func() { link.delay += c.remoteQueue / 2 })
		}
		for _, queue := range link.queues[ClassEdit:] {
			if !c.isUpload {
				queue.SetPath(Path{IsShared: true, RoundTrip: roundTrip + c.initialQueue, Household: 1})
			}
		}
		link.jitter, links = c.jitter, append(links, link)
		if c.isSporadic {
			link.sendSporadicBulk()
		} else {
			link.fillWithBulk(0)
		}
	}
	if c.jitter > 0 { // A real device has measured its rate with padding.
		for _, scheduler := range home.schedulers {
			scheduler.SetAnnouncedRate(2 << 20)
		}
		for _, to := range receivers {
			to.SetAnnouncedRate(2 << 20)
		}
	}
	s.sampleQueueDelay(home)
	if c.editRate > 0 {
		s.sendEdits(links, c.editRate)
	}
	if c.documentInterval > 0 {
		s.sendDocuments(links, c.documentInterval)
	}
	if c.foreignQueue > 0 {
		s.runAfter(c.foreignStart, func() { s.runCompetitor(home, c.foreignQueue, time.Now().Add(cmp.Or(c.foreignDuration, time.Hour))) })
	}
	if c.laterMegabits > 0 {
		s.runAfter(time.Until(s.measureTime)-3*time.Second, func() { home.bytesPerSecond = c.laterMegabits * 125e3 })
	}
}

func (c householdCase) getMinShare() float64 {
	if c.editRate > 0 {
		return cmp.Or(c.minShare, 0.92)
	}
	return cmp.Or(c.minShare, 0.95)
}

func TestHouseholdLinkIsFullWithAShortQueue(t *testing.T) {
	cases := map[string]householdCase{
		"uplink":           {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 8},
		"uplink, edits":    {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 8, editRate: 10},
		"uplink, shared":   {isUpload: true, megabits: 20, deviceCount: 3, remoteCount: 4, editRate: 10},
		"uplink, document": {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 4, editRate: 10, farRoundTrip: 150 * millisecond, documentInterval: 5 * time.Second},
		"uplink, 5 Mbit/s": {isUpload: true, megabits: 5, deviceCount: 1, remoteCount: 8},
		"uplink, 1 Mbit/s": {isUpload: true, megabits: 1, deviceCount: 1, remoteCount: 8,
			minShare: 0.9, maxQueueDelay: 150 * millisecond},
		"uplink, 40 links": {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 40, farRoundTrip: 150 * millisecond},
		"uplink, fast":     {isUpload: true, megabits: 500, deviceCount: 1, remoteCount: 4, editRate: 10, farRoundTrip: 150 * millisecond},
		"uplink, 150 ms":   {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 1, roundTrip: 150 * millisecond, editRate: 1},
		"uplink, 600 ms": {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 1, roundTrip: 600 * millisecond, editRate: 1,
			maxQueueDelay: 120 * millisecond, maxEditLatency: 700 * millisecond, minShare: 0.9},
		"uplink, 15 ms of jitter":     {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 1, jitter: 15 * millisecond, minShare: 0.9},
		"uplink, 30 ms of jitter":     {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 1, jitter: 30 * millisecond, minShare: 0.9},
		"uplink, 100 ms of jitter":    {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 1, jitter: 100 * millisecond, minShare: 0.8},
		"uplink, 8 links with jitter": {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 8, jitter: 30 * millisecond, minShare: 0.9},
		"uplink, foreign": {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 8, foreignQueue: 900 * millisecond,
			minShare: 0.1},
		"uplink, falling": {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 8, laterMegabits: 2,
			minShare: 0.9, maxQueueDelay: 80 * millisecond},
		"uplink, rising":           {isUpload: true, megabits: 5, deviceCount: 1, remoteCount: 8, laterMegabits: 100},
		"uplink, one link":         {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 1},
		"uplink, stalls":           {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 8, maxStall: 200 * millisecond, minShare: 0.8},
		"uplink, late handshakes":  {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 8, initialQueue: 500 * millisecond},
		"uplink, remote queues":    {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 24, remoteQueue: 200 * millisecond, minShare: 0.9, maxQueueDelay: 100 * millisecond},
		"uplink, foreign starts":   {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 1, foreignQueue: 600 * millisecond, foreignStart: 5 * time.Second, minShare: 0.1},
		"uplink, foreign ends":     {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 1, foreignQueue: 600 * millisecond, foreignDuration: 7 * time.Second, maxQueueDelay: 45 * millisecond},
		"uplink, rising at 600 ms": {isUpload: true, megabits: 2, deviceCount: 1, remoteCount: 1, roundTrip: 600 * millisecond, laterMegabits: 20, minShare: 0.75, maxQueueDelay: 120 * millisecond},
		"downlink":                 {megabits: 20, deviceCount: 3, remoteCount: 4, editRate: 10},
		"downlink, far":            {megabits: 20, deviceCount: 3, remoteCount: 8, editRate: 10, farRoundTrip: 150 * millisecond},
		"downlink, busy": {megabits: 20, deviceCount: 3, remoteCount: 4, editRate: 20,
			maxEditLatency: 700 * millisecond, maxQueueDelay: 55 * millisecond},
		"downlink, document":  {megabits: 20, deviceCount: 3, remoteCount: 4, editRate: 10, documentInterval: 5 * time.Second},
		"downlink, fast":      {megabits: 100, deviceCount: 3, remoteCount: 4, editRate: 10, farRoundTrip: 150 * millisecond},
		"downlink, 8 devices": {megabits: 20, deviceCount: 8, remoteCount: 4, editRate: 10},
		"downlink, 48 links":  {megabits: 20, deviceCount: 6, remoteCount: 8, editRate: 14, roundTrip: 20 * millisecond, farRoundTrip: 150 * millisecond, isSporadic: true, minShare: 0.88},
		"downlink, foreign": {megabits: 20, deviceCount: 1, remoteCount: 4, foreignQueue: 100 * millisecond,
			minShare: 0.035},
		"short buffer, uplink":     {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 2, editRate: 3, minShare: 0.88, roundTrip: 20 * millisecond, farRoundTrip: 150 * millisecond, buffer: 50 * millisecond, jitter: 6 * millisecond},
		"short buffer, lone":       {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 1, editRate: 3, roundTrip: 20 * millisecond, buffer: 50 * millisecond, jitter: 6 * millisecond},
		"short buffer, downlink":   {megabits: 20, deviceCount: 2, remoteCount: 4, editRate: 8, roundTrip: 20 * millisecond, farRoundTrip: 150 * millisecond, buffer: 50 * millisecond, jitter: 6 * millisecond},
		"short buffer, far":        {megabits: 20, deviceCount: 2, remoteCount: 4, editRate: 8, roundTrip: 150 * millisecond, buffer: 50 * millisecond, jitter: 6 * millisecond, minShare: 0.85},
		"short buffer, noisy":      {megabits: 20, deviceCount: 2, remoteCount: 4, editRate: 8, roundTrip: 20 * millisecond, farRoundTrip: 75 * millisecond, buffer: 50 * millisecond, jitter: 20 * millisecond, minShare: 0.7},
		"short buffer, 50 sources": {megabits: 20, deviceCount: 2, remoteCount: 50, editRate: 12, roundTrip: 20 * millisecond, farRoundTrip: 150 * millisecond, buffer: 50 * millisecond, minShare: 0.8, maxEditLatency: 800 * millisecond},
		"short buffer, sporadic":   {megabits: 20, deviceCount: 2, remoteCount: 50, editRate: 12, roundTrip: 20 * millisecond, farRoundTrip: 150 * millisecond, buffer: 50 * millisecond, isSporadic: true, minShare: 0.85, maxEditLatency: 800 * millisecond},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const duration = 30 * time.Second
			s := runSimulation(t, 10*time.Second, duration, c.start)
			share := float64(s.bulkBytes+s.editBytes) / (cmp.Or(c.laterMegabits, c.megabits) * 125e3 * duration.Seconds())
			queueDelay, editLatency, documentLatency := computeQuantile(s.queueDelays, 0.5), computeQuantile(s.latencies, 0.99), computeQuantile(s.documentLatencies, 1)
			t.Logf("share %.2f, queue delay %s, edits %s, documents %s, %d kB lost", share, queueDelay, editLatency, documentLatency, s.lostBytes/1000)
			isQueueShort := queueDelay <= cmp.Or(c.maxQueueDelay, c.foreignQueue*5/4+45*millisecond)
			isYielding := c.foreignQueue == 0 || c.foreignDuration > 0 || share < 0.35
			if share < c.getMinShare() || !isYielding || !isQueueShort || editLatency > cmp.Or(c.maxEditLatency, 600*millisecond) || documentLatency > 2500*millisecond {
				t.Errorf("expected the limits of %+v", c)
			}
		})
	}
}

package uplink

import (
	"cmp"
	"flag"
	"slices"
	"testing"
	"time"
)

const millisecond = time.Millisecond

// The limits of a case apply to the median of its seeds, whose bursts of edits differ. Each seed may miss them by
// seedTolerance, and its edits may take maxExcessLatency longer than on an ideal link.
const seedTolerance, maxExcessLatency = 0.15, 350 * millisecond

var seedCount = flag.Uint64("seeds", 5, "number of seeds for each simulated household with random events")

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
	// commonStall is the duration of stalls that all receivers have together.
	commonStall time.Duration
	// remoteQueue is added to the round trip of three of every four remote devices, as by busy relays.
	remoteQueue time.Duration
	// laterMegabits replaces megabits shortly before the measurement.
	laterMegabits float64

	// minShare is that of bulk data and edits together. The limits are for the median delay of the household's queue and
	// the 99th percentile of edits. All have defaults. maxShare applies beside another program.
	minShare, maxShare            float64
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
	if c.commonStall > 0 {
		s.stallTogether(links, c.commonStall)
	}
	if c.jitter > 0 || c.commonStall > 0 { // A real device has measured its rate with padding.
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

// getMaxQueueDelay allows the queue that maxShare implies. The other program keeps its bytes in flight, so any share that
// it loses lengthens its round trip in proportion.
func (c householdCase) getMaxQueueDelay() time.Duration {
	if c.maxQueueDelay == 0 && c.foreignQueue > 0 {
		return time.Duration(float64(c.foreignQueue+competitorRoundTrip)/(1-c.maxShare)) - competitorRoundTrip
	}
	return cmp.Or(c.maxQueueDelay, 45*millisecond)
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
			minShare: 0.1, maxShare: 0.16},
		"uplink, falling": {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 8, laterMegabits: 2,
			minShare: 0.9, maxQueueDelay: 80 * millisecond},
		"uplink, rising":                  {isUpload: true, megabits: 5, deviceCount: 1, remoteCount: 8, laterMegabits: 100},
		"uplink, one link":                {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 1},
		"uplink, stalls":                  {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 8, maxStall: 200 * millisecond, minShare: 0.8},
		"uplink, long stalls":             {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 8, commonStall: 200 * millisecond, minShare: 0.5},
		"uplink, long stalls of one link": {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 1, commonStall: 200 * millisecond, minShare: 0.5},
		"uplink, late handshakes":         {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 8, initialQueue: 500 * millisecond},
		"uplink, remote queues":           {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 24, remoteQueue: 200 * millisecond, minShare: 0.9, maxQueueDelay: 100 * millisecond},
		"uplink, foreign starts":          {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 1, foreignQueue: 600 * millisecond, foreignStart: 5 * time.Second, minShare: 0.1, maxShare: 0.16},
		"uplink, foreign ends":            {isUpload: true, megabits: 20, deviceCount: 1, remoteCount: 1, foreignQueue: 600 * millisecond, foreignDuration: 7 * time.Second, maxQueueDelay: 45 * millisecond},
		"uplink, rising at 600 ms":        {isUpload: true, megabits: 2, deviceCount: 1, remoteCount: 1, roundTrip: 600 * millisecond, laterMegabits: 20, minShare: 0.75, maxQueueDelay: 120 * millisecond},
		"downlink":                        {megabits: 20, deviceCount: 3, remoteCount: 4, editRate: 10},
		"downlink, far":                   {megabits: 20, deviceCount: 3, remoteCount: 8, editRate: 10, farRoundTrip: 150 * millisecond},
		"downlink, busy": {megabits: 20, deviceCount: 3, remoteCount: 4, editRate: 20,
			maxEditLatency: 700 * millisecond, maxQueueDelay: 55 * millisecond},
		"downlink, document":  {megabits: 20, deviceCount: 3, remoteCount: 4, editRate: 10, documentInterval: 5 * time.Second},
		"downlink, fast":      {megabits: 100, deviceCount: 3, remoteCount: 4, editRate: 10, farRoundTrip: 150 * millisecond},
		"downlink, 8 devices": {megabits: 20, deviceCount: 8, remoteCount: 4, editRate: 10},
		"downlink, 48 links":  {megabits: 20, deviceCount: 6, remoteCount: 8, editRate: 14, roundTrip: 20 * millisecond, farRoundTrip: 150 * millisecond, isSporadic: true, minShare: 0.88},
		"downlink, foreign": {megabits: 20, deviceCount: 1, remoteCount: 4, foreignQueue: 100 * millisecond,
			minShare: 0.035, maxShare: 0.35, maxQueueDelay: 170 * millisecond},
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
			var results []householdResult
			for seed := range c.countSeeds() {
				results = append(results, c.runSeed(t, seed+1))
				if result := results[seed]; !c.isWithinLimits(result, seedTolerance) {
					t.Errorf("seed %d: expected about the limits of %+v, actual %+v", seed+1, c, result)
				}
			}
			if median := computeMedianResult(results); !c.isWithinLimits(median, 0) {
				t.Errorf("expected the limits of %+v, actual median %+v", c, median)
			}
		})
	}
}

// countSeeds returns 1 for a case without random events.
func (c householdCase) countSeeds() uint64 {
	if c.editRate == 0 && c.jitter == 0 && c.maxStall == 0 && c.commonStall == 0 && !c.isSporadic {
		return 1
	}
	return *seedCount
}

// householdResult has the median of the queue delay, the 99th percentile of edits and the slowest document.
type householdResult struct {
	share                                    float64
	queueDelay, editLatency, documentLatency time.Duration
}

func (c householdCase) runSeed(t *testing.T, seed uint64) householdResult {
	const duration = 30 * time.Second
	s := runSimulation(t, seed, 10*time.Second, duration, c.start)
	r := householdResult{
		share:      float64(s.bulkBytes+s.editBytes) / (cmp.Or(c.laterMegabits, c.megabits) * 125e3 * duration.Seconds()),
		queueDelay: computeQuantile(s.queueDelays, 0.5), editLatency: computeQuantile(s.latencies, 0.99), documentLatency: computeQuantile(s.documentLatencies, 1),
	}
	t.Logf("share %.3f, queue delay %s, edits %s, documents %s, %d kB lost", r.share, r.queueDelay, r.editLatency, r.documentLatency, s.lostBytes/1000)
	if ideal := computeQuantile(s.computeIdealLatencies(c.megabits*125e3), 0.99); r.editLatency > ideal+maxExcessLatency {
		t.Errorf("seed %d: expected edits within %s of the ideal %s, actual %s", seed, maxExcessLatency, ideal, r.editLatency)
	}
	return r
}

// isWithinLimits extends each duration's limit by the factor tolerance, and the share's by a fifth of it.
func (c householdCase) isWithinLimits(r householdResult, tolerance float64) bool {
	isBelow := func(value, limit time.Duration) bool { return float64(value) <= float64(limit)*(1+tolerance) }
	isYielding := c.maxShare == 0 || r.share < c.maxShare
	return r.share >= c.getMinShare()*(1-tolerance/5) && isYielding && isBelow(r.queueDelay, c.getMaxQueueDelay()) &&
		isBelow(r.editLatency, cmp.Or(c.maxEditLatency, 600*millisecond)) && isBelow(r.documentLatency, 2500*millisecond)
}

func computeMedianResult(results []householdResult) householdResult {
	return householdResult{
		share:           computeMedian(results, func(r householdResult) float64 { return r.share }),
		queueDelay:      computeMedian(results, func(r householdResult) time.Duration { return r.queueDelay }),
		editLatency:     computeMedian(results, func(r householdResult) time.Duration { return r.editLatency }),
		documentLatency: computeMedian(results, func(r householdResult) time.Duration { return r.documentLatency }),
	}
}

func computeMedian[Value cmp.Ordered](results []householdResult, getValue func(householdResult) Value) Value {
	values := make([]Value, len(results))
	for index, result := range results {
		values[index] = getValue(result)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

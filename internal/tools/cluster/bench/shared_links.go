package bench

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/report"
)

const (
	// The rates are measured for linkMeasureSeconds, after linkWarmUpSeconds of ramp-up.
	linkWarmUpSeconds, linkMeasureSeconds = 10, 30
	linkSampleInterval                    = 100 * time.Millisecond
	linkEditInterval                      = 500 * time.Millisecond
	linkEditSize                          = 4 << 10
	linkRateNote                          = "The rate is the least-squares slope of the bytes that the mean receiver has stored, or for Syncthing has received."
	linkEditNote                          = "An edit that Syncthing has not delivered 10 s after the last one counts with its age, so its figure is a lower bound."
)

// linkJob sends footage from peer 0 over a link whose router queues 1 s. Zero fields have the values of a home link.
type linkJob struct {
	name, target, description string
	keeperCount               int
	bitsPerSecond             int64
	roundTrip, jitter         time.Duration
	lossRate                  float64
	// hasCompetitor runs a TCP upload on the sender's link, which starts before the footage.
	hasCompetitor      bool
	rateGoal, pingGoal string

	congestionControl string
}

func listSharedLinkBenchmarks() (benchmarks []Benchmark) {
	for _, job := range []linkJob{
		{name: "link-queue", target: "T30", description: "8 keepers", keeperCount: 8, rateGoal: "85%", pingGoal: "100 ms"},
		{name: "link-slow", target: "T30", description: "8 keepers at 5 Mbit/s", keeperCount: 8, bitsPerSecond: 5_000_000, pingGoal: "100 ms"},
		{name: "link-jitter", target: "T30", description: "30 ms of jitter", jitter: 30 * time.Millisecond, rateGoal: "80%"},
		{name: "link-competitor", target: "T30", description: "beside a TCP upload", hasCompetitor: true, rateGoal: "10%"},
		{name: "link-150ms", target: "T31", description: "round trip of 150 ms", roundTrip: 150 * time.Millisecond, rateGoal: "90%"},
		{name: "link-600ms", target: "T31", description: "round trip of 600 ms", roundTrip: 600 * time.Millisecond, rateGoal: "75%"},
		{name: "link-loss", target: "T31", description: "1% loss", lossRate: 0.01, rateGoal: "90%"},
		{name: "link-fast", target: "T31", description: "100 Mbit/s", bitsPerSecond: 100_000_000},
	} {
		job.keeperCount, job.bitsPerSecond = cmp.Or(job.keeperCount, 1), cmp.Or(job.bitsPerSecond, homeBitsPerSecond)
		for _, algorithm := range []string{"cubic", "reno", "bbr"} {
			variant := job
			variant.congestionControl, variant.description = algorithm, job.description+", "+algorithm
			benchmarks = append(benchmarks, Benchmark{
				Name: job.name + "-" + algorithm, Targets: []string{job.target}, Description: "footage on a home link: " + variant.description,
				Pmesh:     func(ctx context.Context, t *Trial) error { return variant.measureTrial(ctx, t, startPmeshUpload) },
				Syncthing: func(ctx context.Context, t *Trial) error { return variant.measureTrial(ctx, t, startSyncthingUpload) },
			})
		}
	}
	benchmarks = append(append(benchmarks, newSixKeepersBenchmark()), listLANBenchmarks()...)
	return append(benchmarks, Benchmark{Name: "relay-copies", Targets: []string{"T32"}, Description: "a file to 16 keepers through one relay", Pmesh: measureRelayCopies})
}

func (j linkJob) addHost(lab *netlab.Lab, isSender bool) (*netlab.Node, error) {
	uplink := netlab.Uplink{BitsPerSecond: j.bitsPerSecond, Delay: cmp.Or(j.roundTrip/4, homeUplink.Delay), HasModem: true}
	if isSender {
		uplink.Jitter, uplink.LossRate = j.jitter, j.lossRate
	}
	host, err := lab.AddHost()
	if err != nil {
		return nil, err
	}
	return host, cmp.Or(host.ConnectToInternet(uplink), host.SetRouteCongestionControl(j.congestionControl))
}

func (j linkJob) measureTrial(ctx context.Context, t *Trial, startMesh startUploadFunc) error {
	warmUp, duration := time.Duration(t.ScaleCount(linkWarmUpSeconds, 1))*time.Second, time.Duration(t.ScaleCount(linkMeasureSeconds, 1))*time.Second
	lab, err := netlab.NewNested()
	if err != nil {
		return err
	}
	defer lab.Close()
	hosts := make([]*netlab.Node, j.keeperCount+2) // The last one answers pings and receives the TCP upload.
	for index := range hosts {
		if hosts[index], err = j.addHost(lab, index == 0); err != nil {
			return err
		}
	}
	sender, server := hosts[0], hosts[len(hosts)-1]
	t.lab = lab.NewNetwork(func(peer int) (*netlab.Node, error) { return hosts[peer], nil })
	mesh, err := startMesh(ctx, t, 1+j.keeperCount)
	if err != nil {
		return err
	}
	tcpRate, err := j.measureTCPRate(ctx, sender, server, warmUp, duration)
	if err != nil {
		return err
	}
	// The file outlasts the measurement even at the link's full rate.
	if err := mesh.saveFootage(ctx, int64((warmUp+duration).Seconds()*1.5)*j.bitsPerSecond/8); err != nil {
		return err
	}
	if err := timing.Sleep(ctx, warmUp); err != nil {
		return err
	}

	var pings, editLatencies []float64
	var rate, sendRate float64
	tasks, ctx := errgroup.WithContext(ctx)
	pingContext, cancelPings := context.WithTimeout(ctx, duration)
	defer cancelPings()
	tasks.Go(func() (err error) {
		pings, err = sender.MeasurePings(pingContext, server, linkSampleInterval/2)
		return err
	})
	tasks.Go(func() (err error) {
		rate, err = measureSlope(ctx, duration, mesh.countBacklogBytes)
		return err
	})
	tasks.Go(func() (err error) {
		sendRate, err = measureSlope(ctx, duration, func(ctx context.Context) (float64, error) {
			sentBytes, err := mesh.ReadSentBytes(ctx, 0)
			return float64(sentBytes), err
		})
		return err
	})
	tasks.Go(func() (err error) {
		editLatencies, err = mesh.measureEdits(ctx, int(duration/linkEditInterval))
		return err
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	editGoal := ""
	if j.pingGoal != "" && j.rateGoal != "" {
		editGoal = "250 ms"
	}
	t.RecordValue(Metric{j.target, j.description + ": TCP alone", "Mbit/s", "", ""}, tcpRate*8/1e6)
	t.RecordValue(Metric{j.target, j.description + ": bytes sent, of that rate", "%", "", ""}, 100*sendRate/tcpRate)
	t.RecordValue(Metric{j.target, j.description + ": footage stored, of that rate", "%", j.rateGoal, linkRateNote}, 100*rate/tcpRate)
	t.RecordValue(Metric{j.target, j.description + ": median ping", "ms", j.pingGoal, ""}, report.SummarizeSamples(pings).P50)
	t.RecordValue(Metric{j.target, j.description + ": 4 KiB edit, p99", "ms", editGoal, linkEditNote}, report.SummarizeSamples(editLatencies).P99)
	return nil
}

// measureTCPRate returns the bytes per second of one TCP connection. As the competitor, it stays open until ctx ends.
func (j linkJob) measureTCPRate(ctx context.Context, sender, server *netlab.Node, warmUp, duration time.Duration) (float64, error) {
	if j.lossRate == 0 {
		duration /= 3 // Without loss, the rate hardly varies.
	}
	uploadContext := ctx
	if !j.hasCompetitor {
		var cancel context.CancelFunc
		uploadContext, cancel = context.WithTimeout(ctx, warmUp+duration)
		defer cancel()
	}
	receivedBytes, err := sender.StartUpload(uploadContext, server)
	if err != nil {
		return 0, err
	}
	if err := timing.Sleep(ctx, warmUp); err != nil {
		return 0, err
	}
	rate, err := measureSlope(ctx, duration, func(context.Context) (float64, error) { return float64(receivedBytes.Load()), nil })
	// The data behind a lost packet is read late, which can make the slope exceed the link's rate.
	return min(rate, homePayloadRate*float64(j.bitsPerSecond)/homeBitsPerSecond), err
}

// measureSlope returns the growth per second of a counter, by least squares, since it grows by whole chunks.
func measureSlope(ctx context.Context, duration time.Duration, readCounter func(context.Context) (float64, error)) (float64, error) {
	var count, sumX, sumY, sumXX, sumXY float64
	for startTime := time.Now(); count < 2 || time.Since(startTime) < duration; {
		y, err := readCounter(ctx)
		x := time.Since(startTime).Seconds()
		if err := cmp.Or(err, timing.Sleep(ctx, linkSampleInterval)); err != nil {
			return 0, err
		}
		count, sumX, sumY, sumXX, sumXY = count+1, sumX+x, sumY+y, sumXX+x*x, sumXY+x*y
	}
	return (count*sumXY - sumX*sumY) / (count*sumXX - sumX*sumX), nil
}

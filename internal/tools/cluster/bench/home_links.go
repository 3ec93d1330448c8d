package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/report"
)

const (
	homeTarget        = "T15"
	homeBitsPerSecond = 20_000_000
	// homePayloadRate is the TCP payload rate of a home link in bytes per second: 1,448 bytes in each packet of 1,500.
	homePayloadRate = homeBitsPerSecond / 8 * 1448 / 1500.0
	homeLatencyNote = "A save that has not arrived when the run ends counts with its age, so a figure of several seconds is a lower bound. " +
		"Syncthing gets a scan request after each save, and pulls the smallest files first."
	homeRateNote = "For pmesh this counts stored bytes, and for Syncthing all received bytes. For frames it counts the files in the folders."
)

// homeUplink gives two peers a round trip of 40 ms.
var homeUplink = netlab.Uplink{BitsPerSecond: homeBitsPerSecond, QueueDelay: 50 * time.Millisecond, Delay: 10 * time.Millisecond, HasModem: true}

// homeJob is one measurement of saves in the folder of process 0, with every process on a home link.
type homeJob struct {
	// label starts the names of the metrics.
	label        string
	hasFollowers bool
	// absentFileCount is the nominal number of files whose only holder is offline.
	absentFileCount int
	// listBacklog returns the files that are moved into the sender's folder before the saves. It may be nil.
	listBacklog func(*Trial) []*inputFile
	// isDuringImport starts the saves while the sender is still reading the backlog.
	isDuringImport bool
	// saveCount is the number of saves at scale 0.4 and above.
	saveCount    int
	saveInterval time.Duration
	rateGoal     string
	// shape defaults to targetShape.
	shape *saveShape
	// congestionControl defaults to CUBIC, as on macOS, Windows and most Linux systems.
	congestionControl string
	// queueDelay and lossRate, if set, replace those of homeUplink on every link.
	queueDelay time.Duration
	lossRate   float64
}

func listHomeBenchmarks() []Benchmark {
	newBenchmark := func(name, description string, job homeJob) Benchmark {
		if job.saveCount == 0 {
			job.saveCount, job.saveInterval = 80, 1500*time.Millisecond
		}
		job.shape = cmp.Or(job.shape, &targetShape)
		benchmark := Benchmark{Name: name, Targets: []string{homeTarget}, Description: description, Pmesh: job.newMeasurement(job.startPmesh)}
		if !job.hasFollowers {
			benchmark.Syncthing = job.newMeasurement(startHomeSyncthing)
		}
		return benchmark
	}
	return []Benchmark{
		newBenchmark("home-idle", "saves to 12 keepers on home links", homeJob{label: "12 idle keepers"}),
		newBenchmark("home-keepers", "the same beside a backlog of 1,000 clips", homeJob{label: "12 keepers, backlog", listBacklog: listClips}),
		newBenchmark("home-bbr", "the same with BBR instead of CUBIC", homeJob{label: "12 keepers, backlog, BBR", listBacklog: listClips, congestionControl: "bbr"}),
		newBenchmark("home-queue", "home-keepers with router queues of 1 s", homeJob{label: "12 keepers, backlog, 1 s queues", listBacklog: listClips, queueDelay: time.Second}),
		newBenchmark("home-loss", "home-keepers with 1% loss", homeJob{label: "12 keepers, backlog, 1% loss", listBacklog: listClips, lossRate: 0.01}),
		newBenchmark("home-text", "home-keepers with 600 kB of source text and 3,000 insertions in a CSV file",
			homeJob{label: "12 keepers, backlog, text", listBacklog: listClips, shape: &textShape, saveCount: 30, saveInterval: 4 * time.Second}),
		newBenchmark("home-media", "home-keepers with 250 kB of sound and a rewritten project file of 500 kB",
			homeJob{label: "12 keepers, backlog, media", listBacklog: listClips, shape: &mediaShape, saveCount: 30, saveInterval: 4 * time.Second}),
		newBenchmark("home-followers", "home-keepers with 12 followers", homeJob{label: "12 followers, backlog", hasFollowers: true, listBacklog: listClips}),
		newBenchmark("home-offline-holder", "saves to followers that lack 5,000 files of an offline holder",
			homeJob{label: "12 followers, offline holder", hasFollowers: true, absentFileCount: 5000}),
		newBenchmark("home-frames", "saves while the sender's folder imports 10,000 frames",
			homeJob{label: "12 keepers, import of frames", listBacklog: listFrames, isDuringImport: true}),
		newBenchmark("home-backlog", "rate of the backlog with a save every 10 s",
			homeJob{label: "12 keepers, backlog, a save every 10 s", listBacklog: listClips, saveCount: 18, saveInterval: 10 * time.Second, rateGoal: "90%"}),
		{
			Name: "small-change", Targets: []string{"T16"}, Description: "bytes sent for a 10-byte change in a 2.5 MB XML file",
			Pmesh: newChangeMeasurement(homeJob{}.startPmesh), Syncthing: newChangeMeasurement(startHomeSyncthing),
		},
	}
}

// listClips returns files of 1 to 100 MB with a Pareto distribution. 1,000 of them take 3.7 GB.
func listClips(t *Trial) []*inputFile {
	files := make([]*inputFile, t.ScaleCount(1000, 2))
	for index := range files {
		size := min(1e6*math.Pow(float64(len(files))/(float64(index)+0.5), 0.8), 100e6)
		files[index] = &inputFile{path: fmt.Sprintf("%s/%d.mov", payloadName, index), size: int64(size)}
	}
	return files
}

// listFrames returns JPEG-sized files, each of which would be urgent if it were saved alone.
func listFrames(t *Trial) []*inputFile {
	files := make([]*inputFile, t.ScaleCount(10_000, 2))
	for index := range files {
		files[index] = &inputFile{path: fmt.Sprintf("%s/%06d.jpg", payloadName, index), size: 200_000}
	}
	return files
}

func (j homeJob) newMeasurement(startMesh startHomeFunc) MeasureFunc {
	return func(ctx context.Context, t *Trial) error {
		var backlog []*inputFile
		if j.listBacklog != nil {
			backlog = j.listBacklog(t)
		}
		if err := writeRandomFiles(ctx, t.getStagingDirectory(), backlog); err != nil {
			return err
		}
		lab, err := netlab.NewNested()
		if err != nil {
			return err
		}
		t.lab = lab.NewNetwork(func(int) (*netlab.Node, error) {
			host, err := lab.AddHost()
			if err != nil {
				return nil, err
			}
			uplink := homeUplink
			uplink.QueueDelay, uplink.LossRate = cmp.Or(j.queueDelay, uplink.QueueDelay), j.lossRate
			return host, cmp.Or(host.ConnectToInternet(uplink), host.SetRouteCongestionControl(cmp.Or(j.congestionControl, "cubic")))
		})
		mesh, err := startMesh(ctx, t, 1+min(t.ScaleCount(120, 2), 12))
		if err != nil {
			return err
		}
		saver := &documentSaver{mesh: mesh, shape: *j.shape, document: j.shape.documentKind.generate(j.shape.documentSize)}
		if err := saver.replicateDocument(ctx); err != nil {
			return err
		}
		if err := t.flushFileSystem(); err != nil {
			return err
		}
		if err := j.startBacklog(ctx, t, mesh, backlog); err != nil {
			return err
		}
		return j.recordSaves(ctx, t, saver, backlog)
	}
}

func (j homeJob) startBacklog(ctx context.Context, t *Trial, mesh homeMesh, backlog []*inputFile) error {
	if len(backlog) == 0 {
		return timing.Sleep(ctx, time.Second)
	}
	if err := os.Rename(filepath.Join(t.getStagingDirectory(), payloadName), filepath.Join(mesh.GetRoot(0), payloadName)); err != nil {
		return err
	}
	if j.isDuringImport {
		go func() { _ = mesh.ReportChange(ctx, 0, payloadName) }() // A failed scan shows as a backlog rate of 0.
		return nil
	}
	if err := mesh.waitForImport(ctx, backlog); err != nil {
		return err
	}
	return timing.Sleep(ctx, time.Duration(min(t.ScaleCount(100, 1), 10))*time.Second)
}

func (j homeJob) recordSaves(ctx context.Context, t *Trial, saver *documentSaver, backlog []*inputFile) error {
	bytesBefore, err := j.countBacklogBytes(ctx, saver, backlog)
	if err != nil {
		return err
	}
	startTime := time.Now()
	if folders, ok := saver.mesh.(pmeshFolders); ok {
		t.StartProfiles(ctx, folders[:2]...)
	}
	if err := saver.runSaves(ctx, min(t.ScaleCount(j.saveCount*5/2, 2), j.saveCount), j.saveInterval); err != nil {
		return err
	}
	bytesAfter, err := j.countBacklogBytes(ctx, saver, backlog)
	if err != nil {
		return err
	}
	for kind, name := range j.shape.listNames() {
		latencies := report.SummarizeSamples(saver.latencies[kind])
		t.RecordValue(Metric{homeTarget, fmt.Sprintf("%s: %s, p50", j.label, name), "ms", "", homeLatencyNote}, latencies.P50)
		t.RecordValue(Metric{homeTarget, fmt.Sprintf("%s: %s, p99", j.label, name), "ms", "1,000 ms; ratio 0.5 to Syncthing", homeLatencyNote}, latencies.P99)
	}
	t.RecordValue(Metric{homeTarget, j.label + ": arrivals missing at the end", "", "0", ""}, float64(saver.missingCount))
	if len(backlog) > 0 {
		share := 100 * (bytesAfter - bytesBefore) / time.Since(startTime).Seconds() / homePayloadRate
		t.RecordValue(Metric{homeTarget, j.label + ": backlog at each receiver, of the link's TCP payload rate", "%", j.rateGoal, homeRateNote}, share)
	}
	return nil
}

// countBacklogBytes returns the progress of the mean receiver. During an import, it counts whole files in the folders.
func (j homeJob) countBacklogBytes(ctx context.Context, saver *documentSaver, backlog []*inputFile) (mean float64, err error) {
	if !j.isDuringImport {
		return saver.mesh.countBacklogBytes(ctx)
	}
	receivers := saver.listReceivers()
	for _, receiver := range receivers {
		for _, file := range backlog {
			if file.hasSize(saver.mesh.GetRoot(receiver)) {
				mean += float64(file.size) / float64(len(receivers))
			}
		}
	}
	return mean, nil
}

// newChangeMeasurement counts all bytes that the sender sends for ten changes, on loopback.
func newChangeMeasurement(startMesh startHomeFunc) MeasureFunc {
	const changeCount = 10
	return func(ctx context.Context, t *Trial) error {
		mesh, err := startMesh(ctx, t, 2)
		if err != nil {
			return err
		}
		saver := &documentSaver{mesh: mesh, document: generateProjectXML(2_500_000)}
		if err := saver.replicateDocument(ctx); err != nil {
			return err
		}
		bytesBefore, err := mesh.ReadSentBytes(ctx, 0)
		for index := 0; index < changeCount && err == nil; index++ {
			saver.document = insertDigits(saver.document)
			err = saver.replicateDocument(ctx)
		}
		if err != nil {
			return err
		}
		bytesAfter, err := mesh.ReadSentBytes(ctx, 0)
		t.RecordValue(Metric{"T16", "Bytes sent for a 10-byte change in a 2.5 MB XML file", "kB", "10 kB", ""}, float64(bytesAfter-bytesBefore)/changeCount/1000)
		return err
	}
}

package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/report"
)

const (
	repairMedianSize   = 1e6
	editProjectName    = "edits"
	repairEditInterval = 100 * time.Millisecond
	firstByteReadCount = 15
)

func measureUnevenRepair(ctx context.Context, t *Trial) error {
	layout := newUnevenLayout(t.ScaleCount(80_000_000, 20_000_000))
	return t.measureRepair(ctx, layout, 6*slices.Max(layout.capacities))
}

func measureEvenRepair(ctx context.Context, t *Trial) error {
	return t.measureRepair(ctx, poolLayout{slices.Repeat([]int64{10e9}, 8), 8}, int64(t.ScaleCount(800e6, 10e6)))
}

// measureRepair fills the pool over unlimited uplinks, limits them, and then kills and revokes the last host.
func (t *Trial) measureRepair(ctx context.Context, layout poolLayout, projectBytes int64) error {
	lab, err := netlab.NewNested()
	if err != nil {
		return err
	}
	t.lab = lab.NewNetwork(func(int) (*netlab.Node, error) {
		host, err := lab.AddHost()
		if err != nil {
			return nil, err
		}
		return host, cmp.Or(host.ConnectToInternet(netlab.Uplink{Delay: homeUplink.Delay}), host.SetRouteCongestionControl("cubic"))
	})
	m, err := t.startPool(ctx, layout)
	if err != nil {
		return err
	}
	// The editors are hosts, so that the edits share their uplinks with the repair.
	if err := cmp.Or(launcher.CreateProject(ctx, editProjectName, m.hosts[:2]...), m.putFiles(ctx, projectBytes, repairMedianSize)); err != nil {
		return err
	}
	if err := m.waitUntilHealthy(ctx, m.writer, time.Second); err != nil {
		return err
	}
	if err := m.recordPlacement(ctx, t, len(m.files)); err != nil {
		return err
	}
	_, err = m.writer.Client().EvictPath(ctx, projectName)
	for _, peer := range m.cluster.Peers() {
		err = cmp.Or(err, peer.Stop(), t.lab.GetHost(peer.Index).LimitUplink(homeUplink.BitsPerSecond, homeUplink.QueueDelay))
	}
	// The restart discards the rates that the peers have measured, and the links that the placement opened.
	err = cmp.Or(err, launcher.RunParallel(ctx, m.cluster.Peers(), func(ctx context.Context, peer *launcher.Peer) error { return peer.Start(ctx) }))
	if err != nil {
		return err
	}
	if err := cmp.Or(timing.Sleep(ctx, 10*time.Second), m.waitUntilHealthy(ctx, m.writer, time.Second), t.flushFileSystem()); err != nil {
		return err
	}
	label := fmt.Sprintf("%d hosts: ", len(m.hosts))
	if err := cmp.Or(m.recordFirstBytes(ctx, t, label), m.recordRepair(ctx, t, label)); err != nil {
		return err
	}
	return m.verifyCopies(ctx, poolCopyCount)
}

// recordPlacement shows needless copies, and how evenly the hosts have filled.
func (m *poolMesh) recordPlacement(ctx context.Context, t *Trial, fileCount int) error {
	var copyCount int64
	var greatestFill float64
	for _, peer := range m.hosts {
		status, err := peer.Client().GetPoolStatus(ctx) // Another device's figures for a host can be old.
		index := slices.IndexFunc(status.Hosts, func(host apitype.PoolHost) bool { return host.Self })
		if index < 0 {
			return cmp.Or(err, fmt.Errorf("%s does not list itself as a host", peer.Name))
		}
		host := status.Hosts[index]
		copyCount, greatestFill = copyCount+host.VersionCount, max(greatestFill, float64(host.UsedBytes)/float64(host.CapacityBytes))
	}
	label := fmt.Sprintf("%d hosts: ", len(m.hosts))
	t.RecordValue(Metric{"T24", label + "copies of a file", "", "3", ""}, float64(copyCount)/float64(fileCount))
	t.RecordValue(Metric{"T24", label + "fill of the fullest host", "%", "", ""}, 100*greatestFill)
	return nil
}

// recordFirstBytes reads the smallest files, whose transfer takes less than a round trip.
func (m *poolMesh) recordFirstBytes(ctx context.Context, t *Trial, label string) error {
	var latencies []float64
	files := slices.SortedFunc(slices.Values(m.files), func(a, b *inputFile) int { return cmp.Compare(a.size, b.size) })
	for _, file := range files[:min(len(files), firstByteReadCount)] {
		start := time.Now()
		if err := verifyRemoteFiles(ctx, m.reader, []*inputFile{file}); err != nil {
			return err
		}
		latencies = append(latencies, 1000*time.Since(start).Seconds())
	}
	const goal = "320 ms and one chunk"
	t.RecordValue(Metric{"T27", label + "a follower reads a small file, median", "ms", goal, ""}, computeMedian(latencies))
	t.RecordValue(Metric{"T27", label + "a follower reads a small file, slowest", "ms", goal, ""}, slices.Max(latencies))
	return nil
}

func (m *poolMesh) recordRepair(ctx context.Context, t *Trial, label string) error {
	lost := m.hosts[len(m.hosts)-1]
	m.hosts = m.hosts[:len(m.hosts)-1]
	lostFiles, listErr := m.listLostFiles(ctx, lost.Name)
	before, err := sumReceivedContentBytes(ctx, m.hosts)
	if err := cmp.Or(listErr, err); err != nil {
		return err
	}
	start := time.Now()
	lost.Kill()
	if _, err := m.writer.Client().RevokeDevice(ctx, apitype.RevokeRequest{Device: lost.Name}); err != nil {
		return err
	}
	var seconds float64
	var repair errgroup.Group
	repairCtx, cancel := context.WithCancel(ctx)
	repair.Go(func() error {
		defer cancel()
		err := m.waitUntilHealthy(repairCtx, m.hosts[2], 100*time.Millisecond)
		seconds = time.Since(start).Seconds()
		return err
	})
	latencies, editErr := m.measureEdits(ctx, repairCtx)
	cancel()
	after, err := sumReceivedContentBytes(ctx, m.hosts)
	if err := cmp.Or(editErr, repair.Wait(), err); err != nil {
		return err
	}
	lostBytes, busiestBytes := balanceUploads(lostFiles)
	t.RecordValue(Metric{"T25", label + "repair", "s", "", ""}, seconds)
	t.RecordValue(Metric{"T25", label + "repair over the time that the holders' links need", "", "1.25", ""}, seconds*homePayloadRate/busiestBytes)
	t.RecordValue(Metric{"T25", label + "repair over the time that all links together need", "", "", ""}, seconds*homePayloadRate*float64(len(m.hosts))/lostBytes)
	t.RecordValue(Metric{"T25", label + "bytes received per lost byte", "", "1.05", ""}, float64(after-before)/lostBytes)
	t.RecordValue(Metric{"T25", label + "edit p99 during the repair", "ms", "1000 ms", ""}, report.SummarizeSamples(latencies).P99)
	return nil
}

// lostFile has the names of the hosts that can upload it.
type lostFile struct {
	size    int64
	holders []string
}

func (m *poolMesh) listLostFiles(ctx context.Context, lostName string) (files []lostFile, err error) {
	var mutex sync.Mutex
	err = launcher.RunParallel(ctx, m.files, func(ctx context.Context, file *inputFile) error {
		counted, err := m.writer.Client().CountCopies(ctx, projectName+"/"+file.path, client.CopiesOptions{})
		var holders []string
		for _, device := range counted.Devices {
			if device.Host && device.FileCount > 0 {
				holders = append(holders, device.Name)
			}
		}
		if index := slices.Index(holders, lostName); index >= 0 {
			mutex.Lock()
			defer mutex.Unlock()
			files = append(files, lostFile{file.size, slices.Delete(holders, index, index+1)})
		}
		return err
	})
	return files, err
}

// balanceUploads splits each file among its holders as evenly as their loads allow, and returns the total and the greatest load.
func balanceUploads(files []lostFile) (totalBytes, busiestBytes float64) {
	const partCount, passCount = 100, 20
	loads, senders := map[string]float64{}, make([]string, partCount*len(files))
	for range passCount {
		for index, previous := range senders {
			file := files[index%len(files)]
			loads[previous] -= float64(file.size) / partCount
			senders[index] = slices.MinFunc(file.holders, func(a, b string) int { return cmp.Compare(loads[a], loads[b]) })
			loads[senders[index]] += float64(file.size) / partCount
		}
	}
	delete(loads, "") // It was the sender before the first pass.
	for _, load := range loads {
		totalBytes, busiestBytes = totalBytes+load, max(busiestBytes, load)
	}
	return totalBytes, busiestBytes
}

// measureEdits saves small files on the first host until repairCtx ends, and returns the milliseconds until the second has each.
func (m *poolMesh) measureEdits(ctx, repairCtx context.Context) (latencies []float64, err error) {
	for isRepairing := true; isRepairing; isRepairing = timing.Sleep(repairCtx, repairEditInterval) == nil {
		path, expected := fmt.Sprint(editProjectName, "/", len(latencies)%8), make([]byte, smallFileSize)
		_, _ = rand.Read(expected) // Documented never to return an error.
		start := time.Now()
		if _, err := m.hosts[0].Client().PutFile(ctx, path, bytes.NewReader(expected), client.PutOptions{}); err != nil {
			return nil, err
		}
		err := timing.PollUntil(ctx, pollInterval, 5*pollInterval, func() bool {
			actual, _ := m.hosts[1].Client().ReadFile(ctx, path, client.ReadOptions{}) // It fails until the claim has arrived.
			return bytes.Equal(expected, actual)
		})
		if err != nil {
			return nil, err
		}
		latencies = append(latencies, 1000*time.Since(start).Seconds())
	}
	return latencies, nil
}

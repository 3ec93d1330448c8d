package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
)

// lanKeeperCount keepers share a LAN, starting with peer 1.
const lanKeeperCount = 3

// lanJob counts the bytes on the uplink of a LAN while one file reaches its keepers and 24 others.
type lanJob struct {
	name, label string
	authorIndex int
}

func listLANBenchmarks() (benchmarks []Benchmark) {
	for _, job := range []lanJob{{"lan-inbound", "author elsewhere", 0}, {"lan-outbound", "author on the LAN", 1}} {
		benchmarks = append(benchmarks, Benchmark{
			Name: job.name, Targets: []string{"T33"}, Description: "a file to 3 keepers on one LAN and 24 others, " + job.label, Pmesh: job.measureTrial,
		})
	}
	return append(benchmarks, Benchmark{Name: "lan-transfer", Targets: []string{"T33"}, Description: "1 GiB to a second keeper on a LAN without a rate limit", Pmesh: measureLANTransfer})
}

func measureLANTransfer(ctx context.Context, t *Trial) error {
	lab, err := netlab.NewNested()
	if err != nil {
		return err
	}
	defer lab.Close()
	lan, err := lab.AddLAN()
	if err != nil {
		return err
	}
	t.lab = lab.NewNetwork(func(int) (*netlab.Node, error) {
		host, err := lab.AddHost()
		if err != nil {
			return nil, err
		}
		return host, host.JoinLAN(lan)
	})
	peers, err := t.StartKeepers(ctx, 2, 0)
	if err != nil {
		return err
	}
	duration, err := replicateRandomFile(ctx, peers[0], peers[1:], t.ScaleCount(1024, 1)*mebibyte)
	t.RecordValue(Metric{"T33", "1 GiB to a second keeper on the LAN", "s", "", ""}, duration.Seconds())
	return err
}

func (j lanJob) measureTrial(ctx context.Context, t *Trial) error {
	lab, err := netlab.NewNested()
	if err != nil {
		return err
	}
	defer lab.Close()
	router, err := lab.AddRouter(netlab.PortPreservingNAT, homeUplink)
	if err != nil {
		return err
	}
	t.lab = lab.NewNetwork(func(peer int) (*netlab.Node, error) {
		host, err := lab.AddHost()
		if err != nil {
			return nil, err
		}
		if peer >= 1 && peer <= lanKeeperCount {
			return host, host.JoinLAN(router)
		}
		return host, host.ConnectToInternet(homeUplink)
	})
	t.options.Cluster.Settings = append(slices.Clip(t.options.Cluster.Settings), netlab.MDNSSetting)
	peers, err := t.StartKeepers(ctx, lanKeeperCount+min(t.ScaleCount(240, 2), 24), 0)
	if err != nil {
		return err
	}
	// The links of the joins close, and relayed links become direct.
	if err := timing.Sleep(ctx, time.Duration(min(t.ScaleCount(150, 1), 15))*time.Second); err != nil {
		return err
	}
	size := t.ScaleCount(128, 1) * mebibyte
	receivedBefore, sentBefore, beforeErr := router.ReadUplinkCounters()
	duration, err := replicateRandomFile(ctx, peers[j.authorIndex], slices.Delete(slices.Clone(peers), j.authorIndex, j.authorIndex+1), size)
	receivedAfter, sentAfter, afterErr := router.ReadUplinkCounters()
	if err := cmp.Or(beforeErr, err, afterErr); err != nil {
		return err
	}
	const note = "All packets on the router's uplink, headers included."
	t.RecordValue(Metric{"T33", "Inbound copies, " + j.label, "", "1.3", note}, float64(receivedAfter-receivedBefore)/float64(size))
	t.RecordValue(Metric{"T33", "Outbound copies, " + j.label, "", "1.3", note}, float64(sentAfter-sentBefore)/float64(size))
	t.RecordValue(Metric{"T33", "Time until all keepers have the file, " + j.label, "s", "", ""}, duration.Seconds())
	return nil
}

// replicateRandomFile saves size bytes on author, and returns the time until all receivers had them. It verifies each copy.
func replicateRandomFile(ctx context.Context, author *launcher.Peer, receivers []*launcher.Peer, size int) (time.Duration, error) {
	content := make([]byte, size)
	_, _ = rand.Read(content) // Documented never to return an error.
	startTime := time.Now()
	_, err := author.Client().PutFile(ctx, projectName+"/"+payloadName, bytes.NewReader(content), client.PutOptions{})
	for index := 0; index < len(receivers) && err == nil; index++ {
		err = waitForReplica(ctx, author, receivers[index])
	}
	duration := time.Since(startTime)
	if err != nil {
		return 0, err
	}
	files := []*inputFile{{path: payloadName, digest: sha256.Sum256(content)}}
	return duration, launcher.RunParallel(ctx, receivers, func(ctx context.Context, receiver *launcher.Peer) error {
		return verifyRemoteFiles(ctx, receiver, files)
	})
}

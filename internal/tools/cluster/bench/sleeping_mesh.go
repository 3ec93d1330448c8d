package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
)

// joinBatchSize bounds the processes that run while a large mesh is set up.
const joinBatchSize = 30

func listSleepingMeshBenchmarks() []Benchmark {
	return []Benchmark{
		{Name: "silent-keepers", Targets: []string{"T19"}, Description: "an edit and copies among 600 keepers, all but three silent", Pmesh: measureSilentKeepers},
		{Name: "idle-laptop", Targets: []string{"T34"}, Description: "idle traffic after 40 of 50 members went offline", Pmesh: measureIdleLaptop},
		{Name: "long-partition", Targets: []string{"T34"}, Description: "convergence of 30 keepers after a partition of ten minutes", Pmesh: measureLongPartition},
		{Name: "many-projects", Targets: []string{"T22"}, Description: "a new project among 600 devices that keep 300 projects", Pmesh: measureNewProject},
	}
}

// sleepingMesh has each peer on a public host of a network lab.
type sleepingMesh struct {
	*launcher.Cluster
	network *netlab.Network
}

func startSleepingMesh(ctx context.Context, t *Trial, peerCount int) (sleepingMesh, error) {
	lab, err := netlab.NewNested()
	if err != nil {
		return sleepingMesh{}, err
	}
	network, options := lab.NewHomeNetwork(0, netlab.Uplink{Delay: time.Millisecond}), t.options.Cluster
	options.Binary, options.Directory, options.Logger = t.Binary, filepath.Join(t.Directory, "peers"), nil
	options.Peers, options.Network = launcher.NewPeerSpecs(peerCount), network
	cluster, err := launcher.Start(ctx, options)
	if err == nil {
		t.closers = append(t.closers, cluster)
	}
	return sleepingMesh{cluster, network}, err
}

// silencePeers drops all packets of peers, and kills them.
func (m sleepingMesh) silencePeers(ctx context.Context, peers []*launcher.Peer) error {
	return launcher.RunParallel(ctx, peers, func(_ context.Context, peer *launcher.Peer) error {
		defer peer.Kill()
		return m.network.GetHost(peer.Index).DropAllPackets()
	})
}

// addSilentPeers adds peers that send request and go silent, until the mesh has totalCount.
func (m sleepingMesh) addSilentPeers(ctx context.Context, totalCount int, request apitype.SubscriptionRequest) error {
	running := m.Peers()
	for specs := range slices.Chunk(launcher.NewPeerSpecs(totalCount)[len(running):], joinBatchSize) {
		peers, err := m.AddPeers(ctx, specs...)
		if err == nil {
			err = subscribePeers(ctx, peers, request)
		}
		if err == nil {
			err = launcher.WaitForCatalog(ctx, slices.Concat(running, peers)...)
		}
		if err = errors.Join(err, m.silencePeers(ctx, peers)); err != nil {
			return err
		}
	}
	return nil
}

func subscribePeers(ctx context.Context, peers []*launcher.Peer, request apitype.SubscriptionRequest) error {
	return launcher.RunParallel(ctx, peers, func(ctx context.Context, peer *launcher.Peer) error { return peer.Subscribe(ctx, request) })
}

// transferEdit saves random bytes at remotePath on sender, and returns once receiver has served them.
func transferEdit(ctx context.Context, sender, receiver *launcher.Peer, remotePath string) error {
	expected := []byte(rand.Text())
	if _, err := sender.Client().PutFile(ctx, remotePath, bytes.NewReader(expected), client.PutOptions{}); err != nil {
		return err
	}
	return launcher.WaitUntil(ctx, func() error {
		content, err := receiver.Client().OpenFile(ctx, remotePath, client.ReadOptions{})
		if err != nil {
			return err
		}
		defer content.Close()
		actual, err := io.ReadAll(content)
		if err == nil && !bytes.Equal(expected, actual) {
			err = fmt.Errorf("%s on %s is %q, expected %q", remotePath, receiver.Name, actual, expected)
		}
		return err
	})
}

func measureSilentKeepers(ctx context.Context, t *Trial) error {
	const runningCount, remotePath = 3, projectName + "/script.txt"
	mesh, err := startSleepingMesh(ctx, t, runningCount)
	if err != nil {
		return err
	}
	peers := mesh.Peers()
	if err := launcher.CreateProject(ctx, projectName, peers...); err != nil {
		return err
	}
	if err := mesh.addSilentPeers(ctx, t.ScaleCount(600, runningCount+1), apitype.SubscriptionRequest{Projects: []string{projectName}, Mode: apitype.ModeKeep}); err != nil {
		return err
	}
	// The founder stays up. It has to find the other two first, as it would in the hours before their restart.
	for _, peer := range peers[1:] {
		if err := transferEdit(ctx, peers[0], peer, remotePath); err != nil {
			return err
		}
	}
	if err := errors.Join(peers[1].Stop(), peers[2].Stop()); err != nil {
		return err
	}
	// Without this pause the founder would redial them, having just lost its links.
	if err := timing.Sleep(ctx, 10*time.Second); err != nil {
		return err
	}
	start := time.Now()
	if err := launcher.RunParallel(ctx, peers[1:], func(ctx context.Context, peer *launcher.Peer) error { return peer.Start(ctx) }); err != nil {
		return err
	}
	if err := transferEdit(ctx, peers[1], peers[2], remotePath); err != nil {
		return err
	}
	t.RecordValue(Metric{"T19", "600 keepers, all but three silent: two restarted peers exchange an edit", "s", "2 s", ""}, time.Since(start).Seconds())
	if err := launcher.WaitForProject(ctx, projectName, peers...); err != nil {
		return err
	}
	start = time.Now()
	copies, err := peers[1].Client().CountCopies(ctx, remotePath, client.CopiesOptions{})
	if err == nil && copies.CopyCount != runningCount {
		err = fmt.Errorf("%s has %d copies, expected %d", remotePath, copies.CopyCount, runningCount)
	}
	t.RecordValue(Metric{"T19", "The copies of a file there", "s", "6 s", ""}, time.Since(start).Seconds())
	return err
}

func listProjectNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint(projectName, index))
	}
	return names
}

func measureNewProject(ctx context.Context, t *Trial) error {
	mesh, err := startSleepingMesh(ctx, t, 2)
	if err != nil {
		return err
	}
	peers := mesh.Peers()
	request := apitype.SubscriptionRequest{Projects: listProjectNames(300), Mode: apitype.ModeKeep}
	if _, err := peers[0].Client().CreateProjects(ctx, request.Projects...); err != nil {
		return err
	}
	keepAll := apitype.SubscriptionRequest{All: true, Mode: apitype.ModeKeep}
	if err := subscribePeers(ctx, peers, keepAll); err != nil {
		return err
	}
	if err := mesh.addSilentPeers(ctx, t.ScaleCount(600, 3), keepAll); err != nil {
		return err
	}
	// The first project may follow a quiet period. The second one follows a change of the catalog.
	var elapsed time.Duration
	for _, name := range []string{"first", "second"} {
		start := time.Now()
		if _, err := peers[0].Client().CreateProjects(ctx, name); err != nil {
			return err
		}
		if err := transferEdit(ctx, peers[0], peers[1], name+"/script.txt"); err != nil {
			return err
		}
		elapsed = time.Since(start)
	}
	t.RecordValue(Metric{"T22", "600 devices that keep 300 projects: a new project is readable elsewhere", "s", "2 s", "All but two devices are silent."}, elapsed.Seconds())
	return nil
}

func measureIdleLaptop(ctx context.Context, t *Trial) error {
	const projectCount, keepersPerProject = 20, 10
	memberCount := t.ScaleCount(50, 5)
	mesh, err := startSleepingMesh(ctx, t, 1+memberCount)
	if err != nil {
		return err
	}
	// The laptop is not the founder, to which every device links when it joins.
	members, laptop := mesh.Peers()[:memberCount], mesh.Peers()[memberCount]
	for index, name := range listProjectNames(projectCount) {
		keepers := []*launcher.Peer{laptop}
		for offset := range min(keepersPerProject, memberCount) {
			keepers = append(keepers, members[(index*7+offset*13)%memberCount])
		}
		if err := launcher.CreateProject(ctx, name, keepers...); err != nil {
			return err
		}
	}
	if err := mesh.silencePeers(ctx, members[memberCount/5:]); err != nil {
		return err
	}
	// The window is the last three of ten minutes, several times the longest period of an idle peer.
	minute, host := time.Duration(t.ScaleCount(60, 1))*time.Second, mesh.network.GetHost(laptop.Index)
	var byteCounts [2]int64
	for index, delay := range []time.Duration{7 * minute, 3 * minute} {
		if err := timing.Sleep(ctx, delay); err != nil {
			return err
		}
		if byteCounts[index], err = host.CountUplinkBytes(); err != nil {
			return err
		}
	}
	t.RecordValue(Metric{"T34", "An idle laptop with 20 projects, 7 to 10 minutes after 40 of 50 members went offline", "MB a day", "50 MB", "All IP packets, in both directions."},
		float64(byteCounts[1]-byteCounts[0])/1e6*float64(24*time.Hour)/float64(3*minute))
	return nil
}

// measureLongPartition saves only at the start of the partition, since a save makes a peer dial at once.
func measureLongPartition(ctx context.Context, t *Trial) error {
	mesh, err := startSleepingMesh(ctx, t, t.ScaleCount(30, 4))
	if err != nil {
		return err
	}
	peers := mesh.Peers()
	var side []int
	for index := 1; index < len(peers); index += 2 {
		side = append(side, index)
	}
	if err := errors.Join(launcher.CreateProject(ctx, projectName, peers...), mesh.network.Partition([][]int{side})); err != nil {
		return err
	}
	authors := peers[:2]
	for _, author := range authors {
		if _, err := author.Client().PutFile(ctx, projectName+"/"+author.Name, bytes.NewReader([]byte(author.Name)), client.PutOptions{}); err != nil {
			return err
		}
	}
	if err := timing.Sleep(ctx, time.Duration(t.ScaleCount(600, 1))*time.Second); err != nil {
		return err
	}
	if _, err := authors[0].Client().GetEntry(ctx, projectName+"/"+authors[1].Name, client.ListOptions{}); err == nil {
		return errors.New("a file crossed the partition")
	}
	if err := mesh.network.Partition(nil); err != nil {
		return err
	}
	start := time.Now()
	for _, peer := range peers {
		for _, author := range authors {
			if err := waitForContent(ctx, peer, projectName+"/"+author.Name, []byte(author.Name)); err != nil {
				return err
			}
		}
	}
	t.RecordValue(Metric{"T34", "Convergence of 30 keepers after a partition of ten minutes", "s", "", ""}, time.Since(start).Seconds())
	return nil
}

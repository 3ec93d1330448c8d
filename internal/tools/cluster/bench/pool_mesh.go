package bench

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

const poolCopyCount = 3

func listPoolBenchmarks() []Benchmark {
	return []Benchmark{
		{Name: "pool-fill", Targets: []string{"T24", "T26"}, Description: "usable capacity of 40 hosts, and bytes moved by a join and an outage", Pmesh: measurePoolFill},
		{Name: "pool-repair", Targets: []string{"T25"}, Description: "repair among 40 hosts on home links", Pmesh: measureUnevenRepair},
		{Name: "pool-repair-8", Targets: []string{"T25"}, Description: "repair among 8 equal hosts on home links", Pmesh: measureEvenRepair},
		{Name: "pool-million", Targets: []string{"T27"}, Description: "10 hosts with a million files", Pmesh: measureMillionFilePool},
		{Name: "pool-backlog", Targets: []string{"T43"}, Description: "placing a million files, and then a purge and a restart", Pmesh: measurePoolBacklog},
		{Name: "pool-projects", Targets: []string{"T44"}, Description: "60 hosts with ten million files in 200 projects (200 GB of disk)", Pmesh: measureManyProjects},
	}
}

// poolLayout describes the hosts. Host i belongs to member i mod memberCount.
type poolLayout struct {
	capacities  []int64
	memberCount int
}

// newUnevenLayout returns 40 hosts of 25 members, with capacities from 1 to 8 times unitBytes.
func newUnevenLayout(unitBytes int) poolLayout {
	layout := poolLayout{memberCount: 25}
	for index := range int64(40) {
		layout.capacities = append(layout.capacities, (1+index%8)*int64(unitBytes))
	}
	return layout
}

// poolMesh is a project with hosts and two followers.
type poolMesh struct {
	cluster        *launcher.Cluster
	writer, reader *launcher.Peer
	hosts          []*launcher.Peer
	files          []*inputFile
	byteCount      int64
	random         *mathrand.Rand
}

func (t *Trial) startPool(ctx context.Context, layout poolLayout) (*poolMesh, error) {
	cluster, err := t.startCluster(ctx, 2, 0)
	if err != nil {
		return nil, err
	}
	m := &poolMesh{cluster: cluster, writer: cluster.Peers()[0], reader: cluster.Peers()[1], random: mathrand.New(mathrand.NewPCG(uint64(t.Round), 0))}
	if err := launcher.CreateProject(ctx, projectName, m.writer); err != nil {
		return nil, err
	}
	for _, peer := range cluster.Peers() {
		if err := peer.Subscribe(ctx, apitype.SubscriptionRequest{Projects: []string{projectName}, Mode: apitype.ModeFollow}); err != nil {
			return nil, err
		}
	}
	for index, capacityBytes := range layout.capacities {
		if err := m.addHost(ctx, index%layout.memberCount, capacityBytes); err != nil {
			return nil, err
		}
	}
	return m, launcher.WaitForCatalog(ctx, cluster.Peers()...)
}

func (m *poolMesh) addHost(ctx context.Context, memberIndex int, capacityBytes int64) error {
	invite, err := m.writer.RunCommand(ctx, "invite", "--member", fmt.Sprint("member-", memberIndex))
	if err != nil {
		return err
	}
	added, err := m.cluster.AddInvitedPeers(ctx, invite, launcher.PeerSpec{Index: len(m.cluster.Peers())})
	if err != nil {
		return err
	}
	m.hosts = append(m.hosts, added[0])
	_, err = added[0].Client().JoinPool(ctx, apitype.PoolJoinRequest{CapacityBytes: capacityBytes})
	return err
}

// putFiles saves at least byteCount bytes in random files whose sizes are log-normal, with sigma 1.5, up to 50 times medianSize.
func (m *poolMesh) putFiles(ctx context.Context, byteCount int64, medianSize float64) error {
	var added []*inputFile
	for goalBytes := m.byteCount + byteCount; m.byteCount < goalBytes; {
		size := 1 + int64(medianSize*min(math.Exp(1.5*m.random.NormFloat64()), 50))
		added, m.byteCount = append(added, &inputFile{path: fmt.Sprint(payloadName, "/", len(m.files)+len(added)), size: size}), m.byteCount+size
	}
	m.files = append(m.files, added...)
	return putGeneratedTree(ctx, m.writer, projectName, len(added), func(index int) (path, content string) {
		data := make([]byte, added[index].size)
		_, _ = rand.Read(data) // Documented never to return an error.
		added[index].digest = sha256.Sum256(data)
		return added[index].path, string(data)
	})
}

// waitUntilHealthy waits until observer reports three copies of each version, on the hosts of different members.
func (m *poolMesh) waitUntilHealthy(ctx context.Context, observer *launcher.Peer, interval time.Duration) error {
	var health apitype.Health
	err := timing.PollUntil(ctx, interval, interval, func() bool {
		latest, err := observer.Client().GetHealth(ctx, apitype.HealthRequest{Projects: []string{projectName}})
		if err != nil {
			return false
		}
		health = latest
		return health.State == apitype.HealthHealthy && health.Projects[0].SharedMemberCount == 0 && health.Projects[0].HostCount == len(m.hosts)
	})
	if err != nil {
		return fmt.Errorf("the health is %+v: %w", health.HealthSummary, err)
	}
	return nil
}

// verifyCopies has the devices read and hash their copies, and requires copyCount of each file.
func (m *poolMesh) verifyCopies(ctx context.Context, copyCount int) error {
	counted, err := m.writer.Client().CountCopies(ctx, projectName+"/"+payloadName, client.CopiesOptions{Verify: true})
	if err == nil && counted.CopyCount < copyCount {
		err = fmt.Errorf("some file has %d verified copies, expected %d", counted.CopyCount, copyCount)
	}
	return err
}

func sumReceivedContentBytes(ctx context.Context, peers []*launcher.Peer) (byteCount int64, err error) {
	for _, peer := range peers {
		status, err := peer.Client().GetStatus(ctx)
		if err != nil {
			return 0, err
		}
		byteCount += status.ReceivedContentBytes
	}
	return byteCount, nil
}

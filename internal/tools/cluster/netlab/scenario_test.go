package netlab_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
)

const project = "film"

func TestMain(m *testing.M) { clustertest.Main(m) }

// scenario is a lab with one pmesh process on each host. Peer indexes follow the order of the hosts.
type scenario struct {
	*clustertest.Cluster
	t         *testing.T
	lab       *netlab.Lab
	hosts     []*netlab.Node
	fileCount byte
}

func runScenario(t *testing.T, body func(s *scenario)) {
	t.Parallel()
	clustertest.RunIsolated(t, func(t *testing.T) {
		lab, err := netlab.New()
		clustertest.SkipIfNoPartitions(t, err)
		s := &scenario{t: t, lab: lab}
		s.requireNoError(err)
		body(s)
	})
}

func (s *scenario) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scenario) requireNode(node *netlab.Node, err error) *netlab.Node {
	s.t.Helper()
	s.requireNoError(err)
	return node
}

func (s *scenario) addRouter(nat netlab.NAT) *netlab.Node {
	return s.requireNode(s.lab.AddRouter(nat, netlab.Uplink{}))
}

// addHost returns the peer index of a new host behind router, or with a public address if router is nil.
func (s *scenario) addHost(router *netlab.Node) int {
	host := s.requireNode(s.lab.AddHost())
	if router == nil {
		s.requireNoError(host.ConnectToInternet(netlab.Uplink{}))
	} else {
		s.requireNoError(host.JoinLAN(router))
	}
	s.hosts = append(s.hosts, host)
	return len(s.hosts) - 1
}

func (s *scenario) moveHost(peer int, router *netlab.Node) {
	s.requireNoError(s.hosts[peer].Unplug())
	s.requireNoError(s.hosts[peer].JoinLAN(router))
}

// startPeers starts a peer with default network settings on each host. Only keepers keep the project.
func (s *scenario) startPeers(keepers ...int) {
	s.Cluster = clustertest.Start(s.t, len(s.hosts), launcher.Options{
		Network:  s.lab.NewNetwork(func(peer int) (*netlab.Node, error) { return s.hosts[peer], nil }),
		Settings: []string{"mdns = true"},
	})
	s.CreateProject(project, keepers...)
}

// requireTransfer saves a new file of size bytes on writer, and checks that reader gets the same bytes.
func (s *scenario) requireTransfer(writer, reader, size int) (elapsed time.Duration) {
	s.t.Helper()
	s.fileCount++
	path, expected, start := fmt.Sprintf("%s/clip-%d", project, s.fileCount), make([]byte, size), time.Now()
	_, _ = rand.NewChaCha8([32]byte{s.fileCount}).Read(expected)
	s.PutFile(writer, path, expected)
	s.WaitForProject(project, writer, reader)
	elapsed = time.Since(start)
	if !bytes.Equal(expected, s.ReadFile(reader, path)) {
		s.t.Fatalf("%s differs on peer %d", path, reader)
	}
	s.t.Logf("%d bytes went from peer %d to peer %d in %s", size, writer, reader, elapsed.Round(time.Millisecond))
	return elapsed
}

// requireSync transfers, in both directions, more than libp2p's default limit of a circuit.
func (s *scenario) requireSync(a, b int) {
	s.t.Helper()
	s.requireTransfer(a, b, 1<<20)
	s.requireTransfer(b, a, 1<<20)
}

func (s *scenario) waitForPeerList(peer int, description string, isExpected func(apitype.PeerList) bool) (list apitype.PeerList) {
	s.t.Helper()
	s.WaitUntil(func() (err error) {
		if list, err = s.Peer(peer).Client().ListPeers(s.t.Context()); err == nil && !isExpected(list) {
			err = fmt.Errorf("peer %d: expected %s, actual %+v", peer, description, list)
		}
		return err
	})
	return list
}

func (s *scenario) waitForPath(peer, neighbor int, expected apitype.Path) apitype.Link {
	s.t.Helper()
	isExpected := func(link apitype.Link) bool { return link.Name == s.Peer(neighbor).Name && link.Path == expected }
	links := s.waitForPeerList(peer, fmt.Sprintf("a %s link to peer %d", expected, neighbor), func(list apitype.PeerList) bool {
		return slices.ContainsFunc(list.Links, isExpected)
	}).Links
	return links[slices.IndexFunc(links, isExpected)]
}

package network_test

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
)

func allocateEndpoints(t *testing.T, topology network.Network, peerCount int) []network.Endpoint {
	t.Helper()
	t.Cleanup(func() {
		if err := topology.Close(); err != nil {
			t.Error(err)
		}
	})
	endpoints := make([]network.Endpoint, peerCount)
	for peer := range endpoints {
		var err error
		if endpoints[peer], err = topology.AllocateEndpoint(peer); err != nil {
			t.Fatal(err)
		}
	}
	return endpoints
}

func TestNetworksDoNotShareUnboundPorts(t *testing.T) {
	isAllocated := map[netip.AddrPort]bool{}
	for range 3 {
		for _, endpoint := range allocateEndpoints(t, &network.Loopback{}, 50) {
			isAllocated[endpoint.Listen], isAllocated[endpoint.API] = true, true
		}
	}
	if expected, actual := 300, len(isAllocated); actual != expected {
		t.Errorf("distinct addresses: expected %d, actual %d", expected, actual)
	}
}

func TestLoopbackRefusesPartitions(t *testing.T) {
	if err := new(network.Loopback).Partition([][]int{{0}}); !errors.Is(err, network.ErrNoPartitions) {
		t.Errorf("expected ErrNoPartitions, actual %v", err)
	}
}

// checkPath dials an address without a listener: a delivered SYN is refused, and a dropped one times out.
func checkPath(t *testing.T, source netip.Addr, destination netip.AddrPort, expectsDrop bool) {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}, Timeout: 10 * time.Second}
	if expectsDrop {
		dialer.Timeout = 100 * time.Millisecond
	}
	_, err := dialer.Dial("tcp4", destination.String())
	if actual := os.IsTimeout(err); actual != expectsDrop {
		t.Errorf("drop from %s to %s: expected %t, actual %t (%v)", source, destination, expectsDrop, actual, err)
	}
}

func TestPartitionDropsOnlyTrafficBetweenGroups(t *testing.T) {
	clustertest.RunInNamespace(t, func(t *testing.T) {
		topology, err := network.NewIsolated()
		if err != nil {
			clustertest.SkipIfNoPartitions(t, err)
			t.Fatal(err)
		}
		endpoints := allocateEndpoints(t, topology, 1200)
		var largeGroup []int
		for peer := 2; peer < len(endpoints); peer++ {
			largeGroup = append(largeGroup, peer)
		}
		for _, testCase := range []struct {
			groups [][]int
			sides  string
		}{{[][]int{{0, 1}, {2}}, "aabcc"}, {[][]int{largeGroup}, "aabbb"}, {nil, "aaaaa"}} {
			if err := topology.Partition(testCase.groups); err != nil {
				t.Fatal(err)
			}
			for source, sourceSide := range testCase.sides {
				checkPath(t, endpoints[source].API.Addr(), endpoints[source].API, false)
				for destination, destinationSide := range testCase.sides {
					checkPath(t, endpoints[source].Listen.Addr(), endpoints[destination].Listen, sourceSide != destinationSide)
				}
			}
		}
	})
}

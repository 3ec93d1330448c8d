package netlab

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// createHouseholdHeader has peer i in household i, on links of 8 Mbit/s up and 4 Mbit/s down.
func createHouseholdHeader() schedule.Header {
	header := schedule.Header{RoundTrips: []schedule.RoundTrip{{Sites: [2]string{"site", "site"}, MS: 100}}}
	for index := range 3 {
		header.Peers = append(header.Peers, schedule.Peer{Peer: index, Household: index})
		header.Households = append(header.Households, schedule.Household{Site: "site", UploadMbit: 8, DownloadMbit: 4})
	}
	return header
}

// listenOnPeer returns the public address of a peer that sends size bytes on each connection, and a channel with its first client's address.
func listenOnPeer(t *testing.T, households *HouseholdNetwork, peer, size int) (netip.AddrPort, <-chan netip.Addr) {
	endpoint, err := households.AllocateEndpoint(peer)
	testutil.RequireNoError(t, err)
	var listener net.Listener
	testutil.RequireNoError(t, households.peerHosts[peer].RunInside(func() (err error) {
		listener, err = net.Listen("tcp4", endpoint.Listen.String())
		return err
	}))
	t.Cleanup(func() { listener.Close() })
	clientIPs := make(chan netip.Addr, 1)
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			clientIPs <- netip.MustParseAddrPort(connection.RemoteAddr().String()).Addr()
			_, _ = connection.Write(make([]byte, size))
		}
	}()
	return endpoint.Forwarded, clientIPs
}

func downloadFrom(host *Node, address netip.AddrPort, dialTimeout time.Duration) error {
	return host.RunInside(func() error {
		connection, err := net.DialTimeout("tcp4", address.String(), dialTimeout)
		if err != nil {
			return err
		}
		defer connection.Close()
		_, err = io.Copy(io.Discard, connection)
		return err
	})
}

// Only the lower bounds of the times are checked, because a busy machine can add any delay.
func TestEmulatedLinksLimitRatesAndCanBeCut(t *testing.T) {
	clustertest.RunInNamespace(t, func(t *testing.T) {
		const size = 250_000
		households, err := NewEmulatedHouseholds(t.Context(), createHouseholdHeader(), HouseholdOptions{BasePort: 1000, QueueDelay: time.Second})
		clustertest.SkipIfNoPartitions(t, err)
		testutil.RequireNoError(t, err)
		defer households.Close()
		first, clientIPs := listenOnPeer(t, households, 1, size)
		second, _ := listenOnPeer(t, households, 2, size)
		start, result := time.Now(), make(chan error)
		go func() { result <- downloadFrom(households.peerHosts[0], second, time.Minute) }()
		testutil.RequireNoError(t, errors.Join(downloadFrom(households.peerHosts[0], first, time.Minute), <-result))
		if expected, actual := 1200*time.Millisecond, time.Since(start); actual < expected {
			t.Errorf("two downloads on one downlink: expected at least %s, actual %s", expected, actual)
		}
		if expected, actual := getHouseholdIP(0), <-clientIPs; actual != expected {
			t.Errorf("source address: expected %s, actual %s", expected, actual)
		}
		traffic, err := households.ReadLinkTraffic()
		if err != nil || traffic[0].ReceivedBytes < 2*size || traffic[1].SentBytes < size || traffic[0].SentBytes > size {
			t.Errorf("expected household 0 to receive %d bytes of each other one, actual %+v, %v", size, traffic, err)
		}

		testutil.RequireNoError(t, households.Partition([][]int{{1}}))
		if err, isNetError := errors.AsType[net.Error](downloadFrom(households.peerHosts[0], first, 500*time.Millisecond)); !isNetError || !err.Timeout() {
			t.Errorf("dial across a partition: expected a timeout, actual %v", err)
		}
	})
}

// Each machine is a namespace. The peers must see the public addresses, not those of the machines.
func TestMachinesAreRoutersOfTheirHouseholds(t *testing.T) {
	clustertest.RunInNamespace(t, func(t *testing.T) {
		lab, err := NewNested()
		clustertest.SkipIfNoPartitions(t, err)
		testutil.RequireNoError(t, err)
		defer lab.Close()
		var machines []*Node
		var machineIPs []netip.Addr
		lan, err := lab.AddLAN()
		testutil.RequireNoError(t, errors.Join(err, (&Node{}).runScript("ip", "link set lo up")))
		for range 3 {
			machine, err := lab.AddHost()
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, errors.Join(machine.JoinLAN(lan), machine.runScript("ip", "route add default dev uplink")))
			machines, machineIPs = append(machines, machine), append(machineIPs, lan.lastLeasedIP)
		}
		var networks []*HouseholdNetwork
		header := createHouseholdHeader()
		header.Households[1].UploadMbit = 2
		for household, machine := range machines[:2] {
			network, err := newMachineHousehold(header, HouseholdOptions{BasePort: 1000, QueueDelay: time.Second}, machineIPs, household, machine.namespace)
			testutil.RequireNoError(t, err)
			networks = append(networks, network)
		}
		address, clientIPs := listenOnPeer(t, networks[1], 1, 110_000)
		start := time.Now()
		testutil.RequireNoError(t, downloadFrom(networks[0].peerHosts[0], address, time.Minute))
		if expected, actual := 400*time.Millisecond, time.Since(start); actual < expected {
			t.Errorf("110 kB on an uplink of 2 Mbit/s: expected at least %s, actual %s", expected, actual)
		}
		if expected, actual := getHouseholdIP(0), <-clientIPs; actual != expected {
			t.Errorf("source address: expected %s, actual %s", expected, actual)
		}
		testutil.RequireNoError(t, errors.Join(networks[0].Close(), networks[1].Close()))
		if machines[0].runScript("nft", "list table "+householdTable) == nil || machines[0].runScript("ip", "link show "+interfacePrefix+"1") == nil {
			t.Error("expected Close to remove the router's table and interfaces")
		}
	})
}

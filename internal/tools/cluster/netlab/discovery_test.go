package netlab_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
)

// configureHost runs commands of the program ip on the host of peer.
func (s *scenario) configureHost(peer int, commands ...string) {
	s.t.Helper()
	command := exec.CommandContext(s.t.Context(), "ip", "-batch", "-")
	command.Stdin, command.Stderr = strings.NewReader(strings.Join(commands, "\n")+"\n"), s.t.Output()
	s.requireNoError(s.hosts[peer].RunInside(command.Run))
}

func TestLaptopsFindEachOtherOnEveryKindOfLAN(t *testing.T) {
	for name, commands := range map[string]string{
		"DHCPv6":    "address flush dev uplink scope global\naddress add fd01::PEER/128 dev uplink nodad\nroute add fd01::/64 dev uplink",
		"LinkLocal": "address flush dev uplink scope global",
		// Each laptop has a bridge in the same private subnet, which does not lead to the other.
		"LinkLocalBesideBridges": "address flush dev uplink scope global\nlink add bridge up type veth peer name container\nlink set container up\naddress add 172.17.0.PEER/16 dev bridge",
		"NoIPv6":                 "link set uplink mtu 1200", // IPv6 needs 1280.
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.addHost(nil)
				a, b := s.addHost(s.addRouter(netlab.RandomNAT)), s.addHost(s.addRouter(netlab.RandomNAT))
				s.startPeers(a, b)
				lan := s.requireNode(s.lab.AddLAN())
				for _, peer := range []int{a, b} {
					s.Peer(peer).Kill()
					s.moveHost(peer, lan)
					s.configureHost(peer, strings.ReplaceAll(commands, "PEER", fmt.Sprint(peer)))
					s.RestartPeer(peer)
				}
				s.requireSync(a, b)
				s.waitForPath(a, b, apitype.PathLAN)
			})
		})
	}
}

func TestCableIsUsedBesideManyOtherInterfaces(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addHost(nil)
		a, b := s.addHost(s.addRouter(netlab.RandomNAT)), s.addHost(s.addRouter(netlab.RandomNAT))
		s.startPeers(a, b)
		lan := s.requireNode(s.lab.AddLAN())
		for _, peer := range []int{a, b} {
			s.Peer(peer).Kill()
			for index := range 4 {
				s.configureHost(peer, fmt.Sprintf("link add bridge%d up type veth peer name container%[1]d\nlink set container%[1]d up", index))
			}
			s.moveHost(peer, lan)
			s.configureHost(peer, "address flush dev uplink scope global")
			s.RestartPeer(peer)
		}
		s.requireSync(a, b)
	})
}

func TestPeersOfOneMachineLinkWithoutANetwork(t *testing.T) {
	runScenario(t, func(s *scenario) {
		laptop := s.addHost(s.addRouter(netlab.RandomNAT))
		s.hosts = append(s.hosts, s.hosts[laptop])
		drive := len(s.hosts) - 1
		s.startPeers(laptop, drive)
		s.Peer(drive).Kill()
		s.Peer(laptop).Kill()
		s.requireNoError(s.hosts[laptop].Unplug())
		s.RestartPeer(laptop)
		s.RestartPeer(drive)
		s.requireSync(laptop, drive)
	})
}

func TestContainerNetworksDoNotDisplaceTheUplinksAddress(t *testing.T) {
	runScenario(t, func(s *scenario) {
		router := s.addRouter(netlab.PortPreservingNAT)
		server := s.addHost(router)
		for index := range 16 {
			s.configureHost(server, fmt.Sprintf("link add bridge%d up type veth peer name container%[1]d\nlink set container%[1]d up\naddress add 10.0.0.%d/31 dev bridge%[1]d", index, 200+2*index))
		}
		s.startPeers(server)
		s.waitForPeerList(server, "16 addresses, with that of the LAN", func(list apitype.PeerList) bool {
			return len(list.Addresses) == 16 && slices.ContainsFunc(list.Addresses, func(address string) bool { return !strings.HasPrefix(address, "10.0.0.2") })
		})
	})
}

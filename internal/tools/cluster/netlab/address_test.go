package netlab_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
)

const forwardedPort = 9000

// startHomeServer starts peer 0 behind router, whose port forwardedPort it publishes with host.
func (s *scenario) startHomeServer(router *netlab.Node, host string) (server int) {
	server = s.addHost(router)
	s.startPeers(server)
	s.requireNoError(router.AddPortForward(forwardedPort, s.Peer(server).Endpoint.Listen.Port()))
	s.requireNoError(config.Update(s.Peer(server).Directory, func(settings *config.Config) {
		settings.PublicAddress = fmt.Sprint(host, ":", forwardedPort)
	}))
	s.RestartPeer(server)
	return server
}

func (s *scenario) joinPeer(peer int) int {
	_, err := s.AddPeers(s.t.Context(), launcher.PeerSpec{Index: peer})
	s.requireNoError(err)
	s.CreateProject(project)
	return peer
}

func TestLaptopFindsAServerWithAHostNameAtItsNewAddress(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const name = "archive.pmesh.test"
		router, hostsPath := s.addRouter(netlab.PortPreservingNAT), filepath.Join(s.t.TempDir(), "hosts")
		s.requireNoError(s.lab.SetHostName(hostsPath, name, router.PublicIP))
		server := s.startHomeServer(router, name)
		laptop := s.joinPeer(s.addHost(s.addRouter(netlab.RandomNAT)))
		s.requireSync(server, laptop)
		s.waitForPeerList(laptop, "a relay", func(list apitype.PeerList) bool { return len(list.Relays) == 1 })

		s.requireNoError(router.ChangePublicIP())
		s.requireNoError(s.lab.SetHostName(hostsPath, name, router.PublicIP))
		s.requireSync(laptop, server)
		s.requireSync(laptop, s.joinPeer(s.addHost(s.addRouter(netlab.RandomNAT))))
	})
}

// The server's public_address stays wrong, and the server cannot see its router's address.
func TestOneConnectGivesAllLaptopsTheServersNewAddress(t *testing.T) {
	runScenario(t, func(s *scenario) {
		router, office := s.addRouter(netlab.PortPreservingNAT), s.addRouter(netlab.RandomNAT)
		server := s.startHomeServer(router, router.PublicIP.String())
		first, second := s.joinPeer(s.addHost(office)), s.joinPeer(s.addHost(office))
		s.requireSync(server, second)

		s.requireNoError(router.ChangePublicIP())
		address := fmt.Sprint(router.PublicIP, ":", forwardedPort)
		if output := s.RunCommand(first, "connect", address); !strings.Contains(output, s.Peer(server).Name+" at "+address) {
			s.t.Fatalf("expected the server and %s, actual %q", address, output)
		}
		s.waitForPeerList(second, "a link to "+address, func(list apitype.PeerList) bool {
			return slices.ContainsFunc(list.Links, func(link apitype.Link) bool { return link.Address == address })
		})
		s.Peer(first).Kill()
		s.RestartPeer(server)
		s.RestartPeer(second)
		s.requireSync(server, second)
	})
}

func TestLaptopWithOnlyIPv6JoinsAndSyncs(t *testing.T) {
	runScenario(t, func(s *scenario) {
		server, ipv6Laptop, ipv4Laptop := s.addHost(nil), s.addHost(nil), s.addHost(s.addRouter(netlab.RandomNAT))
		s.requireNoError(s.hosts[server].AddIPv6())
		s.requireNoError(s.hosts[ipv6Laptop].AddIPv6())
		s.requireNoError(s.hosts[ipv6Laptop].RemoveIPv4())
		s.startPeers(ipv6Laptop, ipv4Laptop)
		s.requireSync(ipv6Laptop, ipv4Laptop)
		s.waitForPath(ipv6Laptop, ipv4Laptop, apitype.PathRelayed)
	})
}

func TestServerWithOnlyIPv6KeepsARelayForDevicesWithOnlyIPv4(t *testing.T) {
	runScenario(t, func(s *scenario) {
		gateway, server := s.addHost(nil), s.addHost(nil)
		s.requireNoError(s.hosts[gateway].AddIPv6())
		s.requireNoError(s.hosts[server].AddIPv6())
		s.requireNoError(s.hosts[server].RemoveIPv4())
		s.startPeers(gateway, server)
		s.requireSync(gateway, server)
		s.waitForPeerList(server, "a relay", func(list apitype.PeerList) bool { return len(list.Relays) == 1 })
	})
}

func TestSuccessorOfTheOnlyServerBecomesARelay(t *testing.T) { requireSuccessorAsRelay(t, false) }

func TestSuccessorOfTheOnlyServerBecomesARelayOnItsLAN(t *testing.T) {
	requireSuccessorAsRelay(t, true)
}

func requireSuccessorAsRelay(t *testing.T, isSameLAN bool) {
	runScenario(t, func(s *scenario) {
		office := s.addRouter(netlab.RandomNAT)
		laptopRouter := office
		if !isSameLAN {
			laptopRouter = s.addRouter(netlab.RandomNAT)
		}
		oldServer, newServer, laptop := s.addHost(nil), s.addHost(office), s.addHost(laptopRouter)
		s.startPeers(oldServer)
		s.waitForPeerList(newServer, "a relay", func(list apitype.PeerList) bool { return len(list.Relays) == 1 })
		s.Peer(oldServer).Kill()
		s.requireNoError(s.Peer(newServer).Stop())
		address := fmt.Sprint(office.PublicIP, ":", forwardedPort)
		s.requireNoError(office.AddPortForward(forwardedPort, s.Peer(newServer).Endpoint.Listen.Port()))
		s.requireNoError(config.Update(s.Peer(newServer).Directory, func(settings *config.Config) { settings.PublicAddress = address }))
		s.RestartPeer(newServer)
		if !isSameLAN {
			s.RunCommand(laptop, "connect", address)
		}
		s.waitForPeerList(laptop, "the new server as a relay", func(list apitype.PeerList) bool { return slices.Contains(list.Relays, s.Peer(newServer).Name) })
	})
}

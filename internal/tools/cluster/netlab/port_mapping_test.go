package netlab_test

import (
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
)

// startMappedServer returns the router, the index and the external address of a peer whose port is mapped.
func (s *scenario) startMappedServer() (router *netlab.Node, server int, address string) {
	router = s.addRouter(netlab.RandomNAT)
	s.requireNoError(router.EnablePortMapping())
	server = s.addHost(router)
	s.startPeers(server)
	return router, server, s.waitForFirstAddress(server, router.PublicIP.String()+":")
}

func (s *scenario) waitForFirstAddress(peer int, prefix string) string {
	return s.waitForPeerList(peer, prefix, func(list apitype.PeerList) bool { return strings.HasPrefix(list.Addresses[0], prefix) }).Addresses[0]
}

// With another LAN address, a peer discards the external address that it has cached.
func TestMappedPortStaysTheSameAcrossARestart(t *testing.T) {
	runScenario(t, func(s *scenario) {
		router, server, expected := s.startMappedServer()
		s.Peer(server).Kill()
		s.moveHost(server, router)
		s.requireNoError(router.ClearPortMappings())
		s.RestartPeer(server)
		if actual := s.waitForFirstAddress(server, router.PublicIP.String()+":"); actual != expected {
			s.t.Fatalf("expected the address %s, actual %s", expected, actual)
		}
	})
}

func TestMappedPortReturnsOnceTheMappingOfTheOldLANAddressHasEnded(t *testing.T) {
	runScenario(t, func(s *scenario) {
		router, server, expected := s.startMappedServer()
		s.Peer(server).Kill()
		s.moveHost(server, router)
		s.RestartPeer(server)
		if actual := s.waitForFirstAddress(server, router.PublicIP.String()+":"); actual == expected {
			s.t.Fatalf("expected another port than that of the old mapping, actual %s", actual)
		}
		s.requireNoError(router.ClearPortMappings())
		s.waitForFirstAddress(server, expected)
	})
}

func TestPortIsMappedAgainAfterTheRouterRestarts(t *testing.T) {
	runScenario(t, func(s *scenario) {
		router, server, _ := s.startMappedServer()
		laptop := s.joinPeer(s.addHost(s.addRouter(netlab.RandomNAT)))
		s.requireTransfer(server, laptop, 100)
		s.requireNoError(router.ClearPortMappings())
		s.Peer(laptop).Kill()
		s.RestartPeer(laptop)
		s.requireTransfer(server, laptop, 100)
	})
}

func TestPortOfThePublicAddressIsMapped(t *testing.T) {
	runScenario(t, func(s *scenario) {
		router, server, _ := s.startMappedServer()
		s.Peer(server).Kill()
		s.requireNoError(config.Update(s.Peer(server).Directory, func(c *config.Config) { c.PublicAddress = "archive.test:443" }))
		s.RestartPeer(server)
		s.waitForPeerList(server, "the port 443 at the router's IP", func(list apitype.PeerList) bool {
			return strings.Contains(strings.Join(list.Addresses, " "), router.PublicIP.String()+":443")
		})
	})
}

func TestTwoMappedDevicesOfOneHomeAreBothRelays(t *testing.T) {
	runScenario(t, func(s *scenario) {
		router, _, _ := s.startMappedServer()
		s.waitForFirstAddress(s.joinPeer(s.addHost(router)), router.PublicIP.String()+":")
		laptop := s.joinPeer(s.addHost(s.addRouter(netlab.RandomNAT)))
		s.waitForPeerList(laptop, "two relays", func(list apitype.PeerList) bool { return len(list.Relays) == 2 })
	})
}

// A dial-back through the first relay, which is on the same LAN, cannot confirm the mapping.
func TestMappedDeviceDropsItsRelaysOnceItReachesAMemberOutsideItsLAN(t *testing.T) {
	runScenario(t, func(s *scenario) {
		router, _, _ := s.startMappedServer()
		second := s.joinPeer(s.addHost(router))
		s.waitForFirstAddress(second, router.PublicIP.String()+":")
		s.waitForPeerList(second, "a relay", func(list apitype.PeerList) bool { return len(list.Relays) == 1 })
		s.joinPeer(s.addHost(nil))
		s.waitForPeerList(second, "no relay", func(list apitype.PeerList) bool { return len(list.Relays) == 0 })
	})
}

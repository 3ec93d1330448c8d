package netlab_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
)

func TestHolePunchingConnectsTwoHomes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		server := s.addHost(nil)
		a, b := s.addHost(s.addRouter(netlab.PortPreservingNAT)), s.addHost(s.addRouter(netlab.PortPreservingNAT))
		s.startPeers(a, b)
		s.waitForPath(a, b, apitype.PathDirect)
		s.Peer(server).Kill()
		s.requireSync(a, b)
	})
}

func TestRelayInUseIsReplaced(t *testing.T) {
	t.Parallel()
	faults := map[string]func(s *scenario, relay int){
		"killed": func(s *scenario, relay int) { s.Peer(relay).Kill() },
		"silent": func(s *scenario, relay int) { s.Partition([]int{relay}) },
	}
	for name, applyFault := range faults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.addHost(nil)
				s.addHost(nil)
				a, b := s.addHost(s.addRouter(netlab.RandomNAT)), s.addHost(s.addRouter(netlab.RandomNAT))
				s.startPeers(a, b)
				s.requireSync(a, b)
				s.waitForPeerList(b, "two relays", func(list apitype.PeerList) bool { return len(list.Relays) == 2 })
				relay := s.waitForPath(a, b, apitype.PathRelayed).Relay
				applyFault(s, slices.IndexFunc(s.Peers(), func(peer *launcher.Peer) bool { return peer.Name == relay }))
				s.requireSync(a, b)
			})
		})
	}
}

func TestPublicKeepersSyncAcrossACut(t *testing.T) {
	t.Parallel()
	for name, flowCount := range map[string]int{"one_way": 1, "both_ways": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				_, a, b := s.addHost(nil), s.addHost(nil), s.addHost(nil)
				s.startPeers(a, b)
				s.waitForPath(a, b, apitype.PathDirect)
				first, second := s.hosts[a].PublicIP, s.hosts[b].PublicIP
				flows := []netlab.Flow{{Source: first, Destination: second}, {Source: second, Destination: first}}
				s.requireNoError(s.lab.SetCuts(flows[:flowCount]...))
				s.requireSync(a, b)
				s.waitForPath(a, b, apitype.PathRelayed)
				s.requireNoError(s.lab.SetCuts())
				s.waitForPath(a, b, apitype.PathDirect)
				s.requireSync(a, b)
			})
		})
	}
}

func TestLaptopsWithNewAddressesSyncOnAnIsolatedLAN(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addHost(nil)
		a, b := s.addHost(s.addRouter(netlab.RandomNAT)), s.addHost(s.addRouter(netlab.RandomNAT))
		s.startPeers(a, b)
		for _, isRestarted := range []bool{false, true} {
			lan := s.requireNode(s.lab.AddLAN())
			for _, peer := range []int{a, b} {
				s.moveHost(peer, lan)
				if isRestarted {
					s.RestartPeer(peer)
				}
			}
			s.requireSync(a, b)
			s.waitForPath(a, b, apitype.PathLAN)
		}
	})
}

func TestLaptopWakesOnAnotherNetwork(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addHost(nil)
		office := s.addRouter(netlab.RandomNAT)
		desktop, laptop := s.addHost(office), s.addHost(office)
		s.startPeers(desktop, laptop)
		s.waitForPath(laptop, desktop, apitype.PathLAN)

		s.requireNoError(s.Peer(laptop).Pause())
		s.moveHost(laptop, s.addRouter(netlab.RandomNAT))
		s.requireNoError(s.Peer(laptop).Resume())
		s.requireSync(desktop, laptop)
		s.waitForPath(laptop, desktop, apitype.PathRelayed)

		s.moveHost(laptop, office)
		s.requireSync(desktop, laptop)
		s.waitForPath(laptop, desktop, apitype.PathLAN)
	})
}

func TestFounderIsReachedThroughAMappedPort(t *testing.T) {
	runScenario(t, func(s *scenario) {
		router := s.addRouter(netlab.RandomNAT)
		s.requireNoError(router.EnablePortMapping())
		founder := s.addHost(router)
		s.startPeers(founder)
		expected := router.PublicIP.String() + ":"
		s.waitForPeerList(founder, expected, func(list apitype.PeerList) bool { return strings.HasPrefix(list.Addresses[0], expected) })

		a, b := s.addHost(s.addRouter(netlab.RandomNAT)), s.addHost(s.addRouter(netlab.RandomNAT))
		_, err := s.AddPeers(s.t.Context(), launcher.PeerSpec{Index: a}, launcher.PeerSpec{Index: b})
		s.requireNoError(err)
		s.CreateProject(project)
		s.waitForPath(a, founder, apitype.PathDirect)
		s.waitForPath(a, b, apitype.PathRelayed)
		s.requireSync(a, b)
	})
}

func TestPhotoArrivesOverALongPathWithPacketLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		server := s.addHost(nil)
		laptop := s.addHost(s.requireNode(s.lab.AddRouter(netlab.RandomNAT, netlab.Uplink{BitsPerSecond: 10e6, Delay: 150 * time.Millisecond, LossRate: 0.05})))
		s.startPeers(server, laptop)
		s.requireTransfer(laptop, server, 1_000_000)
	})
}

func TestHoleIsPunchedAgainAfterAPartition(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addHost(nil)
		a, b := s.addHost(s.addRouter(netlab.PortPreservingNAT)), s.addHost(s.addRouter(netlab.PortPreservingNAT))
		s.startPeers(a, b)
		s.waitForPath(a, b, apitype.PathDirect)
		s.Partition([]int{a})
		for _, peer := range []int{a, b} {
			s.PutFile(peer, fmt.Sprint(project, "/", peer), []byte("text"))
		}
		for peer, other := range map[int]int{a: b, b: a} {
			s.waitForPeerList(peer, "no link across the partition", func(list apitype.PeerList) bool {
				return !slices.ContainsFunc(list.Links, func(link apitype.Link) bool { return link.Name == s.Peer(other).Name })
			})
		}
		s.Heal()
		s.requireSync(a, b)
		s.waitForPath(a, b, apitype.PathDirect)
	})
}

func TestInviteOfAnIssuerBehindNAT(t *testing.T) {
	runScenario(t, func(s *scenario) {
		server, issuer := s.addHost(nil), s.addHost(s.addRouter(netlab.RandomNAT))
		s.startPeers(server, issuer)
		s.waitForPeerList(issuer, "a relay", func(list apitype.PeerList) bool { return len(list.Relays) > 0 })
		invite := strings.TrimSpace(s.RunCommand(issuer, "invite"))
		host := s.hosts[s.addHost(s.addRouter(netlab.RandomNAT))]
		for _, isUsed := range []bool{false, true} {
			var output strings.Builder
			command := exec.Command(clustertest.BuildBinary(s.t), "--dir", s.t.TempDir(), "join", invite, "--name", fmt.Sprint("laptop-", isUsed))
			command.Stderr = &output
			if err := host.RunInside(command.Run); (err != nil) != isUsed {
				s.t.Fatalf("join with isUsed=%t: error %v, output %s", isUsed, err, &output)
			}
		}
	})
}

// A limit gives a lower bound on the time, which no slow machine can break.
func TestLimitsExemptTheLANAndSurviveARestart(t *testing.T) {
	runScenario(t, func(s *scenario) {
		server, home := s.addHost(nil), s.addRouter(netlab.PortPreservingNAT)
		laptop, desktop := s.addHost(home), s.addHost(home)
		s.startPeers(server, laptop)
		s.RunCommand(laptop, "limit", "--upload", "8 Mbit/s", "--download", "1MB/s")
		uploadTime := s.requireTransfer(laptop, server, 3_000_000)
		s.RestartPeer(laptop)
		if downloadTime := s.requireTransfer(server, laptop, 3_000_000); min(uploadTime, downloadTime) < 2500*time.Millisecond {
			s.t.Errorf("3 MB at 1 MB/s took %s up and %s down", uploadTime, downloadTime)
		}

		s.CreateProject(project, laptop, desktop)
		s.waitForPath(laptop, desktop, apitype.PathLAN)
		s.RunCommand(laptop, "limit", "--upload", "16kB/s")
		s.requireTransfer(laptop, desktop, 8_000_000) // 500 s at the limit.
		s.RunCommand(laptop, "limit", "--upload", "off")
		s.WaitForProject(project)
	})
}

package netlab_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
)

func (s *scenario) requireOutput(peer int, subcommand, expected string) {
	s.t.Helper()
	actual := s.RunCommand(peer, subcommand)
	if s.t.Logf("pmesh %s:\n%s", subcommand, actual); !strings.Contains(actual, expected) {
		s.t.Fatalf("expected %q in the output", expected)
	}
}

func TestCloneIsReportedAndBothCopiesSync(t *testing.T) {
	runScenario(t, func(s *scenario) {
		server, original, clone := s.addHost(nil), s.addHost(nil), s.addHost(nil)
		s.startPeers(server, original)
		s.Peer(original).Kill()
		s.Peer(clone).Kill()
		directory, replaced := s.Peer(clone).Directory, s.Peer(clone).Directory+".replaced"
		s.requireNoError(os.Rename(directory, replaced))
		s.requireNoError(os.CopyFS(directory, os.DirFS(s.Peer(original).Directory)))
		for _, name := range []string{config.FileName, config.TokenFileName} {
			s.requireNoError(os.Rename(filepath.Join(replaced, name), filepath.Join(directory, name)))
		}
		s.RestartPeer(original)
		s.RestartPeer(clone)

		s.requireSync(original, clone)
		for _, peer := range []int{server, original, clone} {
			s.waitForPeerList(peer, "a clone", func(list apitype.PeerList) bool { return len(list.ClonedDevices) == 1 })
			s.requireOutput(peer, "status", "share the identity of device "+s.Peer(original).Name)
		}
	})
}

func TestWrongClockIsReportedOnBothSides(t *testing.T) {
	runScenario(t, func(s *scenario) {
		server, _, laptop := s.addHost(nil), s.addHost(nil), s.addHost(nil)
		s.startPeers()
		s.Peer(laptop).ClockOffset = -3 * time.Hour
		s.RestartPeer(laptop)
		s.waitForPeerList(laptop, "two links", func(list apitype.PeerList) bool { return len(list.Links) == 2 })
		s.waitForPath(server, laptop, apitype.PathDirect)
		s.requireOutput(server, "peers", "the clock of "+s.Peer(laptop).Name+" is 3 hours behind this device's")
		s.requireOutput(laptop, "peers", "the clock of this device is 3 hours behind most of its neighbors'")
	})
}

func TestPauseSurvivesARestartAndIsShownToNeighbors(t *testing.T) {
	runScenario(t, func(s *scenario) {
		server, laptop := s.addHost(nil), s.addHost(nil)
		s.startPeers()
		s.requireOutput(laptop, "pause", "paused")
		s.RestartPeer(laptop)
		s.PutFile(laptop, project+"/offline.txt", []byte("saved while paused"))
		s.waitForPeerList(server, "a paused neighbor", func(list apitype.PeerList) bool {
			return slices.ContainsFunc(list.Unreachable, func(peer apitype.UnreachablePeer) bool { return strings.Contains(peer.Reason, "paused") })
		})
		s.requireOutput(server, "peers", "No device is connected.")
		s.requireOutput(laptop, "status", "syncing is paused")
		s.RunCommand(laptop, "resume")
		s.requireSync(server, laptop)
	})
}

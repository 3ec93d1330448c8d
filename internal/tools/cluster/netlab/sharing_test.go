package netlab_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
)

func TestKeepersOfASlowAuthorShareBeyondTheRings(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const keeperCount, minPartSize = 10, 256 << 10
		author := s.addHost(nil)
		for range keeperCount {
			s.addHost(nil)
		}
		s.startPeers()
		s.RunCommand(author, "limit", "--upload", "4MB/s")
		s.requireTransfer(author, keeperCount, 24<<20)
		devices, sourceNames := map[string]claim.DeviceID{}, map[string][]string{}
		for keeper := 1; keeper <= keeperCount; keeper++ {
			list, err := s.Peer(keeper).Client().ListPeers(s.t.Context())
			s.requireNoError(err)
			for _, link := range list.Links {
				var device claim.DeviceID
				s.requireNoError(device.UnmarshalText([]byte(link.DeviceID)))
				if devices[link.Name] = device; link.Name != s.Peer(author).Name && link.ReceivedBytes >= minPartSize {
					sourceNames[s.Peer(keeper).Name] = append(sourceNames[s.Peer(keeper).Name], link.Name)
				}
			}
		}
		isSuccessor := func(name, successorName string) bool {
			others := slices.DeleteFunc(slices.Collect(maps.Values(devices)), func(other claim.DeviceID) bool { return other == devices[name] })
			return slices.Contains(overlay.SelectSuccessors(devices[name], others), devices[successorName])
		}
		sourceCount := 0
		for name, sources := range sourceNames {
			for _, source := range sources {
				if !isSuccessor(name, source) && !isSuccessor(source, name) {
					sourceCount++
				}
			}
		}
		if s.t.Logf("keepers have %d sources beyond the rings, besides the author", sourceCount); sourceCount < keeperCount {
			s.t.Errorf("expected at least %d such sources", keeperCount)
		}
	})
}

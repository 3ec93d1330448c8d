package netlab_test

import "testing"

func TestKeepersOfASlowAuthorShareBeyondTheRings(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const keeperCount, maxRingNeighborCount, minPartSize = 10, 6, 256 << 10
		author := s.addHost(nil)
		for range keeperCount {
			s.addHost(nil)
		}
		s.startPeers()
		s.RunCommand(author, "limit", "--upload", "4MB/s")
		s.requireTransfer(author, keeperCount, 24<<20)
		sourceCount := 0
		for keeper := 1; keeper <= keeperCount; keeper++ {
			list, err := s.Peer(keeper).Client().ListPeers(s.t.Context())
			s.requireNoError(err)
			for _, link := range list.Links {
				if link.Name != s.Peer(author).Name && link.ReceivedBytes >= minPartSize {
					sourceCount++
				}
			}
		}
		if s.t.Logf("keepers have %d sources besides the author", sourceCount); sourceCount <= keeperCount*maxRingNeighborCount {
			s.t.Errorf("expected more than %d sources", keeperCount*maxRingNeighborCount)
		}
	})
}

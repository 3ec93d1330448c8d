package fetch

import (
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	// A device uses further sources outside its LAN only until their uplinks sum to downlinkRatio times its downlink.
	// Each sender keeps a block in flight however small its window is, so dozens would overflow a slow link's queue.
	downlinkRatio = 3
	// A source counts until it has sent nothing for sourceIdleTimeout and a round trip.
	sourceIdleTimeout = 300 * time.Millisecond
)

// isSending reports whether the source delivers, or is about to deliver, requests that limit would not overtake.
func (s *source) isSending(limit priority) bool {
	if s.countRequestedBytes(limit) == 0 {
		return false
	}
	class := transport.ClassBulk
	if limit == priorityEdit {
		class = transport.ClassEdit
	}
	return min(time.Since(s.link.LastReceived(class)), time.Since(s.callTime)) < sourceIdleTimeout+s.link.RoundTrip()
}

// hasDownlinkRoomLocked reports whether the source may get a request of the given rank. Otherwise it waits for wakeBlockedLocked.
func (s *source) hasDownlinkRoomLocked(requested rank) bool {
	q := s.downloader
	if !s.link.IsSlow() || requested.priority == priorityRead {
		return true
	}
	downlinkRate := max(q.Topology.GetProfile(q.Self).DownloadRate, q.getUploadRate(q.Self))
	var usedRate int64
	for other := range q.busySources {
		if other != s && other.link.IsSlow() && other.isSending(requested.priority) {
			usedRate += min(q.getUploadRate(other.link.Remote()), downlinkRate)
		}
	}
	hasRoom := usedRate < downlinkRatio*downlinkRate
	for other := range q.blockedSources {
		hasRoom = hasRoom && (other == s || len(other.queue) == 0 || other.queue[0].rank.compare(requested) >= 0)
	}
	if !hasRoom {
		q.blockedSources[s] = struct{}{}
	}
	return hasRoom
}

// wakeBlockedLocked lets the sources that wait for the downlink or for memory try again, in the order of their work.
func (q *Downloader) wakeBlockedLocked() {
	blocked := slices.DeleteFunc(slices.Collect(maps.Keys(q.blockedSources)), func(s *source) bool { return len(s.queue) == 0 })
	slices.SortFunc(blocked, func(left, right *source) int { return left.queue[0].rank.compare(right.queue[0].rank) })
	clear(q.blockedSources)
	for _, s := range blocked {
		s.markReadyLocked()
	}
}

package fetch

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// A tree enters a household once. Of the devices on a LAN that download it, one is the fetcher, and the others request
// it only from the LAN. The watches that they send each other say who may be the fetcher.
const (
	// The fetcher may be asleep or stuck. It is bypassed once it has delivered no content for these timeouts.
	editLANTimeout, readLANTimeout, bulkLANTimeout = 1500 * time.Millisecond, 5 * time.Second, 15 * time.Second
	// Other content extends the wait to maxLANWaitFactor timeouts. The downlink is probably full then, and a second
	// request would add to its load. Bulk content extends the wait for more of it without a bound.
	maxLANWaitFactor = 8
)

// getLANWait returns how much longer the download may be left to the device at the other end of fetcher.
func (d *download) getLANWait(fetcher Link) time.Duration {
	timeout, age := editLANTimeout, time.Since(d.startTime)
	bulkSilence := time.Since(fetcher.LastReceived(transport.ClassBulk))
	silence := min(age, bulkSilence, time.Since(fetcher.LastReceived(transport.ClassEdit)))
	if current := d.getPriority(); current == priorityRead {
		return readLANTimeout - age
	} else if current != priorityEdit {
		timeout, age = bulkLANTimeout, min(age, bulkSilence)
	}
	return min(timeout-silence, maxLANWaitFactor*timeout-age)
}

// mayFetchForLAN reports whether the download expects to get the tree from outside. It does not while it follows the
// device on this LAN that would have pushed the tree.
func (d *download) mayFetchForLAN() bool {
	if d.retryCount >= unavailableRetryCount || d.isDiskFull || d.wasThrottled || d.isNodeOnly || d.getNearbyOnlyDuration() > 0 {
		return false
	}
	parent := d.project.findSource(d.pushWait.Nearby)
	return parent == nil || !parent.link.IsLAN() || d.getLANWait(parent.link) <= 0
}

// defersToLANLocked reports whether the source is outside this LAN, and the tree is left to another device in it.
// A read leaves only a large edit to it.
func (h *holder) defersToLANLocked() bool {
	d := h.download
	current := d.getPriority()
	if !h.source.link.IsSlow() || (current == priorityRead && d.key.root.Size <= maxWholeTreeSize) {
		return false
	}
	for _, candidate := range d.downloader.server.listLANFetchers(d.key) {
		// The more urgent download has precedence, and then the lower id among the devices that may be the fetcher.
		winsTie := candidate.link.Remote().Compare(d.downloader.Self) < 0 || !d.mayFetchForLAN()
		hasPrecedence := candidate.priority < current || (candidate.priority == current && current != priorityRead && winsTie)
		if wait := d.getLANWait(candidate.link); wait > 0 && hasPrecedence {
			d.setTimerLocked(wait)
			return true
		}
	}
	return false
}

// lanFetcher is a device on this LAN that expects to get a tree from outside.
type lanFetcher struct {
	link     Link
	priority priority
}

func (s *server) listLANFetchers(key treeKey) (fetchers []lanFetcher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if watched := s.trees[key]; watched != nil {
		for _, other := range watched.watchers {
			if other.isFetchingForLAN && other.client.link.IsLAN() {
				fetchers = append(fetchers, lanFetcher{other.client.link, other.priority})
			}
		}
	}
	return fetchers
}

// handleLANWatchChanges follows a change of the remote's watches, on which listLANFetchers depends.
func (q *Downloader) handleLANWatchChanges(link Link, keys ...treeKey) {
	if !link.IsLAN() {
		return
	}
	q.mutex.Lock()
	defer q.unlock()
	for _, key := range keys {
		if d := q.downloads[key]; d != nil {
			if d.isAwaitingPush && key.root.Size > maxWholeTreeSize {
				d.startWatchesLocked() // They tell a reader on this LAN that the tree is on its way.
			}
			d.refreshLocked()
		}
	}
}

// markThrottledLocked leaves the tree to the other devices on this LAN, which may have no download limit.
func (d *download) markThrottledLocked() {
	if !d.wasThrottled {
		d.wasThrottled = true
		d.updateWatchesLocked()
	}
}

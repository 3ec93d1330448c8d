package fetch

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	// A tree is first watched on this LAN, at its likely holders, and on the fastest keepers, until their uplinks
	// sum to preferredRateRatio times this device's. Each further watch costs messages and a lookup, and each further
	// source splits a slow downlink. Relayed neighbors only make up the minimum.
	preferredRateRatio                   = 8
	minPreferredCount, maxPreferredCount = 3, 16
	preferenceLife                       = 2 * time.Second
)

// neighbor is a source in one project.
type neighbor struct {
	*source
	isKeeper bool
}

func (p *projectState) findSource(device claim.DeviceID) *source {
	for _, candidate := range slices.Backward(p.neighbors) {
		if candidate.link.Remote() == device {
			return candidate.source
		}
	}
	return nil
}

func (q *Downloader) listPreferredLocked(p *projectState) []*source {
	if time.Now().Before(p.preferenceExpiry) {
		return p.preferred
	}
	type candidate struct {
		*source
		tier int
		rate int64
	}
	var outside []candidate
	isListed := map[transport.HouseholdID]bool{}
	p.preferred, p.preferenceExpiry = nil, time.Now().Add(preferenceLife)
	for _, index := range rand.Perm(len(p.neighbors)) {
		next := p.neighbors[index]
		switch home := q.Topology.GetProfile(next.link.Remote()).Household; {
		case next.link.IsLAN():
			p.preferred = append(p.preferred, next.source)
		case next.isKeeper && !next.isRelayed() && !isListed[home]: // A second device would share that uplink.
			isListed[home] = home != 0
			outside = append(outside, candidate{next.source, 0, q.getUploadRate(next.link.Remote())})
		case next.isKeeper:
			outside = append(outside, candidate{next.source, 1, 0})
		default:
			outside = append(outside, candidate{next.source, 2, 0})
		}
	}
	slices.SortStableFunc(outside, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(left.tier, right.tier), cmp.Compare(right.rate, left.rate))
	})
	neededRate, outsideCount := preferredRateRatio*q.getUploadRate(q.Self), 0
	for _, next := range outside {
		hasMinimum := outsideCount >= minPreferredCount
		if outsideCount < maxPreferredCount && (!hasMinimum || (neededRate > 0 && !next.isRelayed())) {
			p.preferred, neededRate, outsideCount = append(p.preferred, next.source), neededRate-next.rate, outsideCount+1
		}
	}
	return p.preferred
}

// startWatchesLocked watches the tree on the preferred sources, or after widenWatchesLocked on all.
func (d *download) startWatchesLocked() {
	if d.isFinished {
		return
	}
	if !d.isWatching {
		d.isWatching = true
		for _, presumed := range slices.Clone(d.holders) {
			presumed.removeLocked()
		}
	}
	isWatched := make(map[*source]bool, len(d.holders))
	for _, h := range d.holders {
		isWatched[h.source] = true
	}
	for _, next := range d.project.neighbors {
		if !isWatched[next.source] && d.needsWatchLocked(next.source) {
			d.addHolderLocked(next.source, false)
		}
	}
}

func (d *download) needsWatchLocked(s *source) bool {
	switch remote := s.link.Remote(); {
	case d.isLimitedToParent(): // The offers of the preferred sources show whether a parent outside the LAN is behind.
		parent := d.project.findSource(d.parentSource)
		isCompared := parent != nil && parent.link.IsSlow() && slices.Contains(d.downloader.listPreferredLocked(d.project), s)
		return isCompared || !d.excludesSource(s)
	case d.hasWideWatches || d.wasDropped || d.getPriority() == priorityRead:
		return true
	case d.getNearbyOnlyDuration() > 0:
		return remote == d.pushWait.Nearby
	default:
		return remote == d.author || slices.Contains(d.likelyHolders, remote) || slices.Contains(d.downloader.listPreferredLocked(d.project), s)
	}
}

// watchHostLocked makes a host that gets parts from the author a likely holder, and links to it.
func (d *download) watchHostLocked(host claim.DeviceID) {
	q := d.downloader
	if !slices.Contains(d.likelyHolders, host) && len(d.likelyHolders) < maxAuthorsPerSearch && host != q.Self {
		d.likelyHolders = append(slices.Clip(d.likelyHolders), host)
		d.startWatchesLocked()
	}
	if slices.Contains(d.likelyHolders, host) {
		q.group.Go(func() { q.Topology.LinkDevices(d.key.project, host) })
	}
}

// widenWatchesLocked follows a failure of the preferred sources.
func (d *download) widenWatchesLocked() {
	if !d.hasWideWatches {
		d.hasWideWatches = true
		d.startWatchesLocked()
	}
}

func (q *Downloader) addNeighbor(project claim.ProjectID, added neighbor) {
	q.mutex.Lock()
	defer q.unlock()
	state := q.getProjectLocked(project)
	state.neighbors, state.preferenceExpiry = append(state.neighbors, added), time.Time{}
	state.scan.sourceAdded.Notify()
	for key, d := range q.downloads {
		if key.project == project && d.isWatching && d.needsWatchLocked(added.source) {
			d.addHolderLocked(added.source, false)
		}
	}
}

func (q *Downloader) removeNeighbor(project claim.ProjectID, removed *source) {
	q.mutex.Lock()
	defer q.unlock()
	state := q.getProjectLocked(project)
	state.neighbors = slices.DeleteFunc(state.neighbors, func(other neighbor) bool { return other.source == removed })
	state.preferenceExpiry = time.Time{}
	for _, h := range removed.holders {
		if h.download.key.project == project {
			h.removeLocked()
			h.download.startWatchesLocked()
			h.download.refreshLocked()
		}
	}
}

package pool

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// A host downloads at most maxDownloadCount trees at once, and at most maxLargeCount that exceed smallTreeSize.
	maxDownloadCount = 2048
	maxLargeCount    = 12
	smallTreeSize    = 256 << 10
	// maxStartCount bounds the downloads that one step starts, so that they run during the next.
	maxStartCount = maxDownloadCount / 2
	// maxRoutineEditSize bounds a further version of a file that is fetched like a small tree. It is the limit of a pushed edit.
	maxRoutineEditSize = 3 << 20
	// The downloads without a reservation, which other hosts repeat if the takers change, have at most 1/unannouncedDivisor of the capacity.
	unannouncedDivisor = 1024
	// maxRequestCount bounds how often a download is requested that ends without its tree, as that of a malformed one does.
	maxRequestCount = 3
	// relinkInterval renews the links to the holders, whose leases would end while a download waits for its turn.
	relinkInterval = 3 * time.Second
	maxSearchCount = 4
	// sourceLifetime is how long a device that was found to have a tree is taken to be reachable.
	sourceLifetime = time.Minute
	// Each allFollowersPeriod-th retry also asks the followers without a link.
	allFollowersPeriod = 4
	// maxVersionsChecked bounds the versions of one tree that are looked at to tell whether it is current.
	maxVersionsChecked = 16
)

// candidate is a tree that this host should take.
type candidate struct {
	key     treeKey
	version retention.PooledVersion
	// rank is the number of copies that precede this host's.
	rank              int
	isOld, isDeclined bool
	// isResolved is false while version has only its root, and isOld is a guess.
	isResolved bool
	// sharedBytes is the part of the tree that is known to be stored already, and needs no reservation.
	sharedBytes int64
	// order breaks ties. It is the result of ComputeRelativeDistance, or random for a declined tree, so that no retry starves.
	order float64
}

func compareClasses(a, b *candidate) int {
	return cmp.Or(compareBools(a.isDeclined, b.isDeclined), cmp.Compare(a.rank, b.rank), compareBools(a.isOld, b.isOld))
}

func compareCandidates(a, b *candidate) int {
	return cmp.Or(compareClasses(a, b), cmp.Compare(a.order, b.order))
}

// compareByKey is compareCandidates, except that it leaves the small trees of a class in the order of the index, before the others.
func compareByKey(a, b *candidate) int {
	isLarge, isOtherLarge := a.version.Root.Size > smallTreeSize, b.version.Root.Size > smallTreeSize
	if order := cmp.Or(compareClasses(a, b), compareBools(isLarge, isOtherLarge)); order != 0 {
		return order
	}
	if isLarge || a.isDeclined {
		return cmp.Compare(a.order, b.order)
	}
	return a.key.compare(b.key)
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// foundSource is the outcome of a search for one tree. It has no devices while the search runs.
type foundSource struct {
	devices []claim.DeviceID
	time    time.Time
}

// takingState holds the trees that this host is about to take or is fetching.
type takingState struct {
	queue map[treeKey]*candidate
	// cutoff is nil unless the queue lacks candidates. It is the last one that was kept, and refillCandidates goes on at cursor.
	cutoff                     *candidate
	cursor                     treeKey
	downloads                  map[treeKey]*download
	reservedBytes              int64
	largeCount, announcedCount int
	// unannouncedBytes is the size of the downloads without a reservation.
	unannouncedBytes int64
	// heldCount is the number of downloads with isHeld.
	heldCount int
	sources   map[treeKey]foundSource
	// deliveryTimes has when each author last confirmed or delivered a tree.
	deliveryTimes map[claim.DeviceID]time.Time
	// failureTimes has when a routine download of each project last found no source.
	failureTimes map[claim.ProjectID]time.Time
	searchCount  int
	relinkTime   time.Time
	// refreshCount counts the running calls of refreshKnowledge.
	refreshCount int
}

func newTakingState() takingState {
	return takingState{
		queue: map[treeKey]*candidate{}, downloads: map[treeKey]*download{}, sources: map[treeKey]foundSource{},
		deliveryTimes: map[claim.DeviceID]time.Time{}, failureTimes: map[claim.ProjectID]time.Time{},
	}
}

// hasProject reports whether any tree of a project is queued or being fetched.
func (t *takingState) hasProject(id claim.ProjectID) bool {
	isOfProject := func(key treeKey) bool { return key.project == id }
	return slices.ContainsFunc(slices.Collect(maps.Keys(t.queue)), isOfProject) || slices.ContainsFunc(slices.Collect(maps.Keys(t.downloads)), isOfProject)
}

func (t *takingState) hasSource(key treeKey) bool { return len(t.sources[key].devices) > 0 }

// isOld reports whether no version of a tree is listed.
func (h *host) isOld(key treeKey, root tree.Root) (isOld bool, version retention.PooledVersion, err error) {
	versions, err := listVersions(h.ledger.index, key, root, maxVersionsChecked)
	for _, item := range versions {
		if isCurrent, err := h.options.Fold.MayBeCurrent(key.project, item.Permanode, root); isCurrent || err != nil {
			return false, item, err
		}
	}
	if version.Root = root; len(versions) == 0 || err != nil {
		return true, version, err
	}
	return len(versions) < maxVersionsChecked, versions[0], nil
}

func (p *planner) newCandidate(item examined) (*candidate, error) {
	added := p.newUnresolvedCandidate(item)
	return added, p.resolveCandidate(added)
}

func (p *planner) newUnresolvedCandidate(item examined) *candidate {
	added := &candidate{
		key: item.key, rank: item.CountCopies() + max(0, slices.Index(item.Takers, p.key)),
		isDeclined: item.own == placement.Declined, order: item.View.ComputeRelativeDistance(item.Tree, p.key),
	}
	if added.version.Root = item.root; added.isDeclined {
		added.order = rand.Float64()
	}
	return added
}

func (p *planner) resolveCandidate(c *candidate) (err error) {
	c.isOld, c.version, err = p.isOld(c.key, c.version.Root)
	c.isResolved = err == nil
	return err
}

// resolveLate reports whether a candidate that was taken for current is old. With ample room it does not ask the fold
// about a small tree, which the download queue ranks anyway.
func (p *planner) resolveLate(cursor *rowCursor, c *candidate, maxRank int) (isOld bool, err error) {
	if c.isResolved {
		return false, nil
	}
	if c.version.Root.Size > smallTreeSize || maxRank < math.MaxInt {
		err = p.resolveCandidate(c)
		return c.isOld, err
	}
	version, isFound, err := cursor.readFirstVersion(c.key, c.version.Root)
	if c.isResolved = isFound; isFound {
		c.version = version
	}
	return false, err
}

func (p *planner) queueCandidate(item examined) error {
	t, rank := &p.taking, item.CountCopies()+slices.Index(item.Takers, p.key)
	if queued := t.queue[item.key]; queued != nil {
		if queued.rank = rank; !queued.isDeclined {
			queued.order = item.View.ComputeRelativeDistance(item.Tree, p.key) // A capacity may have changed.
		}
		return nil
	}
	if len(t.queue) == 2*maxListedCount {
		sorted := slices.SortedFunc(maps.Values(t.queue), compareCandidates)
		for _, dropped := range sorted[maxListedCount:] {
			delete(t.queue, dropped.key)
		}
		t.cutoff = sorted[maxListedCount-1]
	}
	// This spares most trees of a backlog the lookups of resolveCandidate.
	if t.cutoff != nil {
		best := compareClasses(&candidate{rank: rank, isDeclined: item.own == placement.Declined}, t.cutoff)
		if best > 0 || (best == 0 && len(t.queue) >= maxListedCount) {
			return nil
		}
	}
	// The only tree of a file is rarely old. Its lookups wait for its turn, since a backlog is queued several times.
	added := p.newUnresolvedCandidate(item)
	if item.ListRelatedHosts != nil {
		if err := p.resolveCandidate(added); err != nil {
			return err
		}
	}
	if t.cutoff == nil || compareClasses(added, t.cutoff) <= 0 {
		t.queue[item.key] = added
	}
	return nil
}

// startDownloads reserves the best candidates that have a reachable source, and searches sources for the others.
func (p *planner) startDownloads(ctx context.Context) error {
	t := &p.taking
	maps.DeleteFunc(t.sources, func(_ treeKey, found foundSource) bool {
		return found.devices != nil && time.Since(found.time) > sourceLifetime
	})
	p.refreshRoom()
	maxRank := p.scan.demand.GetMaxRank(p.hosts.getView)
	// Until the others know of this host's new room, they take the same first copies, and other trees might get none.
	isUnannounced := maxRank < math.MaxInt && time.Since(p.own.announceTime) < p.ledger.getProbeDelay()/2
	if p.scan.isDemandStale || isUnannounced || t.refreshCount > 0 || len(t.downloads) >= maxDownloadCount {
		return p.requestDownloads(ctx)
	}
	var unsourced []*candidate
	maxCount := min(maxDownloadCount, len(t.downloads)+maxStartCount)
	keepers := map[claim.ProjectID][]claim.DeviceID{}
	cursor, compare := p.ledger.newRowCursor(), compareCandidates
	defer cursor.Close()
	if maxRank == math.MaxInt {
		compare = compareByKey // All will get their copies.
	}
	for _, next := range slices.SortedFunc(maps.Values(t.queue), compare) {
		if len(t.downloads) >= maxCount || (t.searchCount == maxSearchCount && len(unsourced) == maxStartCount) {
			break
		}
		found, isSearched := t.sources[next.key]
		if (isSearched && found.devices == nil) || (next.version.Root.Size > smallTreeSize && t.largeCount >= maxLargeCount) {
			continue
		}
		if next.rank > maxRank {
			p.scan.isRequested = true
			continue
		}
		item, isKnown, err := p.examineNextTree(cursor, next.key)
		if err != nil {
			return err
		}
		if !isKnown || !slices.Contains(item.Takers, p.key) {
			delete(t.queue, next.key)
			continue
		}
		if next.rank = item.CountCopies() + slices.Index(item.Takers, p.key); next.rank > maxRank {
			continue
		}
		if isOld, err := p.resolveLate(cursor, next, maxRank); err != nil {
			return err
		} else if isOld {
			p.ledger.changed.Notify() // The next step sorts it after the current ones.
			continue
		}
		// A search costs more than a small tree, so an author that has just had others is taken to have this one.
		if author := next.version.Author; !next.isDeclined && item.Size <= smallTreeSize && item.SourceCount == 0 && time.Since(t.deliveryTimes[author]) < relinkInterval {
			t.sources[next.key] = foundSource{[]claim.DeviceID{author}, time.Now()}
		}
		project := next.key.project
		if _, isChecked := keepers[project]; !isChecked {
			if keepers[project] = p.options.Engine.LinkKeeper(project); time.Since(t.failureTimes[project]) < sourceLifetime {
				keepers[project] = nil
			}
		}
		// Others know that this host takes the tree. They need its reservation only to fetch parts from it, or to share scarce room.
		isRoutine := hasRoutineSize(item, next.version.Author, keepers[project]) && item.own == placement.None && maxRank == math.MaxInt && !p.hosts.hosts[p.key].IsNearlyFull()
		if usesKeeper := isRoutine && len(keepers[project]) > 0; !usesKeeper && !p.hasSource(item) {
			unsourced = append(unsourced, next)
			continue
		}
		delete(t.queue, next.key)
		switch {
		case isRoutine && t.unannouncedBytes+item.Size <= p.hosting.CapacityBytes/unannouncedDivisor:
			p.trackDownload(next, placement.None).keepers = keepers[project]
		case isRoutine:
			p.reserveTree(next, item.own).keepers = keepers[project]
		default:
			// The reservation counts as the copy. Only a repair, a release or scarce room waits for its end.
			p.reserveTree(next, item.own).endsRoutinely = item.SourceCount == 0 && maxRank == math.MaxInt
		}
		p.hosts.hosts[p.key].RoomBytes -= item.Size
	}
	p.searchSources(unsourced)
	return p.requestDownloads(ctx)
}

// hasRoutineSize reports whether the takers of a tree gain nothing by passing its parts to each other. That holds for a
// small tree, and for an edit that one of keepers has received from author.
func hasRoutineSize(item examined, author claim.DeviceID, keepers []claim.DeviceID) bool {
	isEdit := item.Size <= maxRoutineEditSize && item.ListRelatedHosts != nil
	return item.Size <= smallTreeSize || (isEdit && slices.ContainsFunc(keepers, func(keeper claim.DeviceID) bool { return keeper != author }))
}

// hasSource reports whether this device, a reachable host or a device that was just asked has a tree.
func (p *planner) hasSource(item examined) bool {
	if p.taking.hasSource(item.key) || len(p.hosts.listDevices(item.Holdings, placement.State.HasBytes)) > 0 {
		return true
	}
	isComplete, _ := p.options.Content.IsComplete(item.key.project, item.root)
	return isComplete
}

// searchSources asks the authors of trees, and then other subscribers, whether they have them. Those that none has are declined.
func (p *planner) searchSources(candidates []*candidate) {
	t, byProject := &p.taking, map[claim.ProjectID][]*candidate{}
	for _, item := range candidates[:min(len(candidates), copies.MaxQueryVersions)] {
		byProject[item.key.project] = append(byProject[item.key.project], item)
	}
	for project, group := range byProject {
		if t.searchCount == maxSearchCount || len(t.sources) > 4*maxListedCount {
			return
		}
		t.searchCount++
		versions, authors := make([]copies.Version, len(group)), map[claim.DeviceID]bool{}
		for index, item := range group {
			versions[index], authors[item.version.Author] = copies.Version{Root: item.version.Root}, true
			others, err := listVersions(p.ledger.index, item.key, item.version.Root, maxVersionsChecked)
			p.logFailure("list the authors of a tree", err)
			for _, other := range others {
				authors[other.Author] = true
			}
			t.sources[item.key] = foundSource{}
		}
		asksAll := group[len(group)-1].isDeclined && p.scan.retryCount%allFollowersPeriod == 1
		p.runInBackground(func(ctx context.Context) func() error {
			sources, _ := p.options.Copies.FindSources(ctx, project, versions, slices.Collect(maps.Keys(authors)), asksAll) // Only ctx can fail it.
			return func() error { return p.finishSearch(group, sources) }
		})
	}
}

func (p *planner) finishSearch(group []*candidate, sources [][]claim.DeviceID) error {
	t := &p.taking
	t.searchCount--
	for _, searched := range group {
		delete(t.sources, searched.key)
	}
	for index, searched := range group {
		if slices.Contains(sources[index], searched.version.Author) {
			t.deliveryTimes[searched.version.Author] = time.Now()
		}
		if len(sources[index]) > 0 {
			if t.sources[searched.key] = (foundSource{sources[index], time.Now()}); searched.isDeclined {
				p.scan.retryCount, p.scan.retryTime = 0, time.Time{}
			}
			continue
		}
		item, isKnown, err := p.examineTree(searched.key)
		if err != nil {
			return err
		}
		if isKnown && item.own == placement.None && !p.hasSource(item) {
			p.setState(searched.key, item.Size, item.own, placement.Declined)
		}
		if !isKnown || !p.hasSource(item) {
			delete(t.queue, searched.key)
			p.handoff.removeStuck(searched.key)
		}
	}
	return p.publishEntries()
}

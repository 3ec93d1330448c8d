package fetch

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// A stalled download is retried after minRetryDelay, doubled each time up to maxRetryDelay.
	minRetryDelay = 500 * time.Millisecond
	maxRetryDelay = 32 * time.Second
	// From this retry on, about 7 s after the stall, each one repeats the download's watches.
	watchRepeatRetryCount = 4
	// diskFullRetryDelay is the interval at which free space is checked while a download needs it.
	diskFullRetryDelay = 3 * time.Second
	// maxDormantRetryCount bounds the dormant downloads that one round runs again.
	maxDormantRetryCount = 64
	// maxAuthorsPerRetry bounds the authors that one round dials for one project.
	maxAuthorsPerRetry = 8
	// busySearchInterval separates the searches of a project that awaits content from more than maxAuthorsPerRetry authors.
	busySearchInterval = 8 * time.Second
)

// retryState is the one timer of all stalled downloads.
type retryState struct {
	timer *time.Timer
	// deadline is zero while the timer is not armed.
	deadline time.Time
	limiter  searchLimiter
}

// searchLimiter delays the searches of projects that await content from many authors. When hundreds of members
// reconnect at once, their content is on its way through the neighbors, and each would otherwise dial all the others.
type searchLimiter map[claim.ProjectID]delayedSearch

type delayedSearch struct {
	dueTime time.Time
	// scope is the widest of the searches that were skipped.
	scope SearchScope
}

// admitSearch returns the search to run now, if any. authorCount counts the authors of the project's stalled downloads.
func (l *searchLimiter) admitSearch(project claim.ProjectID, search holderSearch, authorCount int, now time.Time) (_ holderSearch, isAdmitted bool) {
	if *l == nil {
		*l = searchLimiter{}
	}
	delayed, isDelayed := (*l)[project]
	if !isDelayed {
		delayed.dueTime = now.Add(busySearchInterval)
	}
	search.scope = max(search.scope, delayed.scope)
	if authorCount <= maxAuthorsPerRetry || search.hasReader || !now.Before(delayed.dueTime) {
		delete(*l, project)
		return search, true
	}
	(*l)[project] = delayedSearch{dueTime: delayed.dueTime, scope: search.scope}
	return search, false
}

func (d *download) getRetryTime() time.Time {
	if d.isDiskFull {
		return d.stallTime.Add(diskFullRetryDelay)
	}
	delay := min(minRetryDelay<<min(d.retryCount, 16), maxRetryDelay)
	if d.isDormant() {
		return d.retryStartTime.Add(delay - d.retryStartTime.Sub(d.retryStartTime.Truncate(delay))) // They share their rounds.
	}
	return d.retryStartTime.Add(delay)
}

// isDormant reports whether no source has offered the tree although its watches were repeated. An offer or a new
// source wakes such a download, so a retry rarely finds anything.
func (d *download) isDormant() bool {
	return d.retryCount >= watchRepeatRetryCount && d.readerCount == 0 && !d.isDiskFull &&
		!slices.ContainsFunc(d.holders, func(source *holder) bool { return source.hasRoot })
}

func (f *Fetcher) scheduleRetryLocked(deadline time.Time) {
	const granularity = 250 * time.Millisecond
	if !f.retry.deadline.IsZero() && !deadline.Add(granularity).Before(f.retry.deadline) {
		return
	}
	delay := max(time.Until(deadline), granularity)
	f.retry.deadline = time.Now().Add(delay)
	if f.retry.timer == nil {
		f.retry.timer = f.group.RunAfter(delay, f.retryStalledDownloads)
	} else {
		f.retry.timer.Reset(delay)
	}
}

// SearchScope says which devices are asked for content that no neighbor has offered.
type SearchScope uint8

const (
	// SearchAuthors asks only the authors.
	SearchAuthors SearchScope = iota
	// SearchKnownContent also asks the subscribers that have not been asked yet, while IsSeekingHolders is true.
	SearchKnownContent
	// SearchNewContent asks all subscribers again.
	SearchNewContent
)

// IsSeekingHolders reports whether a download of project has found no source for about 7 s, or a dropped one is
// still missing. A shorter stall is usually a busy or restarting neighbor.
func (f *Fetcher) IsSeekingHolders(project claim.ProjectID) bool {
	if len(f.ListSoughtTrees(project, 1)) > 0 {
		return true
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.getProjectLocked(project).rescan.isSeekingHolders
}

// ListSoughtTrees returns the roots of up to maxCount such downloads, in random order.
func (f *Fetcher) ListSoughtTrees(project claim.ProjectID, maxCount int) (roots []tree.Root) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, downloads := range []map[treeKey]*download{f.downloads, f.nodeDownloads} {
		for key, download := range downloads {
			if key.project == project && download.retryCount >= watchRepeatRetryCount && !download.isDiskFull && !download.isDelegated() {
				if roots = append(roots, key.root); len(roots) == maxCount {
					return roots
				}
			}
		}
	}
	return roots
}

// IsSeekingAlone reports whether a read waits for such a download, and no neighbor watches its tree.
func (f *Fetcher) IsSeekingAlone(project claim.ProjectID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, downloads := range []map[treeKey]*download{f.downloads, f.nodeDownloads} {
		for key, download := range downloads {
			isRead := download.hasReader() || f.nodeDownloads[key] == download
			if key.project == project && download.retryCount >= watchRepeatRetryCount && isRead && !download.isDelegated() && len(f.watchers[key]) == 0 {
				return true
			}
		}
	}
	return false
}

// holderSearch is the argument list of one Topology.FindHolders call.
type holderSearch struct {
	authors []claim.DeviceID
	scope   SearchScope
	// hasReader reports that a read waits for one of the downloads.
	hasReader bool
}

// retryStalledDownloads runs the due downloads again and widens the search for their holders: first
// to the author, then to other subscribers.
func (f *Fetcher) retryStalledDownloads() {
	searches, authors := map[claim.ProjectID]holderSearch{}, map[claim.ProjectID][]claim.DeviceID{}
	now, dormantCount := time.Now(), 0
	f.mutex.Lock()
	f.retry.deadline = time.Time{}
	// A read is tracked whether its pool has room or not, and its download outlasts it.
	f.makeRoomLocked(&f.smallPool, priorityReader)
	f.makeRoomLocked(&f.largePool, priorityReader)
	for key, download := range f.downloads {
		if download.state != stateStalled {
			continue
		}
		if known := authors[key.project]; len(known) <= maxAuthorsPerRetry && !slices.Contains(known, download.author) {
			authors[key.project] = append(known, download.author)
		}
		if deadline := download.getRetryTime(); now.Before(deadline) {
			f.scheduleRetryLocked(deadline)
			continue
		}
		if !download.isDiskFull {
			if !download.isDelegated() {
				searches[key.project] = searches[key.project].addDownload(download)
			}
			if download.isDormant() {
				if dormantCount++; dormantCount > maxDormantRetryCount { // The order of a map is random.
					download.retryCount, download.retryStartTime = download.retryCount+1, now
					f.scheduleRetryLocked(download.getRetryTime())
					continue
				}
			}
			if download.retryCount++; download.retryCount >= watchRepeatRetryCount {
				download.repeatWatchesLocked()
			}
		}
		f.wakeDownloadLocked(download)
	}
	for project, search := range searches {
		var isAdmitted bool
		if searches[project], isAdmitted = f.retry.limiter.admitSearch(project, search, len(authors[project]), now); !isAdmitted {
			delete(searches, project)
		}
	}
	f.mutex.Unlock()
	for project, search := range searches {
		f.options.Topology.FindHolders(project, search.authors, search.scope)
	}
}

func (s holderSearch) addDownload(download *download) holderSearch {
	if s.hasReader = s.hasReader || download.hasReader(); download.retryCount == 1 {
		s.scope = SearchNewContent
	} else if download.retryCount > 1 {
		s.scope = max(s.scope, SearchKnownContent)
	}
	if download.author != (claim.DeviceID{}) && len(s.authors) < maxAuthorsPerRetry && !slices.Contains(s.authors, download.author) {
		s.authors = append(s.authors, download.author)
	}
	return s
}

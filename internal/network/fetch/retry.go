package fetch

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// A stalled download is retried after minRetryDelay, doubled each time up to maxRetryDelay.
	minRetryDelay = 500 * time.Millisecond
	maxRetryDelay = 32 * time.Second
	// After unavailableRetryCount retries, about 3.5 s, a tree counts as unavailable. From the next one on, each
	// repeats the download's watches.
	unavailableRetryCount = 3
	watchRepeatRetryCount = 4
	// diskFullRetryDelay is the interval at which free space is checked while a download needs it.
	diskFullRetryDelay = 3 * time.Second
	// maxDormantRetryCount bounds the dormant downloads whose watches one round repeats.
	maxDormantRetryCount = 64
	// A version is probably queued on its author's uplink while other content of that author has arrived within
	// authorProgressTimeout and the time of a chunk. Its first retry then waits, for at most maxQueueDelay.
	authorProgressTimeout = 3 * time.Second
	maxQueueDelay         = 30 * time.Second
	// maxAuthorsPerSearch and maxRootsPerSearch bound one Search.
	maxAuthorsPerSearch = 8
	maxRootsPerSearch   = 1024
	// busySearchInterval separates the searches of a project that awaits content from more than maxAuthorsPerSearch authors.
	busySearchInterval = 8 * time.Second
	// The search for a live edit costs editSearchCost for each such edit that is stalled, from a budget that refills
	// in real time up to maxEditSearchBudget. Their authors were just connected through the neighbors. If many are late,
	// the cause is overload, to which each further link adds.
	editSearchCost, maxEditSearchBudget = 2 * time.Second, 16 * time.Second
)

// SearchScope says which subscribers are asked for content that no neighbor has offered.
type SearchScope uint8

const (
	// SearchAuthors asks only the authors and the known holders.
	SearchAuthors SearchScope = iota
	// SearchKnownContent also asks the subscribers that have not been asked yet, while SearchState.IsSeeking is set.
	SearchKnownContent
	// SearchNewContent asks all subscribers again.
	SearchNewContent
)

// Search describes stalled downloads of one project.
type Search struct {
	// Devices lists authors and likely holders.
	Devices []claim.DeviceID
	// Roots lists the trees that have just stalled.
	Roots []tree.Root
	Scope SearchScope
	// HasReader is set if a read waits for any of the downloads.
	HasReader bool
}

func (s *Search) addDownload(d *download) {
	searchCount := d.retryCount - d.skippedSearchCount
	switch s.HasReader = s.HasReader || d.hasReader(); {
	case searchCount <= 0 && len(s.Roots) < maxRootsPerSearch:
		s.Roots = append(s.Roots, d.getFileRoot())
	case d.getPriority() == priorityHostCopy: // The pool asks the subscribers itself, without a channel to each.
	case searchCount == 1:
		s.Scope = SearchNewContent
	case searchCount > 1:
		s.Scope = max(s.Scope, SearchKnownContent)
	}
	for _, device := range append([]claim.DeviceID{d.author}, d.likelyHolders...) {
		if device != (claim.DeviceID{}) && len(s.Devices) < maxAuthorsPerSearch && !slices.Contains(s.Devices, device) {
			s.Devices = append(s.Devices, device)
		}
	}
}

// getFileRoot returns the root of the file to which the tree belongs, as far as that is known.
func (d *download) getFileRoot() tree.Root {
	if len(d.parents) > 0 {
		return d.parents[0].getFileRoot()
	} else if d.fileRoot.Size > 0 {
		return d.fileRoot
	}
	return d.key.root
}

// retryState is the one timer of all stalled downloads.
type retryState struct {
	timer *time.Timer
	// deadline is zero while the timer is not armed.
	deadline time.Time
	limiter  searchLimiter
	// editBudgetTime is when the budget for the searches of live edits is full again.
	editBudgetTime time.Time
}

func (d *download) isLiveEdit() bool {
	return !d.claimRef.IsZero() && !d.hasReader() && time.Since(d.startTime) < maxQueueDelay
}

// takeSearchBudget reports whether one of stalledCount live edits may take part in a search.
func (r *retryState) takeSearchBudget(stalledCount int) bool {
	debt := max(time.Until(r.editBudgetTime), 0) + min(time.Duration(stalledCount)*editSearchCost, maxEditSearchBudget)
	if debt > maxEditSearchBudget {
		return false
	}
	r.editBudgetTime = time.Now().Add(debt)
	return true
}

// searchLimiter delays the searches of projects that await content from many authors. When hundreds of members
// reconnect at once, their content is on its way through the neighbors, and each would otherwise dial all the others.
type searchLimiter map[claim.ProjectID]delayedSearch

type delayedSearch struct {
	dueTime time.Time
	// scope is the widest of the searches that were skipped, and roots has theirs.
	scope SearchScope
	roots []tree.Root
}

// admitSearch reports whether to run search now, and widens it. authorCount counts the authors of the project's
// stalled downloads.
func (l *searchLimiter) admitSearch(project claim.ProjectID, search *Search, authorCount int) bool {
	if *l == nil {
		*l = searchLimiter{}
	}
	delayed, isDelayed := (*l)[project]
	if !isDelayed {
		delayed.dueTime = time.Now().Add(busySearchInterval)
	}
	search.Scope, search.Roots = max(search.Scope, delayed.scope), append(search.Roots, delayed.roots...)
	search.Roots = search.Roots[:min(len(search.Roots), maxRootsPerSearch)]
	if authorCount <= maxAuthorsPerSearch || search.HasReader || !time.Now().Before(delayed.dueTime) {
		delete(*l, project)
		return true
	}
	(*l)[project] = delayedSearch{dueTime: delayed.dueTime, scope: search.Scope, roots: search.Roots}
	return false
}

func (d *download) getRetryTime() time.Time {
	if d.isDiskFull {
		return d.retryStartTime.Add(diskFullRetryDelay)
	}
	delay := min(minRetryDelay<<min(d.retryCount, 16), maxRetryDelay)
	if d.retryCount == 0 && d.hasReader() {
		delay /= 2 // Often only a host has the tree.
	}
	if d.isDormant() {
		return d.retryStartTime.Truncate(delay).Add(delay) // They share their rounds.
	}
	if q := d.downloader; d.retryCount == 0 && !d.getPriority().isUrgent() {
		nextPartTime := d.project.progressTimes[d.author].Add(authorProgressTimeout + q.estimateSlotDuration(d.author, q.Self, tree.DefaultMeanChunkSize))
		delay = min(max(nextPartTime.Sub(d.retryStartTime), delay), maxQueueDelay)
	}
	return d.retryStartTime.Add(delay)
}

// isDormant reports whether no source has offered the tree although its watches were repeated. An offer or a new
// source wakes such a download, so a retry rarely finds anything.
func (d *download) isDormant() bool {
	return d.retryCount >= watchRepeatRetryCount && !d.hasReader() && !d.isDiskFull && !d.isOffered()
}

func (d *download) setRetryCountLocked(count int) {
	previous := d.retryCount
	if d.retryCount = count; count == unavailableRetryCount {
		d.reportChangeLocked()
	}
	if count == 0 {
		d.skippedSearchCount = 0
	}
	if (count < unavailableRetryCount) != (previous < unavailableRetryCount) {
		d.updateWatchesLocked()
	}
}

func (q *Downloader) scheduleRetryLocked(deadline time.Time) {
	const granularity = 250 * time.Millisecond
	if !q.retry.deadline.IsZero() && !deadline.Add(granularity).Before(q.retry.deadline) {
		return
	}
	delay := max(time.Until(deadline), granularity)
	if q.retry.deadline = time.Now().Add(delay); q.retry.timer == nil {
		q.retry.timer = q.runLockedAfter(delay, q.retryStalledLocked)
	} else {
		q.retry.timer.Reset(delay)
	}
}

func (q *Downloader) iterateStalledLocked(yield func(*download) bool) {
	for index := range q.pools {
		for element := q.pools[index].stalled.Front(); element != nil; element = element.Next() {
			if !yield(element.Value.(*download)) {
				return
			}
		}
	}
}

// retryStalledLocked plans the due downloads again and widens the search for their holders: first
// to the author, then to other subscribers.
func (q *Downloader) retryStalledLocked() {
	q.retry.deadline = time.Time{}
	// A read is tracked whether its pool has room or not, and its download outlasts it.
	for index := range q.pools {
		if q.pools[index].trackedCount > maxTrackedCounts[index] {
			q.makeRoomLocked(index)
		}
	}
	searches, authors := map[claim.ProjectID]*Search{}, map[claim.ProjectID][]claim.DeviceID{}
	stalled, dormantCount := slices.Collect(q.iterateStalledLocked), 0
	rand.Shuffle(len(stalled), func(i, j int) { stalled[i], stalled[j] = stalled[j], stalled[i] })
	editCount := len(slices.DeleteFunc(slices.Clone(stalled), func(d *download) bool { return !d.isLiveEdit() }))
	for _, d := range stalled {
		project := d.key.project
		if known := authors[project]; len(known) <= maxAuthorsPerSearch && !slices.Contains(known, d.author) {
			authors[project] = append(known, d.author)
		}
		if !time.Now().Before(d.getRetryTime()) {
			if !d.isDiskFull && !d.isLimitedToParent() && (!d.isLiveEdit() || q.retry.takeSearchBudget(editCount)) {
				searches[project] = cmp.Or(searches[project], &Search{})
				searches[project].addDownload(d)
			} else if !d.isDiskFull {
				d.skippedSearchCount++
			}
			if d.isDormant() {
				dormantCount++
			}
			d.retryLocked(d.isDormant() && dormantCount > maxDormantRetryCount)
		}
		q.scheduleRetryLocked(d.getRetryTime())
	}
	for project, search := range searches {
		if q.retry.limiter.admitSearch(project, search, len(authors[project])) {
			q.Logger.Debug("seeking holders", "project", project, "scope", search.Scope, "devices", len(search.Devices), "roots", len(search.Roots))
			q.group.Go(func() { q.Topology.FindHolders(project, *search) })
		}
	}
}

func (d *download) retryLocked(skipsWatches bool) {
	if d.retryStartTime = time.Now(); !d.isDiskFull {
		d.setRetryCountLocked(d.retryCount + 1)
	}
	if skipsWatches {
		return
	}
	d.requestPlanLocked()
	d.widenWatchesLocked()
	// This finds a tree that a source has stored without a claim or a download, and so without an offer, or has lost.
	for _, h := range d.holders {
		if d.retryCount >= watchRepeatRetryCount && !d.isDiskFull && !h.isPresumed {
			h.queueWatchLocked()
		} else {
			h.updateWatchLocked()
		}
	}
}

// RetryAfterFreeing starts the downloads that wait for space again.
func (q *Downloader) RetryAfterFreeing() {
	q.mutex.Lock()
	defer q.unlock()
	for d := range q.iterateStalledLocked {
		if d.isDiskFull {
			d.setDiskFullLocked(false)
			d.requestPlanLocked()
		}
	}
}

// iterateSoughtLocked yields the downloads of project that have found no source for about 7 s. A shorter stall is
// usually a busy or restarting neighbor.
func (q *Downloader) iterateSoughtLocked(project claim.ProjectID) iter.Seq[*download] {
	return func(yield func(*download) bool) {
		for d := range q.iterateStalledLocked {
			if d.key.project == project && d.retryCount >= watchRepeatRetryCount && !d.isDiskFull && !yield(d) {
				return
			}
		}
	}
}

// SearchState describes the downloads of one project that have found no source for about 7 s.
type SearchState struct {
	// IsSeeking is set if there is one, or if a dropped one is still missing.
	IsSeeking bool
	// IsAlone is set if a read waits for one whose tree no neighbor watches.
	IsAlone bool
	// Roots lists some of their files.
	Roots []tree.Root
}

// GetSearchState tells the search for holders how to go on.
func (q *Downloader) GetSearchState(project claim.ProjectID) SearchState {
	q.mutex.Lock()
	defer q.unlock()
	state := SearchState{IsSeeking: q.getProjectLocked(project).scan.isSeekingHolders}
	for d := range q.iterateSoughtLocked(project) {
		state.IsSeeking, state.Roots = true, append(state.Roots, d.getFileRoot())
		state.IsAlone = state.IsAlone || (d.hasReader() && !q.server.isWatched(d.key))
	}
	rand.Shuffle(len(state.Roots), func(i, j int) { state.Roots[i], state.Roots[j] = state.Roots[j], state.Roots[i] })
	state.Roots = state.Roots[:min(len(state.Roots), maxRootsPerSearch)]
	return state
}

package retention

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

const (
	// spaceCheckInterval is the time between two checks of the free space, while the device may have a cache.
	spaceCheckInterval = time.Second
	// After a pass that leaves space short, the interval doubles up to maxSpaceCheckInterval. It is at least
	// minIdleRatio times the pass's search, which reads all claims of the projects that may have a cache.
	maxSpaceCheckInterval = 16 * time.Second
	minIdleRatio          = 10
	// maxHeadroom bounds the space that a pass frees beyond the reserve, which is otherwise as much again.
	maxHeadroom = 1 << 30
	// A pass frees at least this fraction of the store, if that much is cached, so that passes stay rare.
	minFreedDivisor = 50
	// maxCacheCandidates bounds the versions that one search selects.
	maxCacheCandidates = 1 << 16
)

// cacheCleaner frees cached versions when space is short.
type cacheCleaner struct {
	service *Service
	// lock serializes the passes.
	lock       *semaphore.Weighted
	isWatching atomic.Bool
}

// cacheEntry is a stored version that a pass may free.
type cacheEntry struct {
	project claim.ProjectID
	completeness.Version
	// isRequired is set for a copy from the time when the device kept the project. It needs min_copies confirmations.
	isRequired bool
	readTime   int64
}

// compareEntries gives the order of freeing. The versions of one tree are adjacent, because none of them frees it alone.
func compareEntries(left, right cacheEntry) int {
	if left.isRequired != right.isRequired {
		if left.isRequired {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(left.readTime, right.readTime), compareRoots(left.Root, right.Root), bytes.Compare(left.project[:], right.project[:]),
		left.Claim.Compare(right.Claim), left.Permanode.Compare(right.Permanode))
}

// cacheScope selects what a pass may free. Each scope includes the previous ones.
type cacheScope uint8

const (
	// scopeGivenUp has what is stored of evicted versions and dropped projects.
	scopeGivenUp cacheScope = iota
	scopeCached
	// scopeAll adds the copies from the time when the device kept a project that it now follows.
	scopeAll
)

// cachePass is one attempt to free space.
type cachePass struct {
	*Service
	// The pass frees until the disk has targetFreeBytes, and cached versions also until it has freed minFreedBytes.
	targetFreeBytes, minFreedBytes int64
	scope                          cacheScope
	confirmers                     map[claim.ProjectID]*copies.Confirmer
	freedBytes                     int64
	unconfirmedCount               int
	searchDuration                 time.Duration
}

func newCacheCleaner(service *Service) *cacheCleaner {
	return &cacheCleaner{service: service, lock: semaphore.NewWeighted(1)}
}

func (s *Service) listCachingProjects() []catalog.Project {
	return slices.DeleteFunc(s.options.Catalog.ListProjects(), func(project catalog.Project) bool { return !s.mayHaveCache(project.ID) })
}

// watchSpace starts the periodic check once any project may have a cache. A device that only keeps projects has no timer.
func (c *cacheCleaner) watchSpace() {
	if !c.isWatching.Load() && !c.service.store.IsReadOnly() && len(c.service.listCachingProjects()) > 0 && !c.isWatching.Swap(true) {
		c.service.tasks.Go(func() { c.runChecks(c.service.tasks.Context()) })
	}
}

func (c *cacheCleaner) runChecks(ctx context.Context) {
	s := c.service
	for interval := spaceCheckInterval; timing.Sleep(ctx, interval/2+rand.N(interval)) == nil; {
		if !s.isShortOfSpace() {
			interval = spaceCheckInterval
			continue
		}
		pass, err := c.freeSpace(ctx, 0)
		if err != nil && ctx.Err() == nil {
			s.Policy.options.Logger.Warn("cannot free cached content", "error", err)
		}
		if interval = min(2*interval, maxSpaceCheckInterval); pass.freedBytes > 0 {
			interval = spaceCheckInterval
			s.Policy.options.Logger.Info("freed cached content", "byte_count", pass.freedBytes)
		} else {
			interval = max(interval, minIdleRatio*pass.searchDuration)
		}
	}
}

func (s *Service) getHeadroom() int64 { return min(s.store.ReserveBytes(), maxHeadroom) }

func (s *Service) isShortOfSpace() bool {
	return !s.store.HasSpace(s.getHeadroom()/2) || s.options.Downloads.IsDiskFull()
}

// MakeRoom frees cached versions if byteCount more bytes would not fit above the reserve. The write that
// follows reports any lack of space.
func (s *Service) MakeRoom(ctx context.Context, byteCount int64) {
	if !s.cache.isWatching.Load() || byteCount <= content.SmallFileSize || s.store.HasSpace(byteCount) {
		return
	}
	if _, err := s.cache.freeSpace(ctx, byteCount); err != nil && ctx.Err() == nil {
		s.Policy.options.Logger.Warn("cannot free cached content", "error", err)
	}
}

// freeSpace frees the least recently read versions until byteCount bytes fit above the reserve and the headroom.
func (c *cacheCleaner) freeSpace(ctx context.Context, byteCount int64) (*cachePass, error) {
	s := c.service
	return c.runPass(ctx, &cachePass{
		scope: scopeAll, targetFreeBytes: s.store.ReserveBytes() + s.getHeadroom() + byteCount, minFreedBytes: max(1, s.store.Stats().StoredBytes/minFreedDivisor),
	})
}

// freeAll frees every version in scope that another device confirms.
func (c *cacheCleaner) freeAll(ctx context.Context, scope cacheScope) (*cachePass, error) {
	return c.runPass(ctx, &cachePass{scope: scope, minFreedBytes: math.MaxInt64})
}

func (c *cacheCleaner) runPass(ctx context.Context, pass *cachePass) (*cachePass, error) {
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return pass, err
	}
	defer c.lock.Release(1)
	pass.Service, pass.confirmers = c.service, map[claim.ProjectID]*copies.Confirmer{}
	for after := (*cacheEntry)(nil); ; {
		entries, err := pass.selectEntries(ctx, after)
		if err != nil || len(entries) == 0 {
			return pass, err
		}
		isTruncated := len(entries) == maxCacheCandidates
		for after = &entries[len(entries)-1]; len(entries) > 0; {
			shortfall := pass.targetFreeBytes - pass.store.FreeBytes()
			if !entries[0].isRequired {
				shortfall = max(shortfall, pass.minFreedBytes-pass.freedBytes)
			}
			if shortfall <= 0 {
				return pass, nil
			}
			batchLength := measureBatch(entries, shortfall)
			if err := pass.freeEntries(ctx, entries[:batchLength]); err != nil {
				return pass, err
			}
			entries = entries[batchLength:]
		}
		if !isTruncated {
			return pass, nil
		}
	}
}

// measureBatch returns the length of the shortest prefix of entries that has byteCount bytes and all versions of its trees.
// It does not extend from the cached entries to the required ones.
func measureBatch(entries []cacheEntry, byteCount int64) (length int) {
	for ; length < len(entries); length++ {
		if length > 0 && entries[length].Root == entries[length-1].Root {
			continue
		}
		if byteCount <= 0 || entries[length].isRequired != entries[0].isRequired {
			break
		}
		byteCount -= entries[length].Root.Size
	}
	return length
}

// selectEntries returns, in order, the first maxCacheCandidates entries that follow after, which may be nil.
func (p *cachePass) selectEntries(ctx context.Context, after *cacheEntry) (entries []cacheEntry, err error) {
	defer func(startTime time.Time) { p.searchDuration += time.Since(startTime) }(time.Now())
	truncateEntries := func() {
		slices.SortFunc(entries, compareEntries)
		entries = entries[:min(len(entries), maxCacheCandidates)]
	}
	for _, project := range p.listCachingProjects() {
		c, err := p.newClassifier(project.ID)
		if err != nil {
			return nil, err
		}
		err = p.scanStoredVersions(ctx, project.ID, func(item fileVersion) error {
			entry, isFreeable, err := p.newEntry(c, item.Version)
			if isFreeable && (after == nil || compareEntries(*after, entry) < 0) {
				if entries = append(entries, entry); len(entries) == 2*maxCacheCandidates {
					truncateEntries()
				}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	truncateEntries()
	return entries, nil
}

func (p *cachePass) newEntry(c *classifier, version completeness.Version) (entry cacheEntry, isFreeable bool, err error) {
	entry = cacheEntry{project: c.state.id, Version: version}
	result, err := c.classifyVersion(version, false)
	entry.isRequired = result.reasons == reasonRecorded
	isInScope := [...]bool{
		scopeGivenUp: result.reasons == 0 && (result.isEvicted || c.mode == catalog.ModeNone),
		scopeCached:  result.reasons == 0,
		scopeAll:     result.reasons == 0 || entry.isRequired,
	}[p.scope]
	if !isInScope || result.isErased || err != nil || p.reads.hasReader(treeKey{entry.project, version.Root}) ||
		p.options.Downloads.HasWaitingReader(entry.project, version.Root) {
		return entry, false, err
	}
	if isPooled, err := p.IsPooled(entry.project, version.Root); isPooled || err != nil {
		return entry, false, err
	}
	entry.readTime, err = p.getReadTime(entry.project, version.Root)
	return entry, err == nil, err
}

func (p *cachePass) freeEntries(ctx context.Context, entries []cacheEntry) error {
	type groupKey struct {
		project    claim.ProjectID
		isRequired bool
	}
	groups := map[groupKey][]completeness.Version{}
	for _, entry := range entries {
		key := groupKey{entry.project, entry.isRequired}
		groups[key] = append(groups[key], entry.Version)
	}
	for key, versions := range groups {
		if err := p.freeGroup(ctx, key.project, key.isRequired, versions); err != nil {
			return err
		}
	}
	freedBytes, err := p.compactStore(ctx)
	p.freedBytes += freedBytes
	return err
}

// freeGroup frees those of versions that are confirmed, and keeps the others.
func (p *cachePass) freeGroup(ctx context.Context, project claim.ProjectID, isRequired bool, versions []completeness.Version) error {
	return p.freeConfirmed(ctx, project, freeSteps{
		confirm: func(attempt *freeAttempt) error {
			return attempt.confirmVersions(versions, func(added []completeness.Version) ([]completeness.Version, error) {
				return p.listUnconfirmed(ctx, project, isRequired, added)
			})
		},
		record: func(confirmed *versionSet) ([]completeness.Version, error) {
			return p.recordReleasesLocked(ctx, project, isRequired, confirmed)
		},
	})
}

// recordReleasesLocked keeps a version that has got a pin, a read or a new subscription during the confirmation.
func (p *cachePass) recordReleasesLocked(ctx context.Context, project claim.ProjectID, isRequired bool, confirmed *versionSet) (kept []completeness.Version, err error) {
	c, err := p.newClassifier(project)
	if err := cmp.Or(err, p.confirmers[project].CheckCancels()); err != nil {
		return nil, err
	}
	released := p.newRecordWriter(project, actionRelease)
	err = confirmed.visitPages(func(page []completeness.Version) error {
		for _, version := range page {
			entry, isFreeable, err := p.newEntry(c, version)
			if !isFreeable || entry.isRequired != isRequired {
				kept = append(kept, version)
			} else if isRequired {
				err = released.addVersion(ctx, version)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return kept, errors.Join(err, released.flushVersions(ctx))
}

// listUnconfirmed returns those of versions that too few other devices verify.
func (p *cachePass) listUnconfirmed(ctx context.Context, project claim.ProjectID, isRequired bool, versions []completeness.Version) (refused []completeness.Version, err error) {
	if p.confirmers[project] == nil {
		p.confirmers[project] = p.options.Copies.NewConfirmer(project)
	}
	confirmer, target := p.confirmers[project], cacheConfirmations
	if isRequired {
		target = p.getEvictionTarget(project)
	}
	for page := range slices.Chunk(versions, copies.MaxQueryVersions) {
		for _, countCopies := range []countFunction{confirmer.CountStored, confirmer.CountVerified} {
			counts, err := countCopies(ctx, convertVersions(page), target)
			if err != nil {
				return nil, err
			}
			var remaining []completeness.Version
			for index, count := range counts {
				if count >= target {
					remaining = append(remaining, page[index])
				} else {
					refused = append(refused, page[index])
				}
			}
			page = remaining
		}
	}
	p.unconfirmedCount += len(refused)
	return refused, nil
}

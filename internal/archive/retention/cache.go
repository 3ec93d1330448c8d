package retention

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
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
	// A cache that exceeds cache_size shrinks to that size less this fraction of it, for the same reason.
	cacheSlackDivisor = 10
)

// cacheCleaner frees versions when space is short or the cache exceeds its bound.
type cacheCleaner struct {
	service *Service
	// lock serializes the passes.
	lock       *semaphore.Weighted
	isWatching atomic.Bool
	// lastFailure is nil unless the last wait for space has ended without it.
	lastFailure atomic.Pointer[spaceFailure]
	// nextSweepTime is the Unix time in nanoseconds before which no write makes the collector search the whole store.
	nextSweepTime atomic.Int64
}

// cacheMeasurement is the outcome of the last pass for cache_size.
type cacheMeasurement struct {
	cachedBytes int64
	// These counters of the service tell what may have become cached since.
	receivedBytes int64
	changeCount   uint64
	// nextTime is the earliest time of a pass that no download has made necessary.
	nextTime time.Time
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
	measured := cacheMeasurement{changeCount: math.MaxUint64}
	for interval := spaceCheckInterval; timing.Sleep(ctx, interval/2+rand.N(interval)) == nil; {
		var pass *cachePass
		var err error
		switch {
		case s.isShortOfSpace():
			pass, err = c.freeSpace(ctx, 0)
		case c.mayExceedCacheSize(measured):
			pass, err = c.enforceCacheSize(ctx, &measured)
		default:
			interval = spaceCheckInterval
			continue
		}
		if err != nil && ctx.Err() == nil {
			s.Policy.options.Logger.Warn("cannot free cached content", "error", err)
		}
		if pass.freedBytes > 0 {
			interval = spaceCheckInterval
			s.Policy.options.Logger.Info("freed content that other devices have confirmed", "byte_count", pass.freedBytes)
		} else if pass.unconfirmedCount > 0 || s.isShortOfSpace() {
			interval = max(min(2*interval, maxSpaceCheckInterval), minIdleRatio*pass.searchDuration)
		}
	}
}

// mayExceedCacheSize costs no search. A download adds at most its bytes to the cache, and a claim or a decision any number.
func (c *cacheCleaner) mayExceedCacheSize(measured cacheMeasurement) bool {
	s := c.service
	if s.options.CacheBytes == 0 {
		return false
	}
	receivedBytes := s.options.Downloads.FetchStats().ReceivedBytes - measured.receivedBytes
	hasChanged := s.changeCount.Load() != measured.changeCount
	return measured.cachedBytes+receivedBytes > s.options.CacheBytes || (hasChanged && time.Now().After(measured.nextTime))
}

func (c *cacheCleaner) enforceCacheSize(ctx context.Context, measured *cacheMeasurement) (*cachePass, error) {
	s := c.service
	next := cacheMeasurement{receivedBytes: s.options.Downloads.FetchStats().ReceivedBytes, changeCount: s.changeCount.Load()}
	pass := s.newPass(scopeCached)
	pass.maxCachedBytes = s.options.CacheBytes
	err := c.runPass(ctx, pass)
	if err == nil {
		next.cachedBytes, next.nextTime = pass.cachedBytes, time.Now().Add(minIdleRatio*minIdleRatio*pass.searchDuration)
		if pass.hasSkippedReader {
			next.changeCount = math.MaxUint64 // The end of the read changes no counter.
		}
		*measured = next
	}
	return pass, err
}

func (s *Service) getHeadroom() int64 { return min(s.store.ReserveBytes(), maxHeadroom) }

func (s *Service) isShortOfSpace() bool {
	return !s.store.HasSpace(s.getHeadroom()/2) || s.options.Downloads.IsDiskFull()
}

// freeSpace frees versions until byteCount bytes fit above the reserve and the headroom.
func (c *cacheCleaner) freeSpace(ctx context.Context, byteCount int64) (*cachePass, error) {
	s := c.service
	pass := s.newPass(scopeFollowed)
	pass.targetFreeBytes = s.store.ReserveBytes() + s.getHeadroom() + byteCount
	pass.minFreedBytes, pass.maxCachedBytes = max(1, s.store.Stats().StoredBytes/minFreedDivisor), s.options.CacheBytes
	return pass, c.runPass(ctx, pass)
}

// freeAll frees every version in scope that another device confirms.
func (c *cacheCleaner) freeAll(ctx context.Context, scope cacheScope) (*cachePass, error) {
	pass := c.service.newPass(scope)
	pass.minFreedBytes = math.MaxInt64
	return pass, c.runPass(ctx, pass)
}

func (c *cacheCleaner) runPass(ctx context.Context, pass *cachePass) error {
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.lock.Release(1)
	err := pass.freeInOrder(ctx)
	if pass.freedBytes > 0 {
		c.lastFailure.Store(nil)
	}
	return err
}

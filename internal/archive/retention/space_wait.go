package retention

import (
	"context"
	"errors"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

const (
	// maxEditSize is the size up to which a write uses the upper half of the reserve instead of waiting.
	maxEditSize = 4 << 20
	// The pause between two passes of a waiting write doubles from minWaitInterval to maxWaitInterval.
	minWaitInterval, maxWaitInterval = 10 * time.Millisecond, 250 * time.Millisecond
	// Confirmations have stalled after stallTimeout without progress, plus the time in which other devices pass the
	// largest awaited version to each other at minForwardRate bytes per second. This device cannot observe those transfers.
	stallTimeout   = 30 * time.Second
	minForwardRate = 1 << 20
)

// spaceFailure records a wait that has ended without space, so that the next megabyte of the write does not repeat it.
type spaceFailure struct {
	time time.Time
	// validity is how long the outcome is reused.
	validity    time.Duration
	changeCount uint64
}

// WaitForSpace implements completeness.Policy.
func (p *Policy) WaitForSpace(ctx context.Context, byteCount int64) {
	if cleaner := p.cleaner.Load(); cleaner != nil {
		cleaner.waitForSpace(ctx, byteCount)
	}
}

// MakeRoom precedes a write of byteCount bytes that would not fit above the reserve. It frees what other devices
// confirm, and waits while their confirmations advance. The write that follows reports any lack of space.
func (s *Service) MakeRoom(ctx context.Context, byteCount int64) {
	if byteCount > content.SmallFileSize && (byteCount > maxEditSize || !s.store.FitsLocalWrite(byteCount)) {
		s.cache.waitForSpace(ctx, byteCount)
	}
}

// MakeRoomForFetch is MakeRoom for a download, which must not use the reserve and which rounds its range up to chunks.
func (s *Service) MakeRoomForFetch(ctx context.Context, byteCount int64) {
	if s.CouldFit(byteCount) {
		s.cache.waitForSpace(ctx, byteCount+s.getHeadroom()/2)
	}
}

// CouldFit reports whether byteCount bytes would fit above the reserve if the store were empty.
func (s *Service) CouldFit(byteCount int64) bool {
	return s.store.HasSpace(byteCount) || s.store.HasSpace(byteCount-s.store.Stats().StoredBytes)
}

// NeedsRoom reports whether byteCount more bytes would leave the device short of space.
func (s *Service) NeedsRoom(byteCount int64) bool {
	return !s.store.HasSpace(byteCount + s.getHeadroom()/2)
}

// FreesOwnWrites reports whether the device frees what it has written to a project when space is short.
func (s *Service) FreesOwnWrites(project claim.ProjectID) bool {
	return s.getSettings(project).isCaching
}

func (c *cacheCleaner) waitForSpace(ctx context.Context, byteCount int64) {
	s := c.service
	if !c.isWatching.Load() || s.store.HasSpace(byteCount) || c.hasFailedRecently(byteCount) {
		return
	}
	var progress confirmationProgress
	for interval := minWaitInterval; !s.store.HasSpace(byteCount); interval = min(2*interval, maxWaitInterval) {
		changeCount := s.changeCount.Load()
		pass, err := c.freeSpace(ctx, byteCount)
		if ctx.Err() != nil || s.store.HasSpace(byteCount) {
			return
		}
		if err != nil {
			s.Policy.options.Logger.Warn("cannot free space for a write", "byte_count", byteCount, "error", err)
		}
		if err != nil || (pass.freedBytes == 0 && !progress.isAdvancing(pass)) {
			c.freeOrphansIfFull(ctx, byteCount)
			c.lastFailure.Store(&spaceFailure{time: time.Now(), validity: max(spaceCheckInterval, minIdleRatio*pass.searchDuration), changeCount: changeCount})
			return
		}
		if timing.Sleep(ctx, max(interval, pass.searchDuration)) != nil {
			return
		}
	}
}

// hasFailedRecently reports whether a wait for byteCount bytes would repeat one that has failed. A write that would
// fail without the space relies on that only if no version has been added since.
func (c *cacheCleaner) hasFailedRecently(byteCount int64) bool {
	failure := c.lastFailure.Load()
	switch {
	case failure == nil:
		return false
	case c.service.store.FitsLocalWrite(byteCount):
		return time.Since(failure.time) < max(failure.validity, maxSpaceCheckInterval)
	}
	return time.Since(failure.time) < failure.validity && failure.changeCount == c.service.changeCount.Load()
}

// freeOrphansIfFull frees the blobs of aborted and killed writes if a write of byteCount bytes would fail otherwise.
func (c *cacheCleaner) freeOrphansIfFull(ctx context.Context, byteCount int64) {
	s := c.service
	if s.store.FitsLocalWrite(byteCount) || time.Now().UnixNano() < c.nextSweepTime.Load() {
		return
	}
	startTime := time.Now()
	err := s.collector.freeUnclaimed(ctx, s.options.CheckClaims)
	if err == nil {
		_, err = s.compactStore(ctx)
	}
	c.nextSweepTime.Store(time.Now().Add(minIdleRatio * time.Since(startTime)).UnixNano())
	if err != nil && ctx.Err() == nil && !errors.Is(err, errcode.CatchingUp) && !errors.Is(err, errUnmarkedContent) {
		s.Policy.options.Logger.Warn("cannot free the blobs that no claim references", "error", err)
	}
}

// confirmationProgress tells confirmations that advance from those that have stalled. The zero value has seen no pass.
type confirmationProgress struct {
	confirmationCount int
	sentBytes         int64
	changeTime        time.Time
}

// isAdvancing reports whether a later pass may free what pass could not.
func (c *confirmationProgress) isAdvancing(pass *cachePass) bool {
	sentBytes := pass.options.Downloads.FetchStats().SentBytes
	if c.changeTime.IsZero() || sentBytes != c.sentBytes || pass.confirmationCount != c.confirmationCount {
		c.confirmationCount, c.sentBytes, c.changeTime = pass.confirmationCount, sentBytes, time.Now()
	}
	timeout := stallTimeout + time.Duration(pass.awaitedBytes/minForwardRate)*time.Second
	return pass.awaitedBytes > 0 && time.Since(c.changeTime) < timeout
}

package api

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

// cacheReader fetches the files of a tree that is larger than the free space, each just before it is sent.
// Fetching them all first would never end, because the cache frees the first ones to make room for the last.
type cacheReader struct {
	peer    *peer.Peer
	project claim.ProjectID
	waiter  *contentWaiter
	// freeBytes is what can still be fetched before the cache frees anything.
	freeBytes int64
	// maxReadAheadSize is the size up to which maxParallelFetches files fit into the space that the cache keeps free.
	maxReadAheadSize int64
}

func (s *Server) newCacheReader(project claim.ProjectID) *cacheReader {
	freeBytes, headroom := s.peer.Retention().MeasureCacheSpace()
	return &cacheReader{peer: s.peer, project: project, waiter: s.newContentWaiter(project), freeBytes: freeBytes, maxReadAheadSize: max(tarstream.SmallFileSize, headroom/maxParallelFetches)}
}

// reserveSpace reports whether the incomplete entry can be fetched together with those of the earlier calls.
func (r *cacheReader) reserveSpace(entry namespace.Entry) (fits bool, err error) {
	if r.freeBytes -= entry.Content.GetSize(); r.freeBytes >= 0 {
		return true, nil
	}
	// The cache frees no file that is fetched in the background.
	return r.peer.Retention().IsFetchedInBackground(r.project, entry.Claim, entry.Content.Root)
}

// holdEntry waits for the content of entry while that of the request arrives, and keeps the cache from freeing it until release
// is called. The open that follows reports a failure.
func (r *cacheReader) holdEntry(ctx context.Context, entry namespace.Entry) (release func()) {
	release = r.peer.Retention().BeginRead(r.project, entry.Content.Root)
	if !entry.IsComplete {
		r.peer.Retention().MakeRoom(ctx, entry.Content.GetSize())
	}
	// Each file gets a timeout of its own, which covers a pass of the cache.
	for initialIdleCount := r.waiter.countIdleSamples(ctx); ; {
		failure, _ := errors.AsType[*apitype.Error](r.waiter.pollEntry(ctx, entry))
		isAwaited := failure != nil && (failure.Code == errcode.DiskFull || failure.Availability == apitype.AvailabilityArriving)
		idleCount := r.waiter.countIdleSamples(ctx)
		if initialIdleCount = min(initialIdleCount, idleCount); !isAwaited || idleCount-initialIdleCount >= samplesPerTimeout {
			return release
		}
	}
}

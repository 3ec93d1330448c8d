package pool

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
)

const (
	// maxQueuedClaims bounds the claims that wait for their rows. Beyond it, all claims are read again.
	maxQueuedClaims = 1 << 14
	maxBatchRows    = 1024
	// ingestDelay batches the claims of a busy project.
	ingestDelay = 20 * time.Millisecond
)

// ingester gives the versions of the served projects their rows. It reads all claims of a project once after the start,
// and then only new ones.
type ingester struct {
	events    *event.Subscription
	requested workqueue.Signal

	mutex sync.Mutex
	// isScanned has a key for each served project, and says whether all of its claims but the queued ones have rows.
	isScanned map[claim.ProjectID]bool
	// rescans has the projects whose erased versions have changed since the last run began.
	rescans map[claim.ProjectID]bool
	// nextRunFinished is nil unless a report waits.
	nextRunFinished chan struct{}
}

// waitForRun reports whether a run that began after the call has finished before ctx.
func (g *ingester) waitForRun(ctx context.Context) bool {
	g.mutex.Lock()
	if g.nextRunFinished == nil {
		g.nextRunFinished = make(chan struct{})
	}
	finished := g.nextRunFinished
	g.mutex.Unlock()
	g.requested.Notify()
	return waitForSignal(ctx, finished)
}

func (g *ingester) setProjects(ids []claim.ProjectID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	previous := g.isScanned
	g.isScanned = map[claim.ProjectID]bool{}
	for _, id := range ids {
		g.isScanned[id] = previous[id]
	}
	g.requested.Notify()
}

func (g *ingester) setScanned(id claim.ProjectID, isScanned bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if _, isServed := g.isScanned[id]; isServed {
		g.isScanned[id] = isScanned && !g.rescans[id]
	}
}

// requestRescan makes the next run read all claims of a project, also if a run is reading them now.
func (g *ingester) requestRescan(id claim.ProjectID) {
	g.mutex.Lock()
	g.rescans[id] = true
	g.mutex.Unlock()
	g.setScanned(id, false)
	g.requested.Notify()
}

func (g *ingester) hasScanned(id claim.ProjectID) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isScanned[id]
}

func (h *host) runIngester(ctx context.Context) {
	for ctx.Err() == nil {
		var retry <-chan time.Time
		if isComplete, err := h.ingestClaims(ctx); !isComplete {
			h.logFailure("index the versions of the pool", err)
			retry = time.After(busyInterval)
		}
		_ = timing.Sleep(ctx, ingestDelay)
		select {
		case <-h.ingester.events.Ready():
		case <-h.ingester.requested:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// ingestClaims reports whether all claims that were applied before the call have rows now. It leaves out the projects that are not ready.
func (h *host) ingestClaims(ctx context.Context) (isComplete bool, err error) {
	g := &h.ingester
	g.mutex.Lock()
	isScanned, finished := maps.Clone(g.isScanned), g.nextRunFinished
	g.nextRunFinished = nil
	clear(g.rescans)
	g.mutex.Unlock()
	if finished != nil {
		defer close(finished)
	}
	events, hasOverflowed := g.events.TakeEvents()
	writer := versionWriter{ledger: h.ledger, retention: h.options.Retention}
	for ; len(events) > 0 && err == nil && !hasOverflowed; events = events[1:] {
		if isScanned[events[0].Project] {
			var source *claim.Claim
			if source, err = h.options.Replica.ReadClaim(events[0].Claim); err == nil {
				err = writer.addClaim(source)
			} else if errors.Is(err, errcode.NotFound) {
				err = nil // A damaged claim is applied again when it has been fetched.
			}
		}
	}
	err = errors.Join(err, writer.flushVersions())
	isComplete = true
	for id, wasScanned := range isScanned {
		if wasScanned && !hasOverflowed && err == nil {
			continue
		}
		if g.setScanned(id, false); err != nil || !h.isReady(id) {
			isComplete = false
			continue
		}
		_, err = h.options.Content.ScanClaims(ctx, id, writer.addClaim)
		err = errors.Join(err, writer.flushVersions())
		g.setScanned(id, err == nil)
		h.ledger.changed.Notify()
	}
	return isComplete && err == nil, err
}

// versionWriter adds versions to the rows in batches, and removes the erased ones.
type versionWriter struct {
	retention *retention.Service
	ledger    *ledger
	keys      []treeKey
	versions  []retention.PooledVersion
}

func (w *versionWriter) addClaim(source *claim.Claim) error {
	for _, reference := range source.ListReferences() {
		if reference.Root.Size > 0 {
			w.keys = append(w.keys, treeKey{source.Project, computeTreeID(reference.Root)})
			w.versions = append(w.versions, retention.PooledVersion{Version: completeness.NewVersion(source, reference), IsMove: reference.IsMove})
		}
	}
	if len(w.keys) < maxBatchRows {
		return nil
	}
	return w.flushVersions()
}

func (w *versionWriter) flushVersions() error {
	l, keys, versions := w.ledger, w.keys, w.versions
	if w.keys, w.versions = nil, nil; len(keys) == 0 {
		return nil
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	batch := l.index.NewIndexedBatch()
	defer batch.Close()
	var changedTrees []treeKey
	for index, key := range keys {
		update := addVersion
		if isErased, err := w.retention.IsErased(key.project, versions[index].Version, versions[index].IsMove); err != nil {
			return err
		} else if isErased {
			update = addErasedVersion
		}
		if hasChanged, err := update(batch, key, versions[index]); err != nil {
			return err
		} else if hasChanged {
			changedTrees = append(changedTrees, key)
		}
	}
	if batch.Empty() {
		return nil
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.revision++
	for _, key := range changedTrees {
		l.addChangedLocked(key, true)
	}
	l.changed.Notify()
	return nil
}

package completeness

import (
	"context"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// resolveQueue holds trees that are recorded as missing although their root node is stored: local
// writes, content that another project has, and every large file after an index rebuild. The indexer
// cannot walk them without stalling all claims.
type resolveQueue struct {
	mutex sync.Mutex
	// roots holds at most maxQueuedTrees for a project. A full list stands for all of its missing and deferred trees.
	roots map[claim.ProjectID][]tree.Root
}

func (q *resolveQueue) addTree(project claim.ProjectID, root tree.Root) (hasRoom bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.roots == nil {
		q.roots = map[claim.ProjectID][]tree.Root{}
	}
	if roots := q.roots[project]; len(roots) < maxQueuedTrees && (len(roots) == 0 || roots[len(roots)-1] != root) {
		q.roots[project] = append(q.roots[project], root)
	}
	return len(q.roots[project]) < maxQueuedTrees
}

func (q *resolveQueue) takeTrees() (roots map[claim.ProjectID][]tree.Root) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	roots, q.roots = q.roots, nil
	return roots
}

// tableResolvedReplay has one row once the trees that the rebuild of the tables queued are resolved. A stop loses the queue.
const tableResolvedReplay = 0x19

// queueReplayedTrees queues all incomplete trees, unless tableResolvedReplay has its row.
func (t *Tracker) queueReplayedTrees() error {
	if _, isResolved, err := indexrow.Read(t.index, []byte{tableResolvedReplay}); isResolved || err != nil {
		return err
	}
	t.resolveMutex.Lock()
	defer t.resolveMutex.Unlock()
	projects, err := t.ListProjects()
	for _, project := range projects {
		addVersion := func(version Version, isMove bool) bool {
			return isMove || version.Root.Depth == 0 || t.resolveQueue.addTree(project, version.Root)
		}
		err = errors.Join(err, t.ScanMissingVersions(project, blob.Ref{}, addVersion), t.ScanDeferredVersions(project, addVersion))
	}
	t.isReplayQueued.Store(err == nil)
	t.resolver.RequestRun()
	return err
}

// RequestResolve resolves root in the background.
func (t *Tracker) RequestResolve(project claim.ProjectID, root tree.Root) {
	t.resolveQueue.addTree(project, root)
	t.resolver.RequestRun()
}

// ResolveQueuedTrees resolves the missing trees whose root node was stored when they were recorded. It runs in
// the background; a caller that needs the outcome calls it directly, and then also waits for a running call.
func (t *Tracker) ResolveQueuedTrees(ctx context.Context) (lastErr error) {
	t.resolveMutex.Lock()
	defer t.resolveMutex.Unlock()
	for project, roots := range t.resolveQueue.takeTrees() {
		resolve := func(missing MissingTree) bool {
			if _, err := t.resolveTree(ctx, project, missing.Root, t.commitTransaction); err != nil && !errors.Is(err, errcode.Invalid) {
				t.resolveQueue.addTree(project, missing.Root)
				lastErr = err
			}
			return ctx.Err() == nil
		}
		for _, root := range roots {
			resolve(MissingTree{Root: root})
		}
		if len(roots) == maxQueuedTrees {
			// A decision may have deferred a tree since it was queued.
			resolveDeferred := func(version Version, isMove bool) bool { return isMove || version.Root.Depth == 0 || resolve(version) }
			if err := errors.Join(t.ScanMissing(project, blob.Ref{}, resolve), t.ScanDeferredVersions(project, resolveDeferred)); err != nil {
				lastErr = err
			}
		}
	}
	if lastErr == nil && ctx.Err() == nil && t.isReplayQueued.Swap(false) {
		return t.index.Set([]byte{tableResolvedReplay}, nil, pebble.NoSync)
	}
	return lastErr
}

package retention

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

type treeKey struct {
	project claim.ProjectID
	root    tree.Root
}

// readTable counts the open readers of the trees that may be cached. The zero value is empty.
type readTable struct {
	mutex        sync.Mutex
	readerCounts map[treeKey]int
}

func (t *readTable) addReaders(key treeKey, count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.readerCounts == nil {
		t.readerCounts = map[treeKey]int{}
	}
	if t.readerCounts[key] += count; t.readerCounts[key] == 0 {
		delete(t.readerCounts, key)
	}
}

func (t *readTable) addReader(key treeKey) (remove func()) {
	t.addReaders(key, 1)
	return sync.OnceFunc(func() { t.addReaders(key, -1) })
}

func (t *readTable) hasReader(key treeKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.readerCounts[key] > 0
}

// BeginRead implements completeness.Policy. The cache frees no tree while it is being read, and the least recently
// read ones first. Read times are only in the index, so after a rebuild all trees count as equally old.
func (p *Policy) BeginRead(project claim.ProjectID, root tree.Root) (endRead func()) {
	if root.IsEmpty() || !p.mayHaveCache(project) {
		return func() {}
	}
	endRead = p.reads.addReader(treeKey{project, root})
	if err := p.index.Set(encodeRootKey(tableReadTimes, project, root), binary.AppendVarint(nil, time.Now().UnixNano()), pebble.NoSync); err != nil {
		p.options.Logger.Warn("cannot record the time of a read", "root", root.Ref, "error", err)
	}
	return endRead
}

// getReadTime returns 0 for a tree that was never read.
func (p *Policy) getReadTime(project claim.ProjectID, root tree.Root) (unixNanoseconds int64, err error) {
	value, _, err := indexrow.Read(p.index, encodeRootKey(tableReadTimes, project, root))
	unixNanoseconds, _ = binary.Varint(value)
	return unixNanoseconds, err
}

func (p *Policy) deleteReadTime(project claim.ProjectID, root tree.Root) error {
	return p.index.Delete(encodeRootKey(tableReadTimes, project, root), pebble.NoSync)
}

// RecordBundleRead counts a read of a part of the bundle entry as one of the bundle. If that has just fetched the manifest,
// or the bundle has been freed since, it fetches the nodes of the bundle's tree in the background. They make the members that
// are read a partial download of that version, which the cache and evict can find. No download has the bundle's own root, so
// it also has that resolved.
func (s *Service) RecordBundleRead(project claim.ProjectID, entry namespace.Entry, hasFetchedManifest bool) {
	s.BeginRead(project, entry.Content.Root)()
	if !entry.IsComplete {
		s.tracker.RequestResolve(project, entry.Content.Root)
	}
	if !s.mayHaveCache(project) {
		return
	}
	if _, isRootStored, err := s.store.ForProject(project).Stat(entry.Content.Root.Ref); !hasFetchedManifest && (isRootStored || err != nil) {
		return
	}
	key := treeKey{project, entry.Content.Root}
	if _, isRunning := s.nodeFetches.LoadOrStore(key, nil); isRunning {
		return
	}
	s.tasks.Go(func() {
		defer s.nodeFetches.Delete(key)
		ctx, version := s.tasks.Context(), completeness.Version{Root: entry.Content.Root, Author: entry.Author}
		if err := s.options.Downloads.FetchNodes(ctx, project, version); err != nil && ctx.Err() == nil {
			s.Policy.options.Logger.Warn("cannot fetch the tree nodes of a bundle", "path", entry.Path, "error", err)
		}
		s.tracker.RequestResolve(project, entry.Content.Root)
	})
}

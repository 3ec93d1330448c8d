package namespace

import (
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

const (
	// maxGroupItems bounds a batch's memory, and the time for which it holds a lock.
	maxGroupItems = 4096
	// maxGroupBytes makes the files of a long import visible, and start to replicate, as it proceeds.
	maxGroupBytes = 256 << 20
)

// batchGroup is the items that one plan commits.
type batchGroup struct {
	// start is the snapshot from before the first item, by which an item is refused before its bytes are read.
	start     *resolver
	writer    *content.Writer
	items     []batchItem
	paths     []string
	byteCount int64
	hasDelete bool
	// isReplaced is true for the paths that the items change, and false for the directories that they need.
	isReplaced map[string]bool

	timestamp int64
	// saved receives the result of the commit, after which lastClaim and the items' outcomes are set.
	saved     chan error
	lastClaim blob.Ref
}

type batchItem struct {
	path  string
	apply planStep
	outcome
	err error
}

// planStep adds the operations of one item to a plan, or refuses the item and adds none.
type planStep func(*plan) (outcome, error)

// outcome is the planned result of an item. entry is nil for a delete.
type outcome struct {
	entry       *Entry
	isUnchanged bool
	// confirmation is entry with the claim that protects an unchanged file from a concurrent delete, if one was written.
	confirmation *Entry
}

func (g *batchGroup) isFull() bool {
	return len(g.items) >= maxGroupItems || g.byteCount >= maxGroupBytes
}

func (g *batchGroup) releaseResources() {
	g.writer.Close()
	_ = g.start.view.Close() // AddFile has checked Err after each use.
}

// getDependencyKey maps a conflict copy to its real name, because the two may share a register.
func getDependencyKey(path string) string {
	if !strings.Contains(path, fold.ConflictMarker) {
		return path
	}
	parent, name := slashpath.Split(trimConflictMarkers(path))
	return slashpath.Join(getDependencyKey(parent), name)
}

// overlapsPath reports whether an item at path must be planned after g, which may be nil, is saved.
func (g *batchGroup) overlapsPath(path string, isDirectory bool) bool {
	if g == nil {
		return false
	}
	if _, isUsed := g.isReplaced[path]; isUsed && !isDirectory {
		return true
	}
	for ; path != ""; path = slashpath.GetParent(path) {
		if isReplaced, isUsed := g.isReplaced[path]; isUsed {
			return isReplaced
		}
	}
	return false
}

func (g *batchGroup) recordPath(path string, isDirectory bool) {
	g.paths = append(g.paths, path)
	path = getDependencyKey(path)
	g.isReplaced[path] = !isDirectory
	for path = slashpath.GetParent(path); path != ""; path = slashpath.GetParent(path) {
		if _, isUsed := g.isReplaced[path]; isUsed {
			return
		}
		g.isReplaced[path] = false
	}
}

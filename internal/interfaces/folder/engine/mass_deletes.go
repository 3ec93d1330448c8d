package engine

import (
	"math"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// A delete is held if it covers more than massDeleteCount files and more than half of the folder.
const massDeleteCount = 100

// deletedFile is a leaf that stands for fileCount files. originalPath is its path at the start of the series.
type deletedFile struct {
	root         tree.Root
	originalPath string
	fileCount    int
}

func (t *absenceTracker) describeDelete(node *plan.Node, fileCount int) deletedFile {
	return deletedFile{root: node.Synced.Content.Root, originalPath: t.getOriginalPath(node), fileCount: fileCount}
}

// noteMove precedes the change of the record of node.
func (t *absenceTracker) noteMove(node *plan.Node, now time.Time) {
	if node.IsDirectory || node.Synced.Content.IsBundle() {
		t.extendSeries(node.ChangeTime, now)
		t.originalPaths[node.ID] = t.getOriginalPath(node)
	}
}

func (t *absenceTracker) getOriginalPath(node *plan.Node) string {
	if path, isMoved := t.originalPaths[node.ID]; isMoved || node.Synced == nil {
		return path
	}
	return slashpath.Join(t.getOriginalPath(node.SyncedParent), node.Synced.Name)
}

// isMassDelete stays true for a held delete, however the folder grows, until the files are back.
func (e *Engine) isMassDelete(fileCount int, earlierDeletes []deletedFile, deferredCount int) bool {
	if e.state.Header.IsDeleteHeld {
		return fileCount+deferredCount > 0
	}
	shrinkCount := fileCount + e.absences.burstCount - e.absences.growthCount
	return fileCount > 0 && (e.exceedsKeptFiles(shrinkCount, 0, math.MaxUint64) || e.isHiddenMassDelete(earlierDeletes))
}

// isHiddenMassDelete considers only the files that precede the additions of the series, which must not hide their delete.
// A file counts as kept if an addition has its bytes or its original path, as after a copy or a save.
func (e *Engine) isHiddenMassDelete(earlierDeletes []deletedFile) bool {
	firstAddedID, deletedCount, replacedCount := e.absences.firstAddedID, 0, 0
	for _, deleted := range earlierDeletes {
		deletedCount += deleted.fileCount
	}
	if !e.exceedsKeptFiles(deletedCount, 0, firstAddedID) {
		return false
	}
	isAddedRoot := map[tree.Root]bool{}
	for record := range e.state.ScanRecords {
		if record.ID >= firstAddedID && e.isKeptFile(record) {
			isAddedRoot[record.Content.Root] = true
		}
	}
	for _, deleted := range earlierDeletes {
		if isAddedRoot[deleted.root] || e.hasAddedFile(deleted.originalPath) {
			replacedCount += deleted.fileCount
		}
	}
	return e.exceedsKeptFiles(deletedCount-replacedCount, replacedCount, firstAddedID)
}

// hasAddedFile reports whether the disk has a leaf at path that is unpublished, or that the series has added.
func (e *Engine) hasAddedFile(path string) bool {
	node := e.trees.Root
	for name := range strings.SplitSeq(path, "/") {
		location := plan.Location{Parent: node, Name: name}
		if node = e.trees.FindInGroup(location, func(child *plan.Node) bool { return child.Local != nil && child.Local.Location == location }); node == nil {
			return false
		}
	}
	return !node.IsDirectory && (node.Synced == nil || node.ID >= e.absences.firstAddedID)
}

// exceedsKeptFiles compares deletedCount with massDeleteCount, and with keptCount plus the remaining files whose IDs are below endID.
func (e *Engine) exceedsKeptFiles(deletedCount, keptCount int, endID state.ID) bool {
	if deletedCount <= max(massDeleteCount, keptCount) {
		return false
	}
	for record := range e.state.ScanRecords {
		if record.ID < endID && e.isKeptFile(record) {
			if keptCount += e.countFiles(record.Content); keptCount >= deletedCount {
				return false
			}
		}
	}
	return true
}

func (e *Engine) isKeptFile(record *state.Record) bool {
	node := e.trees.GetNode(record.ID)
	return !record.StatSignature.IsDirectory() && !record.IsIgnored && (node == nil || node.Local != nil)
}

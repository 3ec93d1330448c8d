package engine

import (
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

const (
	// A listing compares its records with the disk in up to maxStatWorkerCount batches of at least minStatBatchSize.
	maxStatWorkerCount = 4
	minStatBatchSize   = 32
)

// listing is both sides of a directory. It leaves out the files whose three sides are equal, so a scan makes no nodes of them.
type listing struct {
	localNames []string
	entries    []namespace.MirrorEntry
	// isRemoteDeferred reports that only the local side was compared.
	isRemoteDeferred bool
}

// listDifferences loads the nodes of all children that it does not leave out. names is sorted.
func (e *Engine) listDifferences(opened *directory, names []string, verifiesTwins bool) (differences listing) {
	isListed, records := e.verifyRemotePath(opened.node), e.state.ListChildren(opened.node.ID, math.MaxInt)
	isUnchanged, batchSize := make([]bool, len(records)), max(minStatBatchSize, len(records)/maxStatWorkerCount+1)
	// The review that follows the first scan needs the remote side of each record.
	mayDefer := !opened.node.IsRoot() && (len(records) == 0 || !e.scanner.isStarting)
	differences.isRemoteDeferred = isInDeferredTree(opened.node) || (mayDefer && !e.hasQueueRoom())
	lacksSidecars := !slices.ContainsFunc(names, isSidecarName)
	_ = e.runInParallel(1+(len(records)+batchSize-1)/batchSize, func(batch int) error {
		if batch == 0 && isListed && !differences.isRemoteDeferred {
			differences.entries = e.listRemoteChildren(opened.node, nil)
		}
		for index := max(batch-1, 0) * batchSize; index < min(batch*batchSize, len(records)) && !verifiesTwins; index++ {
			_, isPresent := slices.BinarySearch(names, records[index].LocalName)
			isUnchanged[index] = isPresent && e.isLocalUnchanged(opened, records[index], lacksSidecars)
		}
		return nil
	})
	entryIndexes := make(map[string]int, len(differences.entries))
	for index := range differences.entries {
		entryIndexes[differences.entries[index].Name] = index
	}
	isSyncedEntry, isSyncedName := make([]bool, len(differences.entries)), make([]bool, len(names))
	for index, record := range records {
		e.readWatches.resumeWatch(opened, record)
		entryIndex, hasEntry := entryIndexes[record.Name]
		isSynced := isUnchanged[index] && e.trees.GetNode(record.ID) == nil &&
			(differences.isRemoteDeferred || (hasEntry && e.isRemoteUnchanged(opened.node, record, &differences.entries[entryIndex])))
		if !isSynced {
			e.trees.LoadRecord(record)
			continue
		}
		nameIndex, _ := slices.BinarySearch(names, record.LocalName)
		if isSyncedName[nameIndex] = true; hasEntry {
			isSyncedEntry[entryIndex] = true
		}
	}
	if !slices.Contains(isSyncedName, true) {
		e.trees.MarkLoaded(opened.node)
	}
	differences.localNames, differences.entries = excludeItems(names, isSyncedName), excludeItems(differences.entries, isSyncedEntry)
	return differences
}

func excludeItems[Item any](items []Item, isExcluded []bool) (others []Item) {
	for index := range items {
		if !isExcluded[index] {
			others = append(others, items[index])
		}
	}
	return others
}

// isLocalUnchanged reports whether the disk has a recorded file with its stat signature. It is safe for concurrent use.
func (e *Engine) isLocalUnchanged(parent *directory, record *state.Record, lacksSidecars bool) bool {
	if record.StatSignature.Kind != localfs.KindFile || record.Doubt != state.DoubtNone || record.IsIgnored || record.LocalName != record.Name || e.isIgnored(parent.path, record.Name, false) {
		return false
	}
	at := parent.completeLocation(leaf.Location{Known: record.Content, Remote: record.Content, LacksSidecars: lacksSidecars}, record.LocalName, record.Name)
	info, err := e.statEntry(at)
	return err == nil && info.StatSignature == record.StatSignature && !info.IsOutdated && e.options.Leaves.FindOwner(at) == record.LocalName
}

// isRemoteUnchanged reports whether entry is what plan.Trees.AssumeSynced makes of record, and the store has its content.
func (e *Engine) isRemoteUnchanged(parent *plan.Node, record *state.Record, entry *namespace.MirrorEntry) bool {
	assumed := plan.Remote{Location: plan.Location{Parent: parent, Name: record.Name}, Version: record.Version}
	return assumed.Equal(e.convertEntry(parent, entry)) && !e.isStoredSidecar(&entry.Entry) && !e.store.NeedsRepair(record.Version)
}

package engine

import (
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
)

// After a crash, a staged leaf that still has a reserved name was not installed, and one that has none was. That
// tells which version a user has since edited or deleted. Without inode numbers, the record keeps its doubt.

// recordInstalls makes the names of the staged leaves durable, and adds their installs to the next commit.
func (r *round) recordInstalls(installs []*task) {
	groups := groupByDirectory(slices.DeleteFunc(installs, func(install *task) bool {
		// A leaf of another kind is removed first.
		replaced := install.Node.Local
		return install.err != nil || install.destination.info.Inode == 0 || (replaced != nil && (install.Node.Synced == nil || replaced.Kind != install.before.Kind))
	}))
	isDurable := make([]bool, len(groups))
	_ = r.runInParallel(len(groups), func(index int) error {
		isDurable[index] = groups[index][0].destination.Sync() == nil // The flush after the install reports a failure.
		return nil
	})
	for index, group := range groups {
		for _, install := range group {
			staged := install.before
			if staged.Kind == localfs.KindUnit {
				info, _ := install.destination.Stat(install.temporaryName) // The install reports the error.
				staged.Inode, staged.ChangeTime = info.Inode, info.ChangeTime
			}
			if isDurable[index] && staged.Inode != 0 {
				r.state.AddInstall(state.Install{ID: install.Node.ID, Staged: staged})
			}
		}
	}
}

// removeAbandonedLeaves follows the commit that ends the installs.
func (r *round) removeAbandonedLeaves() {
	for _, failed := range r.abandoned {
		if parent, _, err := r.tryOpenDirectory(failed.destination.node); err == nil {
			_ = r.options.Leaves.CleanUp(parent.Directory, failed.temporaryName) // The next listing tries again.
			parent.Close()
		}
	}
}

// resolveInstalls records the outcome of the installs that a crash has interrupted. It precedes the first listing, which removes the staged leaves.
func (e *Engine) resolveInstalls(installs []state.Install) error {
	byNode, children := map[*plan.Node]state.Install{}, map[*plan.Node][]*plan.Node{}
	for _, install := range installs {
		if record := e.state.GetRecord(install.ID); record != nil && e.state.Err() == nil {
			if node := e.trees.LoadRecord(record); node != nil {
				byNode[node], children[node.SyncedParent] = install, append(children[node.SyncedParent], node)
			}
		}
	}
	for _, parent := range plan.SortNodes(slices.Collect(maps.Keys(children))) {
		opened, _, err := e.tryOpenDirectory(parent)
		if err != nil {
			continue
		}
		// A new directory can have the inode of a removed one.
		isOriginal := parent.IsRoot() || (opened.info.BirthTime != 0 && opened.info.BirthTime <= parent.Synced.StatSignature.ChangeTime)
		if isReserved, err := listReservedInodes(opened); err == nil && isOriginal && opened.Sync() == nil {
			for _, node := range children[parent] {
				e.resolveInstall(opened, node, byNode[node], isReserved[byNode[node].Staged.Inode])
			}
		}
		opened.Close()
	}
	if err := e.getQueryError(); err != nil || len(installs) == 0 {
		return err
	}
	return e.commitRecords()
}

func listReservedInodes(opened *directory) (map[uint64]bool, error) {
	names, err := opened.ListNames()
	isReserved := map[uint64]bool{}
	for _, name := range names {
		if strings.HasPrefix(name, localfs.ReservedPrefix) && err == nil {
			var info localfs.Info
			info, err = opened.Stat(name)
			isReserved[info.Inode] = true
		}
	}
	return isReserved, err
}

func (e *Engine) resolveInstall(parent *directory, node *plan.Node, install state.Install, hasReservedName bool) {
	record, staged := *node.Synced, install.Staged
	actual, err := parent.Stat(record.LocalName)
	isReplacedLeaf := err == nil && actual.Inode == record.StatSignature.Inode && actual.BirthTime <= record.StatSignature.ChangeTime
	switch {
	case (err != nil && !isRace(err)) || (staged.Kind == localfs.KindUnit && actual.Inode != staged.Inode):
		return // A bundle can also be swapped member by member, and a failed swap discards the staged one.
	case hasReservedName && record.Intended == nil, err != nil && install.MayBeLost:
		return
	case hasReservedName || isReplacedLeaf:
		record.Doubt = state.DoubtPresence // The replaced leaf may have been moved aside.
	default:
		if record.Intended != nil {
			record.SetVersion(*record.Intended)
		}
		if record.Doubt, record.StatSignature = state.DoubtNone, staged; staged.ChangeTime == staged.ModTime {
			record.StatSignature.ChangeTime = 0 // That makes it differ from the disk.
		}
	}
	record.Intended = nil
	e.trees.SetSynced(node, &record)
	e.trees.AssumeSynced(node)
}

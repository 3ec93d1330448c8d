package engine

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
)

// An incoming move of a directory takes its ignored entries along, to paths that the rules may not exclude. Their
// owner has done nothing to share them, so each gets an ignored record with the path at which the rules exclude it.

// movedDirectory is a directory at or below an incoming move.
type movedDirectory struct {
	// node is nil unless the directory has a record.
	node                        *plan.Node
	sourcePath, destinationPath string
	// excludedPath is the state.Record.FormerPath of an ancestor that was ignored at sourcePath, or empty.
	excludedPath string
}

// recordMovedIgnored precedes the rename of planned.
func (r *round) recordMovedIgnored(planned *task) error {
	node, source := planned.Node, planned.getSource()
	moved := movedDirectory{sourcePath: source.Path, destinationPath: planned.getDestination().Path}
	if moved.sourcePath == moved.destinationPath || !r.GetRules().HasPathRules() || (!node.IsDirectory && node.Local.Kind != localfs.KindUnit) {
		return nil
	}
	if node.IsDirectory {
		moved.node = node
	}
	return r.recordIgnoredChildren(source.Parent, source.Name, moved)
}

func (r *round) recordIgnoredChildren(parent localfs.Directory, directoryName string, moved movedDirectory) error {
	opened, err := parent.OpenDirectory(directoryName)
	if err != nil {
		return err
	}
	defer opened.Close()
	localNames, err := opened.ListNames()
	slices.Sort(localNames)
	for _, localName := range localNames {
		if err == nil && !strings.HasPrefix(localName, localfs.ReservedPrefix) {
			err = r.recordIgnoredChild(opened, localName, moved)
		}
	}
	return err
}

func (r *round) recordIgnoredChild(opened localfs.Directory, localName string, moved movedDirectory) error {
	info, err := opened.Stat(localName)
	name, isDirectory := norm.NFC.String(localName), info.IsDirectory()
	if err != nil || r.isIgnored(moved.destinationPath, name, isDirectory) {
		return err
	}
	child := movedDirectory{sourcePath: slashpath.Join(moved.sourcePath, name), destinationPath: slashpath.Join(moved.destinationPath, name), excludedPath: moved.excludedPath}
	if child.excludedPath == "" && r.isIgnored(moved.sourcePath, name, isDirectory) {
		if child.excludedPath = child.sourcePath; isDirectory {
			child.excludedPath += "/"
		}
	}
	if child.excludedPath == "" && !isDirectory {
		return nil
	}
	var recorded *plan.Node
	if moved.node != nil {
		recorded = r.trees.FindInGroup(plan.Location{Parent: moved.node, Name: localName}, func(node *plan.Node) bool {
			return node.SyncedParent == moved.node && node.Synced.LocalName == localName
		})
	}
	switch {
	case recorded != nil && recorded.IsIgnored() && (!recorded.IsDirectory || !isDirectory):
		return nil // It is in the project already, or stays ignored by its FormerPath.
	case isDirectory && (recorded != nil || child.excludedPath == ""):
		if recorded != nil && recorded.IsDirectory {
			child.node = recorded
		}
		return r.recordIgnoredChildren(opened, localName, child)
	case moved.node == nil:
		return fmt.Errorf("not renamed: the ignore rules exclude %q, but not %q; add a rule for that path, or remove the rule", child.sourcePath, child.destinationPath)
	}
	node := r.trees.NewNode(false)
	r.setSynced(node, &state.Record{
		ID: node.ID, Parent: moved.node.ID, Name: name, LocalName: localName, StatSignature: localfs.StatSignature{Kind: localfs.KindSpecial, Size: info.Size, ModTime: info.ModTime},
		IsIgnored: true, Doubt: state.DoubtPresence, FormerPath: child.excludedPath,
	})
	return nil
}

func (e *Engine) isMovedIgnored(parent *plan.Node, localName string) bool {
	return nil != e.trees.FindInGroup(plan.Location{Parent: parent, Name: localName}, func(node *plan.Node) bool {
		return node.SyncedParent == parent && node.Synced.FormerPath != "" && node.Synced.LocalName == localName
	})
}

// reviewMovedIgnored forgets the record of node once its entry is gone, or the rules agree on both of its paths. names is sorted.
func (e *Engine) reviewMovedIgnored(parent *directory, node *plan.Node, names []string) {
	record := node.Synced
	formerPath, isDirectory := strings.CutSuffix(record.FormerPath, "/")
	formerParent, formerName := slashpath.Split(formerPath)
	if _, isPresent := slices.BinarySearch(names, record.LocalName); isPresent && e.isIgnored(formerParent, formerName, isDirectory) && !e.isIgnored(parent.path, record.Name, isDirectory) {
		e.scheduler.enqueueNode(node)
	} else {
		e.setSynced(node, nil)
	}
}

// findMovedIgnoredWait reports an entry that the rules exclude on only one side of an incoming move. It returns nil for any other.
func (r *round) findMovedIgnoredWait(node *plan.Node, isSent bool) *plan.Wait {
	if node.Synced != nil && node.Synced.FormerPath != "" {
		reason := fmt.Sprintf("not sent: it was ignored as %q before another device moved its directory; add a rule for its new path, or remove the rule to send it", node.Synced.FormerPath)
		return &plan.Wait{Cause: plan.CauseNotice, Reason: reason}
	}
	if !isSent || node.Synced != nil {
		return nil
	}
	local := node.Local
	if parentPath, isListed := local.Parent.GetRemotePath(); isListed && r.isIgnored(parentPath, local.Name, node.IsDirectory || local.Kind == localfs.KindUnit) {
		return &plan.Wait{Cause: plan.CauseIncomplete, Reason: "not sent: it is ignored at the path that it has in the project", Deadline: r.now.Add(faultRetryDelay)}
	}
	return nil
}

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
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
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
		child.excludedPath = formatFormerPath(child.sourcePath, isDirectory)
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
	r.addMovedIgnored(&plan.Local{Location: plan.Location{Parent: moved.node, Name: name}, LocalName: localName, Info: info}, child.excludedPath)
	return nil
}

func (e *Engine) addMovedIgnored(local *plan.Local, formerPath string) {
	node := e.trees.NewNode(false)
	e.setSynced(node, &state.Record{
		ID: node.ID, Parent: local.Parent.ID, Name: local.Name, LocalName: local.LocalName, IsIgnored: true, Doubt: state.DoubtPresence, FormerPath: formerPath,
		StatSignature: localfs.StatSignature{Kind: localfs.KindSpecial, Size: local.Size, ModTime: local.ModTime},
	})
}

// isMovedIgnored also renews the notice of the entry, which the disk has.
func (e *Engine) isMovedIgnored(parent *plan.Node, localName string) bool {
	node := e.trees.FindInGroup(plan.Location{Parent: parent, Name: localName}, func(node *plan.Node) bool {
		return node.SyncedParent == parent && node.Synced.FormerPath != "" && node.Synced.LocalName == localName
	})
	if node != nil {
		e.scheduler.enqueueNode(node)
	}
	return node != nil
}

// reviewMovedIgnored forgets the record of node once the rules agree on both of its paths. An absent entry loses only
// its notice, because a program may be saving it. names is sorted.
func (e *Engine) reviewMovedIgnored(parent *directory, node *plan.Node, names []string) {
	record := node.Synced
	formerPath, isDirectory := strings.CutSuffix(record.FormerPath, "/")
	formerParent, formerName := slashpath.Split(formerPath)
	if !e.isIgnored(formerParent, formerName, isDirectory) || e.isIgnored(parent.path, record.Name, isDirectory) {
		e.setSynced(node, nil)
	} else if _, isPresent := slices.BinarySearch(names, record.LocalName); !isPresent {
		e.scheduler.markIdle(node)
	}
}

// restoreMovedIgnored gives the unrecorded node the ignored record that a lost state may have had, if the rules exclude it at a former path of its directory.
func (e *Engine) restoreMovedIgnored(node *plan.Node, isDirectory bool) (isRestored bool) {
	local, header := *node.Local, e.state.Header
	if node.GetRecovery(header) == state.RecoveryNone || header.FormerRules != "" || node.IsLive || node.Remote != nil || !e.GetRules().HasPathRules() {
		return false
	}
	local.Name = norm.NFC.String(local.LocalName)
	for _, projectPath := range e.listFormerPaths(local.Parent.Remote.Permanode, map[blob.Ref][]string{e.options.Binding.Permanode: {e.options.Binding.Path}}) {
		if parentPath, isInside := e.getFolderPath(projectPath); isInside && e.isIgnored(parentPath, local.Name, isDirectory) {
			e.addMovedIgnored(&local, formatFormerPath(slashpath.Join(parentPath, local.Name), isDirectory))
			e.scanner.markNode(node)
			return true
		}
	}
	return false
}

// listFormerPaths combines the locations that a directory and its ancestors have had. paths caches the results, and ends cycles.
func (e *Engine) listFormerPaths(permanode blob.Ref, paths map[blob.Ref][]string) (result []string) {
	const maxPathCount = 256
	if cached, isVisited := paths[permanode]; isVisited {
		return cached
	}
	paths[permanode] = nil
	for _, location := range e.remote.mirror.ListLocations(permanode) {
		for _, parentPath := range e.listFormerPaths(location.Parent, paths) {
			result = append(result, slashpath.Join(parentPath, location.Name))
		}
	}
	paths[permanode] = result[:min(len(result), maxPathCount)]
	return paths[permanode]
}

func formatFormerPath(path string, isDirectory bool) string {
	if isDirectory {
		return path + "/"
	}
	return path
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
	isDirectory := node.IsDirectory || local.Kind == localfs.KindUnit
	if parentPath, isListed := local.Parent.GetRemotePath(); isListed && (r.isIgnored(parentPath, local.Name, isDirectory) || r.restoreMovedIgnored(node, isDirectory)) {
		return &plan.Wait{Cause: plan.CauseIncomplete, Reason: "not sent: it is ignored at another path of its directory", Deadline: r.now.Add(faultRetryDelay)}
	}
	return nil
}

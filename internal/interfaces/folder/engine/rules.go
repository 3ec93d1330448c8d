package engine

import (
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
)

// GetRules returns the ignore rules, or nil before the first step. It is safe for concurrent use.
func (e *Engine) GetRules() *ignore.Rules { return e.rules.Load() }

// isIgnored also covers the conflict copies of an ignored file or bundle. For the rules a bundle is a directory.
func (e *Engine) isIgnored(parentPath, name string, isDirectory bool) bool {
	if parentPath == "" && isRuleFileName(name) {
		return e.ruleFile.isUnshared
	}
	if source, isDerived := fold.ParseConflictName(name); isDerived && source != "" && (!isDirectory || e.hasBundleName(name)) && e.isIgnored(parentPath, source, isDirectory) {
		return true
	}
	return strings.HasPrefix(name, localfs.ReservedPrefix) || e.GetRules().IsIgnored(slashpath.Join(parentPath, name), isDirectory)
}

// isLocalIgnored is isIgnored for an unrecorded entry on the disk. The rules also apply to its local path, because the
// substitute that the project has for a name which is not UTF-8, or is a second spelling, would evade them.
func (e *Engine) isLocalIgnored(parent *directory, localName, name string, isDirectory bool) bool {
	if e.isIgnored(parent.path, name, isDirectory) || e.isMovedIgnored(parent.node, localName) {
		return true
	}
	if localname.IsSubstitute(localName, name) {
		localName = name
	}
	return (localName != name || parent.localPath != parent.path) && e.isIgnored(norm.NFC.String(parent.localPath), norm.NFC.String(localName), isDirectory)
}

// reviewIgnored applies the rules to the records in a directory whose sorted names are about to be observed.
func (e *Engine) reviewIgnored(parent *directory, names []string) {
	for _, node := range e.trees.ListLoadedChildren(parent.node) {
		if node.SyncedParent == parent.node && node.Synced.FormerPath != "" {
			e.reviewMovedIgnored(parent, node, names)
			continue
		}
		if node.SyncedParent != parent.node || e.isIgnored(parent.path, node.Synced.Name, node.IsDirectory || node.Synced.Content.IsBundle()) == node.IsIgnored() {
			continue
		}
		if !node.IsIgnored() {
			e.ignoreSubtree(node)
			continue
		}
		record := *node.Synced
		record.IsIgnored = false
		// An event may have been observed since the rules changed.
		occupant := e.findOccupant(parent.node, record.LocalName)
		e.trees.SetSynced(node, &record)
		if e.trees.AssumeSynced(node); record.StatSignature.Inode == 0 && !node.IsDirectory {
			e.invalidateContent(node)
		}
		if e.scheduler.notifyChange(node); occupant != nil && occupant.Synced == nil {
			e.removeLocal(occupant, hintNone)
		} else if occupant != nil {
			e.removeLocal(node, hintNone)
		}
	}
}

// ignoreSubtree keeps the records, so that the files are not taken for new ones when the rule goes. What
// is deleted meanwhile is written again.
func (e *Engine) ignoreSubtree(node *plan.Node) {
	if node.IsDirectory {
		for _, child := range e.trees.ListChildren(node) {
			if child.SyncedParent == node {
				e.ignoreSubtree(child)
				continue
			}
			if child.Local != nil && child.Local.Parent == node {
				e.removeLocal(child, hintNone)
			}
			if child.Remote != nil && child.Remote.Parent == node {
				e.removeRemote(child)
			}
		}
	}
	if node.Local != nil && node.Local.Location != node.GetSyncedLocation() {
		e.scanner.markLocal(node.Local.Parent, node.Local.LocalName, hintNone)
	}
	if node.Remote != nil && node.Remote.Location != node.GetSyncedLocation() {
		e.revisitRemote(node.Remote.Location)
	}
	record := *node.Synced
	record.IsIgnored, record.Doubt = true, max(record.Doubt, state.DoubtPresence)
	node.Facts = plan.Facts{}
	e.releaseWork(node)
	e.setSynced(node, &record)
	e.trees.AssumeSynced(node)
}

func (e *Engine) forgetIgnoredChildren(directory *plan.Node) {
	for _, child := range e.trees.ListChildren(directory) {
		if child.SyncedParent == directory && child.IsIgnored() {
			e.setSynced(child, nil)
		}
	}
}

func isPeerDirectory(names []string) bool {
	return config.IsPeerDirectory(func(name string) bool { return slices.Contains(names, name) })
}

// mayCompletePeerDirectory reports whether a new entry called name is one by which a peer directory is recognized.
func mayCompletePeerDirectory(name string) bool {
	isCompanion := config.IsPeerDirectory(func(other string) bool { return other == name || other == deviceKeyName })
	return isCompanion || name == deviceKeyName
}

const deviceKeyName = "device.key"

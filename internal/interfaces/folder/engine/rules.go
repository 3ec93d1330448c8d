package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// GetRules returns the ignore rules, or nil before the first step. It is safe for concurrent use.
func (e *Engine) GetRules() *ignore.Rules { return e.rules.Load() }

// loadRules reads the ignore rules if they have changed. While the file is being saved it may be
// empty or absent, so the previous rules stay until it has become stable.
func (e *Engine) loadRules() error {
	info, err := e.root.Stat(ignore.FileName)
	isDebouncing := info.Size == 0 && plan.GetDebounceInterval(e.now, info.StatSignature) > 0
	if errors.Is(err, fs.ErrNotExist) {
		info, err = localfs.Info{}, nil
		isDebouncing = e.rulesSignature != info.StatSignature && nil != e.trees.FindInGroup(plan.Location{Parent: e.trees.Root, Name: ignore.FileName}, func(node *plan.Node) bool {
			return node.Synced != nil && node.Synced.Name == ignore.FileName
		})
	}
	if err == nil && e.GetRules() != nil && (info.StatSignature == e.rulesSignature || isDebouncing) {
		return nil
	}
	if info.Size > ignore.MaxFileSize {
		return errcode.TooLarge.Errorf("%s has %d bytes, over the limit of %d", ignore.FileName, info.Size, ignore.MaxFileSize)
	}
	text, readErr := localfs.ReadOptionalFile(e.root.Directory, ignore.FileName, ignore.MaxFileSize)
	if err = cmp.Or(err, readErr, ignore.CheckEncoding(text)); err != nil {
		return fmt.Errorf("read the ignore rules: %w", err)
	}
	header, digest := &e.state.Header, blob.ComputeRef([]byte(text)).String()
	if e.rulesSignature = info.StatSignature; e.GetRules() != nil && digest == header.RulesDigest {
		return nil
	}
	// A file that was ignored has no record, and may be an old copy.
	if header.RulesDigest != "" && header.RulesDigest != digest && header.RulesDigest != blob.ComputeRef(nil).String() {
		header.EndRules()
	}
	e.rules.Store(ignore.Parse(text))
	header.RulesDigest, header.Rules = digest, text
	for _, node := range e.trees.ListNodes() {
		node.IsListed = false
	}
	e.RequestScan()
	return nil
}

// isIgnored also covers the conflict copies of an ignored file or bundle. For the rules a bundle is a directory.
func (e *Engine) isIgnored(parentPath, name string, isDirectory bool) bool {
	if source, isDerived := fold.ParseConflictName(name); isDerived && source != "" && (!isDirectory || e.hasBundleName(name)) && e.isIgnored(parentPath, source, isDirectory) {
		return true
	}
	return strings.HasPrefix(name, localfs.ReservedPrefix) || e.GetRules().IsIgnored(slashpath.Join(parentPath, name), isDirectory)
}

// reviewIgnored applies the rules to the records in a directory that is about to be listed.
func (e *Engine) reviewIgnored(parent *directory) {
	for _, node := range e.trees.ListLoadedChildren(parent.node) {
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

package drive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// A bundle that has a slot keeps the version that it had then, under the slots of its members. It is published as a whole.

// lockFileTimeout is how long after its last change a lock file of git keeps its repository from being published or replaced.
const lockFileTimeout = 10 * time.Second

func getBundleName(member *slot) string {
	if root := member.directory.bundle; root.slot != nil {
		return root.slot.name
	}
	return ""
}

// isTransient reports whether s is in a bundle and is, or is below, a name that the bundle's versions omit.
func isTransient(s *slot) bool {
	return s.directory.bundle != nil && isTransientPath(getBundleName(s), s.getPath())
}

func isTransientPath(bundleName, path string) bool {
	for ; path != ""; path = slashpath.GetParent(path) {
		if bundle.IsTransient(bundleName, path) {
			return true
		}
	}
	return false
}

// getLockEndTime returns until when the member s keeps its bundle from being published or replaced, or zero.
func getLockEndTime(s *slot) time.Time {
	if s.file == nil || !bundle.IsLockFile(getBundleName(s), s.getPath()) {
		return time.Time{}
	}
	return s.file.changeTime.Add(lockFileTimeout)
}

func isBundleInUse(root *file) bool {
	return slices.ContainsFunc(root.listMemberSlots(), func(s *slot) bool {
		return s.file != nil && (s.file.IsUnclosed || s.file.Header == headerDatabase || time.Now().Before(getLockEndTime(s)))
	})
}

// getBundleDueTime is getDueTime for the root of a bundle that has changed.
func getBundleDueTime(root *file) (dueTime time.Time, isPending bool) {
	// A scan of the members at each pass would be quadratic while a program writes many.
	if dueTime = root.changeTime.Add(saverule.MediumDelay); dueTime.After(time.Now()) {
		return dueTime, true
	}
	hasWrittenMembers := root.Source.isZero()
	for _, s := range root.listMemberSlots() {
		if lockEndTime := getLockEndTime(s); lockEndTime.After(dueTime) {
			dueTime = lockEndTime
		}
		if s.file == nil || !s.file.IsChanged || isTransient(s) || isSidecar(s) {
			continue
		}
		if hasWrittenMembers = true; s.file.IsDirectory {
			continue
		}
		delay, isComplete := getFileDelay(s)
		if !isComplete {
			return time.Time{}, false
		}
		if memberTime := s.file.changeTime.Add(delay); memberTime.After(dueTime) {
			dueTime = memberTime
		}
	}
	if removalTime := root.changeTime.Add(saverule.GetRemovalDelay(hasWrittenMembers)); removalTime.After(dueTime) {
		return removalTime, true
	}
	return dueTime, true
}

// bundleSave has the members of a bundle that had slots at one moment.
type bundleSave struct {
	name    string
	members []memberSave
}

type memberSave struct {
	slot        *slot
	path        string
	changeCount uint64
	// save is nil for a hidden name.
	*save
}

func (d *Drive) newBundleSaveLocked(root *file) *bundleSave {
	next := &bundleSave{name: root.slot.name}
	for _, s := range root.listMemberSlots() {
		member := memberSave{slot: s, path: s.getPath(), changeCount: s.changeCount}
		if s.file != nil && (!s.file.IsChanged || isTransient(s) || isSidecar(s)) {
			continue
		} else if s.file != nil {
			member.save = d.newSaveLocked(s.file)
		}
		next.members = append(next.members, member)
	}
	slices.SortFunc(next.members, func(left, right memberSave) int { return cmp.Compare(left.path, right.path) })
	return next
}

func (b *bundleSave) listFileSaves() (saves []*save) {
	for _, member := range b.members {
		if member.save != nil && !member.state.IsDirectory {
			saves = append(saves, member.save)
		}
	}
	return saves
}

// listSources returns base, unless it is zero, and the versions from which the changed members take bytes.
func (b *bundleSave) listSources(base version) (sources []version) {
	if !base.isZero() {
		sources = append(sources, base)
	}
	for _, member := range b.listFileSaves() {
		if member.state.SourceLength > 0 && member.state.Source.BundleRoot != base.Content.Root {
			sources = append(sources, member.state.Source)
		}
	}
	return sources
}

// storeBundle sets next.value. The members were all unchanged from the start of the save until they were read.
func (d *Drive) storeBundle(ctx context.Context, writer *content.Writer, next *save) error {
	manifest, err := d.readManifest(next.state.Project, next.state.Source)
	if err != nil {
		return err
	}
	files := next.bundle.listFileSaves()
	d.storeFiles(ctx, writer, files)
	d.mutex.Lock()
	for _, member := range files {
		if err = cmp.Or(err, member.err); member.file.changeCount != member.changeCount {
			err = errChanged
		}
	}
	d.mutex.Unlock()
	if err = cmp.Or(err, writer.Flush(ctx)); err != nil {
		return err
	}
	draft := bundle.NewDraft(manifest)
	for _, member := range next.bundle.members {
		delete(draft, member.path)
	}
	for _, member := range next.bundle.members {
		if member.save == nil {
			continue
		}
		if previous, isMember := manifest.FindMember(member.path); isMember && d.isEquivalent(next.bundle.name, previous, member.save) {
			member.differsFromFile = member.differsFromFile || member.value.Root != previous.Content.Root
			member.value = previous.Content
		}
		if err := draft.PutMember(bundle.Member{Path: member.path, IsDirectory: member.state.IsDirectory, Content: member.value}); err != nil {
			return err
		}
	}
	next.value, err = bundle.WriteBundle(ctx, writer, draft.BuildManifest())
	return err
}

// isEquivalent reports whether a member has changed only as it does when a program reads the bundle: by a query or a
// checkpoint of a database, or by a refresh of git's index.
func (d *Drive) isEquivalent(bundleName string, previous bundle.Member, member *save) bool {
	before, after := previous.Content, member.value
	switch {
	case previous.IsDirectory || member.state.IsDirectory || before.IsExecutable != after.IsExecutable:
		return false
	case member.state.Header == headerDatabase:
		return before.Root == after.Root && !member.hasExplicitModTime
	case !bundle.MayBeGitIndex(bundleName, previous.Path) || max(before.Root.Size, after.Root.Size) > bundle.MaxGitIndexSize:
		return false
	}
	trees := d.peer.Content().GetTrees(member.state.Project)
	readTree := func(root tree.Root) ([]byte, error) { return io.ReadAll(trees.OpenPartialTree(root)) }
	left, leftErr := readTree(before.Root)
	right, err := readTree(after.Root)
	return errors.Join(err, leftErr) == nil && !member.hasExplicitModTime && bundle.AreGitIndexesEquivalent(left, right)
}

// finishBundleLocked makes published the base of the members, and removes the slots that it has made needless.
func (d *Drive) finishBundleLocked(next *save, published version) {
	root := next.file
	root.IsChanged = root.changeCount != next.changeCount
	d.setSourceLocked(root, published)
	for _, member := range next.bundle.members {
		s := member.slot
		switch {
		case !s.isLive() || s.changeCount != member.changeCount:
		case member.save == nil || member.state.IsDirectory:
			d.removeSlotLocked(s)
		default:
			d.finishFileLocked(member.save, published.getMember(member.path, member.value))
			d.settleSlotLocked(s)
		}
	}
}

package namespace

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
)

// maxCachedDirectories bounds the memory of a resolver that visits a whole project.
const maxCachedDirectories = 4096

// resolver looks up paths in one snapshot.
type resolver struct {
	project   claim.ProjectID
	view      *fold.View
	content   *completeness.Tracker
	namespace *Namespace
	root      *item
	// ancestors caches the lookups of parent paths. A nil value is an absent path.
	ancestors map[string]*item
	// revertRecords caches listRevertRecords.
	revertRecords *[]revertRecord
	lockedItems   lockedItemIndex
}

func (n *Namespace) newResolver(project claim.ProjectID, view *fold.View) *resolver {
	root := &item{version: version{members: []fold.Child{fold.GetRoot()}}}
	return &resolver{project: project, view: view, content: n.options.Content, namespace: n, root: root, ancestors: map[string]*item{}}
}

// findAncestor is findItem with a cache.
func (r *resolver) findAncestor(path string) *item {
	found, isCached := r.ancestors[path]
	if !isCached {
		if len(r.ancestors) >= maxCachedDirectories {
			clear(r.ancestors)
		}
		found = r.findItem(path)
		r.ancestors[path] = found
	}
	return found
}

// findGroup returns the directory that contains path, or nil, and its listed children of that real name.
func (r *resolver) findGroup(path string) (parent *item, group []fold.Child) {
	parentPath, name := slashpath.Split(path)
	if parent = r.findAncestor(parentPath); parent == nil || !parent.isDirectory() {
		return nil, nil
	}
	return parent, r.view.LookUpChildren(parent.listParents(), fold.Listed, name)
}

// findItem returns nil if nothing is listed at path.
func (r *resolver) findItem(path string) *item {
	if path == "" {
		return r.root
	}
	parent, group := r.findGroup(path)
	switch {
	case parent == nil:
		return nil
	case len(group) > 0:
		return r.getRealItem(parent, group)
	}
	return r.findConflictCopy(parent, path)
}

func (r *resolver) findConflictCopy(parent *item, path string) *item {
	_, name := slashpath.Split(path)
	for _, source := range listSourceNames(name) {
		copies := r.listConflictCopies(parent, r.view.LookUpChildren(parent.listParents(), fold.Listed, source), math.MaxInt)
		for index := range copies.versions {
			if marker := fold.FormatConflictName("", copies.markers[index].ref); !strings.Contains(name, marker) {
				continue
			}
			if candidate := r.getConflictItem(copies, index); candidate.path == path {
				return candidate
			}
		}
	}
	return nil
}

func (r *resolver) requireItem(path string) (*item, error) {
	if found := r.findItem(path); found != nil {
		return found, nil
	}
	return nil, newNotFoundError(path)
}

func newNotFoundError(path string) error {
	return errcode.NotFound.Errorf("path %.200q does not exist", path)
}

// findFirstAbsent returns the shortest absent ancestor of path, or path if its parent is listed.
func (r *resolver) findFirstAbsent(path string) string {
	for r.findAncestor(slashpath.GetParent(path)) == nil {
		path = slashpath.GetParent(path)
	}
	return path
}

// checkCreatable returns an error if an entry at path, or one of its missing parents, cannot be created.
func (r *resolver) checkCreatable(path string) error {
	ancestor := r.findAncestor(slashpath.GetParent(r.findFirstAbsent(path)))
	if !ancestor.isDirectory() {
		return errcode.Conflict.Errorf("cannot create %.200q: %.200q is not a directory", path, ancestor.path)
	}
	return checkNewNames(path[len(ancestor.path):])
}

// findAllChildren returns the listed and the deleted permanodes whose real path is path.
func (r *resolver) findAllChildren(path string) []fold.Child {
	if path == "" {
		return slices.Clone(r.root.members)
	}
	parentPath, name := slashpath.Split(path)
	directories, _ := partitionChildren(r.findAllChildren(parentPath))
	return r.view.LookUpChildren(listPermanodes(directories), fold.Listed|fold.Deleted, name)
}

// buildEntry returns the entry of an item. It also reports the first index error of the view.
func (r *resolver) buildEntry(source *item) (entry Entry, err error) {
	if entry = r.describeItem(source); !source.isDirectory() {
		entry.IsComplete, err = r.content.IsComplete(r.project, entry.Content.Root)
	}
	return entry, cmp.Or(r.view.Err(), err)
}

// describeItem is buildEntry for an item that is assumed to be complete.
func (r *resolver) describeItem(source *item) Entry {
	entry := Entry{
		Path: source.path, RealName: source.realName, Type: apitype.TypeDirectory, Permanode: source.members[0].Permanode,
		IsConflict: source.isConflict, IsComplete: true, IsDeleted: source.members[0].IsDeleted(), IsProvisional: source.isProvisional,
	}
	_, entry.Name = slashpath.Split(source.path)
	r.mergeMetadata(&entry, source.members)
	if !source.isDirectory() {
		entry.setVersion(&source.head)
		entry.VersionOwner = r.findHeadOwner(&source.version).Permanode
		entry.Lock = r.findItemLock(source)
	}
	return entry
}

func (e *Entry) setVersion(head *fold.Head) {
	e.Type, e.Content, e.Claim, e.Author, e.Timestamp = apitype.TypeFile, head.Content(), head.Claim, head.Author, head.Timestamp
	if e.IsMerged = head.IsMergeResult(); e.Content.IsSymlink {
		e.Type = apitype.TypeSymlink
	}
}

package namespace

import (
	"context"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A bundle is a file to this package, except that it outranks a plain directory of its name. That
// directory holds late changes to the members from which the bundle was converted.

func hasBundle(files []fold.Child) bool {
	return slices.ContainsFunc(files, func(file fold.Child) bool { return file.Primary.Content().IsBundle() })
}

// getNameRef returns the ref that the name of a conflict copy shows.
func (v *version) getNameRef() blob.Ref {
	if v.head.Value == nil {
		return v.members[0].Permanode
	}
	return v.head.Content().Root.Ref
}

// IsInBundle reports whether a listed bundle contains or is path. It does not wait until the project is ready.
func (n *Namespace) IsInBundle(project claim.ProjectID, path string) (isInBundle bool, err error) {
	if path, err = NormalizePath(path); err != nil {
		return false, err
	}
	err = n.readSnapshot(project, func(r *resolver) error {
		found := r.findAncestor(path)
		if found == nil {
			found = r.findAncestor(slashpath.GetParent(r.findFirstAbsent(path)))
		}
		isInBundle = !found.isDirectory() && found.head.Content().IsBundle()
		return nil
	})
	return isInBundle, err
}

// AddConversion adds a new bundle with the path of directory and the metadata of it and its descendants. It removes those files
// below directory that still have the claims in versions, whose keys are relative paths. The caller has
// written and flushed the tree of value.
func (b *Batch) AddConversion(ctx context.Context, directory Entry, versions map[string]blob.Ref, value claim.Content) error {
	return b.addStep(ctx, false, Destination{Path: directory.Path}, func(p *plan, paths []string) (outcome, error) {
		parent, group := p.findGroup(paths[0])
		if parent == nil {
			return outcome{}, newNotFoundError(paths[0])
		}
		directories, files := partitionChildren(group)
		if outranked := p.findItem(paths[0]); len(group) == 0 && outranked != nil && outranked.isDirectory() {
			directories = outranked.members
		}
		primaryTimestamp := int64(noPrimary)
		if len(files) > 0 {
			primaryTimestamp = p.findPrimaryVersion(files).head.Rank.Timestamp
		}
		template := directory
		if len(directories) > 0 {
			template = p.describeItem(&item{version: version{members: directories}})
		}
		entry := p.createFile(paths[0], value.Encode(), template, primaryTimestamp)
		if len(directories) > 0 {
			top := parent.newChild(directory.Name, version{members: directories})
			p.adoptMemberMetadata(entry, top)
			p.removeConverted(top, func(file *item) bool { return versions[strings.TrimPrefix(file.path, top.path+"/")] == file.head.Claim })
		}
		return outcome{entry: entry}, nil
	})
}

// removeConverted removes directory and the files below it that isConverted accepts.
func (p *plan) removeConverted(directory *item, isConverted func(file *item) bool) {
	for group := range p.view.ScanChildren(directory.listParents(), fold.Listed, "") {
		var converted []*version
		for _, child := range p.scanGroup(directory, group, 0) {
			if child.isDirectory() {
				p.removeConverted(child, isConverted)
			} else if isConverted(child) {
				converted = append(converted, &child.version)
			}
		}
		p.removeVersions(converted...)
	}
	for _, member := range directory.members {
		p.removeDirectory(member.Permanode)
	}
}

// omitConversions removes from deletions those by which the bundle listed replaced plain directories.
func (r *resolver) omitConversions(deletions []*deletion, listed *item) []*deletion {
	for _, member := range listed.members {
		converted := listPermanodes(listConvertedDirectories(r.view, member.Permanode))
		deletions = slices.DeleteFunc(deletions, func(next *deletion) bool { return slices.Contains(converted, next.owner.Permanode) })
	}
	return deletions
}

// wasPlainDirectory reports whether one of directories had, at writeTime, the name that a bundle among files has now.
func (r *resolver) wasPlainDirectory(directories, files []fold.Child, writeTime int64) bool {
	return hasBundle(files) && len(r.listRevisionsAt(directories, writeTime)) > 0 && len(r.listRevisionsAt(files, writeTime)) == 0
}

// restorePlainDirectory deletes the bundle at path, which would outrank the restored directories.
func (r *restoration) restorePlainDirectory(path string, directories, files []fold.Child, writeTime int64) error {
	listed := slices.DeleteFunc(slices.Clone(files), func(file fold.Child) bool { return file.IsDeleted() })
	if versions, _ := r.mergeVersions(listed, initialHeadLimit); len(versions) > 1 {
		return errcode.Conflict.Errorf("nothing was changed: the bundle %.200q was a plain directory at that time, and has a conflict copy; resolve it with `pmesh conflicts` first", path)
	}
	purgedCount, missingCount := r.summary.PurgedCount, len(r.undeleted.missing)
	if err := r.restoreDirectories(path, directories, writeTime); err != nil {
		return err
	}
	if r.summary.PurgedCount > purgedCount {
		return errcode.NotFound.Errorf("nothing was changed: files that %.200q had before it became a bundle were purged or pruned; restore a version of the bundle", path)
	}
	// The files replace a listed version, so they are fetched first.
	r.check.missing = append(r.check.missing, r.undeleted.missing[missingCount:]...)
	r.addStep(0, func() { r.removeSubtrees(listed) })
	return nil
}

// findListedPath is fold.View.GetPath, except that an ancestor which a bundle outranks has its conflict name.
func (r *resolver) findListedPath(permanode blob.Ref) (path string, isListed bool) {
	if path, isListed = r.view.GetPath(permanode); isListed {
		parentPath, name := slashpath.Split(path)
		path = slashpath.Join(r.findDirectoryPath(parentPath), name)
	}
	return path, isListed
}

// findDirectoryPath returns the path at which the directory with realPath is listed.
func (r *resolver) findDirectoryPath(realPath string) string {
	if found := r.findAncestor(realPath); found != nil && found.isDirectory() {
		return realPath
	}
	parentPath, name := slashpath.Split(realPath)
	path := slashpath.Join(r.findDirectoryPath(parentPath), name)
	parent, group := r.findGroup(path)
	for _, next := range r.scanGroup(parent, group, 0) {
		if next.isDirectory() {
			return next.path
		}
	}
	return path
}

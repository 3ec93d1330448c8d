package namespace

import (
	"context"
	"slices"
	"strings"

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

// AddConversion adds a new bundle with the path, tags and attributes of directory, and removes those files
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
		entry := p.createFile(paths[0], value.Encode(), directory, primaryTimestamp)
		if len(directories) > 0 {
			top := parent.newChild(directory.Name, version{members: directories})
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

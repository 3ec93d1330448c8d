package upload

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// addPlaceholder records an original whose files are not declared yet. It deletes the earlier placeholders with its source
// and destination whose files are all in listing. It writes no claim, so it binds the destination to the nearest listed entry.
func (r *Registry) addPlaceholder(d *draft, listing []apitype.OriginalFile) error {
	for _, file := range listing {
		if file.ModTime.After(d.LatestModTime) {
			d.LatestModTime = file.ModTime
		}
	}
	d.Digest, d.Subpath = computeListingDigest(listing, d.LatestModTime), d.destination
	var earlier []*record
	err := r.options.Namespace.ReadLocator(d.getProject(), func(locator namespace.Locator) {
		d.declaration = d.bindDestination(locator)
		earlier = r.listRecords(func(other *record) bool {
			return other.IsPlaceholder && other.Project == d.Project && other.Source == d.Source && other.locateDestination(locator) == d.destination
		})
	})
	if err == nil {
		_, err = r.addRecord(d.declaration)
	}
	for _, other := range earlier {
		if err == nil && (other.Digest.IsZero() || other.Digest == computeListingDigest(listing, other.LatestModTime)) {
			err = r.forgetRecords(other.ID)
		}
	}
	return err
}

// computeListingDigest hashes the files of listing whose mtime is at most latestModTime, so an original that has only gained
// later files keeps its digest. The digest of an empty listing is zero.
func computeListingDigest(listing []apitype.OriginalFile, latestModTime time.Time) blob.Ref {
	var lines []string
	for _, file := range listing {
		if !file.ModTime.After(latestModTime) {
			lines = append(lines, fmt.Sprintf("%q %d %s\n", file.Path, file.Size, file.ModTime.UTC().Format(time.RFC3339Nano)))
		}
	}
	if len(lines) == 0 {
		return blob.Ref{}
	}
	slices.Sort(lines)
	return blob.ComputeRef([]byte(strings.Join(lines, "")))
}

// bindDestination returns a copy of a placeholder that is bound to the last listed component of its Subpath.
func (d *declaration) bindDestination(locator namespace.Locator) declaration {
	bound := *d
	base, isKnown := locator.GetPath(d.Directories[""])
	for prefix := d.Subpath; isKnown && prefix != ""; prefix = slashpath.GetParent(prefix) {
		if entry, isListed := locator.FindEntry(slashpath.Join(base, prefix)); isListed {
			bound.Directories, bound.Subpath = map[string]blob.Ref{"": entry.Permanode}, strings.TrimPrefix(d.Subpath[len(prefix):], "/")
			break
		}
	}
	return bound
}

// bindPlaceholders makes the placeholders of project follow the directories that were created since their declaration.
func (r *Registry) bindPlaceholders(project claim.ProjectID) error {
	for _, next := range r.listRecords(func(other *record) bool { return other.getProject() == project && other.Subpath != "" }) {
		var bound declaration
		err := r.options.Namespace.ReadLocator(project, func(locator namespace.Locator) { bound = next.bindDestination(locator) })
		if err == nil && bound.Subpath != next.Subpath {
			err = r.replaceRecord(next, bound)
		}
		if err != nil {
			return fmt.Errorf("update the placeholder %s: %w", next.ID, err)
		}
	}
	return nil
}

// findPlaceholders returns the placeholders whose destination is or contains one of versions, which are in project.
func (r *Registry) findPlaceholders(project claim.ProjectID, versions []copies.SavedVersion) ([]*record, error) {
	placeholders := r.listRecords(func(other *record) bool { return other.IsPlaceholder })
	transfers, err := r.findTransfers(placeholders)
	if err != nil {
		return nil, err
	}
	err = r.options.Namespace.ReadLocator(project, func(locator namespace.Locator) {
		view := projectView{Locator: locator, project: project, transfers: transfers}
		placeholders = slices.DeleteFunc(placeholders, func(next *record) bool {
			return !slices.ContainsFunc(view.listPaths(next, next.Directories[""]), func(base string) bool {
				destination := r.formatRemotePath(project, slashpath.Join(base, next.Subpath))
				return slices.ContainsFunc(versions, func(version copies.SavedVersion) bool { return slashpath.Contains(destination, version.Path) })
			})
		})
	})
	return placeholders, err
}

// locateDestination returns the current path of the destination within the project.
func (d *declaration) locateDestination(locator namespace.Locator) string {
	path, _ := locator.GetPath(d.Directories[""])
	return slashpath.Join(path, d.Subpath)
}

// forgetSuperseded deletes, if upload is fully saved, the records of the earlier uploads into the same directory whose
// original has no file that upload lacks, and their placeholders.
func (r *Registry) forgetSuperseded(upload *record) error {
	if len(upload.Files) == 0 || !upload.isSaved() {
		return nil
	}
	saved, digest := upload.listSaved(), upload.computeContentDigest()
	superseded := r.listRecords(func(other *record) bool {
		return !other.IsPlaceholder && other.DeclaredAt.Before(upload.DeclaredAt) && other.Project == upload.Project && other.Directories[""] == upload.Directories[""] &&
			(!other.IsTombstone || other.Digest == digest) &&
			!slices.ContainsFunc(other.listOriginalRefs(), func(file originalRef) bool {
				index, isDeclared := upload.findFile(file.path)
				return !isDeclared || saved[index].Ref != file.ref
			})
	})
	for _, other := range superseded {
		ids := []string{other.PlaceholderID, other.ID}
		if other.PlaceholderID == upload.PlaceholderID {
			ids = ids[1:]
		}
		if err := r.forgetRecords(ids...); err != nil {
			return err
		}
	}
	return nil
}

// originalRef is a file of an original. ref is zero if it is unsaved.
type originalRef struct {
	path string
	ref  blob.Ref
}

func (r *record) listOriginalRefs() (files []originalRef) {
	for index, saved := range r.listSaved() {
		if file := r.Files[index]; !file.IsGenerated {
			files = append(files, originalRef{path: file.Path, ref: saved.Ref})
		}
	}
	return files
}

// forgetRecords skips a record that another request has deleted.
func (r *Registry) forgetRecords(ids ...string) error {
	for _, id := range ids {
		if err := r.Forget(id); err != nil && !errors.Is(err, errcode.NotFound) {
			return err
		}
	}
	return nil
}

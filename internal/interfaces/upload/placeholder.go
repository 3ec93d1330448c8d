package upload

import (
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// addPlaceholder records an original whose files are not declared yet, and deletes the earlier placeholders with
// its source and destination. It writes no claim, so it binds the destination to the nearest listed entry.
func (r *Registry) addPlaceholder(d *draft) error {
	var repeated []*record
	err := r.options.Namespace.ReadLocator(d.getProject(), func(locator namespace.Locator) {
		for ancestor := d.destination; ancestor != ""; ancestor = slashpath.GetParent(ancestor) {
			if entry, isListed := locator.FindEntry(ancestor); isListed {
				d.Directories[""] = entry.Permanode
				break
			}
			_, name := slashpath.Split(ancestor)
			d.Subpath = slashpath.Join(name, d.Subpath)
		}
		repeated = r.listRecords(func(other *record) bool {
			return other.IsPlaceholder && other.Project == d.Project && other.Source == d.Source && other.locateDestination(locator) == d.destination
		})
	})
	if err == nil {
		_, err = r.addRecord(d.declaration)
	}
	if err != nil {
		return err
	}
	return r.forgetRecords(repeated)
}

// locateDestination returns the current path of the destination within the project.
func (d *declaration) locateDestination(locator namespace.Locator) string {
	path, _ := locator.GetPath(d.Directories[""])
	return slashpath.Join(path, d.Subpath)
}

// forgetSuperseded deletes, if upload is fully saved, the records of the earlier uploads into the same directory whose
// original has no file that upload lacks.
func (r *Registry) forgetSuperseded(upload *record) error {
	if len(upload.Files) == 0 || !upload.isSaved() {
		return nil
	}
	saved := upload.listSaved()
	return r.forgetRecords(r.listRecords(func(other *record) bool {
		return !other.IsPlaceholder && other.DeclaredAt.Before(upload.DeclaredAt) && other.Project == upload.Project && other.Directories[""] == upload.Directories[""] &&
			!slices.ContainsFunc(other.listOriginalRefs(), func(file originalRef) bool {
				index, isDeclared := upload.findFile(file.path)
				return !isDeclared || saved[index].Ref != file.ref
			})
	}))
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
func (r *Registry) forgetRecords(records []*record) error {
	for _, next := range records {
		if err := r.Forget(next.ID); err != nil && !errors.Is(err, errcode.NotFound) {
			return err
		}
	}
	return nil
}

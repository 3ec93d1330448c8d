package bundleview

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// This file keeps commands on one file from separating a database and the log or journal that is listed beside it.
// Only a bundle, whose manifest names both, links the two. Elsewhere namespace.ApplySidecars has deleted each linked one.

// StoredImage is the image of a stored database and its stored sidecar files.
type StoredImage struct {
	*sqlitefile.Image
	// Sidecars is not empty.
	Sidecars []namespace.Entry
	files    sqlitefile.StoredDirectory
}

// Close closes the stored files.
func (i *StoredImage) Close() error { return i.files.Close() }

func (v *View) mayBeDatabase(project claim.ProjectID, entry namespace.Entry) bool {
	return sqlitefile.IsDatabaseSize(entry.Content.Root.Size) && mayStartWith(v.content.GetTrees(project), entry.Content, sqlitefile.MayBeDatabase)
}

func (v *View) mayHavePages(project claim.ProjectID, sidecar namespace.Entry) bool {
	return sidecar.Content.Root.Size > 0 && mayStartWith(v.content.GetTrees(project), sidecar.Content, sqlitefile.HasSidecarHeader)
}

// ListSidecars returns the log and the journal that are beside the version database, whose content may not have arrived.
func (v *View) ListSidecars(ctx context.Context, project claim.ProjectID, database namespace.Entry) (sidecars []namespace.Entry, err error) {
	if !sqlitefile.IsDatabaseSize(database.Content.Root.Size) {
		return nil, nil
	}
	if database.BundlePath == "" {
		sidecars, err = v.namespace.ListSidecars(project, database)
		return slices.DeleteFunc(sidecars, func(sidecar namespace.Entry) bool {
			return !v.mayHavePages(project, sidecar) || !v.mayBeDatabase(project, database)
		}), err
	}
	at, err := v.findBundle(ctx, project, database.Path, database.GetVersionID())
	if at == nil || err != nil {
		return nil, err
	}
	manifest, err := v.fetchManifest(ctx, project, at.bundle, 0)
	for _, suffix := range []string{sqlitefile.SuffixWAL, sqlitefile.SuffixJournal} {
		if member, isMember := manifest.FindMember(at.memberPath + suffix); isMember {
			if sidecar := describeMember(at.bundle, member); v.mayHavePages(project, sidecar) && v.mayBeDatabase(project, database) {
				sidecars = append(sidecars, sidecar)
			}
		}
	}
	return sidecars, err
}

// OpenImage returns nil unless database is a SQLite database that lacks commits of its stored log, or has a part of a
// transaction that its stored journal undoes. It fetches these files as options allow. The caller closes the image.
func (v *View) OpenImage(ctx context.Context, project claim.ProjectID, database namespace.Entry, options namespace.OpenOptions) (image *StoredImage, err error) {
	sidecars, err := v.ListSidecars(ctx, project, database)
	if len(sidecars) == 0 || err != nil {
		return nil, err
	}
	files := sqlitefile.StoredDirectory{}
	defer func() {
		if image == nil {
			err = errors.Join(err, files.Close())
		}
	}()
	options.AllowPrevious, options.AllowPartial = false, false
	for _, entry := range append([]namespace.Entry{database}, sidecars...) {
		file, err := v.namespace.OpenEntry(ctx, project, entry, options)
		if err != nil {
			return nil, err
		}
		files[entry.RealName] = sqlitefile.StoredFile{StoredReader: file, ModTime: entry.Content.ModTime}
	}
	if !sqlitefile.IsDatabase(files, database.RealName) {
		return nil, nil
	}
	opened, err := sqlitefile.OpenImage(files, database.RealName)
	if err != nil || !opened.HasOverlays() {
		return nil, err
	}
	return &StoredImage{Image: opened, Sidecars: sidecars, files: files}, nil
}

// findListedEntry returns the zero entry if path is absent or unreadable, which the command that follows reports.
func (v *View) findListedEntry(ctx context.Context, project claim.ProjectID, path string) namespace.Entry {
	entry, err := v.namespace.GetEntry(ctx, project, path)
	if at, _ := v.findMemberAfter(ctx, project, path, err); at != nil {
		manifest, _ := v.fetchManifest(ctx, project, at.bundle, 0)
		if member, isMember := manifest.FindMember(at.memberPath); isMember {
			return describeMember(at.bundle, member)
		}
	}
	return entry
}

// listRequiredSidecars returns the stored sidecar files without which database is not whole.
func (v *View) listRequiredSidecars(ctx context.Context, project claim.ProjectID, database namespace.Entry) ([]namespace.Entry, error) {
	image, err := v.OpenImage(ctx, project, database, namespace.OpenOptions{Wait: fetchTimeout})
	if image == nil {
		return nil, err
	}
	return image.Sidecars, image.Close()
}

const imageAdvice = `"pmesh get" and then "pmesh put" of the database store both as one file`

// CheckSidecarRemoval returns errcode.Conflict if the file at path is a member of a bundle, and the database beside it needs it.
func (v *View) CheckSidecarRemoval(ctx context.Context, project claim.ProjectID, path string) error {
	path, _ = namespace.NormalizePath(path) // The command reports an invalid path.
	databasePath, hasSuffix := sqlitefile.CutSuffix(path)
	if !hasSuffix || strings.HasSuffix(databasePath, "/") {
		return nil
	}
	database := v.findListedEntry(ctx, project, databasePath)
	if database.BundlePath == "" {
		return nil
	}
	sidecars, err := v.listRequiredSidecars(ctx, project, database)
	if slices.ContainsFunc(sidecars, func(sidecar namespace.Entry) bool { return sidecar.Path == path }) {
		return errcode.Conflict.Errorf("file %.200q is part of the database %.200q; move their directory, or delete the database first; %s", path, databasePath, imageAdvice)
	}
	return err
}

// CheckDatabaseMove returns errcode.Conflict if a move would separate a database and its sidecar file, or give a member of a bundle that of another.
func (v *View) CheckDatabaseMove(ctx context.Context, sourceProject claim.ProjectID, source string, destinationProject claim.ProjectID, destination string) error {
	moved := v.findListedEntry(ctx, sourceProject, source)
	switch sidecars, err := v.listRequiredSidecars(ctx, sourceProject, moved); {
	case err != nil:
		return err
	case len(sidecars) > 0 && moved.BundlePath == "":
		return NewUnlinkedError(moved, sidecars[0])
	case len(sidecars) > 0:
		return errcode.Conflict.Errorf("database %.200q is not whole without %.200q; move their directory; %s", moved.Path, sidecars[0].Path, imageAdvice)
	}
	if err := v.CheckSidecarRemoval(ctx, sourceProject, source); err != nil || moved.BundlePath == "" || !v.mayBeDatabase(sourceProject, moved) {
		return err
	}
	// A move onto a member deletes the sidecar files of that.
	if replaced := v.findListedEntry(ctx, destinationProject, destination); replaced.Path != "" && replaced.Content.Root != moved.Content.Root {
		return nil
	}
	for _, suffix := range []string{sqlitefile.SuffixWAL, sqlitefile.SuffixJournal} {
		if sidecar := v.findListedEntry(ctx, destinationProject, destination+suffix); v.mayHavePages(destinationProject, sidecar) {
			return errcode.Conflict.Errorf("file %.200q may belong to another database, and SQLite would apply it to the moved one; delete it first", sidecar.Path)
		}
	}
	return nil
}

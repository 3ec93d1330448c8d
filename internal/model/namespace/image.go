package namespace

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

// DatabaseFiles are stored files that were copied from one directory together.
type DatabaseFiles struct {
	Database claim.FileContent
	// Sidecars has the files whose names extend that of Database, by suffix.
	Sidecars map[string]claim.FileContent
	// IsInferred marks files that several devices may pair independently. Their image is saved as a merge record with one input,
	// so equal images are one version, and a late one neither conflicts with an edit of the database nor undoes its delete.
	IsInferred bool
}

// AppliedSidecars is the result of ApplySidecars.
type AppliedSidecars struct {
	Image Entry
	// Suffixes selects the sidecar files that Image replaces. It is empty if nothing was changed.
	Suffixes []string
}

// ApplySidecars replaces a SQLite database by its image and deletes its sidecar files, in one claim. The history keeps
// the stored bytes of all. It changes nothing unless files has a listed database with a log or a journal.
func (n *Namespace) ApplySidecars(ctx context.Context, project claim.ProjectID, files DatabaseFiles) (AppliedSidecars, error) {
	var database claim.Content
	var paths []string
	directory := sqlitefile.StoredDirectory{}
	defer directory.Close()
	err := n.readSnapshot(project, func(r *resolver) error {
		openFile := func(name string, file claim.FileContent) claim.Content {
			value, isFound := r.findContent(file)
			if path, _ := r.view.GetPath(file.Permanode); isFound && !value.IsSymlink && !value.IsBundle() {
				directory[name], paths = sqlitefile.StoredFile{StoredReader: n.options.Content.GetTrees(project).OpenPartialTree(value.Root), ModTime: value.ModTime}, append(paths, path)
			}
			return value
		}
		database = openFile("", files.Database)
		for suffix, sidecar := range files.Sidecars {
			openFile(suffix, sidecar)
		}
		return nil
	})
	if err != nil {
		return AppliedSidecars{}, err
	}
	suffixes, err := directory.SelectSidecars("")
	if len(suffixes) == 0 || err != nil {
		return AppliedSidecars{}, err
	}
	writer := n.options.Content.NewWriter(project)
	defer writer.Close()
	image, err := writeImage(ctx, writer, directory)
	if err != nil {
		return AppliedSidecars{}, err
	}
	image.IsExecutable = database.IsExecutable
	options := commandOptions{timestamp: n.options.Now().UnixNano()}
	if options.isCatchingUp, err = n.admitCatchUpWrite(ctx, project); err != nil {
		return AppliedSidecars{}, err
	}
	var saved *Entry
	_, err = n.runLocked(ctx, project, paths, options, func(p *plan) error {
		saved = p.replaceByImage(files, suffixes, image)
		return nil
	})
	if saved == nil || err != nil {
		return AppliedSidecars{}, err
	}
	return AppliedSidecars{Image: *saved, Suffixes: suffixes}, nil
}

// findContent returns the value of a listed or past version.
func (r *resolver) findContent(file claim.FileContent) (claim.Content, bool) {
	if listed := r.findListedContent(file); listed != nil {
		return listed.head.Content(), true
	}
	for head := range r.view.ScanHistory(file.Permanode, claim.KeyContent) {
		if value := head.Content(); value.Root.Ref == file.Ref && !r.view.IsPurged(file.Permanode, claim.KeyContent, &head) {
			return value, true
		}
	}
	return claim.Content{}, false
}

// findListedContent returns the listed version, which may be a conflict copy, or nil.
func (r *resolver) findListedContent(file claim.FileContent) *item {
	path, isListed := r.view.GetPath(file.Permanode)
	parentPath, name := slashpath.Split(path)
	directory := r.findAncestor(parentPath)
	if !isListed || directory == nil || !directory.isDirectory() {
		return nil
	}
	for _, child := range r.scanGroup(directory, r.view.LookUpChildren(directory.listParents(), fold.Listed, name), 0) {
		if _, isMember := child.findMember(file.Permanode); isMember && !child.isDirectory() && child.head.Content().Root.Ref == file.Ref {
			return child
		}
	}
	return nil
}

func writeImage(ctx context.Context, writer *content.Writer, directory sqlitefile.StoredDirectory) (claim.Content, error) {
	image, err := sqlitefile.OpenImage(directory, "")
	if err != nil {
		return claim.Content{}, err
	}
	defer image.Close()
	root, err := writer.WriteFile(ctx, image)
	return claim.Content{Root: root, ModTime: image.ModTime()}, cmp.Or(err, writer.Flush(ctx))
}

// replaceByImage returns nil if the database has changed.
func (p *plan) replaceByImage(files DatabaseFiles, suffixes []string, image claim.Content) *Entry {
	database := p.findListedContent(files.Database)
	if database == nil {
		return nil
	}
	value := image.Encode()
	if files.IsInferred {
		value = claim.MarkMerged(value)
	}
	value = claim.AppendImageSource(value, files.Database)
	var sidecars []*version
	for _, suffix := range suffixes {
		value = claim.AppendImageSource(value, files.Sidecars[suffix])
		if sidecar := p.findListedContent(files.Sidecars[suffix]); sidecar != nil {
			sidecars = append(sidecars, &sidecar.version)
		}
	}
	isReplaced := !files.IsInferred
	for _, member := range database.members {
		inputs, _ := partitionHeads(p.view.ListHeads(member.Permanode, claim.KeyContent), &database.version)
		switch {
		case !files.IsInferred:
			p.overwriteMember(member.Permanode, database, value)
		case len(inputs) > 0 && p.view.WouldApplyMerge(member.Permanode, inputs):
			p.addMergeRecord(member.Permanode, inputs, value)
			isReplaced = true
		}
	}
	if !isReplaced {
		return nil
	}
	saved := p.trackVersion(p.describeItem(database), value)
	p.removeVersions(sidecars...)
	return saved
}

// isImageSource reports whether image was made from version, which lacks its log and is therefore no previous state of the file.
func isImageSource(version claim.Content, image *fold.Head) bool {
	return slices.ContainsFunc(claim.ListImageSources(image.Value), func(source claim.FileContent) bool { return source.Ref == version.Root.Ref })
}

// ListAppliedSidecars returns the versions of other files that were applied to the selected versions of f as a log or a journal.
func (f FileHistory) ListAppliedSidecars() (sidecars []FileHistory) {
	applied := map[blob.Ref][]blob.Ref{}
	for _, key := range []claim.Key{claim.KeyContent, claim.KeyMerge} {
		for head := range f.View.ScanHistory(f.Permanode, key) {
			for _, sidecar := range claim.ListImageSources(head.Value) {
				if f.IncludesVersion(&head) && sidecar.Permanode != f.Permanode {
					applied[sidecar.Permanode] = append(applied[sidecar.Permanode], sidecar.Ref)
				}
			}
		}
	}
	for _, permanode := range slices.SortedFunc(maps.Keys(applied), blob.Ref.Compare) {
		sidecar := FileHistory{View: f.View, Permanode: permanode, Side: fold.ClaimSet{}}
		for _, key := range []claim.Key{claim.KeyContent, claim.KeyMovedContent} {
			for head := range f.View.ScanHistory(permanode, key) {
				if slices.Contains(applied[permanode], head.Content().Root.Ref) {
					sidecar.Side[head.Claim] = struct{}{}
				}
			}
		}
		if sidecar.Path, _ = f.View.GetPath(permanode); len(sidecar.Side) > 0 {
			sidecars = append(sidecars, sidecar)
		}
	}
	return sidecars
}

// ListSidecars returns the listed files with the name of a log or a journal of database, unless that is a past version.
// It does not wait until the project is ready.
func (n *Namespace) ListSidecars(project claim.ProjectID, database Entry) (sidecars []Entry, err error) {
	err = n.readSnapshot(project, func(r *resolver) error {
		for _, suffix := range []string{sqlitefile.SuffixWAL, sqlitefile.SuffixJournal} {
			sidecar := r.findItem(slashpath.Join(slashpath.GetParent(database.Path), database.RealName+suffix))
			if sidecar != nil && !sidecar.isDirectory() && r.view.IsListedVersion(database.VersionOwner, database.Claim, database.Content.Root) {
				sidecars = append(sidecars, r.describeItem(sidecar))
			}
		}
		return nil
	})
	return sidecars, err
}

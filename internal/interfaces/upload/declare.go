package upload

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const maxSourceSize = 1024

// draft is a declaration that is being checked.
type draft struct {
	declaration
	destination string
	// stored has, by path, the files that the client has found in the project.
	stored map[string]storedFile
}

// storedFile is the Ref and the Claim of an apitype.DeclaredFile. entry is what is listed at its path.
type storedFile struct {
	ref, claim blob.Ref
	entry      namespace.Entry
}

// Declare records an upload into the directory at destination, which replaces request.Path.
func (r *Registry) Declare(ctx context.Context, project claim.ProjectID, destination string, request apitype.UploadDeclaration) (result apitype.DeclarationResult, err error) {
	d, err := parseDeclaration(destination, request)
	if err != nil {
		return result, err
	}
	d.ID, d.Project, d.DeclaredAt = rand.Text(), blob.Ref(project), r.options.Now().UTC()
	if d.IsPlaceholder {
		if err := r.addPlaceholder(d, request.Listing); err != nil {
			return result, fmt.Errorf("record the placeholder: %w", err)
		}
		return apitype.DeclarationResult{ID: d.ID, Collisions: []apitype.UploadCollision{}}, r.bindPlaceholders(project)
	}
	// Another run may have replaced the placeholder.
	if placeholder, err := r.findRecord(request.PlaceholderID); err == nil && placeholder.IsPlaceholder {
		d.PlaceholderID = placeholder.ID
	}
	unfinished := r.listRecords(func(other *record) bool {
		return other.getProject() == project && !other.IsPlaceholder && !other.isSaved()
	})
	err = r.options.Namespace.ReadLocator(project, func(locator namespace.Locator) {
		result = d.findCollisions(locator, unfinished, request.Replace)
	})
	if err != nil || request.DryRun {
		return result, err
	}
	if err := d.checkStoredFiles(); err != nil {
		return result, err
	}
	if err := r.createDirectories(ctx, d, request.Directories); err != nil {
		return result, err
	}
	added, err := r.addRecord(d.declaration)
	if err != nil {
		return result, fmt.Errorf("record the upload: %w", err)
	}
	result.ID = added.ID
	r.expireRecords(added)
	if err := r.bindPlaceholders(project); err != nil {
		return result, err
	}
	if err := r.adoptFiles(ctx, added, d.stored); err != nil {
		return result, err
	}
	return result, r.forgetSuperseded(added)
}

func parseDeclaration(destination string, request apitype.UploadDeclaration) (d *draft, err error) {
	switch {
	case max(len(request.Files), len(request.Directories)) > MaxFileCount:
		return nil, errcode.TooLarge.Errorf("the upload has %d files and %d directories; the limit is %d of each", len(request.Files), len(request.Directories), MaxFileCount)
	case request.Placeholder && (len(request.Files)+len(request.Directories) > 0 || request.DryRun || request.Replace || request.PlaceholderID != ""):
		return nil, errcode.Invalid.Errorf("field placeholder excludes the fields files, directories, dry_run, replace and placeholder_id")
	case !request.Placeholder && len(request.Listing) > 0:
		return nil, errcode.Invalid.Errorf("field listing needs the field placeholder")
	case request.CopyCount < 0:
		return nil, errcode.Invalid.Errorf("field copy_count is %d, which is negative", request.CopyCount)
	case request.Source == "" || len(request.Source) > maxSourceSize:
		return nil, errcode.Invalid.Errorf("field source has %d bytes, not 1 to %d", len(request.Source), maxSourceSize)
	}
	d = &draft{stored: map[string]storedFile{}}
	d.IsPlaceholder = request.Placeholder
	d.Source, d.CopyCount, d.Directories = request.Source, cmp.Or(request.CopyCount, apitype.DefaultUploadCopyCount), map[string]blob.Ref{"": {}}
	if d.destination, err = namespace.NormalizePath(destination); err != nil {
		return nil, err
	}
	for _, file := range request.Files {
		if err := d.addFile(file); err != nil {
			return nil, fmt.Errorf("declared file %.200q: %w", file.Path, err)
		}
	}
	slices.SortFunc(d.Files, func(a, b declaredFile) int { return strings.Compare(a.Path, b.Path) })
	for index := 1; index < len(d.Files); index++ {
		if path := d.Files[index].Path; path == d.Files[index-1].Path {
			return nil, errcode.Invalid.Errorf("path %.200q is declared twice; names are compared in Unicode form NFC", path)
		}
	}
	return d, nil
}

func parseOptionalRef(text string) (blob.Ref, error) {
	if text == "" {
		return blob.Ref{}, nil
	}
	return blob.ParseRef(text)
}

func (d *draft) addFile(file apitype.DeclaredFile) error {
	path, pathErr := namespace.NormalizePath(file.Path)
	replaces, replacesErr := parseOptionalRef(file.Replaces)
	ref, refErr := parseOptionalRef(file.Ref)
	claimRef, claimErr := parseOptionalRef(file.Claim)
	switch err := cmp.Or(pathErr, replacesErr, refErr, claimErr); {
	case err != nil:
		return err
	case path == "":
		return errcode.Invalid.Errorf("the path is empty")
	case file.Size < 0 || file.Size > tree.MaxFileSize:
		return errcode.Invalid.Errorf("size %d is not from 0 to %d (16 TiB)", file.Size, tree.MaxFileSize)
	case !ref.IsZero():
		d.stored[path] = storedFile{ref: ref, claim: claimRef}
	}
	d.Files = append(d.Files, declaredFile{Path: path, Size: file.Size, ModTime: file.ModTime, Replaces: replaces, IsGenerated: file.Generated})
	d.Directories[slashpath.GetParent(path)] = blob.Ref{}
	return nil
}

func (d *declaration) findFile(path string) (index int, isDeclared bool) {
	return slices.BinarySearchFunc(d.Files, path, func(file declaredFile, path string) int { return strings.Compare(file.Path, path) })
}

// findCollisions also sets the entries of d.stored and, with replacesAll, each file's Replaces.
func (d *draft) findCollisions(locator namespace.Locator, unfinished []*record, replacesAll bool) apitype.DeclarationResult {
	result, isAwaited := apitype.DeclarationResult{Collisions: []apitype.UploadCollision{}}, make([]bool, len(d.Files))
	for _, other := range unfinished {
		if d.markAwaitedFiles(locator, other, isAwaited) && result.UnfinishedID == "" {
			result.UnfinishedID = other.ID
		}
	}
	isBlocked := map[string]bool{}
	for directory := range d.Directories {
		for ancestor := directory; ancestor != ""; ancestor = slashpath.GetParent(ancestor) {
			if entry, isListed := locator.FindEntry(slashpath.Join(d.destination, ancestor)); isListed && entry.Type != apitype.TypeDirectory && !isBlocked[ancestor] {
				isBlocked[ancestor] = true
				result.Collisions = append(result.Collisions, apitype.UploadCollision{Path: ancestor, Type: entry.Type})
			}
		}
	}
	for index := range d.Files {
		file := &d.Files[index]
		entry, isListed := locator.FindEntry(slashpath.Join(d.destination, file.Path))
		if stored, isStored := d.stored[file.Path]; isStored {
			stored.entry = entry
			d.stored[file.Path] = stored
		} else if isListed || isAwaited[index] {
			collision := apitype.UploadCollision{Path: file.Path, Type: entry.Type}
			if ref := entry.Content.Root.Ref; !ref.IsZero() {
				if collision.Ref = ref.String(); replacesAll {
					file.Replaces = ref
				}
			}
			result.Collisions = append(result.Collisions, collision)
		}
	}
	return result
}

// markAwaitedFiles sets isAwaited for the files of d whose path an unsaved file of other would get now.
func (d *draft) markAwaitedFiles(locator namespace.Locator, other *record, isAwaited []bool) (isSameDeclaration bool) {
	directoryPaths, equalCount := other.locateDirectories(locator), 0
	for otherIndex, saved := range other.listSaved() {
		directory, name := other.getLocation(otherIndex)
		path := slashpath.Join(directoryPaths[directory], name)
		if !slashpath.Contains(d.destination, path) {
			continue
		}
		if index, isDeclared := d.findFile(strings.TrimPrefix(path[len(d.destination):], "/")); isDeclared {
			isAwaited[index] = isAwaited[index] || saved.Ref.IsZero()
			if file, otherFile := d.Files[index], other.Files[otherIndex]; file.Size == otherFile.Size && file.ModTime.Equal(otherFile.ModTime) {
				equalCount++
			}
		}
	}
	return equalCount == len(d.Files) && equalCount == len(other.Files)
}

// locateDirectories maps the permanodes of the known directories to their current paths.
func (d *declaration) locateDirectories(locator namespace.Locator) map[blob.Ref]string {
	paths := make(map[blob.Ref]string, len(d.Directories))
	for _, permanode := range d.Directories {
		if path, isKnown := locator.GetPath(permanode); isKnown {
			paths[permanode] = path
		}
	}
	return paths
}

func (d *draft) checkStoredFiles() error {
	for _, file := range d.Files {
		if stored, isStored := d.stored[file.Path]; isStored && (stored.entry.Content.Root.Ref != stored.ref || stored.entry.Content.Root.Size != file.Size) {
			return errcode.Conflict.Errorf("declared file %.200q is not listed with the ref %s and the size %d", file.Path, stored.ref, file.Size)
		}
	}
	return nil
}

// createDirectories creates the keys of d.Directories, whose permanodes it sets, and otherPaths.
func (r *Registry) createDirectories(ctx context.Context, d *draft, otherPaths []string) error {
	boundPaths := slices.Sorted(maps.Keys(d.Directories))
	var refusal error
	batch, err := r.options.Namespace.NewBatch(ctx, d.getProject(), namespace.BatchOptions{OnResult: func(result namespace.ItemResult) {
		if refusal = cmp.Or(refusal, result.Err); result.Index < len(boundPaths) {
			d.Directories[boundPaths[result.Index]] = result.Entry.Permanode
		}
	}})
	if err != nil {
		return err
	}
	defer batch.Close()
	for _, path := range slices.Concat(boundPaths, otherPaths) {
		if err := batch.AddDirectory(ctx, slashpath.Join(d.destination, path)); err != nil {
			return err
		}
	}
	_, err = batch.Commit(ctx)
	return cmp.Or(err, refusal)
}

// adoptFiles marks the stored files as saved.
func (r *Registry) adoptFiles(ctx context.Context, upload *record, stored map[string]storedFile) error {
	s := &saver{options: &r.options, upload: upload}
	defer s.close()
	var written []savedFile
	for index, file := range upload.Files {
		found, isStored := stored[file.Path]
		if !isStored {
			continue
		}
		if found.claim == found.entry.Claim {
			written = append(written, savedFile{Index: index, Permanode: found.entry.Permanode, Ref: found.ref})
			continue
		}
		err := s.addFile(ctx, index, func(batch *namespace.BoundBatch) (claim.Content, error) {
			return found.entry.Content, batch.AdoptContent(ctx, found.entry.Content.Root)
		})
		if err != nil {
			return fmt.Errorf("declared file %.200q: %w", file.Path, err)
		}
	}
	result, err := s.finish(ctx)
	if err == nil && len(result.Failures) > 0 {
		err = fmt.Errorf("declared file %.200q: %w", result.Failures[0].Path, &result.Failures[0].Error)
	}
	return cmp.Or(err, upload.appendSaved(written))
}

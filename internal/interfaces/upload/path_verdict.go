package upload

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// maxUncoveredCount ends the walk of a path. The first uncovered file has decided its verdict, so the rest
	// of the walk could only find more uploads whose files were moved there.
	maxUncoveredCount   = 10_000
	maxListedTombstones = 20
)

// pathState relates the records to what is at or below one path.
type pathState struct {
	// uploads is newest first.
	uploads []*record
	// uncoveredPaths has the first of the files that no record has saved.
	uncoveredPaths []string
}

// ListVerdicts returns the verdicts of the uploads that have a file at or below path. The path is safe if they all
// are, and if each file that is there now is one of theirs.
func (r *Registry) ListVerdicts(ctx context.Context, project claim.ProjectID, path string) (list apitype.VerdictList, err error) {
	if path, err = namespace.NormalizePath(path); err != nil {
		return list, err
	}
	initial, err := r.readPathState(ctx, project, path)
	if list.Uploads = make([]apitype.Verdict, len(initial.uploads)); err != nil || len(initial.uploads) == 0 {
		return list, err
	}
	var workers errgroup.Group
	workers.SetLimit(verdictConcurrency)
	for index, upload := range initial.uploads {
		workers.Go(func() (err error) {
			list.Uploads[index], err = r.computeVerdict(ctx, upload)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return list, err
	}
	latest, unsafeIndex := initial, slices.IndexFunc(list.Uploads, func(verdict apitype.Verdict) bool { return !verdict.SafeToErase })
	if unsafeIndex < 0 { // Another upload may have started, or a file may have arrived, during the counts.
		if latest, err = r.readPathState(ctx, project, path); err != nil {
			return list, err
		}
	}
	for _, uncovered := range latest.uncoveredPaths {
		list.UncoveredFiles = append(list.UncoveredFiles, r.formatRemotePath(project, uncovered))
	}
	switch {
	case unsafeIndex >= 0:
		list.Reason = fmt.Sprintf("%q: %s", list.Uploads[unsafeIndex].Source, list.Uploads[unsafeIndex].Reason)
	case !slices.Equal(initial.uploads, latest.uploads):
		list.Reason = "another upload has just started here"
	case len(list.UncoveredFiles) > 0:
		list.Reason = fmt.Sprintf("no upload on this device covers the file %q", list.UncoveredFiles[0])
	default:
		list.SafeToErase = true
	}
	return list, nil
}

func (r *Registry) readPathState(ctx context.Context, project claim.ProjectID, path string) (state pathState, err error) {
	records := r.listRecords(func(*record) bool { return true })
	transfers, err := r.findTransfers(records)
	if err != nil || len(records) == 0 {
		return state, err
	}
	var walkErr error
	err = r.options.Namespace.ReadLocator(project, func(locator namespace.Locator) {
		view := projectView{Locator: locator, project: project, transfers: transfers}
		isSelected := map[*record]bool{}
		for _, next := range records {
			isSelected[next] = next.isDeclaredAt(view, path)
		}
		state.uncoveredPaths, walkErr = view.matchFiles(ctx, path, isSelected)
		tombstoneCount := 0
		for _, next := range records {
			if isSelected[next] && next.IsTombstone {
				tombstoneCount++
			}
			if isSelected[next] && (!next.IsTombstone || tombstoneCount <= maxListedTombstones) {
				state.uploads = append(state.uploads, next)
			}
		}
	})
	return state, cmp.Or(err, walkErr)
}

// matchFiles sets isSelected, which has a key for each record, for those that saved a file that is now at or below path.
// It returns the first files that no record has saved with their present content.
func (v projectView) matchFiles(ctx context.Context, path string, isSelected map[*record]bool) (uncoveredPaths []string, err error) {
	type origin struct {
		upload *record
		ref    blob.Ref
	}
	origins := map[blob.Ref][]origin{}
	for upload := range isSelected {
		for _, saved := range v.listSavedFiles(upload) {
			origins[saved.Permanode] = append(origins[saved.Permanode], origin{upload, saved.Ref})
		}
	}
	var unmatched []namespace.ListedFile
	err = v.WalkFiles(ctx, path, func(file namespace.ListedFile) error {
		isCovered := false
		for _, permanode := range file.Permanodes {
			for _, next := range origins[permanode] {
				isSelected[next.upload], isCovered = true, isCovered || next.ref == file.Ref
			}
		}
		if !isCovered {
			unmatched = append(unmatched, file)
		}
		// Each saved file accounts for at most one unmatched file, in removeResavedFiles.
		if len(unmatched) >= len(origins)+maxUncoveredCount {
			return fs.SkipAll
		}
		return nil
	})
	unmatched = v.removeResavedFiles(unmatched, isSelected)
	for _, file := range unmatched[:min(len(unmatched), maxBlockingFiles)] {
		uncoveredPaths = append(uncoveredPaths, file.Path)
	}
	return uncoveredPaths, err
}

// removeResavedFiles removes each file that has the last path and the content of a deleted file of a selected record.
// The verdict of that record takes it for the saved file.
func (v projectView) removeResavedFiles(files []namespace.ListedFile, isSelected map[*record]bool) []namespace.ListedFile {
	isUnmatched, isResaved := map[blob.Ref]bool{}, map[string]bool{}
	for _, file := range files {
		isUnmatched[file.Ref] = true
	}
	for upload := range isSelected {
		if !isSelected[upload] {
			continue
		}
		for _, saved := range v.listSavedFiles(upload) {
			if !isUnmatched[saved.Ref] {
				continue
			}
			if entry, isIntact := upload.findEntry(v.Locator, saved); isIntact {
				isResaved[entry.Path] = true
			}
		}
	}
	return slices.DeleteFunc(files, func(file namespace.ListedFile) bool { return isResaved[file.Path] })
}

// listSavedFiles returns the files that upload has saved in v.project.
func (v projectView) listSavedFiles(upload *record) []savedFile {
	if upload.getProject() != v.project {
		return nil
	}
	return slices.DeleteFunc(upload.listSaved(), func(saved savedFile) bool { return saved.Ref.IsZero() })
}

// isDeclaredAt reports whether a file was declared at or below path, with its directory where that is now, and has not
// left it intact. A placeholder may have any file below its destination.
func (r *record) isDeclaredAt(view projectView, path string) bool {
	if r.Project.IsZero() { // The record was unreadable.
		return true
	}
	isSameProject, directoryPaths := r.getProject() == view.project, make(map[blob.Ref][]string, len(r.Directories))
	for _, permanode := range r.Directories {
		if paths := view.listPaths(r, permanode); len(paths) > 0 {
			directoryPaths[permanode] = paths
		} else if isSameProject { // A directory that this device no longer knows could be anywhere.
			return true
		}
	}
	isBelowPath := func(directory blob.Ref, name string) bool {
		return slices.ContainsFunc(directoryPaths[directory], func(parent string) bool {
			declared := slashpath.Join(parent, name)
			return slashpath.Contains(path, declared) || (r.IsPlaceholder && slashpath.Contains(declared, path))
		})
	}
	if r.IsPlaceholder || r.IsTombstone || len(directoryPaths) == 0 {
		for directory := range directoryPaths {
			if isBelowPath(directory, r.Subpath) {
				return true
			}
		}
		return false
	}
	for index, saved := range r.listSaved() {
		if isBelowPath(r.getLocation(index)) {
			if entry, isIntact := r.findEntry(view.Locator, saved); !isIntact || slashpath.Contains(path, entry.Path) {
				return true
			}
		}
	}
	return false
}

package purge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// listCatalogPurges returns the purges of a project, or of all for the zero id, newest first.
func (s *Service) listCatalogPurges(id claim.ProjectID) (purges []catalog.Purge) {
	if s.catalog.GetPurgeRevision() == 0 {
		return nil
	}
	for _, project := range s.catalog.ListProjects() {
		if id == project.ID || id == (claim.ProjectID{}) {
			purges = append(purges, s.catalog.ListPurges(project.ID)...)
		}
	}
	slices.SortStableFunc(purges, func(a, b catalog.Purge) int { return b.Time.Compare(a.Time) })
	return purges
}

// ListPurges returns the purges of a project, or of all for the zero id, newest first. It asks no other device.
func (s *Service) ListPurges(project claim.ProjectID) []apitype.Purge {
	return s.describePurges(s.listCatalogPurges(project))
}

// ListUnfinishedPurges returns the purges whose bytes this device has yet to delete.
func (s *Service) ListUnfinishedPurges() []apitype.Purge {
	return slices.DeleteFunc(s.ListPurges(claim.ProjectID{}), func(purge apitype.Purge) bool { return !purge.State.IsUnfinished() })
}

// QueryPurges is ListPurges for all projects, with the state on each subscriber and the surviving files.
func (s *Service) QueryPurges(ctx context.Context) (apitype.PurgeList, error) {
	if err := s.options.Engine.WaitUntilReady(ctx, s.catalog.ProjectID()); err != nil {
		return apitype.PurgeList{}, err
	}
	purges := s.listCatalogPurges(claim.ProjectID{})
	described := s.describePurges(purges)
	err := s.addDevices(ctx, purges, described, false)
	for index := 0; index < len(purges) && err == nil; index++ {
		if state := described[index].State; !purges[index].IsPrune && (state.IsUnfinished() || state == apitype.PurgeDeleted) {
			described[index].Survivors, err = s.listSurvivors(ctx, purges[index], state.IsUnfinished())
		}
	}
	return apitype.PurgeList{Purges: described}, err
}

func (s *Service) describePurges(purges []catalog.Purge) []apitype.Purge {
	described, progress := make([]apitype.Purge, len(purges)), progressReader{Service: s}
	for index, purge := range purges {
		project, _ := s.catalog.GetProject(purge.Project)
		author, _ := s.catalog.GetDevice(purge.Author)
		canceler, _ := s.catalog.GetDevice(purge.CanceledBy)
		described[index] = apitype.Purge{
			ID: purge.ID.String(), Kind: "purge", Path: slashpath.Join(project.Name, purge.Path), DeviceID: author.ID.String(), Device: author.Name,
			Member: author.MemberName, Time: purge.Time, VersionCount: purge.VersionCount, ByteCount: purge.ByteCount,
			PurgeProgress: progress.getProgress(purge), CanceledBy: canceler.Name,
		}
		if purge.IsPrune {
			described[index].Kind = "prune"
		}
	}
	return described
}

// progressReader reads the rows of each project once.
type progressReader struct {
	*Service
	projects map[claim.ProjectID]projectProgress
}

type projectProgress struct {
	foldedPurges
	erasures map[blob.Ref][]byte
	err      error
}

func (r *progressReader) loadProject(project claim.ProjectID) projectProgress {
	loaded, isLoaded := r.projects[project]
	if !isLoaded {
		folded, foldErr := r.readFolded(project)
		erasures, err := r.options.Retention.ListErasures(project)
		if loaded = (projectProgress{foldedPurges: folded, erasures: erasures, err: errors.Join(foldErr, err)}); r.projects == nil {
			r.projects = map[claim.ProjectID]projectProgress{}
		}
		r.projects[project] = loaded
	}
	return loaded
}

func (r *progressReader) getProgress(purge catalog.Purge) apitype.PurgeProgress {
	switch {
	case purge.IsCanceled && purge.CanceledBy == claim.DeviceID{}:
		return apitype.PurgeProgress{State: apitype.PurgeCanceled, Reason: "a revocation or recovery of its author does not keep it"}
	case purge.IsCanceled:
		return apitype.PurgeProgress{State: apitype.PurgeCanceled}
	case !r.listing.isSubscribed(purge.Project):
		return apitype.PurgeProgress{State: apitype.PurgeNotSubscribed}
	}
	progress := apitype.PurgeProgress{State: apitype.PurgeWaiting, RemainingSeconds: r.delays.getRemaining(purge.ID).Seconds()}
	if progress.RemainingSeconds > 0 {
		progress.State = apitype.PurgePending
	}
	switch project := r.loadProject(purge.Project); {
	case project.err != nil:
		progress.Reason = project.err.Error()
	case !project.hasAllLists(purge):
		progress.Reason = "the list of its versions has not arrived"
	case bytes.Equal(project.erasures[purge.ID], project.revision[:]):
		progress = apitype.PurgeProgress{State: apitype.PurgeDeleted}
		if folders := r.folders.Load(); folders != nil && !purge.IsPrune && (*folders).HasStalledFolder(purge.Project) {
			progress.Reason = `a blocked or paused folder may still have the files; see "pmesh folder list" there`
		}
	case progress.State == apitype.PurgeWaiting:
		r.mutex.Lock()
		defer r.mutex.Unlock()
		progress.Reason = cmp.Or(r.obstacles[purge.ID], "the deletion is under way")
	}
	return progress
}

// listSurvivors returns the listed files that the purge names, and those at or below its path that have purged bytes or, with
// includesPath, any bytes. It returns what it can for a project that is catching up.
func (s *Service) listSurvivors(ctx context.Context, purge catalog.Purge, includesPath bool) (_ []string, err error) {
	// The purge of a conflict copy is meant to leave its file listed.
	_, name := slashpath.Split(purge.Path)
	_, isOneSide := fold.ParseConflictName(name)
	isPurgedTree := map[tree.Root]bool{}
	project, _ := s.catalog.GetProject(purge.Project)
	paths := map[string]bool{}
	addPath := func(path string) error {
		if len(paths) == apitype.MaxListedPurgeItems {
			return fs.SkipAll
		}
		paths[slashpath.Join(project.Name, path)] = true
		return nil
	}
	err = s.listing.WaitUntilReady(ctx, purge.Project)
	for index := 0; index < len(purge.Lists) && err == nil; index++ {
		err = s.readListedFiles(purge, purge.Lists[index], func(view *fold.View, file claim.PurgedFile) {
			for _, version := range listCovered(view, file, false) {
				isPurgedTree[version.Root] = !version.Root.IsEmpty()
			}
			if path, isListed := view.GetPath(file.Permanode); isListed && !isOneSide {
				_ = addPath(path) // It fails only at the limit.
			}
		})
	}
	if err == nil {
		err = s.options.Namespace.Walk(ctx, purge.Project, purge.Path, func(entry namespace.Entry) error {
			if entry.Type == apitype.TypeDirectory || isSparedIgnoreFile(purge.Path, entry.Path) || (!includesPath && !isPurgedTree[entry.Content.Root]) {
				return nil
			}
			return addPath(entry.Path)
		})
	}
	if errcode.Classify(err) != errcode.Internal {
		err = nil
	}
	return slices.Sorted(maps.Keys(paths)), err
}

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
			described[index].Survivors, err = s.listSurvivors(ctx, purges[index])
		}
	}
	return apitype.PurgeList{Purges: described}, err
}

// FindPath returns the path that the command of a purge named, unless this device lacks its lists.
func (s *Service) FindPath(purge catalog.Purge) (path string, isKnown bool) {
	if purge.Path != "" {
		return purge.Path, true
	}
	if cached, isCached := s.paths.Load(purge.ID); isCached {
		return cached.(string), true
	}
	list, err := s.listing.readList(purge.Project, purge.Lists[0])
	if err != nil {
		return "", false
	}
	s.paths.Store(purge.ID, list.GetPurgePath())
	return list.GetPurgePath(), true
}

func (s *Service) describePurges(purges []catalog.Purge) []apitype.Purge {
	described, progress := make([]apitype.Purge, len(purges)), progressReader{Service: s}
	for index, purge := range purges {
		project, _ := s.catalog.GetProject(purge.Project)
		author, _ := s.catalog.GetDevice(purge.Author)
		canceler, _ := s.catalog.GetDevice(purge.CanceledBy)
		path, isKnown := s.FindPath(purge)
		described[index] = apitype.Purge{
			ID: purge.ID.String(), Kind: "purge", Path: slashpath.Join(project.Name, path), PathUnknown: !isKnown,
			DeviceID: author.ID.String(), Device: author.Name,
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
	// isRepeated is set if erased bytes may have been stored again.
	isRepeated bool
	// sweepNotice is the result of DescribeBlockedSweep.
	sweepNotice string
	err         error
}

func (r *progressReader) loadProject(project claim.ProjectID) projectProgress {
	loaded, isLoaded := r.projects[project]
	if !isLoaded {
		_, isRepeated := r.repeatedProjects.Load(project)
		folded, foldErr := r.readFolded(project)
		erasures, err := r.options.Retention.ListErasures(project)
		sweepNotice, sweepErr := r.options.Retention.DescribeBlockedSweep()
		if loaded = (projectProgress{foldedPurges: folded, erasures: erasures, isRepeated: isRepeated, sweepNotice: sweepNotice, err: errors.Join(foldErr, sweepErr, err)}); r.projects == nil {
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
		if progress.Reason = "the list of its versions has not arrived"; r.catalog.GetRole(r.options.Self, purge.Project) == catalog.RoleNone {
			progress = apitype.PurgeProgress{State: apitype.PurgeNotSubscribed, Reason: "its access has ended, so it gets no list of the versions"}
		}
	case bytes.Equal(project.erasures[purge.ID], project.revision[:]) && !project.isRepeated:
		progress = apitype.PurgeProgress{State: apitype.PurgeDeleted, Reason: project.sweepNotice}
		if folders := r.folders.Load(); folders != nil && !purge.IsPrune && (*folders).HasStalledFolder(purge.Project) {
			progress.Reason = joinReasons(progress.Reason, `a blocked or paused folder may still have the files; see "pmesh folder list" there`)
		}
		if err := r.options.Retention.CheckPublished(purge.Project); err != nil && !purge.IsPrune {
			progress.Reason = joinReasons(progress.Reason, err.Error()+", which a purge does not change")
		}
	case progress.State == apitype.PurgeWaiting:
		progress.Reason = "the deletion is under way"
		if obstacle := r.getObstacle(purge.ID); obstacle != nil {
			progress.Reason = obstacle.Error()
		}
	}
	return progress
}

func joinReasons(first, second string) string {
	if first == "" || second == "" {
		return first + second
	}
	return first + "; " + second
}

// listSurvivors returns the listed and deleted files that have an unpurged version, among those that the purge names and
// those at or below its path, their sidecar files and their discarded adds. It returns what it can for a project that is catching up.
func (s *Service) listSurvivors(ctx context.Context, purge catalog.Purge) (_ []string, err error) {
	var isKnown bool
	if purge.Path, isKnown = s.FindPath(purge); !isKnown {
		return nil, nil
	}
	project, _ := s.catalog.GetProject(purge.Project)
	paths := map[string]bool{}
	addFile := func(file namespace.FileHistory) error {
		if len(paths) == apitype.MaxListedPurgeItems {
			return fs.SkipAll
		}
		if !isSparedIgnoreFile(purge.Path, file.Path) && hasUnpurgedVersion(file) {
			paths[slashpath.Join(project.Name, file.Path)] = true
		}
		return nil
	}
	// The purge of a conflict copy is meant to leave its file listed.
	_, name := slashpath.Split(purge.Path)
	_, isOneSide := fold.ParseConflictName(name)
	err = s.listing.WaitUntilReady(ctx, purge.Project)
	for index := 0; index < len(purge.Lists) && !isOneSide && err == nil; index++ {
		var formerPaths []formerPath
		err = s.readListedFiles(purge, purge.Lists[index], func(view *fold.View, file claim.PurgedFile) {
			formerPaths = append(formerPaths, listFormerPaths(view, file.Permanode)...)
			path, _ := view.GetPath(file.Permanode)
			_ = addFile(namespace.FileHistory{View: view, Path: path, Permanode: file.Permanode}) // It fails only at the limit.
		})
		for ; len(formerPaths) > 0 && err == nil; formerPaths = formerPaths[1:] {
			err = s.walkDiscardedAdds(ctx, purge.Project, formerPaths[0], addFile)
		}
	}
	if err == nil {
		err = s.options.Namespace.WalkFileHistories(ctx, purge.Project, purge.Path, func(file namespace.FileHistory) error {
			return cmp.Or(addFile(file), s.walkSidecars(ctx, purge, file, addFile))
		})
	}
	if errors.Is(err, errcode.NotFound) {
		var isInBundle bool // A conversion may have taken the files over.
		if isInBundle, err = s.options.Namespace.IsInBundle(purge.Project, purge.Path); isInBundle {
			paths[slashpath.Join(project.Name, purge.Path)] = true
		}
	}
	if errors.Is(err, fs.SkipAll) || errcode.Classify(err) != errcode.Internal {
		err = nil
	}
	return slices.Sorted(maps.Keys(paths)), err
}

func hasUnpurgedVersion(file namespace.FileHistory) bool {
	for _, key := range listVersionKeys() {
		for head := range file.View.ScanHistory(file.Permanode, key) {
			if file.IncludesVersion(&head) && !file.View.IsPurged(file.Permanode, key, &head) {
				return true
			}
		}
	}
	return false
}

package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

func (s *Server) waitUntilSynced(call *call, request apitype.WaitRequest) (apitype.ProjectList, error) {
	timeout, err := parseField("timeout", request.Timeout, units.ParseDuration)
	if err != nil {
		return apitype.ProjectList{}, err
	}
	ctx := call.ctx
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	// The catalog comes first, because it may add subscribers, and projects to a device that keeps all. It is
	// synced again after the projects, because the first link may have opened only while one of them waited.
	isSynced := map[claim.ProjectID]bool{}
	for {
		if err := s.syncCatalog(ctx, len(request.Projects) == 0); err != nil {
			return apitype.ProjectList{}, err
		}
		projects, err := s.resolveProjects(call.ctx, request.Projects)
		if err != nil {
			return apitype.ProjectList{}, err
		}
		pending := slices.DeleteFunc(slices.Clone(projects), func(project catalog.Project) bool { return isSynced[project.ID] })
		for _, project := range pending {
			if err := s.waitForProjectAndFolders(ctx, project); err != nil {
				return apitype.ProjectList{}, err
			}
			isSynced[project.ID] = true
		}
		if len(pending) == 0 || len(request.Projects) > 0 {
			return s.describeProjects(projects)
		}
	}
}

// syncCatalog reconciles the catalog with the neighbors, if there are any. With needsAllProjects, a device that keeps
// future projects waits for a neighbor.
func (s *Server) syncCatalog(ctx context.Context, needsAllProjects bool) (err error) {
	needsNeighbor := needsAllProjects && slices.Contains(s.peer.Catalog().ListKeepAllDevices(), s.peer.DeviceID())
	catalogProject := catalog.Project{ID: s.peer.Catalog().ProjectID()}
	if err = pollUntil(ctx, func() bool {
		state := s.getState(catalogProject)
		return state != apitype.StateCatchingUp && (state != apitype.StateOffline || !needsNeighbor)
	}); err == nil {
		err = s.peer.Replication().SyncProject(ctx, catalogProject.ID)
	}
	if err != nil && ctx.Err() != nil {
		return errcode.CatchingUp.Errorf("timed out: the catalog of devices and projects is not synced")
	} else if err != nil && !errors.Is(err, errcode.DiskFull) { // Catalog claims that the disk refuses are applied in memory.
		return err
	}
	return nil
}

// waitForProjectAndFolders returns once each folder has published what its disk had at the call, and has received what the others had.
func (s *Server) waitForProjectAndFolders(ctx context.Context, project catalog.Project) error {
	if err := s.waitForDrive(ctx, project.ID, ""); err != nil {
		return err
	}
	folders := slices.DeleteFunc(s.folders.ListFolders(), func(synced *folder.Folder) bool { return synced.Project != project.ID })
	if _, err := s.waitForMergedProject(ctx, project); err != nil || len(folders) == 0 {
		return err
	}
	if err := s.waitForFolders(ctx, folders); err != nil {
		return err
	}
	// The scans may have published changes that the neighbors lack, that merge, or that the other folders have yet to write.
	if hasMerged, err := s.waitForMergedProject(ctx, project); err != nil || (len(folders) == 1 && !hasMerged) {
		return err
	}
	return s.waitForFolders(ctx, folders)
}

// waitForMergedProject waits a second time after a merge, so that the others have its record.
func (s *Server) waitForMergedProject(ctx context.Context, project catalog.Project) (hasMerged bool, err error) {
	if err := s.waitForProject(ctx, project); err != nil {
		return false, err
	}
	if hasMerged, err = s.peer.Merger().WaitForMerges(ctx, project.ID); err != nil {
		return false, errcode.Incomplete.Errorf("timed out: concurrent edits in project %q are still being merged", project.Name)
	}
	if hasMerged {
		err = s.waitForProject(ctx, project)
	}
	return hasMerged, err
}

func (s *Server) waitForProject(ctx context.Context, project catalog.Project) error {
	isSynced := func() bool { return s.getState(project) == apitype.StateSynced }
	// The state does not know of claims that are still in flight, so a reconciliation confirms it.
	if pollUntil(ctx, func() bool {
		return s.getState(project) == apitype.StateUpgradeRequired ||
			(isSynced() && s.peer.Replication().SyncProject(ctx, project.ID) == nil && isSynced())
	}) == nil {
		return s.peer.Replication().WaitUntilReady(ctx, project.ID)
	}
	pending, err := s.describePending(context.WithoutCancel(ctx), project, nil)
	if err != nil {
		return err
	}
	code := errcode.Incomplete
	if pending.State == apitype.StateCatchingUp {
		code = errcode.CatchingUp
	}
	return code.Errorf("timed out: project %q is not synced: %s", project.Name, pending.Reason)
}

// waitForFolders scans folders and waits until they are synced.
func (s *Server) waitForFolders(ctx context.Context, folders []*folder.Folder) error {
	for _, synced := range folders {
		synced.Rescan()
	}
	for _, synced := range folders {
		var status folder.Status
		if pollUntil(ctx, func() bool {
			status = synced.GetStatus()
			return status.State == apitype.FolderSynced || !slices.Contains(s.folders.ListFolders(), synced)
		}) != nil {
			return errcode.Incomplete.Errorf("timed out: folder %q is %s: %s", synced.LocalPath, status.State, cmp.Or(status.Reason, `see "pmesh folder list"`))
		}
	}
	return nil
}

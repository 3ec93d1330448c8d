package api

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

func describeDisk(status store.DiskStatus) apitype.Disk {
	described := apitype.Disk{
		ID: status.ID, Path: status.Path, State: apitype.DiskOnline, PackCount: status.PackCount, StoredBytes: status.StoredBytes, FreeBytes: status.FreeBytes,
		TotalBytes: status.TotalBytes, Rotational: status.IsRotational, OfflineTime: status.OfflineTime.UTC(), RepairTime: status.RepairTime.UTC(),
	}
	if status.Problem != nil {
		described.State, described.Problem = apitype.DiskFailing, status.Problem.Error()
	}
	if !status.IsOnline {
		described.State = apitype.DiskOffline
	} else if status.IsRemoving {
		described.State = apitype.DiskRemoving
	}
	return described
}

func (s *Server) describeDisks(ctx context.Context) (disks []apitype.Disk) {
	s.peer.Store().ProbeDisks(ctx)
	for _, status := range s.peer.Store().ListDisks() {
		disks = append(disks, describeDisk(status))
	}
	return disks
}

func (s *Server) listDisks(call *call) (apitype.DiskList, error) {
	return apitype.DiskList{Disks: append([]apitype.Disk{}, s.describeDisks(call.ctx)...)}, nil
}

func (s *Server) addDisk(_ *call, request apitype.AddDiskRequest) (apitype.Disk, error) {
	if !filepath.IsAbs(request.Path) {
		return apitype.Disk{}, errcode.Invalid.Errorf("path %.200q is not absolute", request.Path)
	}
	path := filepath.Clean(request.Path)
	for _, synced := range s.folders.ListFolders() {
		if containsLocalPath(synced.LocalPath, path) {
			return apitype.Disk{}, errcode.Conflict.Errorf("%s is inside the synced folder %s, which would publish its packs", path, synced.LocalPath)
		}
	}
	status, err := s.peer.Store().AddDisk(path)
	return describeDisk(status), err
}

// checkOutsideDisks refuses a folder that would publish the packs of a disk.
func (s *Server) checkOutsideDisks(folderPath string) error {
	for _, status := range s.peer.Store().ListDisks() {
		if containsLocalPath(folderPath, status.Directory) || containsLocalPath(status.Directory, folderPath) {
			return errcode.Conflict.Errorf("%s overlaps %s, which has the packs of a disk; sync a directory beside that", folderPath, status.Directory)
		}
	}
	return nil
}

// containsLocalPath resolves the symlinks of the paths that exist.
func containsLocalPath(ancestor, path string) bool {
	resolve := func(path string) string {
		resolved, _ := filepath.EvalSymlinks(path)
		return cmp.Or(resolved, path)
	}
	relative, err := filepath.Rel(resolve(ancestor), resolve(path))
	return err == nil && filepath.IsLocal(relative)
}

func (s *Server) removeDisk(_ *call, request apitype.RemoveDiskRequest) (apitype.Disk, error) {
	status, err := s.peer.Store().RemoveDisk(filepath.Clean(request.Path), request.Lost)
	described := describeDisk(status)
	if !slices.ContainsFunc(s.peer.Store().ListDisks(), func(listed store.DiskStatus) bool { return listed.ID == status.ID }) {
		described.State, described.Problem = apitype.DiskRemoved, ""
	}
	return described, err
}

func listDiskWarnings(disks []apitype.Disk) (warnings []string) {
	for _, listed := range disks {
		switch {
		case listed.State == apitype.DiskOffline:
			const format = `disk %s is offline: %s. Its files count as no copies, and are fetched again from %s on, or after "pmesh disk remove --lost"`
			warnings = append(warnings, fmt.Sprintf(format, listed.Path, listed.Problem, units.FormatTime(listed.RepairTime.Local())))
		case listed.Problem != "":
			warnings = append(warnings, fmt.Sprintf("disk %s is %s: %s", listed.Path, listed.State, listed.Problem))
		}
	}
	return warnings
}

// listFailedDisks covers all devices whose status records this one has.
func (s *Server) listFailedDisks(ctx context.Context) (failed []apitype.FailedDisk, err error) {
	s.peer.Store().ProbeDisks(ctx)
	statuses, err := s.peer.Pool().ListDeviceStatuses(ctx)
	for device, status := range statuses {
		for _, path := range status.FailedDisks {
			if s.peer.Catalog().IsMember(device) {
				failed = append(failed, apitype.FailedDisk{Device: s.getDeviceName(device), Path: path})
			}
		}
	}
	slices.SortFunc(failed, func(a, b apitype.FailedDisk) int {
		return cmp.Or(cmp.Compare(a.Device, b.Device), cmp.Compare(a.Path, b.Path))
	})
	return failed, err
}

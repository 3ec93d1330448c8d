package api

import (
	"cmp"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

func (s *Server) describeFolder(synced *folder.Folder) apitype.Folder {
	status := synced.GetStatus()
	described := apitype.Folder{
		Local: synced.LocalPath, Remote: slashpath.Join(synced.ProjectName, synced.GetRemotePath()), State: status.State,
		Reason: status.Reason, WatchWarning: status.WatchWarning, HeldDeleteCount: status.HeldDeleteCount,
		Problems: make([]apitype.FolderProblem, len(status.Problems)), ProblemCount: status.ProblemCount,
	}
	for index, problem := range status.Problems {
		described.Problems[index] = apitype.FolderProblem{Path: problem.Path, Reason: problem.Reason}
	}
	for _, save := range synced.ListStaleSaves() {
		described.StaleSaves = append(described.StaleSaves, s.describeStaleSave(slashpath.Join(synced.ProjectName, save.Path), save.StaleSave, save.Time))
	}
	return described
}

func (s *Server) describeStaleSave(remotePath string, save claim.StaleSave, saveTime time.Time) apitype.StaleSave {
	described := apitype.StaleSave{Path: remotePath, Replaced: save.Replaced.String(), Members: []string{}, Time: saveTime.UTC()}
	for _, author := range save.Authors {
		device, _ := s.peer.Catalog().GetDevice(author)
		if name := cmp.Or(device.MemberName, author.String()); !slices.Contains(described.Members, name) {
			described.Members = append(described.Members, name)
		}
	}
	return described
}

func (s *Server) listFolders(*call) (apitype.FolderList, error) {
	list := apitype.FolderList{Folders: []apitype.Folder{}}
	for _, synced := range s.folders.ListFolders() {
		list.Folders = append(list.Folders, s.describeFolder(synced))
	}
	return list, nil
}

func (s *Server) addFolder(call *call, request apitype.AddFolderRequest) (apitype.Folder, error) {
	projectName, path, err := splitRemotePath(request.Remote)
	if err == nil {
		err = s.checkOutsideDisks(request.Local)
	}
	if err != nil {
		return apitype.Folder{}, err
	}
	added, err := s.folders.AddFolder(call.ctx, projectName, path, request.Local)
	if err != nil {
		return apitype.Folder{}, err
	}
	described := s.describeFolder(added)
	described.Storage, err = added.PlanStorage(call.ctx)
	return described, err
}

// changeFolder applies change to the folder at localPath, and describes the result.
func (s *Server) changeFolder(localPath string, change func(*folder.Folder) error) (apitype.Folder, error) {
	found, err := s.folders.FindFolder(localPath)
	if err == nil {
		err = change(found)
	}
	if err != nil {
		return apitype.Folder{}, err
	}
	return s.describeFolder(found), nil
}

func (s *Server) removeFolder(_ *call, request apitype.FolderRequest) (apitype.Folder, error) {
	return s.changeFolder(request.Local, s.folders.RemoveFolder)
}

func (s *Server) confirmFolder(_ *call, request apitype.ConfirmFolderRequest) (apitype.Folder, error) {
	return s.changeFolder(request.Local, func(found *folder.Folder) error {
		if request.Restore {
			return found.Confirm(folder.DecisionRestore)
		}
		return found.Confirm(folder.DecisionDelete)
	})
}

func (s *Server) rescanFolder(call *call, request apitype.FolderRequest) (apitype.Folder, error) {
	return s.changeFolder(request.Local, func(found *folder.Folder) error {
		found.Rescan()
		return pollUntil(call.ctx, func() bool { return !found.IsScanning() })
	})
}

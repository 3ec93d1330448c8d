package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// HasStalledFolder implements purge.Folders.
func (m *Manager) HasStalledFolder(project claim.ProjectID) bool {
	return slices.ContainsFunc(m.ListFolders(), func(f *Folder) bool {
		return f.Project == project && slices.Contains([]apitype.FolderState{apitype.FolderBlocked, apitype.FolderPaused}, f.GetStatus().State)
	})
}

// ListIgnoredCopies implements purge.Folders.
func (m *Manager) ListIgnoredCopies(project claim.ProjectID, permanodes []blob.Ref) (localPaths []string, err error) {
	for _, f := range m.ListFolders() {
		var running *session
		var rootPath string
		if f.runLocked(func() { running, rootPath = f.session, f.LocalPath }); running == nil || f.Project != project {
			continue
		}
		versions, err := running.records.FindIgnored(permanodes)
		if err != nil {
			return nil, err
		}
		for localPath, version := range versions {
			if isHidden, err := running.project.IsHidden(version); err != nil {
				return nil, err
			} else if !isHidden {
				continue
			}
			if _, err := os.Lstat(filepath.Join(rootPath, filepath.FromSlash(localPath))); !errors.Is(err, fs.ErrNotExist) {
				localPaths = append(localPaths, localPath)
			}
		}
	}
	return localPaths, nil
}

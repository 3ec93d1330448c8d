package folder

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/engine"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

// AddFolder starts to sync the absolute localPath with remotePath in a project, and creates either
// directory if it is absent. A device that does not subscribe to the project follows it. It becomes a keeper if
// the folder has the whole project, and that fits.
func (m *Manager) AddFolder(ctx context.Context, projectName, remotePath, localPath string) (*Folder, error) {
	m.changeMutex.Lock()
	defer m.changeMutex.Unlock()
	definition, err := m.buildDefinition(ctx, projectName, remotePath, localPath)
	if err != nil {
		return nil, err
	}
	if f, err := m.FindFolder(localPath); err == nil && f.Project == definition.Project && f.GetRemotePath() == definition.RemotePath {
		if err := f.retryFault(ctx); err != nil && !errors.Is(err, errcode.CatchingUp) && !errors.Is(err, engine.ErrUnknownBinding) {
			return nil, errcode.Conflict.Errorf("folder %.200q exists and is paused: %v", f.LocalPath, err)
		}
		return f, nil
	}
	if err := m.checkOverlap(definition.LocalPath); err != nil {
		return nil, err
	}
	f := m.newFolder(definition)
	if err = f.prepareLocal(); err == nil {
		err = f.prepareRemote(ctx)
	}
	if err == nil {
		err = m.updateFolders(func(folders []*Folder) []*Folder { return append(folders, f) })
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(f.getStatePath()))
	}
	f.group.Go(f.runSessions)
	return f, nil
}

func (m *Manager) buildDefinition(ctx context.Context, projectName, remotePath, localPath string) (definition Definition, err error) {
	if !filepath.IsAbs(localPath) {
		return definition, errcode.Invalid.Errorf("local path %.200q is not absolute", localPath)
	}
	definition = Definition{ID: rand.Text(), LocalPath: resolveSymlinks(filepath.Clean(localPath))}
	if definition.RemotePath, err = namespace.NormalizePath(remotePath); err != nil {
		return definition, err
	}
	definition.Project, err = m.options.Peer.ResolveProject(ctx, projectName)
	project, _ := m.options.Peer.Catalog().GetProject(definition.Project)
	definition.ProjectName, definition.KeepsAfterScan = project.Name, project.Mode == catalog.ModeNone && definition.RemotePath == ""
	return definition, err
}

// resolveSymlinks resolves the longest prefix of path that exists.
func resolveSymlinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolveSymlinks(parent), filepath.Base(path))
	}
	return path
}

// checkOverlap keeps the peer's keys out of projects, and each local file in at most one folder.
func (m *Manager) checkOverlap(localPath string) error {
	peerPath, err := filepath.Abs(m.options.Peer.Directory())
	if err != nil {
		return err
	}
	descriptions := map[string]string{resolveSymlinks(peerPath): "the peer's own directory"}
	for _, f := range m.ListFolders() {
		descriptions[f.LocalPath] = "the synced folder"
	}
	for path, description := range descriptions {
		if containsDirectory(path, localPath) || containsDirectory(localPath, path) {
			return errcode.Conflict.Errorf("local path %.200q overlaps %s %.200q", localPath, description, path)
		}
	}
	return nil
}

func containsDirectory(ancestor, path string) bool {
	parent := filepath.Dir(path)
	return ancestor == path || isSameDirectory(ancestor, path) || (parent != path && containsDirectory(ancestor, parent))
}

func isSameDirectory(path, otherPath string) bool {
	info, err := os.Stat(path)
	otherInfo, otherErr := os.Stat(otherPath)
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}

// prepareLocal creates and marks the root directory, and creates the state.
func (f *Folder) prepareLocal() error {
	if err := os.MkdirAll(f.LocalPath, fs.ModePerm); err != nil {
		return errcode.Invalid.Errorf("local path %.200q cannot be a folder: %w", f.LocalPath, err)
	}
	root, err := f.manager.options.OpenRoot(f.LocalPath)
	if err != nil {
		return err
	}
	defer root.Close()
	store, err := f.openState()
	if err != nil {
		return err
	}
	store.Header.CopyID = f.peer.CatchUp().CopyID()
	if err := engine.InitializeFolder(f.ID, root, store); err != nil {
		return errcode.Invalid.Errorf("local path %.200q is not writable: %w", f.LocalPath, errors.Join(err, store.Close()))
	}
	return store.Close()
}

func (f *Folder) prepareRemote(ctx context.Context) (err error) {
	if project, _ := f.peer.Catalog().GetProject(f.Project); project.Mode == catalog.ModeNone {
		_, err = f.peer.Subscribe(ctx, []string{f.ProjectName}, catalog.ModeFollow)
	}
	if err == nil {
		err = f.checkOutsideBundles(ctx)
	}
	if err == nil && f.RemotePath != "" {
		_, err = f.peer.Namespace().CreateDirectory(ctx, f.Project, f.RemotePath)
	}
	return err
}

// PlanStorage returns how much the device will hold for the folder, or nil while the project is catching up.
func (f *Folder) PlanStorage(ctx context.Context) (*apitype.FolderStorage, error) {
	planned, err := f.peer.Retention().PlanFolder(ctx, f.Project, f.GetRemotePath())
	if errors.Is(err, errcode.CatchingUp) {
		return nil, nil
	}
	f.manager.mutex.Lock()
	defer f.manager.mutex.Unlock()
	return &apitype.FolderStorage{
		KeepsProject: f.peer.Retention().FetchesAll(f.Project, f.peer.Catalog().GetMode(f.peer.DeviceID(), f.Project)) || (f.KeepsAfterScan && planned.FitsProject), FitsProject: planned.FitsProject,
		ProjectBytes: planned.ProjectBytes, DirectoryBytes: planned.DirectoryBytes, FreeBytes: planned.FreeBytes,
	}, err
}

// retainFiles runs once the files that the disk already has are read, so that they are not fetched.
func (f *Folder) retainFiles(ctx context.Context, isIgnored retention.FolderFilter) error {
	if f.KeepsAfterScan {
		storage, err := f.PlanStorage(ctx)
		if err != nil || storage == nil {
			return cmp.Or(err, error(errcode.CatchingUp))
		}
		if storage.KeepsProject {
			_, err = f.peer.Subscribe(ctx, []string{f.ProjectName}, catalog.ModeKeep)
		}
		if err == nil {
			err = f.manager.updateDefinition(f, func(definition *Definition) { definition.KeepsAfterScan = false })
		}
		if err != nil {
			return err
		}
	}
	return f.peer.Retention().SetFolderPin(ctx, f.Project, f.ID, f.GetRemotePath(), isIgnored)
}

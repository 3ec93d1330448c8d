// Package folder syncs local directories with directories of projects, in both directions.
//
// It keeps the list of folders, and runs an engine for each on the real disk, clock and peer. The
// subpackage plan decides what to do, and engine does it.
package folder

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/engine"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/watch"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	definitionsFileName = "folders.json"
	stateDirectoryName  = "folders"
	defaultClaimTimeout = 2 * time.Second
)

// Options holds the dependencies of a Manager. Only Peer and Logger are required.
type Options struct {
	Peer   *peer.Peer
	Logger *slog.Logger
	// OpenRoot defaults to localfs.Open.
	OpenRoot    func(path string) (localfs.Directory, error)
	WatchLimits watch.Limits
	// ClaimTimeout is how long a conflict copy waits for an absent claim that may remove it. The default is 2 s.
	ClaimTimeout time.Duration
	// GetRemovalAge is that of unit.Options.
	GetRemovalAge func(changeTime time.Time) time.Duration
}

// Definition is the saved configuration of a folder.
type Definition struct {
	ID          string          `json:"id"`
	LocalPath   string          `json:"local_path"`
	Project     claim.ProjectID `json:"project"`
	ProjectName string          `json:"project_name"`
	// RemotePath is relative to the project's root. It follows RemoteDirectory, which is zero for the
	// root and until the folder has first seen its directory.
	RemotePath      string   `json:"remote_path"`
	RemoteDirectory blob.Ref `json:"remote_directory,omitzero"`
	// KeepsAfterScan is set while the device follows a project that it will keep if it fits. A keeper would fetch
	// the files that the first scan is about to find on the disk.
	KeepsAfterScan bool `json:"keep_after_scan,omitempty"`
}

// Manager runs the folders of one peer. It is safe for concurrent use.
type Manager struct {
	options Options
	// changeMutex serializes AddFolder and RemoveFolder.
	changeMutex sync.Mutex
	// mutex guards folders and the definitions file.
	mutex   sync.Mutex
	folders []*Folder
}

// Open starts the saved folders of a peer. The caller closes the manager before the peer.
func Open(options Options) (*Manager, error) {
	options.ClaimTimeout = cmp.Or(options.ClaimTimeout, defaultClaimTimeout)
	if options.OpenRoot == nil {
		options.OpenRoot = localfs.Open
	}
	m := &Manager{options: options}
	var definitions []Definition
	data, err := os.ReadFile(m.getDefinitionsPath())
	if err == nil {
		err = json.Unmarshal(data, &definitions)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", m.getDefinitionsPath(), err)
	}
	for _, definition := range definitions {
		m.folders = append(m.folders, m.newFolder(definition))
	}
	for _, f := range m.folders {
		f.group.Go(f.runSessions)
	}
	options.Peer.Purges().SetFolders(m)
	options.Peer.Catalog().AddChangeHandler(m.handleCatalogChanges)
	return m, nil
}

// handleCatalogChanges must not wait for mutex, which is held during a write to the disk.
func (m *Manager) handleCatalogChanges(changes []catalog.Change) {
	if slices.ContainsFunc(changes, catalog.Change.IsAccessChange) {
		go func() {
			for _, f := range m.ListFolders() {
				f.wake.Notify()
			}
		}()
	}
}

// Close stops all folders.
func (m *Manager) Close() {
	for _, f := range m.ListFolders() {
		f.group.Close()
	}
}

// ListFolders returns the folders in the order in which they were added.
func (m *Manager) ListFolders() []*Folder {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.folders)
}

// FindFolder returns the folder whose root is the absolute localPath.
func (m *Manager) FindFolder(localPath string) (*Folder, error) {
	for _, f := range m.ListFolders() {
		if f.LocalPath == filepath.Clean(localPath) || isSameDirectory(f.LocalPath, localPath) {
			return f, nil
		}
	}
	return nil, errcode.NotFound.Errorf(`%.200q is not a synced folder; see "pmesh folder list"`, localPath)
}

// RemoveFolder stops syncing a folder. It leaves the files and the project as they are.
func (m *Manager) RemoveFolder(removed *Folder) error {
	m.changeMutex.Lock()
	defer m.changeMutex.Unlock()
	err := m.updateFolders(func(folders []*Folder) []*Folder {
		return slices.DeleteFunc(folders, func(f *Folder) bool { return f == removed })
	})
	if err != nil {
		return err
	}
	removed.group.Close()
	// The drive may be missing or read-only.
	if err := removed.releaseLockFiles(); err != nil {
		m.options.Logger.Warn("releasing the locks of a removed folder failed", "path", removed.LocalPath, "error", err)
	}
	if root, err := m.options.OpenRoot(removed.LocalPath); err == nil {
		if err := errors.Join(engine.MarkRemoved(removed.ID, root), root.Close()); err != nil {
			m.options.Logger.Warn("marking a removed folder failed", "path", removed.LocalPath, "error", err)
		}
	}
	return errors.Join(removed.peer.Retention().RemoveFolderPin(context.Background(), removed.Project, removed.ID), os.RemoveAll(removed.getStatePath()), os.RemoveAll(removed.getCachePath()))
}

// updateFolders saves the list that update returns, and then adopts it.
func (m *Manager) updateFolders(update func([]*Folder) []*Folder) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	folders := update(slices.Clone(m.folders))
	err := m.saveDefinitions(listDefinitions(folders))
	if err == nil {
		m.folders = folders
	}
	return err
}

// updateDefinition saves a change that update makes to the definition of f, and then adopts it.
func (m *Manager) updateDefinition(f *Folder, update func(*Definition)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	definitions := listDefinitions(m.folders)
	if index := slices.Index(m.folders, f); index >= 0 {
		update(&definitions[index])
	}
	err := m.saveDefinitions(definitions)
	if err == nil {
		update(&f.Definition)
	}
	return err
}

func listDefinitions(folders []*Folder) []Definition {
	definitions := make([]Definition, len(folders))
	for index, f := range folders {
		definitions[index] = f.Definition
	}
	return definitions
}

func (m *Manager) saveDefinitions(definitions []Definition) error {
	data, err := json.MarshalIndent(definitions, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(m.getDefinitionsPath(), data)
}

// GetRemotePath returns the present value of RemotePath.
func (f *Folder) GetRemotePath() string {
	f.manager.mutex.Lock()
	defer f.manager.mutex.Unlock()
	return f.RemotePath
}

func (m *Manager) getDefinitionsPath() string {
	return filepath.Join(m.options.Peer.Directory(), definitionsFileName)
}

package folder

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/engine"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/lockfile"
)

// releaseTimeout bounds the time for which the removal of a folder waits for the end of its locks.
const releaseTimeout = 5 * time.Second

func (f *Folder) getLocksPath() string {
	return filepath.Join(f.peer.Directory(), stateDirectoryName, f.ID+".locks")
}

func (f *Folder) newLockFileSyncer(isIgnored func(path string) bool) (*lockfile.Syncer, error) {
	return lockfile.New(lockfile.Options{
		Peer: f.peer, Project: f.Project, GetRemotePath: f.GetRemotePath, IsIgnored: isIgnored, StatePath: f.getLocksPath(),
		OpenRoot: func() (localfs.Directory, error) { return f.manager.options.OpenRoot(f.LocalPath) },
	})
}

// isLockFileIgnored is safe for concurrent use once the session has its engine.
func (s *session) isLockFileIgnored(path string) bool {
	rules := s.engine.GetRules()
	return rules != nil && rules.IsIgnored(path, false)
}

func (s *session) startLockFiles(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { s.lockFiles.Run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

func (s *session) listLockFileProblems() (problems []engine.Problem) {
	reasons := s.lockFiles.ListProblems()
	for _, path := range slices.Sorted(maps.Keys(reasons)) {
		problems = append(problems, engine.Problem{Path: path, Reason: reasons[path]})
	}
	return problems
}

// releaseLockFiles follows the last session of a folder that is being removed.
func (f *Folder) releaseLockFiles() error {
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	syncer, err := f.newLockFileSyncer(func(string) bool { return true })
	if err == nil {
		err = syncer.ReleaseAll(ctx)
	}
	return errors.Join(err, os.RemoveAll(f.getLocksPath()))
}

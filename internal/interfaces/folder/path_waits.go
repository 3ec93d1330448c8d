package folder

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/engine"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// pathTimeout lets a file of several gigabytes be read.
	pathTimeout      = 20 * time.Second
	pathPollInterval = 10 * time.Millisecond
)

type pathQuery struct {
	path string
	// marker is the session that has observed the path.
	marker *session
	// state is nil until that session's step has ended. The folder's mutex guards it.
	state *engine.PathState
}

// WaitUntilPublished returns once the running folders have published their saves of the file or bundle at path.
// The error is errcode.Incomplete if that takes too long.
func (m *Manager) WaitUntilPublished(ctx context.Context, project claim.ProjectID, path string) error {
	return m.waitForPath(ctx, project, path, "has not published its last save", func(state engine.PathState) bool { return !state.IsSending })
}

// WaitUntilWritten is WaitUntilPublished for the project's version of the file.
func (m *Manager) WaitUntilWritten(ctx context.Context, project claim.ProjectID, path string) error {
	return m.waitForPath(ctx, project, path, "has not written the current version", func(state engine.PathState) bool { return !state.IsReceiving })
}

func (m *Manager) waitForPath(ctx context.Context, project claim.ProjectID, path, failure string, isDone func(engine.PathState) bool) error {
	ctx, cancel := context.WithTimeout(ctx, pathTimeout)
	defer cancel()
	for _, f := range m.ListFolders() {
		if f.Project != project || !slashpath.Contains(f.GetRemotePath(), path) {
			continue
		}
		if reason := f.waitForPath(ctx, path, isDone); reason != "" {
			return errcode.Incomplete.Errorf("folder %.200q %s of %.200q yet: %s", f.LocalPath, failure, path, reason)
		}
	}
	return nil
}

// waitForPath returns "" unless ctx has ended first. It does not wait for a paused folder.
func (f *Folder) waitForPath(ctx context.Context, path string, isDone func(engine.PathState) bool) (reason string) {
	query := &pathQuery{path: path}
	f.runLocked(func() { f.pathQueries = append(f.pathQueries, query) })
	defer f.runLocked(func() {
		f.pathQueries = slices.DeleteFunc(f.pathQueries, func(other *pathQuery) bool { return other == query })
	})
	for f.wake.Notify(); ; {
		var state *engine.PathState
		var isPaused bool
		f.runLocked(func() { state, isPaused = query.state, f.fault != nil })
		if isPaused || f.group.Context().Err() != nil || (state != nil && isDone(*state)) {
			return ""
		}
		if state != nil {
			reason = state.Reason
		}
		if timing.Sleep(ctx, pathPollInterval) != nil {
			return cmp.Or(reason, "it is busy")
		}
	}
}

// markQueriedPaths precedes a step, and returns the queries that answerPathQueries answers after it.
func (s *session) markQueriedPaths() (queries []*pathQuery) {
	s.runLocked(func() { queries = slices.Clone(s.pathQueries) })
	for _, query := range queries {
		if query.marker != s {
			query.marker = s
			s.engine.MarkPath(query.path)
		}
	}
	return queries
}

func (s *session) answerPathQueries(queries []*pathQuery) {
	for _, query := range queries {
		state := s.engine.GetPathState(query.path)
		s.runLocked(func() { query.state = &state })
	}
}

package folder

import (
	"errors"
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/engine"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
)

// Status describes a folder at one moment.
type Status struct {
	State apitype.FolderState
	// Reason explains StateBlocked and StatePaused.
	Reason string
	// WatchWarning is set while changes are found by periodic scans.
	WatchWarning    string
	HeldDeleteCount int
	// Problems has the first of the ProblemCount entries that are not synced or have a substitute name.
	Problems     []engine.Problem
	ProblemCount int
}

// GetStatus returns the folder's status.
func (f *Folder) GetStatus() Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.fault != nil {
		return Status{State: apitype.FolderPaused, Reason: f.fault.Error()}
	}
	if f.session == nil {
		return Status{State: apitype.FolderSyncing}
	}
	progress := f.session.engine.GetStatus()
	isRetaining := !f.session.hasRetainedFiles && progress.WaitCounts[plan.CauseBusy] == 0
	progress.IsIdle = progress.IsIdle && f.finishedScans == f.requestedScans && !isRetaining
	status := Status{HeldDeleteCount: progress.HeldDeleteCount, Problems: progress.Problems, ProblemCount: progress.ProblemCount}
	notices := slices.Concat(f.session.listLockFileProblems(), f.session.listRuleProblems())
	status.Problems, status.ProblemCount = slices.Concat(notices, status.Problems), status.ProblemCount+len(notices)
	status.Problems = status.Problems[:min(len(status.Problems), engine.MaxListedProblems)]
	status.State, status.Reason = progress.GetState()
	if status.State == apitype.FolderSynced && !f.session.hasRetainedFiles {
		status.State = apitype.FolderSyncing // The subscription and the pin follow the engine's first idle step.
	}
	if err := f.session.retentionErr; err != nil && status.State != apitype.FolderBlocked && !errors.Is(err, errcode.CatchingUp) {
		status.State, status.Reason = apitype.FolderBlocked, fmt.Sprintf("the store cannot keep or pin the files yet: %v", err)
	}
	if err := f.session.watcher.Err(); err != nil {
		status.WatchWarning = fmt.Sprintf("watching is degraded, so changes are found by scanning: %v", err)
	}
	return status
}

// IsScanning reports whether a scan that Rescan started is still running. A paused folder tries once.
func (f *Folder) IsScanning() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return max(f.finishedScans, f.failedScans) != f.requestedScans
}

func (s *session) listRuleProblems() (problems []engine.Problem) {
	if rules := s.engine.GetRules(); rules != nil {
		for _, warning := range rules.ListWarnings() {
			problems = append(problems, engine.Problem{Path: ignore.FileName, Reason: warning})
		}
	}
	return problems
}

package engine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
)

// MaxListedProblems bounds Status.Problems.
const MaxListedProblems = 100

// Status describes an engine after a step.
type Status struct {
	// IsIdle reports that every known change has been observed and planned.
	IsIdle          bool
	HeldDeleteCount int
	IsRollbackHeld  bool
	// RulesErr is the reason why the rule file on the disk cannot be used.
	RulesErr error
	// Problems has the first of the ProblemCount entries that are not synced or have a substitute name, the most severe first.
	Problems     []Problem
	ProblemCount int
	// WaitCounts is the number of waiting nodes for each cause.
	WaitCounts [plan.CauseCount]int
}

// Problem says why the entry at Path, relative to the folder, is reported.
type Problem struct {
	Path, Reason string
	cause        plan.Cause
}

// GetState returns the folder's state, and the reason if it is blocked. It is synced only if the three trees are equal.
func (s Status) GetState() (state apitype.FolderState, reason string) {
	switch {
	case s.IsRollbackHeld:
		return apitype.FolderBlocked, `files went back to older versions while the peer was stopped, as after a restore from a backup; ` +
			`"pmesh folder confirm" publishes those changes, and with --restore brings the folder up to date`
	case s.HeldDeleteCount > 0:
		return apitype.FolderBlocked, fmt.Sprintf(`%d files were deleted here; "pmesh folder confirm" deletes them everywhere, and with --restore brings them back`, s.HeldDeleteCount)
	case s.RulesErr != nil:
		return apitype.FolderBlocked, "no content is sent until the ignore rules can be read: " + s.RulesErr.Error()
	case s.countWaits(plan.CauseFault) > 0:
		return apitype.FolderBlocked, "some entries cannot be synced"
	case !s.IsIdle || s.countWaits(plan.CauseIncomplete) > 0:
		return apitype.FolderSyncing, ""
	}
	return apitype.FolderSynced, ""
}

// AwaitsDecision reports whether Engine.Decide would have an effect.
func (s Status) AwaitsDecision() bool {
	return s.IsRollbackHeld || s.HeldDeleteCount > 0 || s.countWaits(plan.CauseMissingMount) > 0
}

// AwaitsOnlyPublication reports whether only lost versions await a decision. DecisionRestore does not replace them.
func (s Status) AwaitsOnlyPublication() bool {
	lostCount := s.WaitCounts[plan.CauseLostVersion]
	s.WaitCounts[plan.CauseLostVersion] = 0
	return lostCount > 0 && !s.AwaitsDecision()
}

func (s Status) countWaits(minCause plan.Cause) (count int) {
	for _, causeCount := range s.WaitCounts[minCause:] {
		count += causeCount
	}
	return count
}

// GetProgress is GetStatus without the problems, for the goroutine that steps the engine.
func (e *Engine) GetProgress() Status { return e.scheduler.status }

// GetStatus is safe for concurrent use.
func (e *Engine) GetStatus() Status {
	s := e.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.firstProblems == nil {
		s.firstProblems = s.listProblems()
	}
	status := s.status
	status.Problems, status.ProblemCount = s.firstProblems, len(s.problems)
	return status
}

func (s *scheduler) listProblems() []Problem {
	compare := func(a, b Problem) int { return cmp.Or(cmp.Compare(b.cause, a.cause), cmp.Compare(a.Path, b.Path)) }
	first := []Problem{}
	for _, problem := range s.problems {
		if index, _ := slices.BinarySearchFunc(first, problem, compare); index < MaxListedProblems {
			first = slices.Insert(first[:min(len(first), MaxListedProblems-1)], index, problem)
		}
	}
	return first
}

func (s *scheduler) updateStatus(update func(*Status)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.status)
}

// reportWait takes a nil previous or wait for no wait.
func (s *scheduler) reportWait(node *plan.Node, previous, wait *plan.Wait) {
	s.updateStatus(func(status *Status) {
		if s.firstProblems = nil; previous != nil {
			status.WaitCounts[previous.Cause]--
			delete(s.problems, node)
		}
		if wait == nil {
			return
		}
		if status.WaitCounts[wait.Cause]++; wait.Reason != "" {
			s.problems[node] = Problem{Path: getReportedPath(node, wait.Cause), Reason: wait.Reason, cause: wait.Cause}
		}
	})
}

// getReportedPath names a lost version as the disk does, because it exists nowhere else.
func getReportedPath(node *plan.Node, cause plan.Cause) string {
	if cause == plan.CauseLostVersion && node.IsOnDisk() {
		return node.GetLocalPath()
	}
	return node.GetPath()
}

func (e *Engine) reportProgress() {
	e.scheduler.updateStatus(func(status *Status) {
		status.IsIdle, status.HeldDeleteCount, status.IsRollbackHeld = e.isStable() && !e.ruleFile.isChanging(), e.absences.heldCount, e.state.Header.IsRollbackHeld
		status.RulesErr = e.ruleFile.local.err
	})
}

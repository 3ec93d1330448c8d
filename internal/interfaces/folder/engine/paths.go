package engine

import (
	"cmp"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
)

// PathState says what separates the disk and the project at one path.
type PathState struct {
	// IsSending reports a local change that is not published yet, and IsReceiving one of the project that is not written.
	IsSending, IsReceiving bool
	Reason                 string
}

// findDeepestLocation returns the location of projectPath, or of its first ancestor that is no directory on the
// disk. The location is zero outside the folder, and before the first step.
func (e *Engine) findDeepestLocation(projectPath string) (location plan.Location) {
	path, isInside := e.getFolderPath(projectPath)
	if !isInside || e.trees == nil {
		return location
	}
	parent := e.trees.Root
	for name := range strings.SplitSeq(path, "/") {
		location = plan.Location{Parent: parent, Name: name}
		if parent = e.trees.FindInGroup(location, func(node *plan.Node) bool {
			return node.IsDirectory && node.Local != nil && node.Local.Location == location
		}); parent == nil {
			break
		}
	}
	return location
}

// MarkPath makes the next step observe both sides of projectPath, whether or not their events have arrived.
func (e *Engine) MarkPath(projectPath string) {
	location := e.findDeepestLocation(projectPath)
	if location.Parent == nil {
		return
	}
	e.scanner.markRemote(location)
	e.scanner.markLocal(location.Parent, location.Name, hintNone)
	for _, node := range e.trees.ListGroup(location.GetSlot()) {
		e.scanner.markNode(node)
	}
}

// GetPathState follows a step. The conflict copies of the path do not count.
func (e *Engine) GetPathState(projectPath string) (state PathState) {
	location := e.findDeepestLocation(projectPath)
	if location.Parent == nil {
		return state
	}
	if e.scanner.isStarting {
		return PathState{IsSending: true, IsReceiving: true, Reason: "the folder is being scanned"}
	}
	for _, node := range e.trees.ListGroup(location.GetSlot()) {
		w := e.scheduler.works[node]
		isHere := node.GetLocation() == location || node.GetSyncedLocation() == location || (node.Remote != nil && node.Remote.Location == location)
		if !isHere || w == nil || (!w.isQueued && (w.wait == nil || w.wait.Cause == plan.CauseNotice)) {
			continue
		}
		state.IsSending, state.IsReceiving = state.IsSending || node.HasLocalChange(), state.IsReceiving || !node.HasLocalChange()
		if w.wait != nil {
			state.Reason = cmp.Or(state.Reason, w.wait.Reason)
		}
	}
	return state
}

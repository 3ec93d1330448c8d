package check

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// subscriptionState is what one peer has shown or saved since it subscribed, on one disk. Each path has one writer, whose
// puts grow in size. A path that is deleted is saved only once.
type subscriptionState struct {
	start history.Time
	// sizes has the latest size of each path, and removedPaths those that a listing has lacked since.
	sizes        map[string]int64
	removedPaths map[string]bool
	// ownListing is the first listing that no other device has answered, or nil.
	ownListing *history.Action
}

// checkSubscriptions requires forwarded answers, and the peer's own answers after them, to be as monotonic as those of one store.
func (g *actionGroup) checkSubscriptions() {
	g.checkEqualResults()
	states := map[int]*subscriptionState{}
	for _, action := range g.actions {
		state := states[action.Peer]
		if state == nil || g.hasLostDisk(action.Peer, state.start, action.End) {
			previous := state
			state = &subscriptionState{start: action.Start, sizes: map[string]int64{}, removedPaths: map[string]bool{}}
			if states[action.Peer] = state; previous != nil && !g.hasRestored(action.Peer, action.End) {
				state.ownListing = previous.ownListing // A wiped peer does not forward.
			}
		}
		if action.IsForwarded && state.ownListing != nil {
			g.rejectAction(Recovery, action, "was forwarded after "+g.describeAction(state.ownListing)+", which was not")
		}
		switch isAbsent := action.Kind == history.ActionRead && action.Code == apitype.CodeNotFound; {
		case action.Kind == history.ActionPut && action.Outcome == history.OutcomeOK:
			state.sizes[action.Path] = action.ByteCount
		case (action.Kind == history.ActionList || action.Kind == history.ActionRead) && (action.Outcome == history.OutcomeOK || isAbsent):
			g.checkShownSizes(state, action)
		}
	}
}

// hasRestored reports whether peer got an older directory before end, in which its subscription may be new.
func (c *checker) hasRestored(peer int, end history.Time) bool {
	return slices.ContainsFunc(c.faults.peerFaults[peer], func(fault *history.Fault) bool {
		return fault.Operation == schedule.RestoreDisk && fault.Start < end
	})
}

func (g *actionGroup) checkShownSizes(state *subscriptionState, answer *history.Action) {
	for path, text := range answer.Files {
		size, _ := strconv.ParseInt(text, 10, 64) // No put has the size 0.
		isSaved := slices.ContainsFunc(g.actions, func(put *history.Action) bool {
			isSameContent := put.ByteCount == size && (answer.Kind == history.ActionList || put.SHA256 == answer.SHA256)
			return put.Kind == history.ActionPut && put.Path == path && mayHaveRun(put) && put.Start <= answer.End && isSameContent
		})
		switch {
		case !isSaved:
			g.rejectAction(Integrity, answer, fmt.Sprintf("has %q with %d bytes that no client saved", path, size))
		case size < state.sizes[path]:
			g.rejectAction(Monotonicity, answer, fmt.Sprintf("has put %d of %q after put %d", size, path, state.sizes[path]))
		case state.removedPaths[path]:
			g.rejectAction(Monotonicity, answer, fmt.Sprintf("has %q again after its removal", path))
		}
		state.sizes[path] = max(size, state.sizes[path])
	}
	for path := range state.sizes {
		if hasKey(answer.Files, path) || state.removedPaths[path] || (answer.Kind == history.ActionRead && path != answer.Path) {
			continue
		}
		state.removedPaths[path] = true
		if !slices.ContainsFunc(g.actions, func(removal *history.Action) bool {
			return removal.Kind == history.ActionDelete && removal.Path == path && mayHaveRun(removal) && removal.Start <= answer.End
		}) {
			g.rejectAction(Monotonicity, answer, fmt.Sprintf("lacks %q, which nothing has removed", path))
		}
	}
	if answer.Kind == history.ActionList && !answer.IsForwarded && state.ownListing == nil {
		state.ownListing = answer
	}
}

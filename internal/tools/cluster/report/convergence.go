package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const promisedConvergence = 90 * time.Second

// Divergence lists the final states of a project that did not converge.
type Divergence struct {
	Project string      `json:"project"`
	States  []PeerState `json:"states"`
}

// PeerState is a state and the peers that ended in it. It is zero for peers that never answered.
type PeerState struct {
	Peers []int `json:"peers"`
	apitype.Project
}

type subscriptionKey struct {
	project string
	peer    int
}

// observedState is the last observation of one subscription, with the times since which it has held.
type observedState struct {
	latest                    *history.Observation
	claimsSince, contentSince history.Time
}

func (a *analysis) measureConvergence() {
	lastScheduled, lastEnd := a.findLastChange()
	states := a.collectStates()
	footageTimes := a.computeFootageTimes()
	limitText := promisedConvergence.String()
	if a.HasHouseholds() {
		limitText += ", plus the links' time for any footage"
	}
	claimsTime, contentTime := lastEnd, lastEnd
	for _, project := range a.Projects {
		final := &a.outages.finalState
		running := final.FilterRunning(a.subscribers[project].Keepers, a.subscribers[project].Followers)
		claims, content := a.findConvergence(states, project, running)
		claimsTime, contentTime = max(claimsTime, claims), max(contentTime, content)
		if content == history.Never && len(a.report.Divergences) < maxListedItems {
			a.report.Divergences = append(a.report.Divergences, describeDivergence(states, project, running))
		}
		// The promise covers only connected peers.
		for _, side := range final.SplitByGroup(running) {
			if !a.hasConvergedBy(states, project, side, lastEnd.Add(promisedConvergence), footageTimes) {
				a.report.AddViolation("P5", fmt.Sprintf("the %d connected subscribers of project %s were not seen to converge within %s", len(side), project, limitText))
			}
		}
	}
	hasEqualListings, hasAllContent := a.evaluateAudit()
	if !hasEqualListings {
		claimsTime = history.Never
	}
	if !hasEqualListings || !hasAllContent {
		contentTime = history.Never
	}
	getSeconds := func(end history.Time) float64 {
		if end == history.Never {
			return NeverEnded
		}
		return end.Sub(lastScheduled).Seconds()
	}
	a.report.ClaimConvergenceSeconds, a.report.ContentConvergenceSeconds = getSeconds(claimsTime), getSeconds(contentTime)
}

// computeFootageTimes returns the time that the links need for each household's footage, or nil without households.
func (a *analysis) computeFootageTimes() []time.Duration {
	var steps []schedule.Step
	for _, request := range a.Requests {
		if request.Phase == history.PhaseLoad && request.Outcome == history.OutcomeOK {
			steps = append(steps, request.Step)
		}
	}
	return a.ComputeFootageTimes(steps)
}

// hasConvergedBy reports whether peers had equal claims by deadline, and each had all content by deadline plus
// its household's element of footageTimes. Only a project with footage gets that time.
func (a *analysis) hasConvergedBy(states map[subscriptionKey]observedState, project string, peers []int, deadline history.Time, footageTimes []time.Duration) bool {
	claims, content := a.findConvergence(states, project, peers)
	if content <= deadline {
		return true
	}
	hasFootage := footageTimes != nil && slices.ContainsFunc(a.Requests, func(request *history.Request) bool {
		return request.Project == project && request.Size > schedule.MaxEditSize
	})
	if !hasFootage || claims > deadline || content == history.Never {
		return false
	}
	return !slices.ContainsFunc(peers, func(peer int) bool {
		return states[subscriptionKey{project, peer}].contentSince > deadline.Add(footageTimes[a.Peers[peer].Household])
	})
}

// findLastChange returns the last scheduled time, and the last end, of any write, heal or restart.
func (a *analysis) findLastChange() (scheduled, end history.Time) {
	scheduled, end = a.loadStart, a.loadStart
	include := func(execution *history.Execution) {
		if execution.Operation.ResetsConvergence() {
			scheduled, end = max(scheduled, execution.Scheduled), max(end, execution.End)
		}
	}
	for _, request := range a.Requests {
		include(&request.Execution)
	}
	for _, fault := range a.Faults {
		include(fault)
	}
	return scheduled, end
}

func (a *analysis) collectStates() map[subscriptionKey]observedState {
	states := map[subscriptionKey]observedState{}
	for _, observation := range a.Observations {
		key := subscriptionKey{observation.Name, observation.Peer}
		state := states[key]
		previous := state.latest
		switch {
		case previous == nil || previous.ClaimFingerprint != observation.ClaimFingerprint:
			state.claimsSince, state.contentSince = observation.Time, observation.Time
		case previous.IncompleteCount != observation.IncompleteCount || previous.State == apitype.StateCatchingUp:
			state.contentSince = observation.Time
		}
		state.latest = observation
		states[key] = state
	}
	return states
}

// findConvergence returns the times from which peers had equal claims, and all content, or history.Never.
func (a *analysis) findConvergence(states map[subscriptionKey]observedState, project string, peers []int) (claims, content history.Time) {
	var latest []*history.Observation
	for _, peer := range peers {
		state, isObserved := states[subscriptionKey{project, peer}]
		if !isObserved {
			return history.Never, history.Never
		}
		latest = append(latest, state.latest)
		claims, content = max(claims, state.claimsSince), max(content, state.contentSince)
	}
	switch {
	case len(history.FindClaimLag(latest)) > 0:
		return history.Never, history.Never
	case len(history.FindContentLag(latest, a.outages.finalState.MayLackData())) > 0:
		return claims, history.Never
	}
	return claims, content
}

func describeDivergence(states map[subscriptionKey]observedState, project string, peers []int) Divergence {
	divergence := Divergence{Project: project}
	for _, peer := range peers {
		var state apitype.Project
		if latest := states[subscriptionKey{project, peer}].latest; latest != nil {
			state = latest.Project
		}
		index := slices.IndexFunc(divergence.States, func(other PeerState) bool { return other.Project == state })
		if index < 0 {
			index = len(divergence.States)
			divergence.States = append(divergence.States, PeerState{Project: state})
		}
		divergence.States[index].Peers = append(divergence.States[index].Peers, peer)
	}
	return divergence
}

package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	minPollInterval = 50 * time.Millisecond
	// householdPollInterval is for waits of minutes, during which footage is still being measured.
	householdPollInterval = 500 * time.Millisecond
	// pollSpacing limits the polling of all peers together to 2,500 requests a second.
	pollSpacing      = 400 * time.Microsecond
	progressInterval = 10 * time.Second
)

// subscription is one running subscriber of one project.
type subscription struct {
	driver  *peerDriver
	project string
	// latest is nil until a poll succeeds, and err is the result of the last poll.
	latest *history.Observation
	err    error
}

// waitForConvergence polls the local subscribers that faults leaves running until each project has
// converged. Claim sets only grow and nothing is being written, so after the first round it polls only
// the peers that provably lag. In the load phase it records the observations, and a shard polls every
// peer until ctx ends or a stop is requested.
func (r *runner) waitForConvergence(ctx context.Context, faults *schedule.FaultState, phase history.Phase) error {
	projects := r.listSubscriptions(faults)
	isRecorded := phase == history.PhaseLoad
	pollsUntilTimeout := isRecorded && r.options.Shard != nil
	pending := slices.Concat(projects...)
	minInterval := minPollInterval
	if r.schedule.HasHouseholds() {
		minInterval = householdPollInterval
	}
	for lastProgress := time.Now(); ; {
		roundStart := time.Now()
		isLastRound := pollsUntilTimeout && r.options.Shard.IsStopRequested()
		err := launcher.RunParallel(ctx, pending, func(ctx context.Context, subscription *subscription) error {
			subscription.pollState(ctx, isRecorded)
			return nil
		})
		if !pollsUntilTimeout {
			pending = nil
			for _, subscriptions := range projects {
				lagging := r.findLagging(subscriptions, faults, phase)
				if len(lagging) == 0 && awaitsFollowerContent(ctx, subscriptions, isRecorded) {
					lagging = subscriptions
				}
				pending = append(pending, lagging...)
			}
			if len(pending) == 0 {
				return nil
			}
			if time.Since(lastProgress) > progressInterval {
				lastProgress = time.Now()
				r.logger.Info("not converged yet", "reason", describeLag(pending))
			}
		}
		if isLastRound {
			return nil
		}
		if err == nil {
			err = timing.SleepUntil(ctx, roundStart.Add(max(minInterval, time.Duration(len(pending))*pollSpacing)))
		}
		if pollsUntilTimeout && errors.Is(err, context.DeadlineExceeded) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%w: %s", err, describeLag(pending))
		}
	}
}

// listSubscriptions returns the sets of subscribers that can converge: one for each project and side of the partition.
func (r *runner) listSubscriptions(faults *schedule.FaultState) [][]*subscription {
	var result [][]*subscription
	for _, project := range r.schedule.Projects {
		for _, side := range faults.SplitByGroup(faults.FilterRunning(r.subscribers[project].Keepers, r.subscribers[project].Followers)) {
			var subscriptions []*subscription
			for _, driver := range r.listActiveDrivers(side) {
				subscriptions = append(subscriptions, &subscription{driver: driver, project: project})
			}
			result = append(result, subscriptions)
		}
	}
	return result
}

// listActiveDrivers returns those of peers that are local and can answer now.
func (r *runner) listActiveDrivers(peers []int) []*peerDriver {
	var drivers []*peerDriver
	for _, peer := range peers {
		if driver := r.drivers[peer]; driver != nil && driver.getActiveSession() != nil {
			drivers = append(drivers, driver)
		}
	}
	return drivers
}

func (s *subscription) pollState(ctx context.Context, isRecorded bool) {
	state, err := s.driver.Client().GetProject(ctx, s.project)
	state.Name = s.project // The peer may have normalized the name.
	if s.err = err; err != nil || s.latest != nil && s.latest.Project == state {
		return
	}
	s.latest = &history.Observation{Peer: s.driver.Index, Time: history.Now(), Project: state}
	if isRecorded {
		s.driver.history.WriteRecord(history.Record{Observation: s.latest})
	}
}

func (r *runner) findLagging(subscriptions []*subscription, faults *schedule.FaultState, phase history.Phase) []*subscription {
	isLagging := map[int]bool{}
	var latest []*history.Observation
	for _, subscription := range subscriptions {
		switch {
		case subscription.driver.getActiveSession() == nil:
		case subscription.latest == nil:
			isLagging[subscription.driver.Index] = true
		default:
			latest = append(latest, subscription.latest)
			// The setup of a shard also waits for the subscriptions of the other machines.
			isLagging[subscription.driver.Index] = phase == history.PhaseSetup &&
				subscription.latest.KeeperCount < len(r.subscribers[subscription.project].Keepers)
		}
	}
	for _, observation := range slices.Concat(history.FindClaimLag(latest), history.FindContentLag(latest, faults.MayLackData())) {
		isLagging[observation.Peer] = true
	}
	return slices.DeleteFunc(slices.Clone(subscriptions), func(s *subscription) bool { return !isLagging[s.driver.Index] })
}

// awaitsFollowerContent reports whether a follower holds all of a tree that the keepers, which have
// equal content, are waiting for. The polled states do not tell that from content that is lost.
func awaitsFollowerContent(ctx context.Context, subscriptions []*subscription, isRecorded bool) bool {
	var keeper *subscription
	var followers []*subscription
	for _, s := range subscriptions {
		switch {
		case s.latest == nil || s.driver.getActiveSession() == nil:
		case s.latest.Mode == apitype.ModeFollow:
			followers = append(followers, s)
		case s.latest.IncompleteCount > 0:
			keeper = s
		}
	}
	if keeper == nil || len(followers) == 0 {
		return false
	}
	projects, err := keeper.driver.Client().ListPending(ctx)
	index := slices.IndexFunc(projects, func(pending apitype.PendingProject) bool { return pending.Project == keeper.project })
	// A tree may have completed since the last poll.
	previous := keeper.latest
	keeper.pollState(ctx, isRecorded)
	return err != nil || keeper.latest != previous || index >= 0 && slices.ContainsFunc(projects[index].Files, func(file apitype.PendingFile) bool {
		return slices.ContainsFunc(followers, func(follower *subscription) bool {
			return launcher.ProbeTree(ctx, follower.driver.Client(), file.Ref) == nil
		})
	})
}

func describeLag(pending []*subscription) string {
	const maxExamples = 3
	description := fmt.Sprintf("%d subscriptions lag", len(pending))
	for _, s := range pending[:min(len(pending), maxExamples)] {
		description += fmt.Sprintf("; %s on %s: ", s.project, s.driver.Name)
		if s.latest == nil {
			description += fmt.Sprintf("no answer (%v)", s.err)
		} else {
			description += fmt.Sprintf("%s, %d claims, %d incomplete, %d keepers", s.latest.State, s.latest.ClaimCount, s.latest.IncompleteCount, s.latest.KeeperCount)
		}
	}
	return description
}

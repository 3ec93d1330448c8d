// Package feature exercises the commands and synced folders that steps do not reach, in projects of its own while a
// schedule's faults are applied. It records every action; package check judges them.
package feature

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	// tickInterval separates the times at which all idle actors act, so that their actions race.
	tickInterval    = 200 * time.Millisecond
	actionTimeout   = 90 * time.Second
	finalRoundCount = 1 + 2*evictionGroupSize
	// exitIncomplete is the exit code of a command that timed out or found its project catching up.
	exitIncomplete = 4
)

// Driver runs the features of one schedule.
type Driver struct {
	cluster *launcher.Cluster
	header  schedule.Header
	steps   []schedule.Step
	record  func(*history.Action)
	random  *rand.Rand
	actors  []*actor
	// peerIndexes maps the device names to the peers.
	peerIndexes map[string]int
}

// actor is one peer's user in one project. Its actions run in order.
type actor struct {
	*Driver
	feature schedule.Feature
	peer    *launcher.Peer
	project string
	// groupIndex and groupSeed are equal for the actors of a project.
	groupIndex int
	groupSeed  uint64
	// runTick, endLoad, runFinalRound and runAudit may be nil.
	runTick       func(ctx context.Context, tick int)
	endLoad       func()
	runFinalRound func(ctx context.Context, round int)
	runAudit      func(ctx context.Context)
	// nameCount is the number of names that allocateName has returned.
	nameCount int
}

// SetUp creates the projects, devices and folders of the schedule's features. record must be safe for concurrent use.
func SetUp(ctx context.Context, cluster *launcher.Cluster, plan *schedule.Schedule, record func(*history.Action)) (*Driver, error) {
	header := plan.Header
	d := &Driver{cluster: cluster, header: header, steps: plan.Steps, record: record, random: rand.New(rand.NewPCG(header.FeatureSeed, 0)), peerIndexes: map[string]int{}}
	setups := map[schedule.Feature]func(context.Context) error{
		schedule.FeatureEviction: d.setUpEviction, schedule.FeatureRevocation: d.setUpRevocation, schedule.FeatureFolders: d.setUpFolders,
		schedule.FeatureSaves: d.setUpSaves, schedule.FeatureVersions: d.setUpVersions, schedule.FeatureTheft: d.setUpTheft,
		schedule.FeaturePool: d.setUpPool, schedule.FeatureDocuments: d.setUpDocuments, schedule.FeaturePurges: d.setUpPurges,
		schedule.FeatureMixed: d.setUpMixed, schedule.FeatureSubscriptions: d.setUpSubscriptions, schedule.FeatureLocks: d.setUpLocks,
	}
	for _, feature := range header.Features {
		if err := setups[feature](ctx); err != nil {
			return nil, fmt.Errorf("feature %s: %w", feature, err)
		}
	}
	for _, peer := range cluster.Peers() {
		d.peerIndexes[peer.Name] = peer.Index
	}
	return d, launcher.WaitForCatalog(ctx, cluster.Peers()...)
}

// RunLoad returns when the schedule's duration has passed since start and all actions have ended. An
// actor skips the ticks during which it was busy.
func (d *Driver) RunLoad(ctx context.Context, start time.Time) {
	d.runActors(func(a *actor) {
		if a.endLoad != nil {
			defer a.endLoad()
		}
		for tick := 0; a.runTick != nil && tick < d.countTicks(); tick = max(tick, int(time.Since(start)/tickInterval)) + 1 {
			if timing.SleepUntil(ctx, start.Add(time.Duration(tick)*tickInterval)) != nil {
				return
			}
			a.runTick(ctx, tick)
		}
	})
}

// RunFinalRounds starts races after the last fault, where no lost disk can excuse a result. All
// actors start each round together.
func (d *Driver) RunFinalRounds(ctx context.Context, faults *schedule.FaultState) {
	d.runActors(func(a *actor) {
		if a.feature == schedule.FeatureEviction && !faults.IsDown(a.peer.Index) && d.mayNeverCatchUp(a.project, faults) {
			a.recordAction(ctx, history.ActionAccept, "", func(ctx context.Context, _ *history.Action) error {
				_, err := a.peer.Client().AcceptProject(ctx, a.project)
				return err
			})
		}
	})
	for round := range finalRoundCount {
		d.runActors(func(a *actor) {
			if a.runFinalRound != nil && !faults.IsDown(a.peer.Index) {
				a.runFinalRound(ctx, round)
			}
		})
	}
}

// mayNeverCatchUp reports whether a keeper of project is down for good, and all running ones were wiped.
func (d *Driver) mayNeverCatchUp(project string, faults *schedule.FaultState) (hasDownKeeper bool) {
	for _, a := range d.actors {
		switch {
		case a.project != project:
		case faults.IsDown(a.peer.Index):
			hasDownKeeper = true
		case !slices.Contains(faults.WipedPeers, a.peer.Index):
			return false
		}
	}
	return hasDownKeeper
}

// RunAudit records the current state of the peers that faults leaves running. It can be repeated.
func (d *Driver) RunAudit(ctx context.Context, faults *schedule.FaultState) {
	d.runActors(func(a *actor) {
		if a.runAudit != nil && !faults.IsDown(a.peer.Index) {
			a.runAudit(ctx)
		}
	})
}

func (d *Driver) runActors(run func(*actor)) {
	var workers sync.WaitGroup
	for _, a := range d.actors {
		workers.Go(func() { run(a) })
	}
	workers.Wait()
}

func (d *Driver) countTicks() int {
	return int(schedule.ConvertMilliseconds(d.header.DurationMS) / tickInterval)
}

// drawPeers returns the schedule's peers on this machine from firstIndex on, in random order.
func (d *Driver) drawPeers(firstIndex int) []*launcher.Peer {
	peers := slices.DeleteFunc(d.cluster.Peers(), func(peer *launcher.Peer) bool { return peer.Index < firstIndex || peer.Index >= len(d.header.Peers) })
	d.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers
}

// addProjects creates a project for each group of keepers, calls prepare for each keeper's new actor
// and waits until the keepers have converged.
func (d *Driver) addProjects(ctx context.Context, feature schedule.Feature, groups [][]*launcher.Peer, prepare func(context.Context, *actor) error) error {
	projects := make([][]*actor, len(groups))
	for index, keepers := range groups {
		groupSeed := d.random.Uint64()
		project := fmt.Sprintf("%s-%03d", feature, index)
		if firstPeer := d.cluster.Peers()[0]; firstPeer.Index > 0 {
			project += "-" + firstPeer.Name // Each machine has its own projects.
		}
		for _, peer := range keepers {
			projects[index] = append(projects[index], &actor{Driver: d, feature: feature, peer: peer, project: project, groupIndex: index, groupSeed: groupSeed})
		}
	}
	d.actors = append(d.actors, slices.Concat(projects...)...)
	return launcher.RunParallel(ctx, projects, func(ctx context.Context, actors []*actor) error {
		var keepers []*launcher.Peer
		for _, a := range actors {
			keepers = append(keepers, a.peer)
			err := a.runAction(ctx, history.ActionKeep, "", func(ctx context.Context, _ *history.Action) error {
				_, err := a.peer.Client().CreateProjects(ctx, a.project)
				return err
			})
			if err = errors.Join(err, prepare(ctx, a)); err != nil {
				return err
			}
		}
		return launcher.WaitForProject(ctx, actors[0].project, keepers...)
	})
}

// newRandom returns the actor's generator for a tick, so that a skipped tick changes no later choice.
func (a *actor) newRandom(tick int) *rand.Rand {
	return rand.New(rand.NewPCG(a.groupSeed, uint64(a.peer.Index+1)<<32+uint64(tick)))
}

// newSharedRandom returns the generator for a tick that all actors of the project have in common.
func (a *actor) newSharedRandom(tick int) *rand.Rand {
	return rand.New(rand.NewPCG(a.groupSeed, uint64(tick)))
}

// drawGroups divides the peers from firstIndex on into at most maxCount groups of groupSize, in random order.
func (d *Driver) drawGroups(firstIndex, groupSize, maxCount int) [][]*launcher.Peer {
	groups := slices.Collect(slices.Chunk(d.drawPeers(firstIndex), groupSize))
	return groups[:min(len(groups), maxCount)]
}

// listGroup returns the actors of the project, this one included.
func (a *actor) listGroup() []*actor {
	return slices.DeleteFunc(slices.Clone(a.actors), func(other *actor) bool { return other.project != a.project })
}

func (a *actor) followProject(ctx context.Context, _ *history.Action) error {
	_, err := a.peer.Client().Subscribe(ctx, apitype.SubscriptionRequest{Projects: []string{a.project}, Mode: apitype.ModeFollow})
	return err
}

// allocateName returns a name that no other call returns in this project.
func (a *actor) allocateName() string {
	a.nameCount++
	return fmt.Sprintf("%d-%d", a.peer.Index, a.nameCount)
}

// runAction records the times and the result of run, and returns its error.
func (a *actor) runAction(ctx context.Context, kind history.ActionKind, path string, run func(context.Context, *history.Action) error) error {
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	action := &history.Action{Feature: a.feature, Kind: kind, Peer: a.peer.Index, Project: a.project, Path: path, Start: history.Now()}
	var isForwarded atomic.Bool
	err := run(client.ObserveForwarding(ctx, func(string) { isForwarded.Store(true) }), action)
	action.End, action.IsForwarded = history.Now(), isForwarded.Load()
	if action.Outcome, action.Code = history.ClassifyError(err); err != nil {
		action.Message = err.Error()
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == exitIncomplete {
		action.Outcome, action.Code = history.OutcomeRefused, apitype.CodeIncomplete
	}
	if platform.IsConnectionRefused(err) {
		action.Outcome = history.OutcomeUnsent
	}
	a.record(action)
	return err
}

// recordAction is runAction for an action whose failure is left to the checker.
func (a *actor) recordAction(ctx context.Context, kind history.ActionKind, path string, run func(context.Context, *history.Action) error) {
	_ = a.runAction(ctx, kind, path, run)
}

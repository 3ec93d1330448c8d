package runner

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/feature"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

func (r *runner) runSetup(ctx context.Context, faults *schedule.FaultState) (err error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := r.publishInvite(ctx); err != nil {
		return err
	}
	r.logger.Info("creating projects", "count", len(r.schedule.Projects))
	if err := r.updateCatalog(ctx, r.createProjects); err != nil {
		return err
	}
	if len(r.schedule.PrivateProjects) > 0 {
		if err := r.updateCatalog(ctx, r.restrictProjects); err != nil {
			return err
		}
	}
	r.logger.Info("subscribing")
	if err := r.updateCatalog(ctx, r.subscribePeer); err != nil {
		return err
	}
	if r.features, err = feature.SetUp(ctx, r.cluster, r.schedule, r.recordAction); err != nil {
		return err
	}
	r.logger.Info("waiting for the subscribers to catch up")
	wait := func(ctx context.Context) error { return r.waitForConvergence(ctx, faults, history.PhaseSetup) }
	if err := wait(ctx); err != nil {
		return err
	}
	start := time.Now()
	r.startPhase(history.PhaseSetup, start)
	return r.replaySteps(ctx, history.PhaseSetup, start, faults, wait)
}

// updateCatalog calls update for all peers at once and waits until their catalogs are equal. Every peer
// receives every claim, and simultaneous claims share messages and fsyncs.
func (r *runner) updateCatalog(ctx context.Context, update func(context.Context, *launcher.Peer) error) error {
	peers := r.cluster.Peers()
	group, groupContext := errgroup.WithContext(ctx)
	for _, peer := range peers {
		group.Go(func() error { return update(groupContext, peer) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return launcher.WaitForCatalog(ctx, peers...)
}

func (r *runner) publishInvite(ctx context.Context) error {
	if r.options.Shard == nil || r.options.Cluster.Invite != "" {
		return nil
	}
	if r.schedule.HasHouseholds() {
		return r.publishMemberInvites(ctx)
	}
	invite, err := r.cluster.CreateInvite(ctx, len(r.drivers)-len(r.localDrivers))
	if err != nil {
		return err
	}
	return r.options.Shard.PublishInvite(invite)
}

func (r *runner) publishMemberInvites(ctx context.Context) error {
	var invites []string
	for household := 1; household < len(r.schedule.Households); household++ {
		invite, err := r.cluster.CreateMemberInvite(ctx, household)
		if err != nil {
			return err
		}
		invites = append(invites, invite)
	}
	return r.options.Shard.PublishInvite(strings.Join(invites, "\n"))
}

// createProjects creates the projects whose first subscriber is peer.
func (r *runner) createProjects(ctx context.Context, peer *launcher.Peer) error {
	var names []string
	for _, project := range r.schedule.Projects {
		candidates := r.subscribers[project].Keepers
		if len(candidates) == 0 {
			candidates = r.subscribers[project].Followers
		}
		if len(candidates) > 0 && candidates[0] == peer.Index {
			names = append(names, project)
		}
	}
	if len(names) == 0 {
		return nil
	}
	if _, err := peer.Client().CreateProjects(ctx, names...); err != nil {
		return fmt.Errorf("create projects %q on %s: %w", names, peer.Name, err)
	}
	return nil
}

func (r *runner) subscribePeer(ctx context.Context, peer *launcher.Peer) error {
	spec := r.schedule.Peers[peer.Index]
	requests := slices.DeleteFunc([]apitype.SubscriptionRequest{
		{Mode: apitype.ModeKeep, Projects: spec.Keeps.Projects, All: spec.Keeps.All},
		{Mode: apitype.ModeFollow, Projects: spec.Follows},
	}, func(request apitype.SubscriptionRequest) bool { return len(request.Projects) == 0 && !request.All })
	for _, request := range requests {
		if err := peer.Subscribe(ctx, request); err != nil {
			return err
		}
	}
	if spec.Capacity > 0 {
		if _, err := peer.Client().JoinPool(ctx, apitype.PoolJoinRequest{CapacityBytes: spec.Capacity}); err != nil {
			return fmt.Errorf("make %s a host: %w", peer.Name, err)
		}
	}
	return nil
}

package feature

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	evictionGroupSize = 5
	// followerGroupSize is the size of the project whose only keeper depends on the followers that wrote its files.
	followerGroupSize = 16
	// In further projects, resubscriberCount of the keepers do nothing but drop the project and keep it again.
	resubscriberGroupSize, resubscriberCount, maxResubscriberGroupCount = 6, 2, 10
	// fetchTimeout ends the wait for content that no peer in reach has.
	fetchTimeout = time.Second
)

// evictor competes with the project's other keepers to give up the same files.
type evictor struct {
	*actor
	keepers []*launcher.Peer
}

func (d *Driver) setUpEviction(ctx context.Context) error {
	peers := d.drawPeers(0)
	groups := slices.Collect(slices.Chunk(peers, evictionGroupSize))
	followerGroup := d.drawGroups(1, followerGroupSize, 1)[0]
	// A keeper that loses its disk needs every follower's copies.
	slices.SortStableFunc(followerGroup, func(a, b *launcher.Peer) int { return cmp.Compare(d.countWipes(b), d.countWipes(a)) })
	allGroups := slices.Concat(groups, [][]*launcher.Peer{followerGroup}, d.drawGroups(1, resubscriberGroupSize, maxResubscriberGroupCount))
	return d.addProjects(ctx, schedule.FeatureEviction, allGroups, func(ctx context.Context, a *actor) error {
		e := evictor{a, allGroups[a.groupIndex]}
		a.runAudit = e.auditCopies
		switch keeperIndex := slices.Index(e.keepers, a.peer); {
		case a.groupIndex < len(groups):
			a.runTick, a.runFinalRound = e.runRandomAction, e.runEvictionRace
		case a.groupIndex > len(groups) && keeperIndex < resubscriberCount:
			a.runTick = e.resubscribe
		case a.groupIndex == len(groups) && keeperIndex > 0:
			a.runTick = a.putOccasionally
			return a.runAction(ctx, history.ActionFollow, "", a.followProject)
		}
		return a.runAction(ctx, history.ActionPut, a.allocateName(), a.putFile)
	})
}

func (d *Driver) countWipes(peer *launcher.Peer) (wipeCount int) {
	for _, step := range d.steps {
		if step.Operation == schedule.WipeDisk && step.Peer == peer.Index {
			wipeCount++
		}
	}
	return wipeCount
}

func (e evictor) runRandomAction(ctx context.Context, tick int) {
	// All keepers choose the same file, among those that have probably been saved by now.
	shared := e.newSharedRandom(tick)
	name := fmt.Sprintf("%d-%d", e.keepers[shared.IntN(len(e.keepers))].Index, 1+shared.IntN(1+tick/12))
	switch percentile := e.newRandom(tick).IntN(100); {
	case percentile < 10 && e.peer == e.keepers[0] && tick > e.countTicks()/2:
		e.recordAction(ctx, history.ActionDrop, "", e.dropProject)
	case percentile < 40 && e.peer == e.keepers[len(e.keepers)-1]:
		e.resubscribe(ctx, tick)
	case percentile < 20:
		e.recordAction(ctx, history.ActionRead, name, e.readFile)
	case percentile < 55:
		e.recordAction(ctx, history.ActionEvict, name, e.evictFile)
	case percentile < 70:
		e.recordAction(ctx, history.ActionPut, e.allocateName(), e.putFile)
	case percentile < 80:
		e.recordAction(ctx, history.ActionFetch, name, e.fetchFile)
	case percentile < 90:
		e.recordAction(ctx, history.ActionCountCopies, name, e.countCopies)
	default:
		e.recordAction(ctx, history.ActionList, "", e.listFiles)
	}
}

// resubscribe saves a file, drops the project, and keeps it again once the partitions may have changed.
func (e evictor) resubscribe(ctx context.Context, tick int) {
	e.recordAction(ctx, history.ActionPut, e.allocateName(), e.putFile)
	if timing.Sleep(ctx, tickInterval) != nil {
		return
	}
	if e.runAction(ctx, history.ActionDrop, "", e.dropProject) == nil && timing.Sleep(ctx, time.Duration(tick%10)*tickInterval) != nil {
		return
	}
	e.recordAction(ctx, history.ActionKeepAgain, "", func(ctx context.Context, _ *history.Action) error {
		_, err := e.peer.Client().Subscribe(ctx, apitype.SubscriptionRequest{Projects: []string{e.project}, Mode: apitype.ModeKeep})
		return err
	})
	if timing.Sleep(ctx, tickInterval) == nil {
		e.recordAction(ctx, history.ActionList, "", e.listFiles)
	}
}

// runEvictionRace has each keeper save a new file. All keepers then fetch each of them, and evict it at once.
func (e evictor) runEvictionRace(ctx context.Context, round int) {
	name := e.keepers[max(0, round-1)/2%len(e.keepers)].Name
	switch {
	case round == 0:
		e.recordAction(ctx, history.ActionPut, e.peer.Name, e.putFile)
	case round%2 == 1:
		if timing.Sleep(ctx, tickInterval) == nil {
			e.recordAction(ctx, history.ActionFetch, name, e.fetchFile)
		}
	default:
		e.recordAction(ctx, history.ActionEvict, name, e.evictFile)
	}
}

// auditCopies first finishes any eviction that a kill interrupted, whose blobs would look like a copy.
func (e evictor) auditCopies(ctx context.Context) {
	e.recordAction(ctx, history.ActionReclaim, "", func(ctx context.Context, _ *history.Action) error {
		_, err := e.peer.Client().ReclaimSpace(ctx)
		return err
	})
	e.recordAction(ctx, history.ActionList, "", e.listFiles)
}

func (e evictor) dropProject(ctx context.Context, action *history.Action) error {
	project, projectErr := e.peer.Client().GetProject(ctx, e.project)
	action.IsGapReported = projectErr == nil && project.MissingClaimCount > 0
	_, err := e.peer.Client().DropProject(ctx, e.project)
	return err
}

func (e evictor) evictFile(ctx context.Context, action *history.Action) error {
	before, beforeErr := e.peer.Client().GetEntry(ctx, e.getRemotePath(action.Path), client.ListOptions{})
	result, err := e.peer.Client().EvictPath(ctx, e.getRemotePath(action.Path))
	after, afterErr := e.peer.Client().GetEntry(ctx, e.getRemotePath(action.Path), client.ListOptions{})
	action.VersionCount, action.IsFreed = result.VersionCount, beforeErr == nil && afterErr == nil && before.Complete && !after.Complete
	return err
}

func (e evictor) readFile(ctx context.Context, action *history.Action) error {
	content, err := e.peer.Client().ReadFile(ctx, e.getRemotePath(action.Path), client.ReadOptions{Wait: tickInterval})
	if err == nil {
		action.Files = map[string]string{action.Path: hashBytes(content)}
	}
	return err
}

func (e evictor) fetchFile(ctx context.Context, action *history.Action) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	_, err := e.peer.Client().FetchPath(ctx, e.getRemotePath(action.Path))
	return err
}

func (e evictor) countCopies(ctx context.Context, action *history.Action) error {
	copies, err := e.peer.Client().CountCopies(ctx, e.getRemotePath(action.Path), client.CopiesOptions{})
	for _, device := range copies.Devices {
		// A peer whose catalog is catching up may not know a device's name.
		if index, ok := e.peerIndexes[device.Name]; ok && device.FileCount > 0 {
			action.Devices = append(action.Devices, index)
		}
	}
	return err
}

package feature

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	targetCount = 3
	// maxRevocationProjectCount bounds the peers that poll the device list, whose size is that of the mesh.
	maxRevocationProjectCount = 12
	// leakDuration is the time that the audit's last writes get to reach a peer that must not have them.
	leakDuration = time.Second
)

// setUpRevocation adds devices that keep writing after they are revoked. Each project has one such
// target and one other keeper, so every claim that passes between them passes a known peer.
func (d *Driver) setUpRevocation(ctx context.Context) error {
	members := d.drawPeers(0)
	targets, err := d.cluster.AddPeers(ctx, launcher.NewPeerSpecs(len(members) + targetCount)[len(members):]...)
	if err != nil {
		return err
	}
	var groups [][]*launcher.Peer
	var revokedCount atomic.Int32
	for index, member := range members {
		observer := &actor{Driver: d, feature: schedule.FeatureRevocation, peer: member}
		observer.runAudit = observer.recordRevokedDevices
		d.actors = append(d.actors, observer)
		if index >= maxRevocationProjectCount {
			continue
		}
		groups = append(groups, []*launcher.Peer{member, targets[index%targetCount]})
		observer.runTick = func(ctx context.Context, tick int) {
			if observer.recordRevokedDevices(ctx); tick%len(groups) == index {
				observer.revokeDueTarget(ctx, tick, targets, &revokedCount)
			}
		}
	}
	// Here a wiped member must get the claims of a revoked author back from another member.
	groups = append(groups, slices.Concat(members[:min(len(members), maxRevocationProjectCount)], targets[:1]))
	return d.addProjects(ctx, schedule.FeatureRevocation, groups, func(ctx context.Context, a *actor) error {
		a.runTick, a.runAudit = a.putOccasionally, a.auditLeaks
		return a.runAction(ctx, history.ActionPut, a.allocateName(), a.putFile)
	})
}

// revokeDueTarget revokes the targets in order, one in each quarter of the load.
func (a *actor) revokeDueTarget(ctx context.Context, tick int, targets []*launcher.Peer, revokedCount *atomic.Int32) {
	index := revokedCount.Load()
	if index == targetCount || tick < a.countTicks()*(1+2*int(index))/8 {
		return
	}
	a.recordAction(ctx, history.ActionRevoke, "", func(ctx context.Context, action *history.Action) error {
		action.Devices = []int{targets[index].Index}
		_, err := a.peer.Client().RevokeDevice(ctx, apitype.RevokeRequest{Device: targets[index].Name})
		if err == nil || errors.Is(err, apitype.CodeConflict) {
			revokedCount.CompareAndSwap(index, index+1)
		}
		return err
	})
}

func (a *actor) recordRevokedDevices(ctx context.Context) {
	a.recordAction(ctx, history.ActionListRevoked, "", func(ctx context.Context, action *history.Action) error {
		devices, err := a.peer.Client().ListDevices(ctx)
		for _, device := range devices {
			if device.Revoked {
				action.Devices = append(action.Devices, a.peerIndexes[device.Name])
			}
		}
		return err
	})
}

func (a *actor) putOccasionally(ctx context.Context, tick int) {
	if a.newRandom(tick).IntN(4) == 0 {
		a.recordAction(ctx, history.ActionPut, a.allocateName(), a.putFile)
	}
}

func (a *actor) auditLeaks(ctx context.Context) {
	a.recordAction(ctx, history.ActionPut, a.allocateName(), a.putFile)
	if timing.Sleep(ctx, leakDuration) == nil {
		a.recordAction(ctx, history.ActionList, "", a.listFiles)
	}
}

package feature

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

// The steps in this file are those of docs/membership.md. They use only what the operator can know: the time of the
// theft, the names of the honest devices and the answers of its own peer. Each is repeated while a fault interrupts it.

const allClaimsTime = "1900-01-01"

func (t *theft) isAccomplice(device apitype.Device) bool {
	return device.Name != t.stolen.Name && !slices.ContainsFunc(t.listHonestPeers(), func(peer *launcher.Peer) bool { return peer.Name == device.Name })
}

// recoverMesh previews the recovery, corrects it for backdated admissions and revocations, and publishes it.
func (t *theft) recoverMesh(ctx context.Context) error {
	key, err := t.readRecoveryKey()
	if err != nil {
		return err
	}
	return launcher.WaitUntil(ctx, func() error {
		request := apitype.RecoverRequest{Key: string(key), Device: t.stolen.Name, Since: t.theftTime.Format(time.RFC3339Nano), VoidAllRevocations: true, DryRun: true}
		for {
			change, err := t.operator.Client().RecoverMesh(ctx, request)
			if err != nil {
				return err
			}
			// An admission that arrived after the preview is in this list too, and needs a second recovery.
			index := slices.IndexFunc(change.Retained, t.isAccomplice)
			if index < 0 && !request.DryRun {
				return nil
			}
			if request.DryRun = index >= 0; index >= 0 {
				request.Distrust = append(request.Distrust, change.Retained[index].ID)
			}
		}
	})
}

// revertAttackers reverts the stolen device and every accomplice that the operator's peer lists, in random order.
func (t *theft) revertAttackers(ctx context.Context) error {
	stolenSince := allClaimsTime
	if t.isBackdatingBounded {
		stolenSince = t.theftTime.Add(-maxBoundedBackdating).Format(time.RFC3339Nano)
	}
	api := t.operator.Client()
	return launcher.WaitUntil(ctx, func() error {
		devices, err := api.ListDevices(ctx)
		if err != nil {
			return err
		}
		requests := []apitype.RevertRequest{{Device: t.stolen.Name, Since: stolenSince}}
		for _, device := range devices {
			if t.isAccomplice(device) {
				requests = slices.Insert(requests, t.random.IntN(len(requests)+1), apitype.RevertRequest{Device: device.ID, Since: allClaimsTime})
			}
		}
		for _, request := range requests {
			if _, err = api.RevertDevice(ctx, request); errors.Is(err, apitype.CodeNotSubscribed) {
				_, followErr := api.Subscribe(ctx, apitype.SubscriptionRequest{Projects: t.projects[1:], Mode: apitype.ModeFollow})
				return errors.Join(err, followErr)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}

// discardLateChanges resolves the conflicts of the kind "reverted" one by one, in random order, instead of a second revert.
func (t *theft) discardLateChanges(ctx context.Context) error {
	for _, project := range t.projects {
		for {
			var paths []string
			for conflict, err := range t.relay.Client().ListConflicts(ctx, project) {
				if err != nil {
					return err
				}
				if conflict.Kind == apitype.ConflictReverted {
					paths = append(paths, conflict.Path)
				}
			}
			if len(paths) == 0 {
				break
			}
			request := apitype.ResolveRequest{Path: paths[t.random.IntN(len(paths))], Kind: apitype.ConflictReverted, Resolution: apitype.ResolutionDiscard}
			if _, err := t.relay.Client().ResolveConflict(ctx, request); err != nil {
				return err
			}
		}
	}
	return nil
}

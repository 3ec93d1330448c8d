package pool

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// neighborSyncTimeout bounds the exchange with the neighbors, of which one may be silent.
	neighborSyncTimeout = 2 * time.Second
	// excludedSyncTimeout bounds the wait for the claims of a running device whose copies a count leaves out.
	excludedSyncTimeout = 30 * time.Second
	// maxSyncedCount bounds the other subscribers that a device without a ready neighbor asks.
	maxSyncedCount = 8
)

// checkClaims fails if this device may lack claims of the project of q, whose files a count would omit. If q leaves
// devices out, it first fetches the claims of the neighbors and of those devices.
func (s *Service) checkClaims(ctx context.Context, q healthQuery) error {
	if s.options.Store.IsReadOnly() && len(s.options.Catalog.ListSubscribers(q.project)) > 1 {
		return errcode.CatchingUp.Errorf("the disk of this device is read-only, so it receives no claims")
	}
	var err error
	if len(q.without) > 0 {
		err = s.fetchClaims(ctx, q)
	}
	if refusal := s.options.Engine.GetStoreError(q.project); refusal != nil {
		return errcode.CatchingUp.Errorf("this device cannot store the claims that it receives: %v", refusal)
	}
	if s.options.Engine.CountMissingClaims(q.project) > 0 {
		return errcode.CatchingUp.Errorf(`this device lacks claims that it had; see its "pmesh status"`)
	}
	return err
}

// fetchClaims fails if no other subscriber answers, unless all of them are left out and this device has a link. They are then
// lost, rather than cut off.
func (s *Service) fetchClaims(ctx context.Context, q healthQuery) error {
	var syncs errgroup.Group
	var hasSynced atomic.Bool
	fetchFrom := func(device claim.DeviceID) {
		syncs.Go(func() error {
			hasAnswered, err := s.fetchDeviceClaims(ctx, q.project, device)
			hasSynced.CompareAndSwap(false, hasAnswered)
			return err
		})
	}
	var remaining []claim.DeviceID
	for _, subscriber := range s.options.Catalog.ListSubscribers(q.project) {
		switch {
		case !slices.Contains(q.without, subscriber.Device):
			remaining = append(remaining, subscriber.Device)
		case subscriber.Device != s.self:
			fetchFrom(subscriber.Device)
		default:
			hasSynced.Store(true)
		}
	}
	syncCtx, cancel := context.WithTimeout(ctx, neighborSyncTimeout)
	defer cancel()
	neighbors, err := s.options.Engine.SyncWithReadyDevices(syncCtx, q.project)
	remaining = s.orderByLink(remaining)
	for index := 0; len(neighbors) == 0 && index < min(len(remaining), maxSyncedCount); index++ {
		fetchFrom(remaining[index])
	}
	err = errors.Join(err, syncs.Wait())
	if err != nil || len(neighbors) > 0 || hasSynced.Load() || (len(remaining) == 0 && len(s.options.Transport.ListLinks()) > 0) {
		return err
	}
	return errcode.CatchingUp.Errorf("no other subscriber of the project answers, so this device may lack its newest files")
}

// fetchDeviceClaims returns nil once this device has the claims of device in project, or if device does not answer.
func (s *Service) fetchDeviceClaims(ctx context.Context, project claim.ProjectID, device claim.DeviceID) (hasAnswered bool, err error) {
	probeCtx, cancelProbe := context.WithTimeout(ctx, probeTimeout)
	defer cancelProbe()
	fingerprint, _ := s.options.Transport.Call(probeCtx, device, serviceName, append([]byte{requestClaims}, project[:]...))
	if own, err := s.options.Sets.GetClaimSet(project).Summarize(); len(fingerprint) == 0 || bytes.Equal(fingerprint, own.Fingerprint[:]) || err != nil {
		return len(fingerprint) > 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, excludedSyncTimeout)
	defer cancel()
	for ctx.Err() == nil {
		s.options.Engine.LinkDevices(project, device)
		syncCtx, cancelSync := context.WithTimeout(ctx, neighborSyncTimeout)
		synced, err := s.options.Engine.SyncWithReadyDevices(syncCtx, project)
		if cancelSync(); slices.Contains(synced, device) || err != nil {
			return true, err
		}
		_ = timing.Sleep(ctx, busyInterval)
	}
	described, _ := s.options.Catalog.GetDevice(device)
	return true, errcode.CatchingUp.Errorf("device %q is running, and its claims did not arrive within %s", described.Name, excludedSyncTimeout)
}

// answerClaims returns the fingerprint of the claims of a project.
func (s *Service) answerClaims(ctx context.Context, remote claim.DeviceID, decoder *codec.Decoder) ([]byte, error) {
	project := claim.ProjectID(decoder.ReadRef())
	if err := s.finishRequest(ctx, decoder, remote, project); err != nil {
		return nil, err
	}
	if s.options.Catalog.GetMode(s.self, project) == catalog.ModeNone {
		return nil, errcode.NotSubscribed
	}
	claims, err := s.options.Sets.GetClaimSet(project).Summarize()
	return claims.Fingerprint[:], err
}

package pool

import (
	"bytes"
	"context"
	"slices"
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
)

// checkClaims fails if this device may lack claims of the project of q, whose files a count would omit. If q leaves
// devices out, it first fetches the claims of the neighbors and of those devices.
func (s *Service) checkClaims(ctx context.Context, q healthQuery) error {
	if s.options.Store.IsReadOnly() && len(s.options.Catalog.ListSubscribers(q.project)) > 1 {
		return errcode.CatchingUp.Errorf("the disk of this device is read-only, so it receives no claims")
	}
	var syncs errgroup.Group
	if len(q.without) > 0 {
		syncs.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, neighborSyncTimeout)
			defer cancel()
			_, err := s.options.Engine.SyncWithReadyDevices(ctx, q.project)
			return err
		})
	}
	for _, device := range q.without {
		if device != s.self && s.options.Catalog.GetMode(device, q.project) != catalog.ModeNone {
			syncs.Go(func() error { return s.fetchDeviceClaims(ctx, q.project, device) })
		}
	}
	err := syncs.Wait()
	if refusal := s.options.Engine.GetStoreError(q.project); refusal != nil {
		return errcode.CatchingUp.Errorf("this device cannot store the claims that it receives: %v", refusal)
	}
	return err
}

// fetchDeviceClaims returns nil once this device has the claims of device in project, or if device does not answer.
func (s *Service) fetchDeviceClaims(ctx context.Context, project claim.ProjectID, device claim.DeviceID) error {
	probeCtx, cancelProbe := context.WithTimeout(ctx, probeTimeout)
	defer cancelProbe()
	fingerprint, _ := s.options.Transport.Call(probeCtx, device, serviceName, append([]byte{requestClaims}, project[:]...))
	if own, err := s.options.Sets.GetClaimSet(project).Summarize(); len(fingerprint) == 0 || bytes.Equal(fingerprint, own.Fingerprint[:]) || err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, excludedSyncTimeout)
	defer cancel()
	for ctx.Err() == nil {
		s.options.Engine.LinkDevices(project, device)
		syncCtx, cancelSync := context.WithTimeout(ctx, neighborSyncTimeout)
		synced, err := s.options.Engine.SyncWithReadyDevices(syncCtx, project)
		if cancelSync(); slices.Contains(synced, device) || err != nil {
			return err
		}
		_ = timing.Sleep(ctx, busyInterval)
	}
	described, _ := s.options.Catalog.GetDevice(device)
	return errcode.CatchingUp.Errorf("device %q is running, and its claims did not arrive within %s", described.Name, excludedSyncTimeout)
}

// answerClaims returns the fingerprint of the claims of a project.
func (s *Service) answerClaims(decoder *codec.Decoder) ([]byte, error) {
	project := claim.ProjectID(decoder.ReadRef())
	if err := decoder.Finish(); err != nil {
		return nil, errcode.Invalid.Errorf("pool request: %w", err)
	}
	if s.options.Catalog.GetMode(s.self, project) == catalog.ModeNone {
		return nil, errcode.NotSubscribed
	}
	claims, err := s.options.Sets.GetClaimSet(project).Summarize()
	return claims.Fingerprint[:], err
}

package pool

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// A member sends its claims to one host. If that host cannot store them, it passes none on, so it redirects its neighbors
// to other hosts for as long as that lasts.

const (
	// redirectInterval is shorter than the leases of the links that a redirection opens.
	redirectInterval  = 4 * time.Second
	redirectHostCount = 2
)

func (p *planner) redirectNeighbors() {
	if time.Since(p.redirectTime) < redirectInterval {
		return
	}
	for id, neighbors := range p.options.Engine.ListRefusedNeighbors() {
		p.redirectTime = time.Now()
		for _, device := range neighbors {
			p.tasks.Go(func() {
				ctx, cancel := context.WithTimeout(p.tasks.Context(), redirectInterval)
				defer cancel()
				_, _ = p.options.Transport.Call(ctx, device, serviceName, append([]byte{requestRedirect}, id[:]...)) // It is repeated.
			})
		}
	}
}

func (s *Service) handleRedirect(ctx context.Context, remote claim.DeviceID, decoder *codec.Decoder) error {
	id := claim.ProjectID(decoder.ReadRef())
	if err := s.finishRequest(ctx, decoder, remote, id); err != nil {
		return err
	}
	if s.options.Catalog.GetMode(s.self, id) == catalog.ModeNone {
		return errcode.NotSubscribed
	}
	hosts := slices.DeleteFunc(s.listHosts(id), func(device claim.DeviceID) bool { return device == remote || device == s.self })
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	s.options.Engine.LinkDevices(id, hosts[:min(len(hosts), redirectHostCount)]...)
	return nil
}

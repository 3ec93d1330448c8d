package copies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	// A verification can take hours, so probes during a query tell a busy device from a silent one.
	probeInterval = time.Second
	probeTimeout  = 4 * time.Second
	// minBacklogBytes is the size of queries that a slow uplink sends well within probeTimeout.
	minBacklogBytes = 64 << 10
	// A device that answers probes still has only baseQueryTimeout, plus the time to check the
	// query's trees at minBytesPerSecond.
	baseQueryTimeout  = 5 * time.Minute
	maxQueryTimeout   = 30 * 24 * time.Hour
	minBytesPerSecond = 2 << 20
)

func computeQueryTimeout(q query) time.Duration {
	var byteCount int64
	for _, item := range q.versions {
		byteCount += item.Root.Size
	}
	return baseQueryTimeout + min(time.Duration(byteCount/minBytesPerSecond), maxQueryTimeout/time.Second)*time.Second
}

func (s *Service) sendQuery(ctx context.Context, device claim.DeviceID, q query) (answer, error) {
	ctx, cancelTimeout := context.WithTimeout(ctx, computeQueryTimeout(q))
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	var prober sync.WaitGroup
	defer prober.Wait()
	defer cancel(nil)
	request := q.encode()
	s.pendingBytes.Add(int64(len(request)))
	defer s.pendingBytes.Add(-int64(len(request)))
	prober.Go(func() { cancel(s.probeDevice(ctx, device)) })
	response, err := s.options.Transport.Call(ctx, device, serviceName, request)
	// A query changes nothing, so it is repeated once if a restart or a newer link interrupts it.
	if errors.Is(err, transport.ErrCallInterrupted) {
		response, err = s.options.Transport.Call(ctx, device, serviceName, request)
	}
	if err != nil {
		return answer{}, cmp.Or(context.Cause(ctx), err)
	}
	return decodeAnswer(response, q.countStatuses())
}

// probeDevice returns once ctx ends or device fails to answer a probe.
func (s *Service) probeDevice(ctx context.Context, device claim.DeviceID) error {
	for {
		if timing.Sleep(ctx, probeInterval) != nil {
			return ctx.Err()
		}
		if err := s.sendProbe(ctx, device); err != nil {
			return err
		}
	}
}

// sendProbe fails after probeTimeout, unless the probe may be queued behind queries. The link of a silent device closes by itself.
func (s *Service) sendProbe(ctx context.Context, device claim.DeviceID) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var timer sync.WaitGroup
	defer timer.Wait()
	defer cancel(nil)
	timer.Go(func() {
		for timing.Sleep(ctx, probeTimeout) == nil {
			isLinked := slices.ContainsFunc(s.options.Transport.ListLinks(), func(link *transport.Link) bool { return link.Remote() == device })
			if !isLinked || s.pendingBytes.Load() < minBacklogBytes {
				cancel(fmt.Errorf("silent for %s", probeTimeout))
			}
		}
	})
	_, err := s.options.Transport.Call(ctx, device, serviceName, nil)
	return cmp.Or(context.Cause(ctx), err)
}

// describeFailure describes an error of sendQuery.
func describeFailure(err error) shortfall {
	switch {
	case errors.Is(err, errcode.CatchingUp):
		return shortfall{apitype.CauseCatchingUp, "is catching up"}
	case errors.Is(err, errcode.NotSubscribed):
		return shortfall{apitype.CauseNotSubscribed, "no longer subscribes to the project"}
	}
	return shortfall{apitype.CauseUnreachable, fmt.Sprintf("did not answer (%.200s)", err.Error())}
}

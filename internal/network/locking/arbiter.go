package locking

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	serviceName = "locks/1"
	// maxRequestRefCount bounds the permanodes and the claims of a request.
	maxRequestRefCount = 256
	// reservationTimeout ends the reservation of a device that has failed.
	reservationTimeout = 4 * time.Second
	// claimTimeout bounds an arbiter's wait for a claim, and for its project to become ready.
	claimTimeout                     = 3 * time.Second
	minPollInterval, maxPollInterval = time.Millisecond, 20 * time.Millisecond
)

// request reserves a file, or else ends the caller's reservation. The response is a namespace.LockState.
type request struct {
	Project    blob.Ref
	Permanodes []blob.Ref
	// Queried are the claims to the lock that the caller lists.
	Queried       []blob.Ref
	IsReservation bool
	// Awaited, unless it is zero, is a claim that the arbiter must store before it answers.
	Awaited blob.Ref
}

func (s *Service) handleCall(ctx context.Context, remote claim.DeviceID, data []byte) ([]byte, error) {
	if isProbe := len(data) == 0; isProbe {
		return nil, nil
	}
	var decoded request
	err := json.Unmarshal(data, &decoded)
	if err != nil || len(decoded.Permanodes) == 0 || max(len(decoded.Permanodes), len(decoded.Queried)) > maxRequestRefCount {
		return nil, errcode.Invalid.Errorf("the request of %d bytes is malformed, or has more than %d permanodes or claims", len(data), maxRequestRefCount)
	}
	if err := s.options.Catalog.WaitForAccess(ctx, remote, claim.ProjectID(decoded.Project)); err != nil {
		return nil, err
	}
	state, err := s.answerRequest(ctx, remote, decoded)
	if err != nil {
		return nil, err
	}
	return json.Marshal(state)
}

func (s *Service) answerRequest(ctx context.Context, caller claim.DeviceID, r request) (state namespace.LockState, err error) {
	project, file := claim.ProjectID(r.Project), r.Permanodes[0]
	if r.IsReservation {
		if err := s.reservations.reserveFile(ctx, file, caller); err != nil {
			return state, err
		}
	}
	defer func() {
		if err != nil || !r.IsReservation {
			s.reservations.releaseFile(file, caller)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	timeoutErr := timing.PollUntil(ctx, minPollInterval, maxPollInterval, func() bool {
		state, err = s.options.Namespace.ReadLockState(ctx, project, r.Permanodes, append(slices.Clip(r.Queried), r.Awaited))
		return err != nil || r.Awaited.IsZero() || slices.Contains(state.Stored, r.Awaited)
	})
	if timeoutErr != nil {
		return state, errcode.Incomplete.Errorf("claim %s has not arrived: %w", r.Awaited, timeoutErr)
	}
	return state, err
}

// reservationTable lets one device at a time request the lock of a file. The zero value is ready to use.
type reservationTable struct {
	mutex        sync.Mutex
	reservations map[blob.Ref]*reservation
}

type reservation struct {
	device   claim.DeviceID
	expiry   *time.Timer
	released chan struct{}
}

// reserveFile waits until no other device has reserved file.
func (t *reservationTable) reserveFile(ctx context.Context, file blob.Ref, device claim.DeviceID) error {
	for current := t.addReservation(file, device); current.device != device; current = t.addReservation(file, device) {
		select {
		case <-current.released:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// addReservation returns the reservation of file, which is that of device unless there was one.
func (t *reservationTable) addReservation(file blob.Ref, device claim.DeviceID) *reservation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reservations == nil {
		t.reservations = map[blob.Ref]*reservation{}
	}
	if t.reservations[file] == nil {
		expiry := time.AfterFunc(reservationTimeout, func() { t.releaseFile(file, device) })
		t.reservations[file] = &reservation{device: device, expiry: expiry, released: make(chan struct{})}
	}
	return t.reservations[file]
}

func (t *reservationTable) releaseFile(file blob.Ref, device claim.DeviceID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.reservations[file]; current != nil && current.device == device {
		current.expiry.Stop()
		close(current.released)
		delete(t.reservations, file)
	}
}

// Package locking makes devices agree on the holder of a file's lock.
//
// The subscribers of a project have one order for each file, and the first three that a device reaches are its arbiters.
//
//  1. The device reserves the file at each arbiter in turn, and learns of the locks that they know. A reservation is
//     only in memory. It queues concurrent requests, so that one of them wins instead of none.
//  2. It saves a confirmed claim to the lock, which replicates like any other.
//  3. Each arbiter waits until it has stored that claim, and answers with the claims that it then has. An arbiter
//     that fails is replaced by the next. The device holds the lock if no answer has another's confirmed claim.
//
// Step 3 alone gives exclusion. Of two devices that share one arbiter, the claim of one is durable there before the
// other gets its answer, whatever restarts or pauses in between.
package locking

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// maxAttemptCount bounds the attempts of a device that has withdrawn its claim for another's, which may be withdrawn too.
	maxAttemptCount = 3
	maxRetryDelay   = 400 * time.Millisecond
)

// Options holds the dependencies of a Service.
type Options struct {
	Self      claim.DeviceID
	Catalog   *catalog.Catalog
	Namespace *namespace.Namespace
	Transport *transport.Transport
}

// Service takes and ends this device's locks, and is an arbiter for those of others. It is safe for concurrent use.
type Service struct {
	options      Options
	reservations reservationTable
}

// New returns a service and registers it with the transport.
func New(options Options) *Service {
	s := &Service{options: options}
	options.Transport.HandleCalls(serviceName, s.handleCall)
	return s
}

// Result describes a lock that this device has saved.
type Result struct {
	// Path is that of the locked file or bundle.
	Path string
	// Lock.IsConfirmed is false unless another device has confirmed the lock during this request.
	Lock *namespace.Lock
}

// Lock takes the lock of the file at path, or of the bundle that contains it. It fails with errcode.Locked
// if another device holds it. Without an answer from another device, it saves an unconfirmed lock.
func (s *Service) Lock(ctx context.Context, project claim.ProjectID, path string) (Result, error) {
	target, err := s.options.Namespace.FindLockTarget(ctx, project, path)
	if err != nil {
		return Result{}, err
	}
	for attemptCount := 1; ; attemptCount++ {
		lock, err := s.attemptLock(ctx, target)
		if !errors.As(err, new(withdrawalError)) || attemptCount == maxAttemptCount {
			return Result{Path: target.Path, Lock: lock}, err
		}
		if err := timing.Sleep(ctx, rand.N(maxRetryDelay)); err != nil {
			return Result{}, err
		}
	}
}

// withdrawalError is the refusal of an attempt that had saved its claim.
type withdrawalError struct{ error }

func (e withdrawalError) Unwrap() error { return e.error }

func (s *Service) attemptLock(ctx context.Context, target namespace.LockTarget) (*namespace.Lock, error) {
	self, names := s.options.Self, s.options.Namespace
	round := s.startRound(ctx, target)
	defer round.close()
	known, err := round.reserveFile()
	if err != nil {
		return nil, err
	}
	lock := namespace.SelectLock(known.claims)
	if lock != nil && lock.Holder != self {
		return nil, names.NewLockedError(target.Path, lock)
	}
	isNew := lock == nil || (known.hasRemoteAnswer && !lock.IsConfirmed)
	var ownClaim blob.Ref
	if !isNew {
		ownClaim = lock.Rank.Ref
	} else if ownClaim, err = names.SaveLock(ctx, target, known.hasRemoteAnswer, known.ended); err != nil {
		return nil, err
	}
	if known, err = round.settleClaim(ownClaim); err != nil {
		return nil, err
	}
	// A new claim yields to each confirmed one, even if it outranks that, because the other device may have been told.
	rival := namespace.SelectLock(slices.DeleteFunc(slices.Clone(known.claims), func(other namespace.LockClaim) bool { return other.Holder == self }))
	lock = namespace.SelectLock(known.claims)
	switch {
	case rival != nil && !isNew && lock.Holder != self:
		return nil, names.NewLockedError(target.Path, lock)
	case rival != nil && isNew && (lock.Holder != self || rival.IsConfirmed):
		_, err := names.EndLock(context.WithoutCancel(ctx), target, namespace.UnlockWithdrawn)
		return nil, errors.Join(withdrawalError{names.NewLockedError(target.Path, rival)}, err)
	case lock == nil:
		return nil, withdrawalError{errcode.Conflict.Errorf("the lock of %.200q was ended during the request", target.Path)}
	}
	lock.IsConfirmed = lock.IsConfirmed && known.hasRemoteAnswer
	return lock, nil
}

// Unlock ends this device's lock of the file at path, or with isForced that of any device. It returns the ref of the
// claim, which is zero if there was no lock. The reachable arbiters then have it, so another device can lock the file at once.
func (s *Service) Unlock(ctx context.Context, project claim.ProjectID, path string, isForced bool) (blob.Ref, error) {
	target, err := s.options.Namespace.FindLockTarget(ctx, project, path)
	if err != nil {
		return blob.Ref{}, err
	}
	mode := namespace.UnlockOwn
	if isForced {
		mode = namespace.UnlockForced
	}
	ownClaim, err := s.options.Namespace.EndLock(ctx, target, mode)
	if err == nil && !ownClaim.IsZero() {
		round := s.startRound(ctx, target)
		defer round.close()
		_, _ = round.settleClaim(ownClaim) // The claim is saved, and replicates without this.
	}
	return ownClaim, err
}

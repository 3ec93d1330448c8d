package locking

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	arbiterCount = 3
	// callTimeout lets a call wait for one reservation of a failed device, and then for a claim.
	callTimeout = reservationTimeout + claimTimeout + time.Second
	// releaseTimeout bounds the calls that only end a reservation.
	releaseTimeout = time.Second
)

// round is the calls of one attempt to take or end a lock. It is for one goroutine.
type round struct {
	*Service
	ctx        context.Context
	target     namespace.LockTarget
	candidates *candidateList
	// arbiters have answered every call so far. hasReservations is set while they have reserved the file.
	arbiters        []claim.DeviceID
	hasReservations bool
}

// knowledge is what this device and the arbiters know of a lock.
type knowledge struct {
	claims []namespace.LockClaim
	// ended has the claims that one device lists and another knows to have ended.
	ended           []blob.Ref
	hasRemoteAnswer bool
}

func (s *Service) startRound(ctx context.Context, target namespace.LockTarget) *round {
	return &round{Service: s, ctx: ctx, target: target, candidates: s.listCandidates(ctx, target)}
}

func (r *round) close() {
	if r.hasReservations {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), releaseTimeout)
		defer cancel()
		r.callInParallel(ctx, r.arbiters, request{Project: blob.Ref(r.target.Project), Permanodes: r.target.Permanodes})
	}
	r.candidates.close()
}

// reserveFile calls one arbiter at a time, so that concurrent rounds queue at the first one.
func (r *round) reserveFile() (knowledge, error) {
	message, err := r.newRequest()
	if err != nil {
		return knowledge{}, err
	}
	message.IsReservation, r.hasReservations = true, true
	var answers []namespace.LockState
	for len(r.arbiters) < arbiterCount {
		device, isFound := r.candidates.takeReachable()
		if !isFound {
			break
		}
		if answer, err := r.callArbiter(r.ctx, device, message); err == nil {
			r.arbiters, answers = append(r.arbiters, device), append(answers, answer)
		}
	}
	return r.combineAnswers(answers)
}

// settleClaim returns once arbiterCount devices have stored awaited, or no further device is reachable.
func (r *round) settleClaim(awaited blob.Ref) (knowledge, error) {
	message, err := r.newRequest()
	if err != nil {
		return knowledge{}, err
	}
	message.Awaited, r.hasReservations = awaited, false
	pending := r.arbiters
	r.arbiters = nil
	var answers []namespace.LockState
	for failureCount := 0; failureCount <= arbiterCount; pending = nil {
		for len(r.arbiters)+len(pending) < arbiterCount {
			device, isFound := r.candidates.takeReachable()
			if !isFound {
				break
			}
			pending = append(pending, device)
		}
		if len(pending) == 0 {
			break
		}
		results := r.callInParallel(r.ctx, pending, message)
		for device, answer := range results {
			r.arbiters, answers = append(r.arbiters, device), append(answers, answer)
		}
		failureCount += len(pending) - len(results)
	}
	known, err := r.combineAnswers(answers)
	// With reachable devices left, a rival may have had other arbiters than those that answered.
	known.hasRemoteAnswer = known.hasRemoteAnswer && (len(r.arbiters) == arbiterCount || r.candidates.isExhausted())
	return known, err
}

func (r *round) newRequest() (request, error) {
	own, err := r.options.Namespace.ReadLockState(r.ctx, r.target.Project, r.target.Permanodes, nil)
	return request{Project: blob.Ref(r.target.Project), Permanodes: r.target.Permanodes, Queried: listRefs(own.Claims)}, err
}

func listRefs(claims []namespace.LockClaim) (refs []blob.Ref) {
	for _, next := range claims {
		refs = append(refs, next.Rank.Ref)
	}
	return refs
}

// combineAnswers reads this device's state last, so that it is no older than any answer.
func (r *round) combineAnswers(answers []namespace.LockState) (known knowledge, _ error) {
	for _, answer := range answers {
		known.claims = append(known.claims, answer.Claims...)
	}
	own, err := r.options.Namespace.ReadLockState(r.ctx, r.target.Project, r.target.Permanodes, listRefs(known.claims))
	for _, state := range append(answers, own) {
		current := listRefs(state.Claims)
		known.ended = append(known.ended, slices.DeleteFunc(state.Stored, func(ref blob.Ref) bool { return slices.Contains(current, ref) })...)
	}
	known.claims = slices.DeleteFunc(append(known.claims, own.Claims...), func(next namespace.LockClaim) bool {
		_, isAdmitted := r.options.Catalog.GetDevice(next.Holder)
		isRevoked := isAdmitted && !r.options.Catalog.IsMember(next.Holder)
		return isRevoked || slices.Contains(known.ended, next.Rank.Ref)
	})
	known.hasRemoteAnswer = slices.ContainsFunc(r.arbiters, func(device claim.DeviceID) bool { return device != r.options.Self })
	return known, cmp.Or(err, context.Cause(r.ctx))
}

func (r *round) callArbiter(ctx context.Context, device claim.DeviceID, message request) (answer namespace.LockState, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if device == r.options.Self {
		return r.answerRequest(ctx, device, message)
	}
	data, err := json.Marshal(message)
	if err == nil {
		data, err = r.options.Transport.Call(ctx, device, serviceName, data)
	}
	if err != nil {
		return answer, err
	}
	err = json.Unmarshal(data, &answer)
	return answer, err
}

// callInParallel omits the devices that fail.
func (r *round) callInParallel(ctx context.Context, devices []claim.DeviceID, message request) map[claim.DeviceID]namespace.LockState {
	answers := map[claim.DeviceID]namespace.LockState{}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, device := range devices {
		calls.Go(func() {
			if answer, err := r.callArbiter(ctx, device, message); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers[device] = answer
			}
		})
	}
	calls.Wait()
	return answers
}

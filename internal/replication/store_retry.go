package replication

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/claim"
)

// The delay before a failed batch is stored again doubles within these bounds.
const (
	minStoreRetryDelay = time.Second
	maxStoreRetryDelay = 8 * time.Second
)

// storeFailure is a batch of received claims that the store refused, normally for lack of space. Until it is
// stored, its project neither requests claims nor starts exchanges, since it would only discard what it gets.
type storeFailure struct {
	claims []*claim.Claim
	err    error
}

func (e *Engine) recordStoreFailureLocked(subscribed *project, claims []*claim.Claim, err error) {
	if subscribed.storeFailure == nil && e.group.Context().Err() == nil {
		e.options.Logger.Warn("storing received claims failed; no more are requested until they are stored", "claim_count", len(claims), "error", err)
		subscribed.storeFailure = &storeFailure{claims, err}
		e.scheduleStoreRetry(subscribed, claims, minStoreRetryDelay)
	}
}

func (e *Engine) scheduleStoreRetry(subscribed *project, claims []*claim.Claim, delay time.Duration) {
	e.group.RunAfter(delay, func() {
		if current, _ := e.getProject(subscribed.id); current != subscribed {
			return
		}
		e.options.Replica.SubmitReceived(claims, nil, 0, func(err error) {
			if err != nil {
				e.scheduleStoreRetry(subscribed, claims, min(2*delay, maxStoreRetryDelay))
				return
			}
			e.recordStoredClaims(claims, false)
			e.mutex.Lock()
			defer e.mutex.Unlock()
			subscribed.storeFailure = nil
			for _, channel := range subscribed.channels {
				channel.requestExchangeLocked(0)
			}
		})
	})
}

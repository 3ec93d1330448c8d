package replication

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/replica"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The delay before a failed batch is stored again doubles within these bounds.
const (
	minStoreRetryDelay = time.Second
	maxStoreRetryDelay = 8 * time.Second
)

// storeFailure is a batch of received claims that the store refused, normally for lack of space. Until it is
// stored, its project neither requests claims nor starts exchanges, since it would only discard what it gets.
// The catalog is the exception, because a revocation must take effect on a full or read-only disk too. It applies
// the refused claims in memory, adds them to the batch, and goes on requesting the others.
type storeFailure struct {
	claims []*claim.Claim
	err    error
	// appliedRefs has the refs of claims if the project is the catalog, and is nil otherwise.
	appliedRefs map[blob.Ref]bool
}

// discardsClaims reports whether the project has no use for further claims. The receiver may be nil.
func (f *storeFailure) discardsClaims() bool { return f != nil && f.appliedRefs == nil }

// hasApplied reports whether a claim is in the catalog and waits for the store. The receiver may be nil.
func (f *storeFailure) hasApplied(ref blob.Ref) bool { return f != nil && f.appliedRefs[ref] }

// getExchangeRetryDelay returns the pause before an exchange that repairs a failure. The caller holds the engine's mutex.
func (p *project) getExchangeRetryDelay() time.Duration {
	if p.storeFailure != nil {
		return maxStoreRetryDelay
	}
	return exchangeRetryDelay
}

func (e *Engine) recordStoreFailureLocked(subscribed *project, claims []*claim.Claim, err error) {
	if e.group.Context().Err() != nil {
		return
	}
	if subscribed.storeFailure == nil {
		e.options.Logger.Warn("storing received claims failed; it is repeated until they are stored", "claim_count", len(claims), "error", err)
		subscribed.storeFailure = &storeFailure{claims: claims, err: err}
		if subscribed == e.catalog {
			subscribed.storeFailure = &storeFailure{err: err, appliedRefs: map[blob.Ref]bool{}}
		}
		e.scheduleStoreRetry(subscribed, subscribed.storeFailure, minStoreRetryDelay)
		for _, channel := range subscribed.channels {
			channel.reportStoreFailureLocked()
		}
	}
	for _, refused := range claims {
		if failure := subscribed.storeFailure; !failure.discardsClaims() && !failure.hasApplied(refused.Ref) {
			failure.claims, failure.appliedRefs[refused.Ref] = append(failure.claims, refused), true
		}
	}
}

func (e *Engine) scheduleStoreRetry(subscribed *project, failure *storeFailure, delay time.Duration) {
	e.group.RunAfter(delay, func() {
		if current, _ := e.getProject(subscribed.id); current != subscribed {
			return
		}
		e.mutex.Lock()
		claims := failure.claims
		e.mutex.Unlock()
		e.options.Replica.SubmitReceived(replica.Received{Claims: claims}, func(err error) {
			if err != nil {
				e.scheduleStoreRetry(subscribed, failure, min(2*delay, maxStoreRetryDelay))
				return
			}
			e.recordStoredClaims(claims, false)
			e.afterCommit.Submit(0, func() { e.endStoreFailure(subscribed) })
		})
	})
}

func (e *Engine) endStoreFailure(subscribed *project) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	subscribed.storeFailure = nil
	for _, channel := range subscribed.channels {
		channel.requestExchangeLocked(0)
	}
}

// reportStoreFailureLocked tells the neighbor if this device cannot store, and so cannot pass on, the project's claims.
func (c *channel) reportStoreFailureLocked() {
	if c.project.storeFailure != nil {
		c.session.sendMessage(append([]byte{typeStoreFailure}, c.project.id[:]...))
	}
}

func (s *session) handleStoreFailure(decoder *codec.Decoder) error {
	id := claim.ProjectID(decoder.ReadRef())
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	if channel := s.channels[id]; channel != nil {
		s.engine.topology.bypassNeighbor(id, s.link.Remote())
		if !channel.wasRemoteReady { // The remote starts no exchange when it becomes ready.
			channel.requestExchangeLocked(catchup.OfflineDelay)
		}
	}
	return decoder.Finish()
}

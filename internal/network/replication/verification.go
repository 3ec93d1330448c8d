package replication

import (
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

const (
	// fullQueueLength is the number of claims that are worth processing without a pause.
	fullQueueLength = 1024
	// contentWaitDelay is how long the fsync of a live edit waits to be shared with its content, beyond the round trip
	// of the request. maxContentWaitDelay bounds their sum.
	contentWaitDelay    = 30 * time.Millisecond
	maxContentWaitDelay = 200 * time.Millisecond
	// maxDeferredBytes bounds the claims of one project that wait for their author's admission.
	maxDeferredBytes = 2 << 20
)

// activateQueueLocked arranges for the verification queue to be processed. If mayRunInline, it returns true
// when the caller has to do that now, which saves a goroutine switch on the path of a live edit.
func (e *Engine) activateQueueLocked(subscribed *project, mayRunInline bool) bool {
	isDue := len(subscribed.verificationQueue) >= fullQueueLength || subscribed.endsCatchUp()
	if isDue && subscribed.batchTimer != nil && subscribed.batchTimer.Stop() {
		subscribed.isQueueActive = false
	}
	if subscribed.isQueueActive || len(subscribed.verificationQueue) == 0 {
		return false
	}
	subscribed.isQueueActive = true
	var delay time.Duration
	if !isDue {
		delay = subscribed.pacer.reserveBatch(time.Now())
		if subscribed.isHostOnly[e.options.Self] {
			delay = max(delay, hostBatchInterval)
		}
	}
	if delay == 0 && mayRunInline {
		return true
	}
	subscribed.batchTimer = e.group.RunAfter(delay, func() { e.processQueue(subscribed) })
	return false
}

// endsCatchUp reports whether the newest claim of the verification queue is the last reply that an exchange
// awaits. A pause would add nothing to such a batch.
func (p *project) endsCatchUp() bool {
	if len(p.verificationQueue) == 0 {
		return false
	}
	newest := p.verificationQueue[len(p.verificationQueue)-1]
	return !newest.isLive && len(newest.exchanges) > 0 && newest.sender.session.requestedCount == 0
}

// processQueue processes the verification queue of a project as one batch, and schedules the next.
func (e *Engine) processQueue(subscribed *project) {
	e.mutex.Lock()
	batch := subscribed.verificationQueue
	subscribed.verificationQueue, subscribed.batchTimer = nil, nil
	e.mutex.Unlock()
	e.processBatch(subscribed, batch, true)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	subscribed.isQueueActive = false
	e.activateQueueLocked(subscribed, false)
}

// processBatch verifies received claims, forwards them and submits them to the store. They are forwarded
// before they are durable, but become visible only afterwards. Batches that are not paced may run concurrently.
func (e *Engine) processBatch(subscribed *project, batch []*inboundClaim, isPaced bool) {
	e.mutex.Lock()
	isKept := e.options.Retention.FetchesAll(subscribed.id, subscribed.mode) && subscribed != e.catalog
	e.mutex.Unlock()
	startTime := time.Now()

	verified, unknown, forged := e.verifyBatch(batch)
	verified = e.refuseUnsupported(subscribed, verified)
	claims, syncDelay := make([]*claim.Claim, len(verified)), time.Duration(0)
	maxSyncDelay := maxContentWaitDelay
	var content []store.Record
	hasSpace := sync.OnceValue(func() bool { return e.options.Store.HasSpace(maxInboundBytes) })
	for index, entry := range verified {
		claims[index] = entry.claim
		// The download must exist before a neighbor that gets the claim from us asks for the content.
		records, isWriteExpected := e.prefetchContent(entry, isKept, hasSpace)
		if content = append(content, records...); isWriteExpected {
			syncDelay = max(syncDelay, contentWaitDelay+entry.sender.session.link.RoundTrip())
		} else {
			maxSyncDelay = contentWaitDelay // The wait delays this edit.
		}
	}
	syncDelay = min(syncDelay, maxSyncDelay)
	e.mutex.Lock()
	subscribed.pushClaimsLocked(verified)
	for _, entry := range verified {
		entry.isVerified = true
	}
	e.mutex.Unlock()
	if len(verified) > 0 {
		e.options.Replica.SubmitReceived(claims, content, syncDelay, func(err error) {
			e.fetcher.OfferStoredTrees(claims)
			e.finishCommit(subscribed, verified, claims, isPaced, time.Since(startTime), err)
		})
	}

	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.releaseClaimsLocked(subscribed, forged, false)
	e.deferClaimsLocked(subscribed, unknown)
}

// verifyBatch classifies claims, and closes the link of each sender of a bad signature.
func (e *Engine) verifyBatch(batch []*inboundClaim) (verified, unknown, forged []*inboundClaim) {
	claims := make([]*claim.Claim, 0, len(batch))
	verified = slices.DeleteFunc(batch, func(entry *inboundClaim) bool {
		if !e.options.Catalog.WasAdmitted(entry.claim.Author) {
			unknown = append(unknown, entry)
			return true
		}
		claims = append(claims, entry.claim)
		return false
	})
	if e.verifier.VerifyClaims(claims...) == nil {
		return verified, unknown, nil
	}
	verified = slices.DeleteFunc(verified, func(entry *inboundClaim) bool {
		err := e.verifier.VerifyClaims(entry.claim)
		if err != nil {
			entry.sender.session.link.Close(err)
			forged = append(forged, entry)
		}
		return err != nil
	})
	return verified, unknown, forged
}

func (e *Engine) finishCommit(subscribed *project, entries []*inboundClaim, claims []*claim.Claim, isPaced bool, duration time.Duration, err error) {
	if err == nil {
		e.recordStoredClaims(claims, false)
	} else if subscribed == e.catalog {
		e.storeMembershipClaims(claims)
		e.options.Catalog.Apply(claims)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err != nil {
		e.recordStoreFailureLocked(subscribed, claims, err)
	}
	if isPaced {
		subscribed.pacer.recordBatch(len(entries), duration)
	}
	e.releaseClaimsLocked(subscribed, entries, err == nil)
	if subscribed == e.catalog {
		for _, waiting := range e.projects {
			e.retryDeferredLocked(waiting)
		}
	}
}

// deferClaimsLocked keeps claims of unknown authors until the catalog has synced, within bounds.
func (e *Engine) deferClaimsLocked(subscribed *project, entries []*inboundClaim) {
	dropped := slices.DeleteFunc(entries, func(entry *inboundClaim) bool {
		isFull := subscribed.deferredBytes > maxDeferredBytes || e.inboundBytes > maxInboundBytes/2
		if isFull || time.Since(entry.startTime) > claimTimeout {
			return false
		}
		subscribed.deferred = append(subscribed.deferred, entry)
		subscribed.deferredBytes += entry.memorySize
		e.scheduleSweepLocked(subscribed)
		return true
	})
	e.releaseClaimsLocked(subscribed, dropped, false)
}

func (e *Engine) retryDeferredLocked(subscribed *project) {
	if len(subscribed.deferred) > 0 {
		subscribed.verificationQueue = append(subscribed.deferred, subscribed.verificationQueue...) //nolint:gocritic // deferred is reset below.
		subscribed.deferred, subscribed.deferredBytes = nil, 0
		e.activateQueueLocked(subscribed, false)
	}
}

package replication

import (
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/batching"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/replica"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

const (
	// maxRequestOperationCount bounds one request to the store, so that other projects' requests can come between two.
	maxRequestOperationCount = 256
	// inlineSpaceMargin is the free space that content needs to be stored with its claims, which it must not make fail.
	inlineSpaceMargin = 6 << 20
	// contentWaitDelay is how long the fsync of a live edit waits to be shared with its content, beyond the round trip
	// of the request. maxContentWaitDelay bounds their sum.
	contentWaitDelay    = 30 * time.Millisecond
	maxContentWaitDelay = 200 * time.Millisecond
	// maxDeferredBytes bounds the claims of one project that wait for their author's admission or access.
	maxDeferredBytes = 2 << 20
)

// processBatch verifies received claims, forwards them and submits them to the store. They are forwarded
// before they are durable, but become visible only afterwards. The batches of different queues run concurrently.
func (e *Engine) processBatch(subscribed *project, batch []*inboundClaim) {
	verified, unknown, forged := e.verifyBatch(batch)
	if verified = e.refuseUnsupported(subscribed, verified); len(verified) > 0 {
		e.options.Catalog.MarkHeld(subscribed.id)
		// A download must exist before a neighbor that gets the claim from us asks for the content.
		commits := e.prepareCommits(subscribed, verified)
		e.mutex.Lock()
		subscribed.pushClaimsLocked(e.removeWithheld(subscribed.id, verified))
		for _, entry := range verified {
			entry.isVerified = true
		}
		e.mutex.Unlock()
		for _, commit := range commits {
			e.submitCommit(subscribed, commit)
		}
	}
	if len(forged) > 0 || len(unknown) > 0 {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.releaseClaimsLocked(subscribed, forged, false)
		e.deferClaimsLocked(subscribed, unknown)
	}
}

// receivedCommit is one request to the store.
type receivedCommit struct {
	replica.Received
	entries []*inboundClaim
}

// prepareCommits starts the downloads of verified claims, and divides them into requests.
func (e *Engine) prepareCommits(subscribed *project, verified []*inboundClaim) (commits []receivedCommit) {
	e.mutex.Lock()
	isKept := e.options.Retention.FetchesAll(subscribed.id, subscribed.mode) && subscribed != e.catalog
	e.mutex.Unlock()
	hasSpace := sync.OnceValue(func() bool {
		return e.options.Store.HasSpaceForEdit(store.ClaimScope(subscribed.id), inlineSpaceMargin)
	})
	for len(verified) > 0 {
		commit, maxSyncDelay := receivedCommit{Received: replica.Received{IsLive: true}}, maxContentWaitDelay
		for operationCount := 0; len(verified) > 0 && operationCount < maxRequestOperationCount; verified = verified[1:] {
			entry := verified[0]
			operationCount += entry.claim.CountWork()
			commit.entries, commit.Claims = append(commit.entries, entry), append(commit.Claims, entry.claim)
			commit.IsLive = commit.IsLive && entry.isLive
			records, isWriteExpected := e.prefetchContent(entry, isKept, hasSpace)
			if commit.Content = append(commit.Content, records...); isWriteExpected {
				commit.MaxDelay = max(commit.MaxDelay, contentWaitDelay+entry.sender.session.link.RoundTrip())
			} else {
				maxSyncDelay = contentWaitDelay // The wait delays this edit.
			}
		}
		commit.MaxDelay = min(commit.MaxDelay, maxSyncDelay)
		commits = append(commits, commit)
	}
	// The first request would otherwise start a group of its own.
	for index := range len(commits) - 1 {
		commits[index].MaxDelay = max(commits[index].MaxDelay, contentWaitDelay)
	}
	return commits
}

func (e *Engine) submitCommit(subscribed *project, commit receivedCommit) {
	e.options.Replica.SubmitReceived(commit.Received, func(err error) {
		if err == nil {
			e.recordStoredClaims(commit.Claims, false)
		}
		e.afterCommit.Submit(0, func() { e.finishCommit(subscribed, commit, err) })
	})
}

// verifyBatch classifies claims, and closes the link of each sender of a bad signature.
func (e *Engine) verifyBatch(batch []*inboundClaim) (verified, unknown, forged []*inboundClaim) {
	claims := make([]*claim.Claim, 0, len(batch))
	verified = slices.DeleteFunc(batch, func(entry *inboundClaim) bool {
		author, id, sender := entry.claim.Author, entry.claim.Project, entry.sender.session.link.Remote()
		if !e.options.Catalog.IsValidAuthor(author, id) || !e.options.Catalog.MayPassOn(sender, author, id) {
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

func (e *Engine) finishCommit(subscribed *project, commit receivedCommit, err error) {
	e.fetcher.OfferStoredTrees(commit.Claims)
	if err != nil && subscribed == e.catalog {
		e.storeMembershipClaims(commit.Claims)
		e.options.Catalog.Apply(commit.Claims)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err != nil {
		e.recordStoreFailureLocked(subscribed, commit.Claims, err)
	}
	e.releaseClaimsLocked(subscribed, commit.entries, err == nil)
	if subscribed == e.catalog {
		for _, waiting := range e.projects {
			e.retryDeferredLocked(waiting)
		}
	}
}

// deferClaimsLocked keeps claims of unknown authors until the catalog has synced, within bounds.
func (e *Engine) deferClaimsLocked(subscribed *project, entries []*inboundClaim) {
	dropped := slices.DeleteFunc(entries, func(entry *inboundClaim) bool {
		isFull := subscribed.deferredBytes > maxDeferredBytes || e.inboundBytes > throttledInboundBytes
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
	deferred, size := subscribed.deferred, subscribed.deferredBytes
	subscribed.deferred, subscribed.deferredBytes = nil, 0
	if subscribed.requestedQueue.Add(deferred, batching.Arrival{Size: size}) {
		e.group.Go(subscribed.requestedQueue.Run)
	}
}

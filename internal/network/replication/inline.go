package replication

import (
	"errors"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// readInlineContent returns the content to send with a claim of one small file, or nil.
func (e *Engine) readInlineContent(stored *claim.Claim) []byte {
	references := stored.ListReferences()
	if len(references) != 1 || references[0].Root.Size == 0 || references[0].Root.Size > fetch.MaxInlineSize {
		return nil
	}
	if body, isWhole := e.fetcher.AppendSmallTree(nil, stored.Project, references[0].Root); isWhole {
		return body
	}
	return nil
}

// verifyInlineContent returns the records of the content that came with a verified claim. Wrong content
// closes the sender's link and is pulled from another neighbor.
func (e *Engine) verifyInlineContent(entry *inboundClaim) []store.Record {
	if len(entry.content) == 0 {
		return nil
	}
	references := entry.claim.ListReferences()
	if len(references) == 1 && fetch.IsDelta(entry.content) && len(entry.content) <= fetch.MaxInlineSize && references[0].Root.Size > content.SmallFileSize {
		return nil // The download decodes it, which may take a while and needs the previous version.
	} else if len(references) == 1 {
		if records, isWhole := e.fetcher.VerifySmallTree(references[0].Root, entry.content); isWhole {
			return records
		}
	}
	entry.content = nil
	entry.sender.session.link.Close(errors.New("the content sent with a claim is not its tree"))
	return nil
}

// prefetchContent returns the records to store together with a verified claim, or starts fetching its content. It
// reports whether that content may share the claim's fsync. A project that is not kept gets only live, pinned files.
func (e *Engine) prefetchContent(entry *inboundClaim, isKept bool, hasSpace func() bool) (records []store.Record, isWriteExpected bool) {
	records = e.verifyInlineContent(entry)
	arrival := fetch.Arrival{Claim: entry.claim, Sender: entry.sender.session.link, IsLive: entry.isLive}
	if !isKept {
		references := entry.claim.ListReferences()
		if !entry.isLive || len(references) == 0 || len(references) > fetch.MaxLiveReferenceCount {
			return nil, false
		}
		arrival.IsFetched = func(permanode blob.Ref) bool { return e.options.Retention.IsPinnedOnArrival(entry.claim, permanode) }
		if len(records) > 0 && !arrival.IsFetched(references[0].Permanode) {
			return nil, false
		}
	}
	// Content that does not fit above the reserve would fail the write of the claims too.
	if len(records) > 0 && hasSpace() {
		if entry.isLive {
			e.fetcher.RecordInlineEdit(entry.claim.Project, entry.sender.session.link)
		}
		return records, false
	}
	if fetch.IsDelta(entry.content) {
		arrival.Delta = entry.content
	}
	return nil, e.fetcher.PrefetchClaim(arrival) && entry.isLive
}

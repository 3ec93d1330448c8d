package replication

import (
	"context"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Retention decides what content this device fetches.
type Retention interface {
	// FetchesAll reports whether a subscription in the given mode fetches every missing tree. It does not block.
	FetchesAll(claim.ProjectID, catalog.Mode) bool
	// IsPinnedOnArrival reports whether a claim that is not indexed yet puts or leaves permanode at a pinned path.
	IsPinnedOnArrival(received *claim.Claim, permanode blob.Ref) bool
	// IsAwaitingContent reports whether the lack of some content keeps the project from being synced.
	IsAwaitingContent(claim.ProjectID) bool
}

// GetDownloadState is fetch.Fetcher.GetDownloadState.
func (e *Engine) GetDownloadState(id claim.ProjectID, root tree.Root) fetch.DownloadState {
	return e.fetcher.GetDownloadState(id, root)
}

// HasWaitingReader is fetch.Fetcher.HasWaitingReader.
func (e *Engine) HasWaitingReader(id claim.ProjectID, root tree.Root) bool {
	return e.fetcher.HasWaitingReader(id, root)
}

// IsWriting is fetch.Fetcher.IsWriting.
func (e *Engine) IsWriting(id claim.ProjectID, root tree.Root) bool {
	return e.fetcher.IsWriting(id, root)
}

// AbortDownload is fetch.Fetcher.AbortDownload.
func (e *Engine) AbortDownload(id claim.ProjectID, root tree.Root) { e.fetcher.AbortDownload(id, root) }

// SubmitDownload is fetch.Fetcher.Submit.
func (e *Engine) SubmitDownload(ctx context.Context, request fetch.Request) error {
	return e.fetcher.Submit(ctx, request)
}

// FetchInBackground is SubmitDownload for a pin or a folder, with links to the project's keepers.
func (e *Engine) FetchInBackground(ctx context.Context, id claim.ProjectID, version completeness.Version) error {
	if err := e.RequestKeeperLinks(id); err != nil {
		return err
	}
	return e.SubmitDownload(ctx, fetch.Request{Project: id, Version: version})
}

// GetProgress is fetch.Fetcher.GetProgress.
func (e *Engine) GetProgress(id claim.ProjectID, root tree.Root) (progress fetch.Progress, isUnfinished bool) {
	return e.fetcher.GetProgress(id, root)
}

// RetryAfterFreeing is fetch.Fetcher.RetryAfterFreeing.
func (e *Engine) RetryAfterFreeing() { e.fetcher.RetryAfterFreeing() }

// FetchNodes is fetch.Fetcher.FetchNodes.
func (e *Engine) FetchNodes(ctx context.Context, id claim.ProjectID, version completeness.Version) error {
	return e.fetcher.FetchNodes(ctx, id, version)
}

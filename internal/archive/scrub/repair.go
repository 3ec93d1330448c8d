package scrub

import (
	"context"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const availabilityPollInterval = 250 * time.Millisecond

// Syncer is the part of replication that repairs need.
type Syncer interface {
	namespace.Syncer
	GetDownloadState(claim.ProjectID, tree.Root) fetch.DownloadState
	// AbortDownload does nothing while a reader waits for the tree.
	AbortDownload(claim.ProjectID, tree.Root)
	// OfferTree ends the download of a tree that is complete, and tells the neighbors that wait for it.
	OfferTree(claim.ProjectID, tree.Root)
}

// repairTree returns once root is complete or ctx has ended. If no device offers the tree, it requests the absent
// blobs one by one, because a device may have them for another file or version.
func (s *search) repairTree(ctx context.Context, project claim.ProjectID, root tree.Root) {
	var download sync.WaitGroup
	defer download.Wait()
	ctx, cancel := context.WithCancel(ctx)
	download.Go(func() {
		defer cancel()
		_ = s.options.Syncer.FetchTree(ctx, project, root) // The caller checks the outcome.
	})
	for root.Depth > 0 && timing.Sleep(ctx, availabilityPollInterval) == nil {
		if s.options.Syncer.GetDownloadState(project, root) == fetch.DownloadUnavailable {
			if s.fetchAbsentBlobs(ctx, project, root) == nil {
				s.options.Syncer.OfferTree(project, root)
			}
			return
		}
	}
}

// fetchAbsentBlobs waits for each absent blob below root in turn, because the tree needs all of them.
func (s *search) fetchAbsentBlobs(ctx context.Context, project claim.ProjectID, root tree.Root) error {
	return s.options.Content.GetTrees(project).WalkTree(ctx, root, content.TreeWalk{
		VisitBlob: func(subtree tree.Root) error {
			if _, isPresent, err := s.options.Store.ForProject(project).Stat(subtree.Ref); isPresent || subtree == root || err != nil {
				return err
			}
			defer s.options.Content.ReportWrittenTrees(project, root) // The download reports only subtree.
			defer s.abortUnlessMissing(project, subtree)
			return s.options.Syncer.FetchTree(ctx, project, subtree)
		},
		VisitUnreadable: func(_ tree.Root, cause error) error { return cause },
	})
}

// abortUnlessMissing ends the download of a subtree that is no version itself, so that no eviction or purge would end it.
func (s *search) abortUnlessMissing(project claim.ProjectID, subtree tree.Root) {
	if missing, err := s.options.Content.FindMissing(project, []blob.Ref{subtree.Ref}); len(missing) == 0 && err == nil {
		s.options.Syncer.AbortDownload(project, subtree)
	}
}

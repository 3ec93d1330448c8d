package fetch

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

const (
	// minBacklogLength is the number of downloads, or of a neighbor's watches, that count as a backlog.
	minBacklogLength = 16
	// hintedLimitFactor is the factor by which hinted downloads may exceed the number that their pool tracks.
	hintedLimitFactor = 4
)

// sendHintsLocked names a tree of which a part has arrived to the neighbors that have a backlog, and that neither
// hold nor watch the tree. Peers start the downloads of a backlog in different orders. Without hints, each would
// wait for the author, and not know that a neighbor with an idle uplink has other files of that backlog.
func (f *Fetcher) sendHintsLocked(download *download) {
	for _, neighbor := range download.holders {
		source := neighbor.source
		if neighbor.hasRoot || neighbor.isHinted || len(source.remoteWatches) < minBacklogLength || !source.link.IsSlow() ||
			f.isWatchedByLocked(download.key, source) {
			continue
		}
		neighbor.isHinted = true
		source.link.Send(transport.ClassControl, appendTreeKey(startMessage(typeHint, 0, maxTreeKeySize), download.getTopKey()))
	}
}

// getTopKey returns the key of the file to which the tree or subtree belongs.
func (d *download) getTopKey() treeKey {
	for len(d.parents) > 0 {
		d = d.parents[0]
	}
	return d.key
}

// handleHint starts the download of a tree that this peer would fetch later in any case.
func (s *Source) handleHint(decoder *codec.Decoder) error {
	f, key := s.fetcher, readTreeKey(decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.checkQueueLength(s.watchQueue.Submit(0, func() {
		for _, missing := range f.listMissingTrees(key.project, key.root.Ref) {
			f.startHintedJob(f.newBackgroundJob(key.project, missing))
		}
	}))
	return nil
}

func (f *Fetcher) startHintedJob(job downloadJob) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	pool := f.getPool(isSmall(job.key.root))
	if job.priority == priorityOldVersion {
		return
	}
	hinted := f.downloads[job.key]
	if hinted == nil && f.getProjectLocked(job.key.project).isKept && pool.tracked.countAll() < hintedLimitFactor*pool.maxTrackedCount {
		hinted = f.trackJobLocked(job)
	}
	if hinted != nil {
		f.promoteDownloadLocked(hinted)
	}
}

// promoteDownloadLocked lets a download run without waiting for a slot, now and after each stall.
func (f *Fetcher) promoteDownloadLocked(download *download) {
	if download.priority == priorityOldVersion || f.downloads[download.key] != download {
		return
	}
	if download.isPromoted = true; download.state == stateQueued {
		f.queueDownloadLocked(download)
	}
}

// isNewCopy reports whether an offer says that the neighbor has just received content that another one had before.
// It then counts as a hint.
func (h *holder) isNewCopy() bool {
	return h.source.link.IsSlow() && time.Since(h.sendTime) > bulkHedgeDelay &&
		slices.ContainsFunc(h.download.holders, func(other *holder) bool { return other != h && other.hasRoot })
}

package fetch

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Progress is a sample of an unfinished download.
type Progress struct {
	receivedBytes int64
	// totalBytes counts the content of all downloads. isQueued is set while this one waits for a slot or a batch.
	totalBytes   int64
	isQueued     bool
	activityTime time.Time
}

// Exceeds reports whether content has arrived since the sample previous, for the download or ahead of it in a queue.
func (p Progress) Exceeds(previous Progress) bool {
	return p.receivedBytes != previous.receivedBytes || p.activityTime.Sub(previous.activityTime) > activityResolution || p.hasAdvancedInQueue(previous)
}

func (p Progress) hasAdvancedInQueue(previous Progress) bool {
	return previous.isQueued && p.totalBytes > previous.totalBytes
}

// activityResolution exceeds the error of download.activityTime, which is computed from two readings of the clock.
const activityResolution = 100 * time.Millisecond

// GetProgress samples the unfinished download of root. Once the download has stalled, other content counts only
// while a connected device holds the tree.
func (f *Fetcher) GetProgress(project claim.ProjectID, root tree.Root) (progress Progress, isUnfinished bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	download := f.downloads[treeKey{project, root}]
	if download == nil {
		return progress, false
	}
	return f.sampleProgressLocked(download), true
}

func (f *Fetcher) sampleProgressLocked(download *download) (progress Progress) {
	progress.receivedBytes = download.receivedBytes
	if download.stallTime.IsZero() || slices.ContainsFunc(download.holders, func(other *holder) bool { return other.isComplete }) {
		progress.activityTime, progress.totalBytes = download.activityTime, f.receivedBytes.Load()
		progress.isQueued = download.state == stateQueued || download.state == stateBatched
	}
	return progress
}

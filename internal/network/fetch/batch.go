package fetch

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// A batch is the first attempt for many one-chunk files: one request, one store write and one index
// commit. It only saves time, since each download that it does not finish then runs by itself.
const (
	minBatchLength = 4
	maxBatchLength = 256
	// maxBatchWorkerCount bounds the concurrent batches of one queue.
	maxBatchWorkerCount = 8
)

// batchKey holds what the downloads of a batch have in common.
type batchKey struct {
	project  claim.ProjectID
	source   *Source
	priority priority
}

type batchQueue struct {
	downloads   []*download
	workerCount int
}

// selectPresumedHolderLocked returns the sender of the job's claim, or else any neighbor, or nil.
func (f *Fetcher) selectPresumedHolderLocked(job downloadJob) *Source {
	if job.sender != nil && !job.sender.isClosed {
		return job.sender
	}
	if sources := f.getProjectLocked(job.key.project).sources; len(sources) > 0 {
		return sources[rand.IntN(len(sources))]
	}
	return nil
}

// addToBatchLocked queues a new download for a batch, and reports whether it is suitable for one.
func (f *Fetcher) addToBatchLocked(download *download) bool {
	if root := download.key.root; root.Depth > 0 || !isSmall(root) || download.isUrgent() {
		return false
	}
	key := batchKey{download.key.project, f.selectPresumedHolderLocked(download.downloadJob), download.priority}
	if key.source == nil {
		return false
	}
	queue := f.batchQueues[key]
	if queue == nil {
		queue = &batchQueue{}
		f.batchQueues[key] = queue
	}
	download.state, queue.downloads = stateBatched, append(queue.downloads, download)
	if queue.workerCount < maxBatchWorkerCount && len(queue.downloads) > queue.workerCount*maxBatchLength/2 {
		queue.workerCount++
		f.group.Go(func() {
			for batch := f.takeBatch(key, queue); batch != nil; batch = f.takeBatch(key, queue) {
				batch.run()
			}
		})
	}
	return true
}

type batch struct {
	attempt
	// downloads is parallel to unit.blobs.
	downloads []*download
	endWrites func()
}

// takeBatch returns the next batch of queue, or ends the calling worker and returns nil.
func (f *Fetcher) takeBatch(key batchKey, queue *batchQueue) *batch {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(queue.downloads) > 0 && f.group.Context().Err() == nil {
		downloads, chunks := queue.takeDownloads()
		if len(downloads) >= minBatchLength && f.bufferedBytes < 2*maxBufferedBytes {
			key.source.requestedBytes += chunks.size
			f.bufferedBytes += chunks.size
			job := downloadJob{key: downloads[0].key, priority: key.priority}
			return &batch{attempt{fetcher: f, job: job, unit: chunks, source: key.source, startTime: time.Now()}, downloads, f.beginWritesLocked(downloads...)}
		}
		for _, download := range downloads {
			f.queueDownloadLocked(download)
		}
	}
	if queue.workerCount--; queue.workerCount == 0 {
		delete(f.batchQueues, key)
	}
	return nil
}

func (q *batchQueue) takeDownloads() (downloads []*download, chunks *unit) {
	chunks = &unit{partIndex: noPart}
	for ; len(q.downloads) > 0 && len(downloads) < maxBatchLength && chunks.size < partSize; q.downloads = q.downloads[1:] {
		if download := q.downloads[0]; download.state == stateBatched {
			downloads, chunks.blobs = append(downloads, download), append(chunks.blobs, download.key.root)
			chunks.size += int(download.key.root.Size)
		}
	}
	return downloads, chunks
}

// run ignores errors, because the downloads meet them again by themselves.
func (b *batch) run() {
	f := b.fetcher
	isOverdue := b.fetchAbsentChunks()
	b.endWrites()
	f.mutex.Lock()
	b.releaseResourcesLocked()
	for _, download := range b.downloads {
		if download.state == stateBatched {
			download.needsResolve.Store(false)
		}
	}
	f.mutex.Unlock()
	isComplete, err := f.options.Content.ResolveChunks(b.job.key.project, b.unit.blobs)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, download := range b.downloads {
		if download.state == stateBatched && err == nil && isComplete[index] && !download.needsResolve.Load() {
			f.finishDownloadLocked(download, nil)
		}
	}
	if queue := f.batchQueues[batchKey{b.job.key.project, b.source, b.job.priority}]; isOverdue {
		b.downloads, queue.downloads = append(b.downloads, queue.downloads...), nil // They would wait as long.
	}
	for _, download := range b.downloads {
		if download.state == stateBatched {
			f.queueDownloadLocked(download)
		}
	}
}

// fetchAbsentChunks reports whether it gave up because the source was silent.
func (b *batch) fetchAbsentChunks() (isOverdue bool) {
	f := b.fetcher
	absent, err := f.listAbsent(b.unit.blobs)
	if err != nil || len(absent) == 0 || !f.options.Store.HasSpace(int64(b.unit.size)) {
		return false
	}
	ctx, cancel := context.WithCancel(f.group.Context())
	defer cancel()
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = b.requestBlobs(ctx, store.PackClassSmall, absent)
	}()
	for ticks := time.Tick(bulkHedgeDelay / 4); ; {
		select {
		case <-done:
			return isOverdue
		case <-ticks:
			f.mutex.Lock()
			if isOverdue = isOverdue || b.isOverdueLocked(nil); isOverdue {
				cancel()
			}
			f.mutex.Unlock()
		}
	}
}

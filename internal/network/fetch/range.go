package fetch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// RangeRequest is the argument of FetchRange.
type RangeRequest struct {
	Project claim.ProjectID
	Root    tree.Root
	// Author is the author of a claim that references Root.
	Author         claim.DeviceID
	Offset, Length int64
	// IdleTimeout is how long the transfer may receive nothing before FetchRange fails.
	IdleTimeout time.Duration
	// SkipsRest leaves the other chunks of Root unfetched.
	SkipsRest bool
}

func (r RangeRequest) newJob(subtree tree.Root, priority priority) downloadJob {
	return downloadJob{key: treeKey{r.Project, subtree}, priority: priority, author: r.Author}
}

func (r RangeRequest) newIdleError() error {
	return errcode.Incomplete.Errorf("content %s is incomplete or damaged in the %d bytes at offset %d, and no peer sent any of them for %v",
		r.Root.Ref, r.Length, r.Offset, r.IdleTimeout)
}

// FetchRange returns once the chunks of a byte range and the nodes above them are stored. It
// transfers them ahead of background transfers, and then queues the rest of the tree as one of those,
// unless request.SkipsRest is set.
func (f *Fetcher) FetchRange(ctx context.Context, request RangeRequest) error {
	defer f.options.Content.ReportWrittenTrees(request.Project, request.Root) // Its downloads report only subtrees.
	subtrees, err := f.selectSubtrees(ctx, request, request.Root, 0)
	if err != nil {
		return err
	}
	downloads := f.acquireDownloads(request, subtrees)
	defer f.releaseDownloads(downloads)
	if err := f.waitForDownloads(ctx, request, downloads); err != nil || request.Length == request.Root.Size {
		return err
	}
	// If the range was the last one missing, the job only resolves the tree.
	if request.SkipsRest && !f.isComplete(treeKey{request.Project, request.Root}) {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.admitJobLocked(request.newJob(request.Root, rankBySize(request.Root.Size)))
	return nil
}

// rangeSubtree is a subtree with the file offset of its end.
type rangeSubtree struct {
	root      tree.Root
	endOffset int64
}

// selectSubtrees returns incomplete subtrees that cover the range's intersection with subtree, which
// starts at the file offset start. It fetches the nodes that it has to descend into.
func (f *Fetcher) selectSubtrees(ctx context.Context, request RangeRequest, subtree tree.Root, start int64) ([]rangeSubtree, error) {
	overlap := min(start+subtree.Size, request.Offset+request.Length) - max(start, request.Offset)
	if overlap <= 0 || f.isComplete(treeKey{request.Project, subtree}) {
		return nil, nil
	}
	// One download of a subtree is cheaper than one for each of its chunks, so a little excess is accepted.
	maxExcess := int64(partSize)
	if request.SkipsRest {
		maxExcess = min(maxExcess, overlap/4)
	}
	if subtree.Depth == 0 || subtree.Size-overlap <= maxExcess {
		return []rangeSubtree{{subtree, start + subtree.Size}}, nil
	}
	children, err := f.fetchChildren(ctx, request, subtree)
	if err != nil {
		return nil, err
	}
	var selected []rangeSubtree
	for _, child := range children {
		descendants, err := f.selectSubtrees(ctx, request, child, start)
		if err != nil {
			return nil, err
		}
		selected, start = append(selected, descendants...), start+child.Size
	}
	return selected, nil
}

// fetchChildren decodes node, after fetching its blob if that is absent.
func (f *Fetcher) fetchChildren(ctx context.Context, request RangeRequest, node tree.Root) ([]tree.Root, error) {
	ctx, cancel := f.withIdleTimeout(ctx, request, func() []*download {
		if running := f.nodeDownloads[treeKey{request.Project, node}]; running != nil {
			return []*download{running}
		}
		return nil
	})
	defer cancel()
	for {
		data, err := f.options.Store.Read(node.Ref)
		if err == nil {
			return tree.DecodeNode(node, data)
		}
		if errors.Is(err, errcode.NotFound) {
			err = f.fetchNode(ctx, request.newJob(node, priorityReader))
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		} else if err != nil {
			return nil, err
		}
	}
}

// fetchNode transfers the root blob of job in the caller's goroutine. If another caller is already
// doing so, it waits for that one and returns nil whatever the outcome.
func (f *Fetcher) fetchNode(ctx context.Context, job downloadJob) error {
	created := &download{downloadJob: job, state: stateRunning, changed: workqueue.NewSignal(), done: make(chan struct{})}
	f.mutex.Lock()
	existing := f.nodeDownloads[job.key]
	if existing == nil {
		f.nodeDownloads[job.key] = created
	}
	f.mutex.Unlock()
	if existing != nil {
		select {
		case <-existing.done:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	err := f.transferNode(ctx, created)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, holder := range slices.Clone(created.holders) {
		holder.removeLocked()
	}
	delete(f.nodeDownloads, job.key)
	close(created.done)
	return err
}

func (f *Fetcher) transferNode(ctx context.Context, download *download) error {
	for delay := minRetryDelay; ; {
		err := f.transferUnits(ctx, download, []*unit{{partIndex: noPart, blobs: []tree.Root{download.key.root}, size: maxNodeSize}})
		if !errors.Is(err, errStalled) {
			return err
		}
		select {
		case <-download.changed:
		case <-time.After(delay):
			f.mutex.Lock()
			search := holderSearch{}.addDownload(download)
			download.retryCount++
			download.repeatWatchesLocked() // The watch of a download of the node's whole tree may have replaced them.
			f.mutex.Unlock()
			f.options.Topology.FindHolders(download.key.project, search.authors, search.scope)
			delay = min(2*delay, maxRetryDelay)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// acquireDownloads orders subtrees by their offsets, so that a read-ahead does not overtake the bytes before it. They
// precede the reads of whole files, whose order is random.
func (f *Fetcher) acquireDownloads(request RangeRequest, subtrees []rangeSubtree) []*download {
	downloads := make([]*download, len(subtrees))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, subtree := range subtrees {
		downloads[index] = f.trackJobLocked(request.newJob(subtree.root, priorityReader))
		if downloads[index].readerCount++; request.Length < request.Root.Size {
			downloads[index].tieBreaker = uint64(subtree.endOffset)
		}
	}
	return downloads
}

// releaseDownloads lowers the priority of the downloads that have lost their last reader, so that
// the read-ahead from before a seek does not delay the range after it.
func (f *Fetcher) releaseDownloads(downloads []*download) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, download := range downloads {
		if download.readerCount--; download.readerCount == 0 && download.priority == priorityReader {
			f.setPriorityLocked(download, rankBySize(download.key.root.Size))
		}
	}
}

func (f *Fetcher) waitForDownloads(ctx context.Context, request RangeRequest, downloads []*download) error {
	ctx, cancel := f.withIdleTimeout(ctx, request, func() []*download { return downloads })
	defer cancel()
	for _, pending := range downloads {
		select {
		case <-pending.done:
			if pending.err != nil {
				return pending.err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// withIdleTimeout returns a context that ends once none of the listed downloads has had activity for request.IdleTimeout.
// Content that arrives while one of them waits for a slot counts as activity.
func (f *Fetcher) withIdleTimeout(ctx context.Context, request RangeRequest, listDownloadsLocked func() []*download) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		samples := map[*download]Progress{}
		for deadline := time.Now().Add(request.IdleTimeout); ; {
			f.mutex.Lock()
			for _, listed := range listDownloadsLocked() {
				sample, activityTime := f.sampleProgressLocked(listed), listed.activityTime
				if sample.hasAdvancedInQueue(samples[listed]) {
					activityTime = time.Now()
				}
				if samples[listed] = sample; activityTime.Add(request.IdleTimeout).After(deadline) {
					deadline = activityTime.Add(request.IdleTimeout)
				}
			}
			f.mutex.Unlock()
			if remaining := time.Until(deadline); remaining <= 0 || timing.Sleep(ctx, remaining) != nil {
				break
			}
		}
		cancel(request.newIdleError())
	}()
	return ctx, func() { cancel(nil) }
}

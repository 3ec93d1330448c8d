package fetch

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	nodeFetchConcurrency = 16
	// MaxSeekSize bounds a range with IsSeek.
	MaxSeekSize = 2 << 20
	// seekWindowSize admits the chunks of two such ranges, as at the start and the end of a clip.
	seekWindowSize       = 4 * MaxSeekSize
	documentReadInterval = 2 * time.Second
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
	// IsSeek is set for a range of at most MaxSeekSize bytes that no read-ahead has announced, and for which a player
	// waits. It travels like an edit, because the window of bulk data takes ten round trips to open.
	IsSeek bool
}

// newJob has the priority that remains once the reader has left, so that the read-ahead from before a seek does not
// delay the range after it.
func (r RangeRequest) newJob(subtree tree.Root) job {
	return job{key: treeKey{r.Project, subtree}, priority: priorityCurrent, author: r.Author, fileRoot: r.Root, isSeek: r.IsSeek}
}

// FetchRange returns once the chunks of a byte range and the nodes above them are stored. It
// transfers them ahead of background transfers, and then queues the rest of the tree as one of those,
// unless request.SkipsRest is set.
func (q *Downloader) FetchRange(ctx context.Context, request RangeRequest) error {
	defer q.Content.ReportWrittenTrees(request.Project, request.Root) // Its downloads report only subtrees.
	request.IsSeek = request.IsSeek || (request.Length == request.Root.Size && q.isDocumentRead(request.Root))
	subtrees, err := q.selectSubtrees(ctx, request, request.Root, 0)
	if err != nil {
		return err
	}
	downloads := q.acquireDownloads(request, subtrees)
	defer q.releaseDownloads(downloads)
	for _, d := range downloads {
		if err := q.waitWhileActive(ctx, request, downloads, d, nil); err != nil {
			return err
		}
	}
	// If the range was the last one missing, the job only resolves the tree.
	if request.Length == request.Root.Size || (request.SkipsRest && !q.blobs.isComplete(treeKey{request.Project, request.Root})) {
		return nil
	}
	q.mutex.Lock()
	defer q.unlock()
	if d := q.admitJobLocked(request.newJob(request.Root)); d != nil && request.SkipsRest {
		d.requestPlanLocked()
	}
	return nil
}

// isDocumentRead reports whether the read of a whole file travels like a seek, so that it passes the footage on this
// device's downlink. That needs a pause of documentReadInterval since the last such read, which
// keeps the copy of a directory bulk.
func (q *Downloader) isDocumentRead(root tree.Root) bool {
	if root.Size <= maxWholeTreeSize || root.Size > maxEditSize {
		return false
	}
	q.mutex.Lock()
	defer q.unlock()
	previous := q.documentReadTime
	q.documentReadTime = time.Now()
	return time.Since(previous) >= documentReadInterval
}

// presumeSeekHolderLocked saves the round trip of a watch, by asking the fastest keeper at once. A refusal or a stall
// starts the watches. A follower on this LAN may have the bytes, so only a keeper there is presumed beside one.
func (d *download) presumeSeekHolderLocked() {
	var best *source
	hasLANNeighbor := slices.ContainsFunc(d.project.neighbors, func(next neighbor) bool { return next.link.IsLAN() })
	for _, next := range d.project.neighbors {
		if !next.isKeeper || next.isStalled(transport.ClassEdit) || (hasLANNeighbor && !next.link.IsLAN()) {
			continue
		}
		if best == nil || next.estimateDuration(priorityRead, MaxSeekSize) < best.estimateDuration(priorityRead, MaxSeekSize) {
			best = next.source
		}
	}
	if best != nil {
		d.addHolderLocked(best, true)
	}
}

// hasSeekRoomLocked lets the chunks of a seek exceed the window of a source whose speed is not measured yet.
func (h *holder) hasSeekRoomLocked() bool {
	s := h.source
	return h.download.isSeek && h.download.hasReader() && s.countRequestedBytes(priorityRead) < seekWindowSize && len(s.calls) < maxOwnCallCount
}

// rangeSubtree is a subtree with the file offset of its end.
type rangeSubtree struct {
	root      tree.Root
	endOffset int64
}

// selectSubtrees returns incomplete subtrees that cover the range's intersection with subtree, which
// starts at the file offset start. It fetches the nodes that it has to descend into.
func (q *Downloader) selectSubtrees(ctx context.Context, request RangeRequest, subtree tree.Root, start int64) ([]rangeSubtree, error) {
	overlap := min(start+subtree.Size, request.Offset+request.Length) - max(start, request.Offset)
	if overlap <= 0 || q.blobs.isComplete(treeKey{request.Project, subtree}) {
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
	children, err := q.fetchChildren(ctx, request, subtree)
	if err != nil {
		return nil, err
	}
	var selected []rangeSubtree
	for _, child := range children {
		descendants, err := q.selectSubtrees(ctx, request, child, start)
		if err != nil {
			return nil, err
		}
		selected, start = append(selected, descendants...), start+child.Size
	}
	return selected, nil
}

// fetchChildren decodes node, after fetching its blob if that is absent.
func (q *Downloader) fetchChildren(ctx context.Context, request RangeRequest, node tree.Root) ([]tree.Root, error) {
	for {
		children, err := q.blobs.readNode(request.Project, node)
		if !errors.Is(err, errcode.NotFound) {
			return children, err
		}
		if err := q.fetchNode(ctx, request, node); err != nil {
			return nil, err
		}
	}
}

// fetchNode shares the download of the node's whole tree if there is one.
func (q *Downloader) fetchNode(ctx context.Context, request RangeRequest, node tree.Root) error {
	nodeJob := request.newJob(node)
	nodeJob.isNodeOnly = true
	q.mutex.Lock()
	d := q.trackJobLocked(nodeJob)
	if d.nodeReaderCount++; d.nodeReaders == nil {
		d.changePriorityLocked(func() { d.nodeReaders = make(chan struct{}) })
		d.requestPlanLocked()
	}
	isStored := d.nodeReaders
	q.unlock()
	err := q.waitWhileActive(ctx, request, []*download{d}, d, isStored)
	q.mutex.Lock()
	defer q.unlock()
	if d.nodeReaderCount--; d.nodeReaderCount == 0 && d.isNodeOnly {
		d.finishLocked(errStalled)
	} else if d.nodeReaderCount == 0 {
		d.changePriorityLocked(func() { d.nodeReaders = nil })
	}
	return err
}

// acquireDownloads ranks subtrees by their offsets, so that a read-ahead does not overtake the bytes before it.
func (q *Downloader) acquireDownloads(request RangeRequest, subtrees []rangeSubtree) []*download {
	downloads := make([]*download, len(subtrees))
	q.mutex.Lock()
	defer q.unlock()
	for index, subtree := range subtrees {
		downloads[index] = q.trackJobLocked(request.newJob(subtree.root))
		if request.Length < request.Root.Size && downloads[index].readerCount == 0 {
			downloads[index].rangeDeadline = newRank(priorityRead, time.Now(), subtree.endOffset-request.Offset).deadline
		}
		downloads[index].addReadersLocked(1)
	}
	return downloads
}

// waitWhileActive waits until awaited ends or isStored is closed. It fails once none of downloads has had activity
// for request.IdleTimeout.
func (q *Downloader) waitWhileActive(ctx context.Context, request RangeRequest, downloads []*download, awaited *download, isStored <-chan struct{}) error {
	for timeout := request.IdleTimeout; ; {
		select {
		case <-awaited.done:
			return awaited.err
		case <-isStored:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(timeout):
		}
		timeout = 0
		q.mutex.Lock()
		for _, d := range downloads {
			timeout = max(timeout, time.Until(d.getActivityTime().Add(request.IdleTimeout)))
		}
		if q.unlock(); timeout == 0 {
			return errcode.Incomplete.Errorf("content %s is incomplete or damaged in the %d bytes at offset %d, and no peer sent any of them for %v",
				request.Root.Ref, request.Length, request.Offset, request.IdleTimeout)
		}
	}
}

// FetchNodes stores the nodes of a tree, without its chunks.
func (q *Downloader) FetchNodes(ctx context.Context, project claim.ProjectID, version completeness.Version) error {
	request := RangeRequest{Project: project, Root: version.Root, Author: version.Author, Length: version.Root.Size, IdleTimeout: maxRetryDelay}
	for level := []tree.Root{version.Root}; len(level) > 0 && level[0].Depth > 0; {
		var mutex sync.Mutex
		isNext := map[tree.Root]bool{}
		fetches, ctx := errgroup.WithContext(ctx)
		fetches.SetLimit(nodeFetchConcurrency)
		for _, node := range level {
			fetches.Go(func() error {
				children, err := q.fetchChildren(ctx, request, node)
				mutex.Lock()
				defer mutex.Unlock()
				for index := 0; index < len(children) && node.Depth > 1; index++ {
					isNext[children[index]] = true
				}
				return err
			})
		}
		if err := fetches.Wait(); err != nil {
			return err
		}
		level = slices.Collect(maps.Keys(isNext))
	}
	return nil
}

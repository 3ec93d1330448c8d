package content

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// minRequestSize is the lowest number of bytes at which a request is submitted before Flush.
	minRequestSize = 1 << 20
	// recordOverhead is the memory that a record takes in a request beyond its data, rounded up.
	recordOverhead = 128
	// writeSlotCount bounds a pack class's full requests in flight, over all writers.
	writeSlotCount = 16
	// maxEditSize is the bulk content up to which a writer's requests have store.WriteRequest.IsEdit.
	maxEditSize = 4 << 20
)

// Writer stores the files of one command, which share store requests and therefore fsyncs.
// WriteFile and AdoptTree may run concurrently.
//
// Until Close the writer pins its blobs against the garbage collector, without listing them all: pinning a durable
// node pins its subtree. The pins are the finished roots, each unfinished file's subtrees that have
// no parent yet, and the children of the nodes that are not durable yet.
type Writer struct {
	// WaitForSpace, if set before the first write, precedes each full request. It may block until byteCount bytes fit on the disk.
	WaitForSpace func(ctx context.Context, byteCount int64)

	manager   *Manager
	placement store.Placement
	// beforeClose gets the finished roots while they are still pinned, and afterClose once they are not.
	beforeClose, afterClose func([]tree.Root)

	mutex sync.Mutex
	roots []tree.Root
	files map[*fileWriter]struct{}
	// openRequests holds each pack class's request that is still collecting records.
	openRequests map[store.PackClass]*writeRequest
	// requests holds the open requests and those in flight.
	requests map[*writeRequest]struct{}
	// err is the first failure of a request.
	err error
	// hasFailedFile is set once a file has ended without a root.
	hasFailedFile bool
	// bulkSize is the size of all bulk requests so far.
	bulkSize int
}

// writeRequest is a group of blobs that go to the store together.
type writeRequest struct {
	store.WriteRequest
	size     int
	pins     []tree.Root
	segments []*segment
	done     chan struct{}
}

// OpenWriter returns a writer for one command. The caller writes files, calls Flush, commits the
// claims that reference them, and calls Close, which passes the roots of the files to beforeClose and afterClose.
func (m *Manager) OpenWriter(beforeClose, afterClose func([]tree.Root)) *Writer {
	writer := &Writer{
		manager:      m,
		beforeClose:  beforeClose,
		afterClose:   afterClose,
		files:        map[*fileWriter]struct{}{},
		openRequests: map[store.PackClass]*writeRequest{},
		requests:     map[*writeRequest]struct{}{},
	}
	m.writersMutex.Lock()
	defer m.writersMutex.Unlock()
	m.writers[writer] = struct{}{}
	return writer
}

// AdoptTree pins a stored tree and verifies it, like a write that deduplicates every blob. The error
// is errcode.Incomplete if a blob is absent or damaged.
func (w *Writer) AdoptTree(ctx context.Context, root tree.Root) error {
	file := w.startFile(store.PackClassBulk, root)
	return file.finish(root, w.manager.VerifyTree(ctx, root))
}

// PinTree pins root until Close, without reading it. Another writer must pin the durable tree until PinTree has returned.
func (w *Writer) PinTree(root tree.Root) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.roots = append(w.roots, root)
}

// Flush returns once every file that was finished before the call is durable and verified.
func (w *Writer) Flush(ctx context.Context) error {
	w.mutex.Lock()
	open := w.openRequests
	w.openRequests = map[store.PackClass]*writeRequest{}
	pending := make([]chan struct{}, 0, len(w.requests))
	for request := range w.requests {
		pending = append(pending, request.done)
	}
	w.mutex.Unlock()
	for _, request := range open {
		w.manager.store.Submit(request.WriteRequest, func(err error) { w.finishRequest(request, err) })
	}
	for _, done := range pending {
		select {
		case <-done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return cmp.Or(w.err, w.placement.Err())
}

// TakeSmallFile returns the record of the writer's only file, if that is one small chunk that has not gone to the
// store, or else nil. The caller then writes the record itself, in the request of its claim. The chunk stays pinned.
func (w *Writer) TakeSmallFile() []store.Record {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	request := w.openRequests[store.PackClassSmall]
	if request == nil || len(request.Records) != 1 || len(w.roots) != 1 || w.roots[0].Depth > 0 || request.Records[0].Ref != w.roots[0].Ref {
		return nil
	}
	delete(w.openRequests, store.PackClassSmall)
	delete(w.requests, request)
	close(request.done)
	return request.Records
}

// HasUnfinishedFile reports whether the writer may have stored blobs that none of its roots leads to.
func (w *Writer) HasUnfinishedFile() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.hasFailedFile || w.err != nil || len(w.files) > 0
}

// Close releases the pins.
func (w *Writer) Close() {
	w.mutex.Lock()
	roots := w.roots
	w.mutex.Unlock()
	w.beforeClose(roots)
	defer w.afterClose(roots)
	w.manager.writersMutex.Lock()
	defer w.manager.writersMutex.Unlock()
	delete(w.manager.writers, w)
}

func (w *Writer) listPins() []tree.Root {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	pins := slices.Clone(w.roots)
	for file := range w.files {
		pins = append(pins, file.pins...)
	}
	for request := range w.requests {
		pins = append(pins, request.pins...)
	}
	return pins
}

// addBlob pins a blob of file and queues it for the store. owner is the segment that holds data, or nil.
func (w *Writer) addBlob(ctx context.Context, file *fileWriter, root tree.Root, data []byte, owner *segment) error {
	w.mutex.Lock()
	request := w.openRequests[file.packClass]
	if request == nil {
		request = &writeRequest{WriteRequest: store.WriteRequest{PackClass: file.packClass, IsLocal: true, Placement: &w.placement}, done: make(chan struct{})}
		w.openRequests[file.packClass], w.requests[request] = request, struct{}{}
	}
	// A node's children are exactly the trailing pins of lower depth.
	firstChild := len(file.pins)
	for firstChild > 0 && file.pins[firstChild-1].Depth < root.Depth {
		firstChild--
	}
	request.pins = append(request.pins, file.pins[firstChild:]...)
	file.pins = append(file.pins[:firstChild], root)
	w.manager.Observer().AddBlob(root.Ref)
	request.addRecord(store.Record{Kind: store.KindContent, Ref: root.Ref, Data: data, FileOffset: file.size, HasFileOffset: root.Depth == 0}, owner)
	if root.Depth == 0 {
		file.size += root.Size
	}
	if file.packClass == store.PackClassBulk {
		w.bulkSize += len(data)
		request.IsEdit = w.bulkSize <= maxEditSize
	}
	isFull, err := request.size >= max(minRequestSize, w.manager.chunker.MaxChunkSize()), w.err
	if isFull {
		delete(w.openRequests, file.packClass)
	}
	w.mutex.Unlock()
	if isFull {
		if w.WaitForSpace != nil {
			// The requests in flight take their space first.
			w.WaitForSpace(ctx, int64(request.size*(1+len(w.manager.writeSlots[request.PackClass]))))
		}
		w.submitFullRequest(request)
		return cmp.Or(err, ctx.Err())
	}
	return err
}

func (r *writeRequest) addRecord(record store.Record, owner *segment) {
	r.Records = append(r.Records, record)
	r.size += len(record.Data) + recordOverhead
	if owner != nil && !slices.Contains(r.segments, owner) {
		owner.referenceCount.Add(1)
		r.segments = append(r.segments, owner)
	}
}

func (w *Writer) submitOpenRequest(packClass store.PackClass) {
	w.mutex.Lock()
	request := w.openRequests[packClass]
	delete(w.openRequests, packClass)
	w.mutex.Unlock()
	if request != nil {
		w.submitFullRequest(request)
	}
}

// submitFullRequest waits for a slot. It cannot be cancelled, because the request may hold other files' blobs.
func (w *Writer) submitFullRequest(request *writeRequest) {
	slots := w.manager.writeSlots[request.PackClass]
	if request.IsEdit {
		slots = w.manager.writeSlots[store.PackClassSmall] // An import holds all slots of the bulk class.
	}
	slots <- struct{}{}
	w.manager.store.Submit(request.WriteRequest, func(err error) {
		w.finishRequest(request, err)
		<-slots
	})
}

func (w *Writer) finishRequest(request *writeRequest, err error) {
	for _, owner := range request.segments {
		w.manager.releaseSegment(owner)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.err = cmp.Or(w.err, err)
	delete(w.requests, request)
	close(request.done)
}

package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

var (
	errRefused      = errors.New("the source did not supply every blob")
	errWrongStripes = errors.New("the assembled stripes are not the requested tree")
	errDeferred     = errors.New("another download is fetching some of the blobs")
)

// attempt is one request for a unit, from sending it until its blobs are durable.
type attempt struct {
	fetcher  *Fetcher
	download *download // It is nil in a batch.
	// job is a copy of the download's job, for use without the mutex.
	job       downloadJob
	unit      *unit
	source    *Source
	watchID   uint64
	startTime time.Time
	cancel    context.CancelFunc
	// bypassesCache is set for a large chunk for which neither a local reader nor a neighbor waits.
	bypassesCache bool
	// mayDefer is that of the request. reservationDelay is 0 unless the attempt has reserved its part on the LAN.
	mayDefer         bool
	reservationDelay time.Duration

	// striped is set while the reply may arrive in stripes.
	striped      *stripedReply
	isAnswered   bool
	reservedRefs []blob.Ref
	storedBytes  int
	err          error
}

// isOverdueLocked reports whether the unit should also be requested elsewhere: the source is silent,
// or alternative, if not nil, would have delivered it several times over. A repeat through the same relay or download
// limit would only slow the first request, and a source that stays silent loses its link.
func (a *attempt) isOverdueLocked(alternative *Source) bool {
	timeout, elapsed := a.job.getHedgeDelay()+4*a.source.link.RoundTrip(), time.Since(a.startTime)
	switch {
	case a.isAnswered || elapsed < timeout || a.isThrottled():
		return false
	case a.striped != nil:
		return a.striped.getStallDuration(a.source) >= timeout
	case a.job.isUrgent():
		return elapsed >= timeout+time.Duration(max(a.unit.size-maxUrgentSize, 0))*time.Second/minStripeRate
	case alternative != nil && a.source.sharesUplink(alternative):
		return false
	case time.Since(a.source.link.LastReceived(transport.ClassBulk)) > timeout:
		return true
	case alternative != nil && alternative.lastReplySize == 0 && len(a.unit.attempts) > 1:
		return false // If two sources are slow, the bottleneck is probably this peer's downlink.
	}
	return alternative != nil && elapsed > timeout+4*alternative.estimateDurationLocked(a.unit.size)
}

// isThrottled reports whether the source is sending in the class of the reply as fast as the download limit allows.
func (a *attempt) isThrottled() bool {
	link := a.source.link
	return link.IsThrottled() && (a.job.isUrgent() || time.Since(link.LastReceived(transport.ClassBulk)) < silenceTimeout)
}

func (a *attempt) run(ctx context.Context) error {
	if !a.fetcher.options.Store.HasSpace(int64(a.unit.size)) {
		return errcode.DiskFull.Errorf("no space above the reserve for %d bytes", a.unit.size)
	}
	if a.unit.blobs == nil {
		return a.fetchTree(ctx)
	}
	return a.fetchBlobs(ctx)
}

func (a *attempt) callSource(ctx context.Context, encode func(id uint64) []byte) reply {
	received := a.source.call(ctx, encode)
	a.fetcher.mutex.Lock()
	defer a.fetcher.mutex.Unlock()
	a.markAnsweredLocked()
	return received
}

func (a *attempt) fetchTree(ctx context.Context) error {
	body, assembled := a.requestTree(ctx)
	switch err := a.storeTreeReply(ctx, body); {
	case assembled != nil && (errors.Is(err, errUnrequestedBytes) || errors.Is(err, errRefused)):
		a.discardStripes(assembled)
		return errWrongStripes
	case errors.Is(err, errUnrequestedBytes):
		return a.rejectSource()
	default:
		return err
	}
}

// requestTree returns the body of the reply, and the stripedReply if it came as one.
func (a *attempt) requestTree(ctx context.Context) (body []byte, assembled *stripedReply) {
	request, size := treeRequest{key: a.job.key, priority: a.job.priority, base: a.job.base}, a.job.key.root.Size
	if a.watchID == 0 && a.source == a.job.sender {
		request.mode = modeWaiting
	}
	if a.job.priority == priorityLiveEdit && size >= minPauseSize {
		defer a.source.link.PauseBulk()() // The request, its acknowledgments and the forwarded replies need the uplink.
		if request.mode == modeWaiting && size >= minStripedSize && a.source.link.IsSlow() && !a.job.hasWrongStripes {
			return a.callForStripes(ctx, request)
		}
	}
	return a.callSource(ctx, request.encode).body, nil
}

// storeTreeReply verifies, forwards and stores the body of a reply. The error is errUnrequestedBytes if it is wrong.
func (a *attempt) storeTreeReply(ctx context.Context, body []byte) error {
	if IsDelta(body) && a.job.base.Size > 0 {
		return a.storeDelta(ctx, body)
	} else if len(body) == 0 && !fitsOneReply(a.job.key.root) {
		return errRefused
	}
	verified, err := a.fetcher.VerifySmallTree(a.job.key.root, body)
	if errors.Is(err, errUnrequestedBytes) {
		return err
	} else if err != nil {
		// The blobs up to the malformed node are the evidence that ends the wait for the tree.
		return cmp.Or(a.storeRecords(ctx, store.PackClassSmall, verified.Records), err)
	}
	if verified.IsWhole {
		a.fetcher.forwardReply(a.download, body, tree.Root{})
	}
	if err := a.storeRecords(ctx, store.PackClassSmall, verified.Records); err != nil || verified.IsComplete {
		return err
	}
	return errRefused
}

// storeDelta verifies, forwards and stores a delta of the tree. The error is errNoDelta if it cannot be applied here,
// and errUnrequestedBytes if it is wrong.
func (a *attempt) storeDelta(ctx context.Context, body []byte) error {
	f := a.fetcher
	semaphore := f.deltas.decodeSemaphore
	if a.job.isUrgent() {
		semaphore = f.deltas.urgentDecodeSemaphore
	}
	select {
	case semaphore <- struct{}{}:
	case <-ctx.Done():
		return errRefused
	}
	release := sync.OnceFunc(func() { <-semaphore })
	defer release()
	records, err := f.decodeTreeDelta(a.job.key.root, body)
	if errors.Is(err, errNoDelta) {
		return errNoDelta
	} else if err != nil {
		return errUnrequestedBytes
	}
	f.receivedBlobCount.Add(int64(len(records)))
	f.forwardReply(a.download, body, a.job.base)
	if a.job.key.root.Size <= maxUrgentSize {
		if a.unit != nil {
			release() // The unit's size covers the records, so many such writes may share an fsync.
		}
		return a.storeRecords(ctx, store.PackClassSmall, records)
	}
	return a.storeRecords(ctx, store.PackClassBulk, records)
}

func (a *attempt) fetchBlobs(ctx context.Context) error {
	if !a.confirmReservation(ctx) {
		return errDeferred
	}
	reserved := a.reserveBlobs()
	absent, err := a.fetcher.listAbsent(reserved)
	if err == nil && len(absent) > 0 {
		err = a.requestBlobs(ctx, store.PackClassBulk, absent)
	}
	if err == nil && len(reserved) < len(a.unit.blobs) {
		return errDeferred
	}
	return err
}

func (a *attempt) requestBlobs(ctx context.Context, packClass store.PackClass, roots []tree.Root) error {
	request := blobRequest{watchID: a.watchID, partIndex: a.unit.partIndex, priority: a.job.priority, maxSize: a.unit.size, refs: tree.ListRefs(roots), mayDefer: a.mayDefer}
	received := a.callSource(ctx, request.encode)
	defer transport.ReleaseMessage(received.message) // Store.Write does not retain the records.
	blobs, err := a.fetcher.hashBlobs(received.blobs, int64(request.maxSize))
	records := make([]store.Record, 0, len(blobs))
	for _, ref := range request.refs {
		if record, ok := blobs[ref]; ok {
			records = append(records, record)
		}
	}
	if err != nil || len(records) < len(received.blobs) {
		return a.rejectSource()
	}
	if err := a.storeRecords(ctx, packClass, records); err != nil || len(records) == len(roots) {
		return err
	}
	return errRefused
}

func (a *attempt) rejectSource() error {
	a.source.link.Close(fmt.Errorf("fetch tree %s: %w", a.job.key.root.Ref, errUnrequestedBytes))
	return errRefused
}

func (a *attempt) storeRecords(ctx context.Context, packClass store.PackClass, records []store.Record) error {
	if len(records) == 0 {
		return nil
	}
	// Verified content is kept even if the attempt was canceled meanwhile.
	request := store.WriteRequest{PackClass: packClass, Records: records, BypassesCache: a.bypassesCache}
	if err := a.fetcher.options.Store.Write(context.WithoutCancel(ctx), request); err != nil {
		return err
	}
	for _, record := range records {
		a.storedBytes += record.Payload().PlainSize()
	}
	a.fetcher.options.Topology.RetainHolder(a.job.key.project, a.source.link.Remote())
	return nil
}

// reserveBlobs returns the blobs of the unit that no other download is fetching. So versions of one
// file that arrive together transfer their shared chunks once.
func (a *attempt) reserveBlobs() []tree.Root {
	f := a.fetcher
	reserved := make([]tree.Root, 0, len(a.unit.blobs))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, root := range a.unit.blobs {
		if f.reservations[root.Ref] == nil {
			f.reservations[root.Ref], a.reservedRefs = a.download, append(a.reservedRefs, root.Ref)
		}
		if f.reservations[root.Ref] == a.download {
			reserved = append(reserved, root)
		}
	}
	return reserved
}

func (a *attempt) markAnsweredLocked() {
	if !a.isAnswered {
		a.isAnswered = true
		a.source.requestedBytes -= a.unit.size
	}
	a.source.wakeWaiterLocked()
}

func (a *attempt) releaseResourcesLocked() {
	a.fetcher.bufferedBytes -= a.unit.size
	a.markAnsweredLocked()
	for source := range a.fetcher.awaitedSources {
		source.wakeWaiterLocked()
	}
	for _, ref := range a.reservedRefs {
		delete(a.fetcher.reservations, ref)
	}
}

package pool

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// Records spread on the links of the hosts' rings. A host tells its successors which logs have grown, and each pulls
// what it lacks, so it receives a record once. It also pulls all logs from each new successor, and now and then again.

const (
	maxPullSize = 256 << 10
	pullTimeout = 10 * time.Second
	// notifyDelay batches the notifications. It grows by as much for each hostsPerProbeDelay hosts, up to maxNotifyDelay.
	notifyDelay      = 50 * time.Millisecond
	maxNotifyDelay   = 500 * time.Millisecond
	fullPullInterval = 10 * time.Minute
)

// successor is the exchange with one ring neighbor, for the life of one link.
type successor struct {
	link *transport.Link
	// notifiedRevision is the revision of the ledger that it has been told about.
	notifiedRevision uint64
	nextPullTime     time.Time
	// hasPulled is set once the first pull has ended, in any way.
	hasPulled, isPulling, isNotifying bool
}

// exchange is the state of the spreading of records.
type exchange struct {
	// pullMutex serializes the pulls, so that two neighbors are not asked for the same records.
	pullMutex sync.Mutex
	offered   workqueue.Signal

	mutex      sync.Mutex
	successors map[claim.DeviceID]*successor
	// linkedHosts is the input from which successors was selected.
	linkedHosts map[claim.DeviceID]*transport.Link
	// offers holds the notifications that have not been acted on.
	offers map[claim.DeviceID]positions
}

// updateSuccessors selects the successors among the linked hosts of each project, starts the pulls that are due, and
// reports whether there is a new successor.
func (h *host) updateSuccessors(links []*transport.Link, projects []catalog.Project, hasCatalogChanged bool) (hasNew bool) {
	x, linkedHosts, hostings := &h.exchange, map[claim.DeviceID]*transport.Link{}, map[claim.DeviceID]catalog.Hosting{}
	for _, link := range links {
		if log, isHost := h.ledger.getLog(computeHostKey(link.Remote())); isHost && log.ID != h.self {
			linkedHosts[log.ID], hostings[log.ID] = link, log.Hosting
		}
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if hasCatalogChanged || !maps.Equal(linkedHosts, x.linkedHosts) {
		previous := x.successors
		x.linkedHosts, x.successors = linkedHosts, map[claim.DeviceID]*successor{}
		for _, device := range selectSuccessors(h.self, hostings, projects) {
			if x.successors[device] = previous[device]; previous[device] == nil || previous[device].link != linkedHosts[device] {
				x.successors[device], hasNew = &successor{link: linkedHosts[device]}, true
			}
		}
		h.ledger.appended.Notify()
	}
	for device, neighbor := range x.successors {
		if !neighbor.isPulling && time.Now().After(neighbor.nextPullTime) {
			neighbor.isPulling = h.tasks.Go(func() { h.pullFromSuccessor(device, neighbor) })
			neighbor.nextPullTime = time.Now().Add(fullPullInterval + rand.N(fullPullInterval))
		}
	}
	return hasNew
}

func selectSuccessors(self claim.DeviceID, hostings map[claim.DeviceID]catalog.Hosting, projects []catalog.Project) (successors []claim.DeviceID) {
	linked := slices.Collect(maps.Keys(hostings))
	successors = overlay.SelectSuccessors(self, linked)
	for _, project := range projects {
		devices := slices.DeleteFunc(slices.Clone(linked), func(device claim.DeviceID) bool { return !hostings[device].Served.Contains(project.Name) })
		if len(devices) < len(linked) {
			successors = append(successors, overlay.SelectSuccessors(self, devices)...)
		}
	}
	slices.SortFunc(successors, claim.DeviceID.Compare)
	return slices.Compact(successors)
}

// requestPulls makes the next update pull from all successors.
func (x *exchange) requestPulls() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, neighbor := range x.successors {
		neighbor.nextPullTime = time.Time{}
	}
}

func (x *exchange) listSuccessors() []claim.DeviceID {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Collect(maps.Keys(x.successors))
}

// getProgress returns the number of successors, and whether the first pull from each has ended.
func (x *exchange) getProgress() (successorCount int, hasPulledAll bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	hasPulledAll = true
	for _, neighbor := range x.successors {
		hasPulledAll = hasPulledAll && neighbor.hasPulled
	}
	return len(x.successors), hasPulledAll
}

func (h *host) pullFromSuccessor(device claim.DeviceID, neighbor *successor) {
	x := &h.exchange
	x.pullMutex.Lock()
	_, err := h.pullRecords(h.tasks.Context(), device, func(placement.HostKey, *hostLog) bool { return true })
	x.pullMutex.Unlock()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if neighbor.isPulling, neighbor.hasPulled = false, true; err != nil {
		neighbor.nextPullTime = time.Now().Add(time.Second)
	}
	h.ledger.changed.Notify()
}

// pullRecords fetches from device the rest of the logs that accept selects.
func (h *host) pullRecords(ctx context.Context, device claim.DeviceID, accept func(placement.HostKey, *hostLog) bool) (hasAnswered bool, err error) {
	for {
		starts, _ := h.ledger.listPositions(accept)
		if len(starts) == 0 {
			return hasAnswered, nil
		}
		callCtx, cancel := context.WithTimeout(ctx, pullTimeout)
		response, err := h.options.Transport.Call(callCtx, device, serviceName, starts.appendTo([]byte{requestRecords}))
		if cancel(); err != nil {
			return hasAnswered, err
		}
		hasAnswered = true
		hasProgress, decoder := false, codec.NewDecoder(response)
		for decoder.Len() > 0 {
			silence := readAge(decoder)
			isApplied, err := h.ledger.applyRecord(decoder.ReadBytes(), silence, false)
			if hasProgress = hasProgress || isApplied; err != nil {
				h.options.Logger.Warn("refusing a holding record", "sender", device, "error", err)
				return true, err
			}
		}
		if !hasProgress || len(response) < maxPullSize {
			return true, nil
		}
	}
}

func (h *host) handleNotification(remote claim.DeviceID, ends positions) {
	x := &h.exchange
	maps.DeleteFunc(ends, func(key placement.HostKey, end position) bool {
		log, isHost := h.ledger.getLog(key)
		return !isHost || end.compare(log.position) <= 0
	})
	if len(ends) == 0 {
		return
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.offers[remote] == nil {
		x.offers[remote] = positions{}
	}
	maps.Copy(x.offers[remote], ends)
	x.offered.Notify()
}

func (h *host) pullOffers(ctx context.Context) {
	x := &h.exchange
	for waitForSignal(ctx, x.offered) {
		x.mutex.Lock()
		offers := x.offers
		x.offers = map[claim.DeviceID]positions{}
		x.mutex.Unlock()
		for device, ends := range offers {
			x.pullMutex.Lock()
			_, err := h.pullRecords(ctx, device, func(key placement.HostKey, log *hostLog) bool { return ends[key].compare(log.position) > 0 })
			if x.pullMutex.Unlock(); err != nil {
				x.requestPulls()
			}
		}
	}
}

func (h *host) notifySuccessors(ctx context.Context) {
	x := &h.exchange
	for waitForSignal(ctx, h.ledger.appended) {
		x.mutex.Lock()
		for device, neighbor := range x.successors {
			ends, revision := h.ledger.listPositions(func(_ placement.HostKey, log *hostLog) bool {
				return log.epoch > 0 && (log.revision > neighbor.notifiedRevision || neighbor.notifiedRevision == 0)
			})
			if len(ends) > 0 && !neighbor.isNotifying {
				neighbor.isNotifying = h.tasks.Go(func() { h.notifySuccessor(ctx, device, neighbor, ends, revision) })
			}
		}
		x.mutex.Unlock()
		_ = timing.Sleep(ctx, min(h.ledger.scaleDelay(notifyDelay), maxNotifyDelay))
	}
}

func (h *host) notifySuccessor(ctx context.Context, device claim.DeviceID, neighbor *successor, ends positions, revision uint64) {
	callCtx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	_, err := h.options.Transport.Call(callCtx, device, serviceName, ends.appendTo([]byte{requestNotify}))
	if err != nil {
		_ = timing.Sleep(ctx, time.Second)
	}
	h.exchange.mutex.Lock()
	defer h.exchange.mutex.Unlock()
	if neighbor.isNotifying = false; err == nil {
		neighbor.notifiedRevision = revision
	}
	h.ledger.appended.Notify()
}

// waitForSignal returns false if ctx ends first.
func waitForSignal(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

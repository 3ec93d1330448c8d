package pool

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// errLimited ends a pull that the download limit of this device or the upload limit of the other allows no more records now.
var errLimited = errors.New("a rate limit postpones the remaining holding records")

// listSharedEnds is listEnds without the projects to which device has no access.
func (h *host) listSharedEnds(device claim.DeviceID, accept func(projectKey) bool) positions {
	ends := h.ledger.listEnds(accept)
	h.removeRefusedLogs(device, ends)
	return ends
}

// pullRecords fetches from device the rest of the logs in starts.
func (h *host) pullRecords(ctx context.Context, device claim.DeviceID, starts positions) (hasAnswered bool, err error) {
	return h.pullRecordsWith(ctx, device, starts, nil)
}

// pullRecordsWith is pullRecords whose first request subscribes to selected, unless that is nil.
func (h *host) pullRecordsWith(ctx context.Context, device claim.DeviceID, starts positions, selected selection) (hasAnswered bool, err error) {
	for ; ; selected = nil {
		_, budget := h.options.Transport.GetCallBudget(device)
		callCtx, cancel := context.WithTimeout(ctx, pullTimeout)
		response, err := h.options.Transport.Call(callCtx, device, serviceName, encodePull(min(budget, maxPullSize), starts, selected))
		if cancel(); err != nil {
			return hasAnswered, err
		}
		h.options.Transport.ChargeCall(device, 0, len(response))
		decoder := codec.NewDecoder(response)
		hasMore := decoder.Len() > 0 && decoder.ReadBool()
		if hasAnswered = true; hasMore && decoder.Len() == 0 {
			return true, errLimited
		}
		hasProgress, err := h.applyRecords(device, decoder, nil)
		previous := starts
		starts = h.ledger.refreshEnds(previous)
		hasDiscarded := false
		for key, start := range starts {
			hasDiscarded = hasDiscarded || start.compare(previous[key]) < 0
		}
		if err != nil || !hasProgress || (!hasMore && !hasDiscarded) {
			return true, err
		}
	}
}

func encodePull(maxSize int, starts positions, selected selection) []byte {
	kind := requestRecords
	if selected != nil {
		kind = requestSubscribe
	}
	request := starts.appendTo(binary.AppendUvarint([]byte{kind}, uint64(maxSize)))
	for key, takesRoutine := range selected {
		request = codec.AppendBool(binary.BigEndian.AppendUint64(request, uint64(key)), takesRoutine)
	}
	return request
}

// applyRecords applies the records of a response or, if notified is not nil, of a notification, to whose ends it adds theirs.
func (h *host) applyRecords(sender claim.DeviceID, decoder *codec.Decoder, notified positions) (hasProgress bool, err error) {
	for decoder.Len() > 0 {
		received := receivedRecord{silence: readAge(decoder), data: decoder.ReadBytes(), isPulled: notified == nil}
		key, at := peekRecord(received.data)
		if h.addKnown(sender, positions{key: at}); notified != nil && at.compare(notified[key]) > 0 {
			notified[key] = at
		}
		isApplied, err := h.ledger.applyRecord(received)
		if hasProgress = hasProgress || isApplied; err != nil {
			h.options.Logger.Warn("refusing a holding record", "sender", sender, "error", err)
			return hasProgress, err
		}
	}
	return hasProgress, nil
}

// addKnown keeps the records up to ends from being sent back to sender.
func (h *host) addKnown(sender claim.DeviceID, ends positions) {
	x := h.exchange
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for key, end := range ends {
		if _, isKnown := h.ledger.getLog(key); isKnown && x.neighbors[sender] != nil {
			x.neighbors[sender].addKnown(positions{key: end})
		}
	}
}

// answerPull returns the records that follow starts, until they have maxSize bytes or use up the upload limit.
func (h *host) answerPull(remote claim.DeviceID, maxSize int, starts positions) (response []byte, err error) {
	budget, _ := h.options.Transport.GetCallBudget(remote)
	starts, maxSize = maps.Clone(starts), min(maxSize, budget)
	h.removeRefusedLogs(remote, starts)
	var records []byte
	hasMore := false
	for key, start := range starts {
		var end position
		if records, end, err = h.ledger.appendRecordsAfter(records, key, start, maxSize); err != nil {
			return nil, err
		}
		hasMore = hasMore || (end != position{} && len(records) >= maxSize)
	}
	h.options.Transport.ChargeCall(remote, len(records), 0)
	return append(codec.AppendBool(nil, hasMore), records...), nil
}

// answerSubscription replaces the projects for which remote has selected this host.
func (h *host) answerSubscription(remote claim.DeviceID, maxSize int, starts positions, subscribed selection) ([]byte, error) {
	x := h.exchange
	x.mutex.Lock()
	n := x.ensureNeighborLocked(remote)
	n.subscribed = subscribed
	maps.Copy(n.known, starts) // They are lower than before if remote has lost records.
	x.mutex.Unlock()
	h.addOffers(remote, starts)
	return h.answerPull(remote, maxSize, starts)
}

func (h *host) handleNotification(remote claim.DeviceID, decoder *codec.Decoder) error {
	h.options.Transport.ChargeCall(remote, 0, decoder.Len())
	ends := readPositions(decoder)
	h.addKnown(remote, ends)
	_, err := h.applyRecords(remote, decoder, ends)
	h.addOffers(remote, ends)
	return err
}

func (h *host) addOffers(remote claim.DeviceID, ends positions) {
	lagging := h.ledger.listLagging(ends)
	if len(lagging) == 0 {
		return
	}
	x := h.exchange
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.offers[remote] == nil {
		x.offers[remote] = positions{}
	}
	for key := range lagging {
		if ends[key].compare(x.offers[remote][key]) > 0 {
			x.offers[remote][key] = ends[key]
		}
	}
	x.offered.Notify()
}

func (h *host) pullOffers(ctx context.Context) {
	for x := h.exchange; waitForSignal(ctx, x.offered); {
		x.mutex.Lock()
		offers := x.offers
		x.offers = map[claim.DeviceID]positions{}
		x.mutex.Unlock()
		for device, ends := range offers {
			var err error
			x.pullMutex.Lock()
			starts := h.ledger.listLagging(ends)
			postponed := h.removeRefusedLogs(device, starts)
			if len(starts) > 0 {
				_, err = h.pullRecords(ctx, device, starts)
			}
			if x.pullMutex.Unlock(); err != nil || len(postponed) > 0 {
				h.tasks.RunAfter(retryDelay, func() { h.repeatOffers(device, ends) })
			}
		}
	}
}

// repeatOffers follows a failed pull. The sender counts ends as known, and so does not name them again on this link.
func (h *host) repeatOffers(device claim.DeviceID, ends positions) {
	if slices.Contains(h.exchange.listNeighbors(), device) {
		h.addOffers(device, ends)
	} else {
		h.exchange.requestSubscriptions() // Other neighbors may have made the same offers, which were not acted on.
	}
}

func (x *exchange) requestSubscriptions() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, n := range x.neighbors {
		n.nextPullTime = time.Time{}
	}
}

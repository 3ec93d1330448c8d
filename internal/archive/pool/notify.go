package pool

import (
	"context"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// notifyNeighbors tells the neighbors of the logs that have grown.
func (h *host) notifyNeighbors(ctx context.Context) {
	for ctx.Err() == nil {
		var due <-chan time.Time
		if nextTime := h.startNotifications(ctx); !nextTime.IsZero() {
			due = time.After(time.Until(nextTime))
		}
		select {
		case <-h.ledger.appended:
		case <-due:
		case <-ctx.Done():
		}
	}
}

// startNotifications returns when the next one is due, or zero.
func (h *host) startNotifications(ctx context.Context) (nextTime time.Time) {
	x, now := h.exchange, time.Now()
	spacing, routineTime := min(h.ledger.scaleDelay(notifyDelay), maxNotifyDelay), now.Add(h.ledger.getRoutineDelay())
	x.mutex.Lock()
	defer x.mutex.Unlock()
	appended := h.ledger.takeAppendedLogs()
	for device, n := range x.neighbors {
		for key, isRoutine := range appended {
			switch {
			case isRoutine && h.ledger.isLogOfAny(key, n.takesRoutine):
				n.addGrown(key, routineTime)
			case !isRoutine && h.ledger.isLogOfAny(key, n.sharesProject):
				n.addGrown(key, now)
			}
		}
		if n.notifyTime.IsZero() || n.isNotifying {
			continue
		}
		if dueTime := n.lastNotifyTime.Add(spacing); dueTime.After(n.notifyTime) {
			n.notifyTime = dueTime
		}
		if n.notifyTime.After(now) {
			nextTime = timing.SelectEarliest(nextTime, n.notifyTime)
			continue
		}
		starts := positions{}
		for key := range n.grown {
			starts[key] = n.known[key]
		}
		clear(n.grown)
		n.notifyTime, n.lastNotifyTime = time.Time{}, now
		n.isNotifying = h.tasks.Go(func() { h.notifyNeighbor(ctx, device, n, starts) })
	}
	return nextTime
}

func (h *host) notifyNeighbor(ctx context.Context, device claim.DeviceID, n *neighbor, starts positions) {
	postponed := h.removeRefusedLogs(device, starts)
	budget, _ := h.options.Transport.GetCallBudget(device)
	request, ends, err := h.buildNotification(starts, min(budget, maxPullSize))
	if h.logFailure("read the holding records", err); err == nil && len(ends) > 0 {
		h.options.Transport.ChargeCall(device, len(request), 0)
		callCtx, cancel := context.WithTimeout(ctx, pullTimeout)
		defer cancel()
		_, err = h.options.Transport.Call(callCtx, device, serviceName, request)
	}
	if err != nil {
		_ = timing.Sleep(ctx, retryDelay)
	}
	h.exchange.mutex.Lock()
	defer h.exchange.mutex.Unlock()
	if n.isNotifying = false; err == nil {
		n.addKnown(ends)
	} else {
		for key := range starts {
			n.addGrown(key, time.Now())
		}
	}
	for _, key := range postponed {
		n.addGrown(key, time.Now().Add(retryDelay))
	}
	h.ledger.appended.Notify()
}

// buildNotification returns the request about the logs that have grown beyond starts, and their ends.
func (h *host) buildNotification(starts positions, maxSize int) (request []byte, ends positions, err error) {
	var inline []byte
	ends, listed := positions{}, positions{}
	for key, start := range starts {
		records, end, err := h.ledger.appendRecordsAfter(nil, key, start, maxInlineSize)
		switch {
		case err != nil:
			return nil, nil, err
		case len(records) == 0:
		case len(records) < maxInlineSize && len(inline) < maxSize:
			ends[key], inline = end, append(inline, records...)
		default:
			ends[key], listed[key] = end, end
		}
	}
	return append(listed.appendTo([]byte{requestNotify}), inline...), ends, nil
}

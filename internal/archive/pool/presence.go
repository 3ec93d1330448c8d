package pool

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// A host has news of another through its records, a link or a probe. It probes one that has been silent for too long, or
// that it is waiting for. After a failed probe the other is unreachable, and once its silence reaches repair_after, absent.

const (
	probeTimeout = 4 * time.Second
	// baseProbeDelay is how long a silent host is awaited before a probe. It grows by as much for each hostsPerProbeDelay
	// hosts, because all of them may be waiting for the same ones.
	baseProbeDelay     = 2 * time.Second
	hostsPerProbeDelay = 16
	// reportProbeTimeout is how long a report waits for its probes.
	reportProbeTimeout = 700 * time.Millisecond
	logSaveInterval    = time.Minute
)

type probeState struct {
	isUnreachable, isProbing bool
	// probeTime is the start of the running probe, or else the end of the last one.
	probeTime time.Time
	// awaitedSince is zero unless a short tree has been waiting for the host since then, without news.
	awaitedSince time.Time
}

func (l *hostLog) isAbsent(repairAfter time.Duration) bool {
	return l.isUnreachable && l.silence >= repairAfter
}

// isOverdue is isAbsent by the clock, for reports. The silence of a host grows only while this one has a link.
func (l *hostLog) isOverdue(repairAfter time.Duration) bool {
	return l.isSilent() && !l.lastSeen.IsZero() && time.Since(l.lastSeen) >= repairAfter
}

// isSilent also covers a probe that has outlasted the wait of a report.
func (l *hostLog) isSilent() bool {
	return l.isUnreachable || (l.isProbing && time.Since(l.probeTime) >= reportProbeTimeout)
}

func (l *ledger) recordNewsLocked(log *hostLog) {
	if log.isUnreachable {
		l.requestScanLocked()
	}
	log.silence, log.lastSeen, log.isUnreachable, log.awaitedSince = 0, time.Now(), false, time.Time{}
}

func (l *ledger) getProbeDelay() time.Duration { return l.scaleDelay(baseProbeDelay) }

// scaleDelay adds base for each hostsPerProbeDelay hosts. Every host processes the records of all, so a large pool needs larger batches.
func (l *ledger) scaleDelay(base time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return base * time.Duration(1+len(l.logs)/hostsPerProbeDelay)
}

// markAwaited notes hosts that something is waiting for. With isComplete, nothing waits for the others.
func (l *ledger) markAwaited(hosts map[placement.HostKey]bool, isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for host, log := range l.logs {
		if hosts[host] && log.awaitedSince.IsZero() {
			log.awaitedSince = time.Now()
		} else if !hosts[host] && isComplete {
			log.awaitedSince = time.Time{}
		}
	}
}

func indexLinks(links []*transport.Link) (isLinked map[claim.DeviceID]bool) {
	isLinked = make(map[claim.DeviceID]bool, len(links))
	for _, link := range links {
		isLinked[link.Remote()] = true
	}
	return isLinked
}

// updatePresence adds elapsed to the silences if this device has any link, and starts the probes that are due.
func (h *host) updatePresence(elapsed time.Duration, isLinked map[claim.DeviceID]bool) {
	l, repairAfter := h.ledger, h.options.RepairAfter
	probeDelay := l.getProbeDelay()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key, log := range l.logs {
		if key == l.self || isLinked[log.ID] {
			l.recordNewsLocked(log)
			continue
		}
		if len(isLinked) == 0 {
			continue
		}
		wasAbsent := log.isAbsent(repairAfter)
		if log.silence += elapsed; log.isAbsent(repairAfter) && !wasAbsent {
			h.options.Logger.Warn("a host is absent, so its copies are replaced", "name", log.Name, "device", log.ID, "silence", log.silence.Round(time.Second))
			l.requestScanLocked()
		}
		isAwaited := !log.awaitedSince.IsZero() && time.Since(log.awaitedSince) >= probeDelay
		isDue := log.silence >= repairAfter*3/4 || isAwaited || (log.completeEpoch == 0 && log.silence >= probeDelay)
		if log.isUnreachable {
			isDue = time.Since(log.probeTime) >= max(2*probeDelay, log.silence/16)+rand.N(probeDelay)
		}
		if isDue && time.Since(log.probeTime) >= min(probeDelay, repairAfter/4) {
			h.startProbeLocked(log, func() {})
		}
	}
}

// startProbeLocked asks a host for its own new records, and calls done afterwards.
func (h *host) startProbeLocked(log *hostLog, done func()) {
	device := log.ID
	isStarted := !log.isProbing && h.tasks.Go(func() {
		defer done()
		ctx, cancel := context.WithTimeout(h.tasks.Context(), probeTimeout)
		defer cancel()
		hasAnswered, _ := h.pullRecords(ctx, device, func(key placement.HostKey, _ *hostLog) bool { return key == computeHostKey(device) })
		h.ledger.mutex.Lock()
		defer h.ledger.mutex.Unlock()
		if log.isProbing, log.probeTime = false, time.Now(); hasAnswered {
			h.ledger.recordNewsLocked(log)
		} else if !log.isUnreachable {
			log.isUnreachable = true
			h.ledger.requestScanLocked()
		}
	})
	if isStarted {
		log.isProbing, log.probeTime = true, time.Now()
	} else {
		done()
	}
}

// probeHosts probes the hosts without a link, and waits briefly for the results.
func (h *host) probeHosts(ctx context.Context) {
	const maxAge = time.Second
	var probes sync.WaitGroup
	isLinked := indexLinks(h.options.Transport.ListLinks())
	h.ledger.mutex.Lock()
	for key, log := range h.ledger.logs {
		if key != h.ledger.self && !isLinked[log.ID] && time.Since(log.probeTime) > maxAge {
			probes.Add(1)
			h.startProbeLocked(log, probes.Done)
		}
	}
	h.ledger.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, reportProbeTimeout)
	defer cancel()
	if h.tasks.Go(func() { probes.Wait(); cancel() }) {
		<-ctx.Done()
	}
}

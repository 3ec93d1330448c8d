package pool

import (
	"context"
	"maps"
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
	// A routine record waits routineDelayStep for each placement.MaxUngroupedCount hosts of the pool, up to maxRoutineDelay,
	// on each of the at most maxHopCount hops of a group.
	routineDelayStep = 125 * time.Millisecond
	maxRoutineDelay  = time.Second
	maxHopCount      = 10
	// A host signs the routine records of a project routineIntervalRatio times that delay apart.
	routineIntervalRatio = 6
	// reportProbeTimeout is how long a report waits for its probes.
	reportProbeTimeout = 700 * time.Millisecond
	hostSaveInterval   = time.Minute
)

type probeState struct {
	isUnreachable, isProbing bool
	// probeTime is the start of the running probe, or else the end of the last one.
	probeTime time.Time
	// awaitedSince is zero unless a short tree has been waiting for the host since then, without news.
	awaitedSince time.Time
}

func (s *hostState) isAbsent(repairAfter time.Duration) bool {
	return s.isUnreachable && s.silence >= repairAfter
}

// isOverdue is isAbsent by the clock, for reports. The silence of a host grows only while this one has a link.
func (s *hostState) isOverdue(repairAfter time.Duration) bool {
	return s.isSilent() && !s.lastSeen.IsZero() && time.Since(s.lastSeen) >= repairAfter
}

// isSilent also covers a probe that has outlasted the wait of a report.
func (s *hostState) isSilent() bool {
	return s.isUnreachable || (s.isProbing && time.Since(s.probeTime) >= reportProbeTimeout)
}

func (l *ledger) recordNewsLocked(state *hostState) {
	if state.isUnreachable {
		l.recordHostChangeLocked()
	}
	state.silence, state.lastSeen, state.isUnreachable, state.awaitedSince = 0, time.Now(), false, time.Time{}
}

func (l *ledger) getProbeDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getProbeDelayLocked()
}

func (l *ledger) getProbeDelayLocked() time.Duration {
	return l.scaleDelayLocked(baseProbeDelay) + (routineIntervalRatio+maxHopCount)*l.getRoutineDelayLocked()
}

// getRoutineDelay returns how long a routine record waits on each hop. In a small pool it does not wait.
func (l *ledger) getRoutineDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getRoutineDelayLocked()
}

func (l *ledger) getRoutineDelayLocked() time.Duration {
	return min(routineDelayStep*time.Duration(max(0, l.poolSize-1)/placement.MaxUngroupedCount), maxRoutineDelay)
}

// scaleDelay adds base for each hostsPerProbeDelay hosts whose records this one processes, since more need larger batches.
func (l *ledger) scaleDelay(base time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.scaleDelayLocked(base)
}

func (l *ledger) scaleDelayLocked(base time.Duration) time.Duration {
	return base * time.Duration(1+len(l.hosts)/hostsPerProbeDelay)
}

// markAwaited notes hosts that something is waiting for. With isComplete, nothing waits for the others.
func (l *ledger) markAwaited(hosts map[placement.HostKey]bool, isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for host, state := range l.hosts {
		if hosts[host] && state.awaitedSince.IsZero() {
			state.awaitedSince = time.Now()
		} else if !hosts[host] && isComplete {
			state.awaitedSince = time.Time{}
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
	l.mutex.Lock()
	defer l.mutex.Unlock()
	probeDelay, isUnknown := l.getProbeDelayLocked(), l.listUnknownHostsLocked()
	for key, state := range l.hosts {
		// No neighbor passes on the log of a former host.
		if isUnknown[key] && key != l.self && !state.isUnreachable && time.Since(state.probeTime) >= probeDelay && l.isLeavingUnknownLocked(key) {
			h.startProbeLocked(state, func() {})
		}
		if key == l.self || isLinked[state.ID] {
			l.recordNewsLocked(state)
			continue
		}
		if len(isLinked) == 0 {
			continue
		}
		wasAbsent := state.isAbsent(repairAfter)
		if state.silence += elapsed; state.isAbsent(repairAfter) && !wasAbsent {
			h.options.Logger.Warn("a host is absent, so its copies are replaced", "name", state.Name, "device", state.ID, "silence", state.silence.Round(time.Second))
			l.recordHostChangeLocked()
		}
		isAwaited := !state.awaitedSince.IsZero() && time.Since(state.awaitedSince) >= probeDelay
		isDue := state.silence >= repairAfter*3/4 || isAwaited || (isUnknown[key] && state.silence >= l.scaleDelayLocked(baseProbeDelay))
		if state.isUnreachable {
			isDue = time.Since(state.probeTime) >= max(2*probeDelay, state.silence/16)+rand.N(probeDelay)
		}
		if isDue && time.Since(state.probeTime) >= min(probeDelay, repairAfter/4) {
			h.startProbeLocked(state, func() {})
		}
	}
}

// listUnknownHostsLocked returns the hosts of which some log has no complete snapshot here.
func (l *ledger) listUnknownHostsLocked() (isUnknown map[placement.HostKey]bool) {
	isUnknown = map[placement.HostKey]bool{}
	for key, project := range l.projects {
		for host, log := range project.logs {
			if key != summaryProject && log.completeGeneration == 0 {
				isUnknown[host] = true
			}
		}
	}
	return isUnknown
}

// isLeavingUnknownLocked reports whether host is leaving a project of which its log has no complete snapshot here.
func (l *ledger) isLeavingUnknownLocked(host placement.HostKey) bool {
	for _, project := range l.projects {
		if project.isLeaving[host] && project.logs[host].completeGeneration == 0 {
			return true
		}
	}
	return false
}

// startProbeLocked asks a host for its own new records, and calls done afterwards.
func (h *host) startProbeLocked(state *hostState, done func()) {
	device := state.ID
	isStarted := !state.isProbing && h.tasks.Go(func() {
		defer done()
		ctx, cancel := context.WithTimeout(h.tasks.Context(), probeTimeout)
		defer cancel()
		starts := h.listSharedEnds(device, func(projectKey) bool { return true })
		maps.DeleteFunc(starts, func(key logKey, _ position) bool { return key.host != computeHostKey(device) })
		hasAnswered, _ := h.pullRecords(ctx, device, starts)
		h.ledger.mutex.Lock()
		defer h.ledger.mutex.Unlock()
		if state.isProbing, state.probeTime = false, time.Now(); hasAnswered {
			h.ledger.recordNewsLocked(state)
		} else if !state.isUnreachable {
			state.isUnreachable = true
			h.ledger.recordHostChangeLocked()
		}
	})
	if isStarted {
		state.isProbing, state.probeTime = true, time.Now()
	} else {
		done()
	}
}

// probeHosts probes those hosts of the group of project that have no link, and waits briefly for the results.
// For summaryProject it probes the hosts of all of this host's groups.
func (h *host) probeHosts(ctx context.Context, project projectKey) {
	const maxAge = time.Second
	var probes sync.WaitGroup
	isLinked := indexLinks(h.options.Transport.ListLinks())
	h.ledger.mutex.Lock()
	for key, state := range h.ledger.hosts {
		if key != h.ledger.self && h.ledger.findLogLocked(logKey{project, key}) != nil && !isLinked[state.ID] && time.Since(state.probeTime) > maxAge {
			probes.Add(1)
			h.startProbeLocked(state, probes.Done)
		}
	}
	h.ledger.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, reportProbeTimeout)
	defer cancel()
	if h.tasks.Go(func() { probes.Wait(); cancel() }) {
		<-ctx.Done()
	}
}

package check

import (
	"iter"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// firstTime is the earliest time at which a lasting fact was observed. 0 means never.
type firstTime history.Time

func (f *firstTime) lowerTo(at history.Time) {
	if !f.isBy(at) {
		*f = firstTime(at)
	}
}

func (f *firstTime) isBy(at history.Time) bool { return *f != 0 && history.Time(*f) <= at }

// evidence is what the history shows about one write on one disk.
type evidence struct {
	// held is when the claim was visible, complete when its content was too, and applied the time of that event.
	held, complete, applied firstTime
	// heldWithPast is when the disk also had every claim that the author had seen.
	heldWithPast firstTime
}

// inherit records at a time the claims that source had by deadline.
func (e *evidence) inherit(source *evidence, deadline, at history.Time) {
	if source.held.isBy(deadline) {
		e.held.lowerTo(at)
	}
	if source.heldWithPast.isBy(deadline) {
		e.heldWithPast.lowerTo(at)
	}
}

// disk is one peer's copy of one project between two losses of its store. Its claim set only grows.
type disk struct {
	peer       int
	start, end history.Time
	// origin is WipeDisk, RestoreDisk, or empty for the first disk.
	origin schedule.Operation
	// A restored disk is a copy of source at snapshotTime.
	source       *disk
	snapshotTime history.Time
	// isolatedUntil is the time until which a wiped disk can have had only its own writes.
	isolatedUntil history.Time
	// caughtUp is the first answer that a wiped or restored disk may give only after catching up.
	caughtUp *view
	// evidence is indexed by view.writeIndex.
	evidence []evidence
}

// isRequiredByCatchUp reports whether only the duty to catch up puts write in the disk's lower bound.
func (d *disk) isRequiredByCatchUp(write *view) bool {
	return d.caughtUp != nil && history.Time(d.evidence[write.writeIndex].held) == d.caughtUp.Start
}

// countHeld returns the size of the lower bound at a time.
func (d *disk) countHeld(at history.Time) (count int64) {
	for index := range d.evidence {
		if d.evidence[index].held.isBy(at) {
			count++
		}
	}
	return count
}

func (p *project) createDisks() {
	for _, peer := range p.subscribers {
		p.disks[peer] = p.listDisks(peer)
	}
	for _, v := range p.views {
		v.disk = p.findDisk(v.Peer, v.Start)
	}
}

func (p *project) listDisks(peer int) []*disk {
	disks := []*disk{{}}
	var snapshot disk
	for _, fault := range p.faults.peerFaults[peer] {
		switch fault.Operation {
		case schedule.SnapshotDisk:
			snapshot = disk{source: disks[len(disks)-1], snapshotTime: fault.End}
		case schedule.WipeDisk:
			disks = append(disks, &disk{start: fault.End, origin: fault.Operation, isolatedUntil: p.findIsolationEnd(peer, fault.End)})
		case schedule.RestoreDisk:
			disks = append(disks, &disk{start: fault.End, origin: fault.Operation, source: snapshot.source, snapshotTime: snapshot.snapshotTime})
		}
	}
	end := history.Never
	for _, d := range slices.Backward(disks) {
		d.peer, d.end, d.evidence, end = peer, end, make([]evidence, len(p.writes)), d.start
	}
	return disks
}

// findDisk returns the disk that peer had at a time. A peer that does not subscribe gets a temporary one.
func (p *project) findDisk(peer int, at history.Time) *disk {
	for _, d := range p.disks[peer] {
		if at <= d.end {
			return d
		}
	}
	return &disk{peer: peer, evidence: make([]evidence, len(p.writes))}
}

// collectEvidence completes the lower bounds, of which the events are already recorded.
func (p *project) collectEvidence() {
	for _, v := range p.views {
		p.recordResponse(v)
	}
	p.recordSetup()
	p.recordRecoveries()
	p.recordConvergence()
	for _, v := range p.views {
		v.isExact = v.StateAfter != nil && v.StateAfter.Count == v.disk.countHeld(v.Start)
	}
	isExact := map[int]bool{}
	for peer, state := range p.finalStates {
		isExact[peer] = state.ClaimCount == p.findDisk(peer, history.Never).countHeld(p.auditStart)
	}
	for _, v := range p.views {
		v.isExact = v.isExact || v.Phase == history.PhaseAudit && isExact[v.Peer]
	}
}

// listFiles yields the entries of the response that are not directories.
func (v *view) listFiles() iter.Seq[*apitype.Entry] {
	return func(yield func(*apitype.Entry) bool) {
		for _, entries := range [][]*apitype.Entry{{v.Entry}, v.Children} {
			for _, entry := range entries {
				if entry != nil && entry.Type != apitype.TypeDirectory && !yield(entry) {
					return
				}
			}
		}
	}
}

func (p *project) recordResponse(v *view) {
	if v.hasClaim {
		own := &v.disk.evidence[v.writeIndex]
		own.held.lowerTo(v.End)
		own.heldWithPast.lowerTo(v.End)
		own.complete.lowerTo(v.End)
	}
	for entry := range v.listFiles() {
		if write := p.writesByClaim[entry.Claim]; write != nil {
			shown := &v.disk.evidence[write.writeIndex]
			if shown.held.lowerTo(v.End); entry.Complete {
				shown.complete.lowerTo(v.End)
			}
		}
	}
}

// recordSetup uses that the load starts only after the setup has converged. That says nothing about a write of
// the load, although a machine whose clock is behind may have had it before the start time.
func (p *project) recordSetup() {
	if !p.faults.hasSetupFaults {
		p.shareEvidence(p.subscribers, p.loadStart, func(write *view) bool { return write.Start < p.loadStart })
	}
}

// recordConvergence uses that the audit starts only after connected peers had the time to converge.
func (p *project) recordConvergence() {
	final := &p.faults.finalState
	for _, side := range final.SplitByGroup(final.FilterRunning(p.subscribers)) {
		p.shareEvidence(side, p.auditStart, func(*view) bool { return true })
	}
}

// shareEvidence records that at a time each of peers has the claims, and each keeper the content, that any of them has,
// of the writes that hasConverged accepts.
func (p *project) shareEvidence(peers []int, at history.Time, hasConverged func(write *view) bool) {
	union := make([]evidence, len(p.writes))
	for _, peer := range peers {
		copyEvidence(union, p.findDisk(peer, at).evidence, at, at, true)
	}
	for index, write := range p.writes {
		if !hasConverged(write) {
			union[index] = evidence{}
		}
	}
	for _, peer := range peers {
		copyEvidence(p.findDisk(peer, at).evidence, union, at, at, slices.Contains(p.keepers, peer))
	}
}

// copyEvidence records in target, at a time, what source had by deadline.
func copyEvidence(target, source []evidence, deadline, at history.Time, includesContent bool) {
	for index := range source {
		target[index].inherit(&source[index], deadline, at)
		if includesContent && source[index].complete.isBy(deadline) {
			target[index].complete.lowerTo(at)
		}
	}
}

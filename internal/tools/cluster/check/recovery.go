package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// recordRecoveries gives each restored disk the evidence of its snapshot, and each wiped or restored
// disk the writes that it gets whichever subscriber it catches up with (P7).
func (p *project) recordRecoveries() {
	p.findCaughtUpAnswers()
	var replaced []*disk
	for _, disks := range p.disks {
		replaced = append(replaced, disks[1:]...)
	}
	slices.SortFunc(replaced, func(a, b *disk) int { return cmp.Compare(a.start, b.start) })
	inheritSnapshots := func() {
		for _, d := range replaced {
			if d.source != nil {
				copyEvidence(d.evidence, d.source.evidence, d.snapshotTime, d.start, true)
			}
		}
	}
	inheritSnapshots()
	for _, d := range replaced {
		for index := range d.evidence {
			if d.caughtUp != nil && p.isHeldByAllSources(d, index) {
				d.evidence[index].held.lowerTo(d.caughtUp.Start)
			}
		}
	}
	inheritSnapshots()
}

func (p *project) findCaughtUpAnswers() {
	ownPaths := map[*disk][]string{}
	readPaths := map[*view][]string{} // Another peer can have moved a file that a disk wrote.
	for _, v := range p.views {
		if put := p.writesByClaim[v.Claim]; v.Operation == schedule.Read && put != nil && put.disk == v.disk {
			readPaths[put] = append(readPaths[put], v.path)
		}
	}
	for _, v := range p.views {
		d := v.disk
		switch {
		case d.origin == "" || d.caughtUp != nil:
		case v.Operation.HasContent():
			ownPaths[d] = append(append(ownPaths[d], v.path), readPaths[v]...)
		case v.Outcome != history.OutcomeOK && v.Code != apitype.CodeNotFound:
		case !d.hasOwnPath(ownPaths, v.path): // A peer that is catching up serves its own new writes.
			d.caughtUp = v
		}
	}
}

// hasOwnPath includes the writes to the disks that d is a copy of, which may have been catching up too.
func (d *disk) hasOwnPath(ownPaths map[*disk][]string, path string) bool {
	return slices.Contains(ownPaths[d], path) || d.source != nil && d.source.mayBeCatchingUp(d.snapshotTime) && d.source.hasOwnPath(ownPaths, path)
}

// mayBeCatchingUp reports a wiped or restored disk that had not been seen to catch up.
func (d *disk) mayBeCatchingUp(at history.Time) bool {
	return d.origin != "" && (d.caughtUp == nil || at < d.caughtUp.End)
}

// isHeldByAllSources reports whether every disk that target can have caught up with had a write.
//
// It may use another wiped or restored disk only after that has caught up, so the disks that the other one can
// have used count instead. It may also use all other subscribers together, so one of them must have had the write
// all the time.
func (p *project) isHeldByAllSources(target *disk, writeIndex int) bool {
	end := target.caughtUp.End.Add(p.faults.skew)
	for start := target.start; ; {
		earliest, hasHolder := start, false
		for _, disks := range p.disks {
			for _, d := range disks {
				from := start.Add(-p.faults.skew)
				switch {
				case d == target || d.end <= from || d.start > end:
				case d.evidence[writeIndex].held.isBy(max(from, d.start, p.loadStart)):
					hasHolder = hasHolder || d.start <= start && d.end > end
				case d.origin != "":
					earliest = min(earliest, d.start)
				default:
					return false
				}
			}
		}
		if earliest == start {
			return hasHolder
		}
		start = earliest
	}
}

// checkIsolatedAnswer rejects an answer of a wiped or restored peer that cannot have met another subscriber since.
func (p *project) checkIsolatedAnswer(v *view) {
	if v.disk.caughtUp == v && len(p.subscribers) > 1 && v.End < p.findIsolationEnd(v.Peer, v.disk.start) {
		p.rejectRequest(Recovery, v.Request, "was answered from an old or empty disk, with no subscriber in reach")
	}
}

// findIsolationEnd returns the time until which successive partitions separated peer from all other
// subscribers, or start if none did then. A partition replaces the previous one atomically.
func (p *project) findIsolationEnd(peer int, start history.Time) history.Time {
	partitions, end := p.faults.partitions, start
	first := sort.Search(len(partitions)-1, func(index int) bool { return partitions[index].end > start })
	for first > 0 && partitions[first].start > start {
		first--
	}
	for _, sides := range partitions[first:] {
		if slices.ContainsFunc(p.subscribers, func(other int) bool { return other != peer && sides.groupIDs[other] == sides.groupIDs[peer] }) {
			break
		}
		end = max(end, sides.end)
	}
	return end
}

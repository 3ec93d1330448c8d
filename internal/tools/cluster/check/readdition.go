package check

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// claimGap is a period in which one disk of a keeper may lack the claim of a file.
type claimGap struct {
	peer int
	// origin is the fault that replaced the previous disk, or "" for the first disk.
	origin     schedule.Operation
	start, end history.Time
	// readyTime is the earliest time at which the disk can count as caught up without the claim.
	readyTime history.Time
}

// mayBeAddedAgain reports whether a peer that lost its disk can have reached a keeper that was caught up
// and lacked the file's claim. The file then looks new to it, and an add wins over a concurrent delete.
func (g *actionGroup) mayBeAddedAgain(creation *history.Action) bool {
	var gaps []*claimGap
	for _, peer := range g.keepers {
		gaps = append(gaps, g.listClaimGaps(peer, creation)...)
	}
	for range gaps { // Each pass extends the chains of catching up by one disk.
		for _, gap := range gaps {
			gap.readyTime = min(gap.readyTime, g.findReadyContact(gap, gaps), g.findContactWithAll(gap, gaps))
		}
	}
	return slices.ContainsFunc(gaps, func(gap *claimGap) bool {
		return gap.origin != "" && gap.start >= creation.Start && g.findReadyContact(gap, gaps) != history.Never && !g.hasSyncedRemoval(gap, creation)
	})
}

// hasSyncedRemoval reports whether the folder of the peer of gap had lost the file, and was synced without it on the previous disk.
// It then has nothing to add.
func (g *actionGroup) hasSyncedRemoval(gap *claimGap, creation *history.Action) bool {
	hadFile, isRemoved := false, false
	for _, action := range g.actions {
		switch {
		case action.Peer != gap.peer || action.Start >= gap.start:
		case action.SHA256 == creation.SHA256 || containsHash(action, creation.SHA256):
			hadFile, isRemoved = true, false
		case action.Kind == history.ActionConfirmLocal && action.Outcome == history.OutcomeOK:
			isRemoved = hadFile && g.findDiskLoss(gap.peer, action.Start) == g.findDiskLoss(gap.peer, gap.start)
		}
	}
	return isRemoved
}

// listClaimGaps returns one gap for each disk of peer. It is empty for a disk whose snapshot had the claim.
func (g *actionGroup) listClaimGaps(peer int, creation *history.Action) []*claimGap {
	newGap := func(origin schedule.Operation, start, readyTime history.Time) *claimGap {
		gap := &claimGap{peer: peer, origin: origin, start: start, end: g.findDiskLoss(peer, start+1), readyTime: readyTime}
		for _, proof := range g.listSuccessful(history.ActionConfirmLocal) {
			if proof.Peer == peer && proof.Start >= start && proof.Files[creation.Path] == creation.SHA256 {
				gap.end = min(gap.end, proof.End)
			}
		}
		return gap
	}
	gaps, isInSnapshot := []*claimGap{newGap("", 0, 0)}, false
	for _, fault := range g.faults.peerFaults[peer] {
		switch {
		case fault.Operation == schedule.SnapshotDisk:
			isInSnapshot = gaps[len(gaps)-1].end <= fault.Start
		case fault.Operation == schedule.RestoreDisk && isInSnapshot:
			gaps = append(gaps, &claimGap{peer: peer})
		case fault.Operation == schedule.WipeDisk, fault.Operation == schedule.RestoreDisk:
			gaps = append(gaps, newGap(fault.Operation, fault.End, history.Never))
		}
	}
	return gaps
}

// findReadyContact returns the earliest time at which the disk of gap can reach a ready one of gaps, or history.Never.
func (g *actionGroup) findReadyContact(gap *claimGap, gaps []*claimGap) history.Time {
	earliest := history.Never
	for _, other := range gaps {
		earliest = min(earliest, g.findContact(gap, other, other.readyTime))
	}
	return earliest
}

// findContactWithAll returns the earliest time by which the disk of gap can have reached all other keepers
// during their gaps, or history.Never.
func (g *actionGroup) findContactWithAll(gap *claimGap, gaps []*claimGap) history.Time {
	latest := gap.start
	for _, peer := range g.keepers {
		earliest := history.Never
		for _, other := range gaps {
			if other.peer == peer {
				earliest = min(earliest, g.findContact(gap, other, 0))
			}
		}
		if peer != gap.peer {
			latest = max(latest, earliest)
		}
	}
	return latest
}

// findContact returns the earliest time from start on that is in both gaps, with their peers on one side.
func (g *actionGroup) findContact(a, b *claimGap, start history.Time) history.Time {
	for _, sides := range g.faults.partitions {
		contact := max(start, a.start, b.start, sides.start)
		if a.peer != b.peer && contact < min(a.end, b.end, sides.end) && sides.groupIDs[a.peer] == sides.groupIDs[b.peer] {
			return contact
		}
	}
	return history.Never
}

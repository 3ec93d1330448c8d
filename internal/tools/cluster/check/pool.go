package check

import (
	"fmt"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// poolCopyCount is the default number of a project's copies on hosts.
const poolCopyCount = 3

// listRevokedPeers returns the peers of the project that may have been revoked.
func (g *actionGroup) listRevokedPeers() (revokedPeers []int) {
	for _, action := range g.actions {
		if action.Kind == history.ActionRevoke && mayHaveRun(action) {
			revokedPeers = append(revokedPeers, action.Devices...)
		}
	}
	return revokedPeers
}

// mayBeLeaving reports whether host can have started to leave the pool by the time end.
func (g *actionGroup) mayBeLeaving(host int, end history.Time) bool {
	return slices.ContainsFunc(g.actions, func(action *history.Action) bool {
		return action.Kind == history.ActionLeavePool && action.Peer == host && action.Outcome != history.OutcomeUnsent && action.Start <= end
	})
}

// checkPool judges a project without keepers by the bytes that its peers return, not by the hosts' records.
func (g *actionGroup) checkPool() {
	revokedPeers := g.listRevokedPeers()
	capacities, sizes := map[int]int64{}, map[string]int64{}
	for _, join := range g.listSuccessful(history.ActionJoinPool) {
		capacities[join.Peer] = join.ByteCount
	}
	for _, put := range g.actions {
		if put.Kind == history.ActionPut {
			sizes[put.SHA256] = put.ByteCount
			g.checkPooledFile(put, capacities, revokedPeers)
			g.checkReleases(put)
		}
	}
	for _, eviction := range g.listSuccessful(history.ActionEvict) {
		holders := slices.DeleteFunc(slices.Collect(maps.Keys(capacities)), func(host int) bool {
			// A leaving host can hand its copy over between two probes.
			return !slices.Contains(eviction.Devices, host) && !g.mayBeLeaving(host, eviction.End) && !g.hasLostDisk(host, eviction.Start, eviction.End)
		})
		if isEviction(eviction) && len(holders) < poolCopyCount {
			g.rejectAction(Copies, eviction, fmt.Sprintf("succeeded, although only the hosts %v can have had a copy", holders))
		}
	}
	for host, capacity := range capacities {
		if result := g.results[host]; result != nil {
			var usedBytes int64
			for _, hash := range result.Files {
				usedBytes += sizes[hash]
			}
			if usedBytes > capacity {
				g.rejectAction(Convergence, result, fmt.Sprintf("has %d bytes of files, and the host's capacity is %d", usedBytes, capacity))
			}
		}
	}
}

// checkReleases requires that a host frees a file only beside poolCopyCount other copies, and does not take it back to free it again.
func (g *actionGroup) checkReleases(put *history.Action) {
	hasReleased := map[int]bool{}
	for _, release := range g.actions {
		if release.Kind != history.ActionRelease || release.Path != put.Path || g.hasLostDisk(release.Peer, put.Start, release.End) {
			continue
		}
		holders := slices.DeleteFunc(slices.Clone(g.keepers), func(peer int) bool {
			return peer == release.Peer || (!slices.Contains(release.Devices, peer) && !g.hasLostDisk(peer, put.Start, release.End))
		})
		if len(holders) < poolCopyCount {
			g.rejectAction(Copies, release, fmt.Sprintf("freed a copy, although only the peers %v can have had one", holders))
		}
		if hasReleased[release.Peer] {
			g.rejectAction(Convergence, release, "freed the same file for the second time")
		}
		hasReleased[release.Peer] = true
	}
}

// checkPooledFile requires that a file survives (P1), and that it has all of its copies if any member has it (P9).
func (g *actionGroup) checkPooledFile(put *history.Action, capacities map[int]int64, revokedPeers []int) {
	hostCount, isOnMember, isOnAnyPeer := 0, false, false
	for peer, result := range g.results {
		if result.Outcome != history.OutcomeOK && !slices.Contains(revokedPeers, peer) {
			return // checkResultsExist reports that.
		}
		if containsHash(result, put.SHA256) {
			// A revocation that was lost with its only disk leaves a host that counts.
			isOnAnyPeer, isOnMember = true, isOnMember || !slices.Contains(revokedPeers, peer)
			if capacities[peer] > 0 && !g.isRevokedAtEnd(peer) {
				hostCount++
			}
		}
	}
	if isOnMember && hostCount < poolCopyCount {
		g.rejectAction(Convergence, put, fmt.Sprintf("has %d copies on hosts at the end, expected %d (P9)", hostCount, poolCopyCount))
	}
	isEvicted := slices.ContainsFunc(g.actions, func(action *history.Action) bool {
		return action.Kind == history.ActionEvict && action.Path == put.Path && mayHaveRun(action)
	})
	lostCount := g.countLostDisks(put.Start) + min(1, len(revokedPeers))
	isConfirmed := slices.ContainsFunc(g.listSuccessful(history.ActionEvict), func(action *history.Action) bool {
		return action.Path == put.Path && isEviction(action)
	})
	hasSource := isConfirmed || g.survivesFrom(put.Peer, put.Start)
	if !isOnAnyPeer && put.Outcome == history.OutcomeOK && hasSource && (!isEvicted || lostCount < poolCopyCount) {
		g.rejectAction(Durability, put, "saved a file that no peer has at the end")
	}
}

// isRevokedAtEnd reports an acknowledged revocation of peer by a device that keeps its disk.
func (g *actionGroup) isRevokedAtEnd(peer int) bool {
	return slices.ContainsFunc(g.listSuccessful(history.ActionRevoke), func(revocation *history.Action) bool {
		return slices.Contains(revocation.Devices, peer) && g.survivesFrom(revocation.Peer, revocation.Start)
	})
}

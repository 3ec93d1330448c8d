package report

import (
	"cmp"
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// streamUse is a range of a content stream in one acknowledged put.
type streamUse struct {
	schedule.Extent
	write *history.Request
}

// measureTransfer derives the new and the missing bytes from the requests alone, so that neither
// depends on how well the product deduplicates.
func (a *analysis) measureTransfer() {
	claimSizes := map[string]int64{}
	for _, size := range a.ClaimSizes {
		claimSizes[size.Ref] = size.Size
	}
	streams := map[schedule.Seed][]streamUse{}
	end := a.loadStart.Add(schedule.ConvertMilliseconds(a.DurationMS))
	for _, write := range a.Requests {
		if !write.Operation.IsMutation() || write.Outcome != history.OutcomeOK {
			continue
		}
		subscriberCount := len(a.listKeepers(write)) + len(a.subscribers[write.Project].Followers)
		a.report.MissingBytes += claimSizes[write.Claim] * int64(subscriberCount-1)
		if write.Operation.HasContent() {
			end = max(end, write.End)
			for _, extent := range write.ListExtents() {
				streams[extent.Seed] = append(streams[extent.Seed], streamUse{extent, write})
			}
		}
	}

	var chunkCount float64
	for _, uses := range streams {
		slices.SortFunc(uses, func(first, second streamUse) int { return cmp.Compare(first.SourceOffset, second.SourceOffset) })
		if newBytes := countNewBytes(uses, -1); newBytes > 0 {
			chunkCount += max(1, math.Round(float64(newBytes)/float64(a.ChunkSize)))
		}
		a.report.MissingBytes += a.countMissingBytes(uses)
	}
	a.report.NewChunksPerSecond = computeRatio(chunkCount, end.Sub(a.loadStart).Seconds())
	a.report.ReceivedBytesPerMissingByte = computeRatio(float64(a.report.ReceivedBytes), float64(a.report.MissingBytes))
}

// countMissingBytes sums the distinct bytes of one stream that each keeper had to receive.
func (a *analysis) countMissingBytes(uses []streamUse) (byteCount int64) {
	usesByKeeper := map[int][]streamUse{}
	for _, use := range uses {
		for _, keeper := range a.subscribers[use.write.Project].Keepers {
			usesByKeeper[keeper] = append(usesByKeeper[keeper], use)
		}
	}
	for keeper, keeperUses := range usesByKeeper {
		byteCount += countNewBytes(keeperUses, keeper)
	}
	return byteCount
}

// countNewBytes returns the distinct bytes of uses, without those of the setup and those that localPeer wrote first.
func countNewBytes(uses []streamUse, localPeer int) int64 {
	firstRemoteStart := history.Never
	for _, use := range uses {
		if use.write.Peer != localPeer && use.write.Phase == history.PhaseLoad {
			firstRemoteStart = min(firstRemoteStart, use.write.Start)
		}
	}
	held := slices.DeleteFunc(slices.Clone(uses), func(use streamUse) bool { return use.write.Start >= firstRemoteStart })
	return measureUnion(uses) - measureUnion(held)
}

// measureUnion returns the number of distinct bytes in uses, which are ordered by SourceOffset.
func measureUnion(uses []streamUse) (byteCount int64) {
	var coveredEnd int64
	for _, use := range uses {
		if end := use.SourceOffset + use.Length; end > coveredEnd {
			byteCount += end - max(coveredEnd, use.SourceOffset)
			coveredEnd = end
		}
	}
	return byteCount
}

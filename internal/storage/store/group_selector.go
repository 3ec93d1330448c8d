package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/batching"
)

const (
	// maxGroupBytes and maxGroupRecordCount are the sizes after which a group takes no further request.
	maxGroupBytes       = 32 << 20
	maxGroupRecordCount = 64 << 10
	// A group has as many operations as the index takes in groupIndexTime, or in minIndexToDiskRatio fsyncs if those
	// take longer, within these bounds.
	groupIndexTime         = 25 * time.Millisecond
	minIndexToDiskRatio    = 4
	minGroupOperationCount = 512
	maxGroupOperationCount = 16 << 10
	// The costs that are assumed before the first measurement.
	initialDiskTime      = time.Millisecond
	initialOperationTime = 10 * time.Microsecond

	// The work of a request is counted in operations. So many records or bytes take about as long as one.
	recordsPerOperation = 4
	bytesPerOperation   = 16 << 10
	// maxLightWork takes about as long as an fsync. A flow that has queued no more is light.
	maxLightWork = 128
)

// flow identifies the requests that complete in the order of their submission.
type flow struct {
	project ClaimScope
	// Edits and content do not wait for the claims of their own project's catch-up.
	isLocal, isPaced, isCatchUp bool
}

func (w *pendingWrite) getFlow() flow {
	return flow{project: w.Project, isLocal: w.IsLocal, isPaced: w.IsPaced, isCatchUp: w.OperationCount > 0 && !w.IsLocal && !w.IsPaced}
}

func (w *pendingWrite) hasDecision() bool {
	return slices.ContainsFunc(w.Records, func(record Record) bool { return record.Kind == KindDecision })
}

// groupSize sums requests.
type groupSize struct {
	byteCount                   int64
	recordCount, operationCount int
}

func (g *groupSize) add(write *pendingWrite) {
	g.byteCount += write.byteCount
	g.recordCount += len(write.Records)
	g.operationCount += write.OperationCount
}

func (g *groupSize) getWork() int {
	return g.operationCount + g.recordCount/recordsPerOperation + int(g.byteCount/bytesPerOperation)
}

// groupSelector chooses the requests of each group, so that a flow with a backlog delays the others by at most one
// bounded group.
//
// Flows share a group equally, by their work. While some flow has a backlog, the light flows get groups of their own,
// which are quick. Those may do as much work as the last full group did, so no flow starves. A decision follows all
// requests that were submitted before it, because its meaning depends on the records that precede it.
type groupSelector struct {
	maxGroupBytes int64
	// diskTime is that of a group with few bytes, and operationTime the index time of one operation in a large group.
	diskTime, operationTime batching.Median
	// lightCredit is the work that groups of light flows may do before the next full group.
	lightCredit int
}

func newGroupSelector(maxGroupBytes int64) groupSelector {
	return groupSelector{
		maxGroupBytes: maxGroupBytes, lightCredit: maxLightWork,
		diskTime: batching.NewMedian(initialDiskTime), operationTime: batching.NewMedian(initialOperationTime),
	}
}

func (s *groupSelector) recordTimes(group []*pendingWrite, times groupTimes) {
	var size groupSize
	for _, write := range group {
		size.add(write)
	}
	if times.disk > 0 && size.byteCount <= maxLightWork*bytesPerOperation {
		s.diskTime.Record(times.disk)
	}
	if times.index > 0 && size.operationCount > maxLightWork {
		s.operationTime.Record(times.index / time.Duration(size.operationCount))
	}
}

func (s *groupSelector) isFull(size groupSize) bool {
	indexTime := max(groupIndexTime, minIndexToDiskRatio*s.diskTime.Value())
	maxOperationCount := min(max(int(indexTime/max(s.operationTime.Value(), 1)), minGroupOperationCount), maxGroupOperationCount)
	return size.byteCount >= s.maxGroupBytes || size.recordCount >= maxGroupRecordCount || size.operationCount >= maxOperationCount
}

// candidate is a queued request that may join the next group.
type candidate struct {
	index int
	// flowWork is the work of its flow's queued requests, up to and including this one.
	flowWork int
	isLight  bool
}

// selectGroup splits writes, which are in the order of submission, and keeps that order in both results.
// With isLightOnly the group may be empty.
func (s *groupSelector) selectGroup(writes []*pendingWrite, isLightOnly bool) (group, remaining []*pendingWrite) {
	candidates := listCandidates(writes)
	hasLight := slices.ContainsFunc(candidates, func(c candidate) bool { return c.isLight })
	hasHeavy := slices.ContainsFunc(candidates, func(c candidate) bool { return !c.isLight })
	isLightGroup := isLightOnly || (hasLight && hasHeavy && s.lightCredit > 0)
	if isLightGroup {
		candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return !c.isLight })
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.flowWork, b.flowWork) })

	var size groupSize
	isSelected := make([]bool, len(writes))
	if !isLightGroup && len(writes) > 0 {
		// The oldest request always advances, however large it is.
		isSelected[0] = true
		size.add(writes[0])
	}
	for _, next := range candidates {
		if !isSelected[next.index] && !s.isFull(size) {
			isSelected[next.index] = true
			size.add(writes[next.index])
		}
	}
	if isLightGroup {
		s.lightCredit = max(s.lightCredit-max(size.getWork(), maxLightWork), 0)
	} else {
		s.lightCredit = max(size.getWork(), maxLightWork)
	}
	for index, write := range writes {
		if !isSelected[index] && len(remaining) == 0 && !s.isFull(size) && write.hasDecision() {
			isSelected[index] = true
			size.add(write)
		}
		if isSelected[index] {
			group = append(group, write)
		} else {
			remaining = append(remaining, write)
		}
	}
	return group, remaining
}

// listCandidates omits the decisions, which join a group only after all earlier requests.
func listCandidates(writes []*pendingWrite) []candidate {
	candidates, sizes := make([]candidate, 0, len(writes)), map[flow]groupSize{}
	for index, write := range writes {
		if !write.hasDecision() {
			size := sizes[write.getFlow()]
			size.add(write)
			sizes[write.getFlow()] = size
			candidates = append(candidates, candidate{index: index, flowWork: size.getWork()})
		}
	}
	for index := range candidates {
		size := sizes[writes[candidates[index].index].getFlow()]
		candidates[index].isLight = size.getWork() <= maxLightWork
	}
	return candidates
}

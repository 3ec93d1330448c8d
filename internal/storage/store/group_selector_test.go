package store

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func newClaimWrite(project byte, isLocal bool, operationCount int) *pendingWrite {
	return &pendingWrite{WriteRequest: WriteRequest{
		Project: ClaimScope{project}, IsLocal: isLocal, OperationCount: operationCount, Records: []Record{{Kind: KindClaim}},
	}}
}

func newDecisionWrite() *pendingWrite {
	return &pendingWrite{WriteRequest: WriteRequest{IsLocal: true, Records: []Record{{Kind: KindDecision}}}}
}

func listBacklog(project byte, count int) (writes []*pendingWrite) {
	for range count {
		writes = append(writes, newClaimWrite(project, false, 256))
	}
	return writes
}

func countOperations(writes []*pendingWrite) (count int) {
	for _, write := range writes {
		count += write.OperationCount
	}
	return count
}

func TestEditsOvertakeABacklogAndItsWaitingDecision(t *testing.T) {
	selector := newGroupSelector(maxGroupBytes)
	save, otherProjectEdit := newClaimWrite(1, true, 2), newClaimWrite(2, false, 2)
	group, _ := selector.selectGroup(append(listBacklog(1, 100), newDecisionWrite(), save, otherProjectEdit), false)
	if expected := []*pendingWrite{save, otherProjectEdit}; !slices.Equal(expected, group) {
		t.Fatalf("expected a group of the two edits, actual %d requests", len(group))
	}
}

func TestEditAndReadOvertakeTheCatchUpOfTheirProject(t *testing.T) {
	selector := newGroupSelector(maxGroupBytes)
	edit, content := newClaimWrite(1, false, 2), newClaimWrite(1, false, 0)
	edit.IsPaced = true
	group, _ := selector.selectGroup(append(listBacklog(1, 100), edit, content), false)
	if expected := []*pendingWrite{edit, content}; !slices.Equal(expected, group) {
		t.Fatalf("expected a group of the edit and the content, actual %d requests", len(group))
	}
}

func TestShortReceivedWriteSharesTheFsyncOfASave(t *testing.T) {
	selector := newGroupSelector(maxGroupBytes)
	writes := []*pendingWrite{newClaimWrite(1, false, 2), newDecisionWrite(), newClaimWrite(1, true, 2)}
	if group, _ := selector.selectGroup(writes, false); !slices.Equal(writes, group) {
		t.Fatalf("expected one group of %d requests, actual %d", len(writes), len(group))
	}
}

func TestConstantSavesDoNotStarveABacklog(t *testing.T) {
	selector, writes := newGroupSelector(maxGroupBytes), listBacklog(1, 100)
	for range 2 * countOperations(writes) / maxLightWork {
		_, writes = selector.selectGroup(append(writes, newClaimWrite(2, true, 2)), false)
	}
	requireEqual(t, "queued requests", 0, len(writes))
}

func TestGroupSizeFollowsTheMeasuredTimes(t *testing.T) {
	for _, test := range []struct {
		name                    string
		diskTime, operationTime time.Duration
		expected                int
	}{
		{"a fast disk", time.Millisecond, 20 * time.Microsecond, 1280},
		{"a hard disk", 20 * time.Millisecond, 20 * time.Microsecond, 4096},
		{"a slow index", time.Millisecond, time.Millisecond, minGroupOperationCount},
	} {
		selector := newGroupSelector(maxGroupBytes)
		for range 50 {
			selector.recordTimes(listBacklog(1, 1), groupTimes{disk: test.diskTime, index: 256 * test.operationTime})
		}
		group, _ := selector.selectGroup(listBacklog(1, 100), false)
		requireEqual(t, "operations with "+test.name, test.expected, countOperations(group))
	}
}

func TestSelectionKeepsTheOrderOfEachFlowAndOfDecisions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	selector := newGroupSelector(maxGroupBytes)
	var submitted, queued, committed []*pendingWrite
	for len(submitted) < 1000 || len(queued) > 0 {
		for range min(random.IntN(12), 1000-len(submitted)) {
			write := newClaimWrite(byte(random.IntN(3)), random.IntN(3) == 0, 1<<random.IntN(12))
			if random.IntN(20) == 0 {
				write = newDecisionWrite()
			}
			submitted, queued = append(submitted, write), append(queued, write)
		}
		group, remaining := selector.selectGroup(queued, false)
		if len(group) == 0 && len(queued) > 0 {
			t.Fatalf("expected a group of the %d queued requests, actual none", len(queued))
		}
		committed, queued = append(committed, group...), remaining
	}
	requireEqual(t, "committed requests", len(submitted), len(committed))
	for index, write := range committed {
		for _, earlier := range submitted[:slices.Index(submitted, write)] {
			mustPrecede := write.hasDecision() || (!earlier.hasDecision() && earlier.getFlow() == write.getFlow())
			if mustPrecede && !slices.Contains(committed[:index], earlier) {
				t.Fatalf("request %d has overtaken one that must precede it", index)
			}
		}
	}
}

// countGroups submits 40 requests a second for 10 s to a disk with the given fsync time.
func countGroups(diskTime time.Duration, isPaced bool) (groupCount int) {
	queue := newCommitQueue(maxGroupBytes, func() bool { return false }, func([]*pendingWrite) groupTimes {
		groupCount++
		time.Sleep(diskTime)
		return groupTimes{disk: diskTime}
	})
	for range 400 {
		if queue.enqueue(&pendingWrite{WriteRequest: WriteRequest{IsPaced: isPaced}, done: func(error) {}}) {
			go queue.commitAll()
		}
		time.Sleep(25 * time.Millisecond)
	}
	time.Sleep(time.Second)
	synctest.Wait()
	return groupCount
}

func TestOnlyPacedRequestsOnABusyDiskWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requireEqual(t, "groups on a fast disk", 400, countGroups(time.Millisecond, true))
		requireEqual(t, "groups of unpaced requests", 400, countGroups(20*time.Millisecond, false))
		if actual := countGroups(20*time.Millisecond, true); actual > 100 {
			t.Fatalf("expected at most 100 groups on a slow disk, actual %d", actual)
		}
	})
}

func TestProjectThatFillsTheDiskLeavesTheOthersTheirShares(t *testing.T) {
	const reserve, fileSize = 1000 << 20, 1 << 20
	var shares reserveShares
	freeBytes := int64(reserve + 10*fileSize)
	for project := range byte(20) {
		startBytes := freeBytes
		for shares.take(ClaimScope{project}, fileSize, freeBytes, reserve) {
			freeBytes -= fileSize
		}
		if freeBytes == startBytes || freeBytes < reserve/2 {
			t.Fatalf("project %d took the free space from %d to %d, expected some bytes and at least %d left", project, startBytes, freeBytes, reserve/2)
		}
	}
	requireEqual(t, "room for the first project", false, shares.hasRoom(ClaimScope{}, fileSize, freeBytes, reserve))
	shares.take(ClaimScope{}, fileSize, 2*reserve, reserve)
	requireEqual(t, "room after the shortage has ended once", true, shares.hasRoom(ClaimScope{}, fileSize, freeBytes, reserve))
}

func TestSavePassesABacklogThatWaitsForTheIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isIndexBehind atomic.Bool
		isIndexBehind.Store(true)
		queue := newCommitQueue(maxGroupBytes, isIndexBehind.Load, func([]*pendingWrite) groupTimes { return groupTimes{} })
		var doneCount atomic.Int64
		submit := func(write *pendingWrite) {
			if write.done = func(error) { doneCount.Add(1) }; queue.enqueue(write) {
				go queue.commitAll()
			}
			time.Sleep(time.Second)
		}
		submit(newClaimWrite(1, false, 2000))
		requireEqual(t, "requests done beside a full index", int64(0), doneCount.Load())
		submit(newClaimWrite(1, true, 2))
		requireEqual(t, "requests done after a save", int64(1), doneCount.Load())
		isIndexBehind.Store(false)
		time.Sleep(time.Second)
		requireEqual(t, "requests done in the end", int64(2), doneCount.Load())
	})
}

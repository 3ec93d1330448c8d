package store

import (
	"slices"
	"testing"
)

func TestLocalWriteOvertakesLongReceivedWritesOnce(t *testing.T) {
	newWrite := func(request WriteRequest, kind Kind, count int) *pendingWrite {
		request.Records = slices.Repeat([]Record{{Kind: kind}}, count)
		return &pendingWrite{WriteRequest: request}
	}
	long := newWrite(WriteRequest{YieldsToLocal: true}, KindClaim, maxSharedRecordCount+1)
	short := newWrite(WriteRequest{YieldsToLocal: true}, KindClaim, 1)
	first, second := newWrite(WriteRequest{IsLocal: true}, KindClaim, 1), newWrite(WriteRequest{IsLocal: true}, KindClaim, 1)
	decision := newWrite(WriteRequest{IsLocal: true}, KindDecision, 1)
	queue := commitQueue{maxGroupBytes: maxGroupBytes}
	for _, step := range []struct {
		name            string
		added, expected []*pendingWrite
	}{
		{"a long write yields", []*pendingWrite{long, first}, []*pendingWrite{first}},
		{"it does not yield twice", []*pendingWrite{second}, []*pendingWrite{long, second}},
		{"a short write shares the fsync", []*pendingWrite{short, first}, []*pendingWrite{short, first}},
		{"a mark keeps its position", []*pendingWrite{long, decision, first}, []*pendingWrite{long, decision, first}},
	} {
		queue.writes = append(queue.writes, step.added...)
		if actual := queue.takeGroup(); !slices.Equal(step.expected, actual) {
			t.Fatalf("%s: expected the group %v, actual %v", step.name, step.expected, actual)
		}
	}
}

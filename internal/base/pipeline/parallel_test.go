package pipeline

import (
	"errors"
	"slices"
	"testing"
)

func TestProcessInParallelVisitsEachItemOnceAndReturnsAnError(t *testing.T) {
	failure := errors.New("injected failure")
	for _, partCount := range []int{0, 1, 3, 1000} {
		visitCounts := make([]int, 100)
		err := ProcessInParallel(visitCounts, partCount, func(part []int) error {
			for index := range part {
				part[index]++
			}
			return failure
		})
		if !errors.Is(err, failure) || slices.Min(visitCounts) != 1 || slices.Max(visitCounts) != 1 {
			t.Fatalf("partCount %d: expected %v and one visit each, actual %v and %v", partCount, failure, err, visitCounts)
		}
	}
}

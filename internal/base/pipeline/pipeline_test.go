package pipeline

import (
	"errors"
	"testing"
)

func TestRunOrderedKeepsOrderAndStopsAtFirstError(t *testing.T) {
	failure := errors.New("injected failure")
	const jobCount, failureIndex = 5000, 700
	for _, stage := range []string{"none", "produce", "job", "consume"} {
		injectFailure := func(currentStage string, index int) error {
			if currentStage == stage && index == failureIndex {
				return failure
			}
			return nil
		}
		actualCount := 0
		err := RunOrdered(t.Context(), func(submit func(Job[int]) error) error {
			for index := range jobCount {
				if err := injectFailure("produce", index); err != nil {
					return err
				}
				if err := submit(func() (int, error) { return index, injectFailure("job", index) }); err != nil {
					return err
				}
			}
			return nil
		}, func(index int) error {
			if err := injectFailure("consume", index); err != nil {
				return err
			}
			if index != actualCount {
				t.Errorf("stage %s: expected result %d, actual %d", stage, actualCount, index)
			}
			actualCount++
			return nil
		})
		expectedCount, expectedErr := failureIndex, failure
		if stage == "none" {
			expectedCount, expectedErr = jobCount, nil
		}
		if actualCount != expectedCount || !errors.Is(err, expectedErr) {
			t.Errorf("stage %s: expected %d results and %v, actual %d and %v", stage, expectedCount, expectedErr, actualCount, err)
		}
	}
}

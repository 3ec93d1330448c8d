package testutil

import "testing"

// ExpectFailure marks a test of an open bug. violation describes the broken promise, and is nil if the promise held.
// The test then fails, so that a fix also removes the mark. Its other assertions, such as those of its setup, fail as usual.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("expected the open bug, actual none: replace ExpectFailure by RequireNoError, and update docs/known-issues.md")
	} else {
		t.Logf("expected failure: %v", violation)
	}
}

package testutil

import (
	"testing"
	"time"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

// WaitUntil polls check until it returns nil, and fails the test with its last error after a timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %s: %v", waitTimeout, err)
		}
		time.Sleep(pollInterval)
	}
}

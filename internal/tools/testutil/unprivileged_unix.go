//go:build unix

package testutil

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

// UnprivilegedID is the user and the group of RunUnprivileged in a process of root.
const UnprivilegedID = 65534

// RunUnprivileged calls body as a user for whom permissions are checked. In a process of root it changes the
// effective user of all threads meanwhile, so the test must not be parallel.
func RunUnprivileged(t testing.TB, body func()) {
	t.Helper()
	if os.Geteuid() == 0 {
		defer func() { RequireNoError(t, errors.Join(syscall.Seteuid(0), syscall.Setegid(0))) }()
		RequirePrerequisite(t, errors.Join(syscall.Setegid(UnprivilegedID), syscall.Seteuid(UnprivilegedID)))
	}
	body()
}

package testutil

import (
	"os"
	"os/exec"
	"testing"
)

// RequirePrerequisite skips the test if err says that the machine lacks something. With CI=true it fails the test.
func RequirePrerequisite(t testing.TB, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	RequireNoError(t, err)
}

// FindProgram returns the path of a program, which is a prerequisite of the test.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	RequirePrerequisite(t, err)
	return path
}

// RunProgram runs a program, which is a prerequisite of the test, and returns its stdout.
func RunProgram(t testing.TB, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	RequirePrerequisite(t, command.Err)
	command.Stderr = t.Output()
	output, err := command.Output()
	RequireNoError(t, err)
	return string(output)
}

package clustertest

import (
	"bytes"
	"context"
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// buildDirectoryVariable passes the build directory from Main to the tests and their re-executed copies.
const buildDirectoryVariable = "PMESH_TEST_BUILD_DIRECTORY"

var buildOnce = sync.OnceValues(func() (string, error) {
	directory := os.Getenv(buildDirectoryVariable)
	if directory == "" {
		return "", errors.New("the package's TestMain must call clustertest.Main")
	}
	if binary, err := exec.LookPath(filepath.Join(directory, "pmesh")); err == nil {
		return binary, nil
	}
	return launcher.BuildBinary(context.Background(), directory)
})

// Main runs the tests and then removes the binary that they shared. TestMain must call it.
func Main(m *testing.M) {
	if os.Getenv(buildDirectoryVariable) == "" {
		directory, err := os.MkdirTemp("", "pmesh-build-")
		if err = errors.Join(err, os.Setenv(buildDirectoryVariable, directory)); err != nil {
			log.Fatal(err)
		}
		defer os.RemoveAll(directory)
	}
	m.Run()
}

// BuildBinary returns the path of a pmesh with fault hooks, which is built once for each test process.
func BuildBinary(t testing.TB) string {
	t.Helper()
	binary, err := buildOnce()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// RunIsolated runs body in a copy of the test process that has a private network namespace, where
// clusters can be partitioned. Code of the test outside body runs in both processes.
func RunIsolated(t *testing.T, body func(t *testing.T)) {
	t.Helper()
	BuildBinary(t) // The namespace cannot download modules.
	RunInNamespace(t, body)
}

// RunInNamespace is RunIsolated for a body that needs no pmesh binary.
func RunInNamespace(t *testing.T, body func(t *testing.T)) {
	t.Helper()
	if network.IsInNamespace() {
		if err := network.EnableLoopback(); err != nil {
			SkipIfNoPartitions(t, err)
			t.Fatal(err)
		}
		body(t)
		return
	}
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), executable, "-test.v", "-test.run", pattern)
	command.Stdout, command.Stderr = &output, &output
	err = network.RunInNamespace(command)
	SkipIfNoPartitions(t, err)
	// The prefix keeps "go test -json" from parsing the copy's result lines.
	t.Log("output of the isolated process:\n| " + strings.ReplaceAll(output.String(), "\n", "\n| "))
	switch {
	case err != nil:
		t.Fatal(err)
	case strings.Contains(output.String(), "--- SKIP: "+t.Name()+" "):
		t.SkipNow()
	case !strings.Contains(output.String(), "--- PASS: "+t.Name()+" "):
		t.Fatalf("pattern %q selected no test in the isolated process", pattern)
	}
}

// SkipIfNoPartitions skips the test if err is network.ErrNoPartitions, unless CI is "true".
func SkipIfNoPartitions(t testing.TB, err error) {
	t.Helper()
	if errors.Is(err, network.ErrNoPartitions) {
		testutil.RequirePrerequisite(t, err)
	}
}

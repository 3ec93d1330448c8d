package cli_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/cli"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// commandRunner runs commands on one peer directory.
type commandRunner struct {
	t         *testing.T
	directory string
	stdin     string
	server    *apitest.Server
}

func newRunner(t *testing.T, server *apitest.Server) commandRunner {
	return commandRunner{t: t, directory: server.Node.Directory(), server: server}
}

// startRunners marks the test as parallel and starts peers that keep the project "film".
func startRunners(t *testing.T, peerCount int) (runners []commandRunner) {
	t.Parallel()
	for _, server := range apitest.StartMesh(t, peerCount) {
		runners = append(runners, newRunner(t, server))
	}
	return runners
}

func (r commandRunner) runCommand(arguments ...string) (exitCode int, stdout, stderr string) {
	var output, errorOutput strings.Builder
	streams := cli.Streams{Stdin: strings.NewReader(r.stdin), Stdout: &output, Stderr: &errorOutput}
	exitCode = cli.Run(r.t.Context(), append([]string{arguments[0], "--dir", r.directory}, arguments[1:]...), streams)
	return exitCode, output.String(), errorOutput.String()
}

// requireSuccess returns the command's stdout.
func (r commandRunner) requireSuccess(arguments ...string) string {
	r.t.Helper()
	exitCode, stdout, stderr := r.runCommand(arguments...)
	if exitCode != 0 {
		r.t.Fatalf("%q: expected exit code 0, actual %d with %q", arguments, exitCode, stderr)
	}
	return stdout
}

func (r commandRunner) requireOutput(expected string, arguments ...string) {
	r.t.Helper()
	testutil.RequireEqual(r.t, expected, r.requireSuccess(arguments...))
}

func (r commandRunner) requireFailure(expectedCode int, expectedMessage string, arguments ...string) {
	r.t.Helper()
	exitCode, stdout, stderr := r.runCommand(arguments...)
	if exitCode != expectedCode || stdout != "" || !strings.Contains(stderr, expectedMessage) {
		r.t.Fatalf("%q: expected exit code %d and %q, actual %d with stdout %.200q and stderr %q", arguments, expectedCode, expectedMessage, exitCode, stdout, stderr)
	}
}

func decodeResult[Result any](runner commandRunner, arguments ...string) (result Result) {
	runner.t.Helper()
	testutil.RequireNoError(runner.t, json.Unmarshal([]byte(runner.requireSuccess(append(arguments, "--json")...)), &result))
	return result
}

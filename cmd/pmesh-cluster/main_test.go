package main

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// mainVariable makes the test binary act as pmesh-cluster.
const mainVariable = "PMESH_CLUSTER_TEST_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
	}
	clustertest.Main(m)
}

func newClusterCommand(t *testing.T, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), os.Args[0], append(arguments, "--pmesh", clustertest.BuildBinary(t))...)
	command.Env = append(os.Environ(), mainVariable+"=1", "TMPDIR="+t.TempDir())
	return command
}

// runCluster runs a command that must succeed and returns its stdout.
func runCluster(t *testing.T, stdin string, arguments ...string) string {
	t.Helper()
	var stderr strings.Builder
	command := newClusterCommand(t, arguments...)
	command.Stdin, command.Stderr = strings.NewReader(stdin), &stderr
	stdout, err := command.Output()
	if strings.Contains(stderr.String(), network.ErrNoPartitions.Error()) {
		clustertest.SkipIfNoPartitions(t, network.ErrNoPartitions)
	}
	if err != nil {
		t.Fatalf("pmesh-cluster %s: %v\n%s%s", arguments[0], err, stderr.String(), stdout)
	}
	return string(stdout)
}

func TestDemo(t *testing.T) {
	t.Parallel()
	actual := runCluster(t, "", "demo")
	for _, expected := range []string{"match the expected files byte for byte", "read all 20 clips from the pool, byte for byte"} {
		if !strings.Contains(actual, expected) {
			t.Errorf("expected output with %q, actual:\n%s", expected, actual)
		}
	}
}

func TestUsageErrors(t *testing.T) {
	for arguments, expected := range map[string]string{
		"generate weekend":                    `unknown workload "weekend"`,
		"generate shoot-week --peers 2":       "peer count is 2",
		"generate shoot-week --duration soon": "--duration",
		"generate faults --no-hosts":          "do not apply",
		"up --peers 0":                        "--peers is 0",
		"run testdata/every-operation.jsonl":  "--output",
		"demo --env GOGC":                     `--env "GOGC"`,
		"check":                               "at least 1 arg",

		"run - --output results --nat 101":                                  "--nat is 101",
		"run - --output results --attach peers.txt --start-time 2200-01-01": "need --hosts",
		"run - --output results --hosts 127.0.0.1 --start-time 01/02/2200":  `time "01/02/2200" does not show the order of day, month and year`,
		"run - --output results --hosts 127.0.0.1 --start-time 2001-01-01":  "is in the past",
	} {
		var output strings.Builder
		if code := executeCommand(t.Context(), strings.Fields(arguments), &output, &output); code != exitUsage || !strings.Contains(output.String(), expected) {
			t.Errorf("%s: expected exit code 2 and %q, actual %d and %q", arguments, expected, code, output.String())
		}
	}
}

// startUp returns a ready "up" process and the API addresses of its two peers.
func startUp(t *testing.T, directory string) (command *exec.Cmd, addresses []string) {
	t.Helper()
	command = newClusterCommand(t, "up", "--peers", "2", "--dir", directory)
	command.Stderr = t.Output()
	stdout, err := command.StdoutPipe()
	if err = errors.Join(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	for scanner := bufio.NewScanner(stdout); scanner.Scan(); {
		if strings.HasPrefix(scanner.Text(), "peer-") {
			addresses = append(addresses, strings.Fields(scanner.Text())[3])
		}
		if len(addresses) == 2 {
			return command, addresses
		}
	}
	t.Fatalf("up ended early: %v", command.Wait())
	return nil, nil
}

// The namespace keeps other tests from reusing the released ports.
func TestPeersEndWithUpAndKeepTheirDirectories(t *testing.T) {
	t.Parallel()
	clustertest.RunIsolated(t, func(t *testing.T) {
		directory := t.TempDir()
		for _, signal := range []os.Signal{os.Kill, os.Interrupt} {
			command, addresses := startUp(t, directory)
			if err := errors.Join(command.Process.Signal(signal), command.Wait()); (err == nil) != (signal == os.Interrupt) {
				t.Errorf("unexpected result of up after %s: %v", signal, err)
			}
			for index, address := range addresses {
				testutil.WaitUntil(t, func() error {
					if connection, _ := net.Dial("tcp", address); connection != nil {
						return errors.Join(errors.New("a peer still listens on "+address), connection.Close())
					}
					// A killed process can close its listener before its lock.
					lock := flock.New(filepath.Join(directory, fmt.Sprint("peer-", index), "peer.lock"), flock.SetFlag(os.O_RDONLY))
					if isLocked, err := lock.TryLock(); !isLocked {
						return errors.Join(errors.New("a peer still locks "+lock.Path()), err)
					}
					return lock.Unlock()
				})
			}
		}
	})
}

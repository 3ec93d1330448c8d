package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/check"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// recordAttachedRun kills peer 1 twice under load, and calls changeDisk during the second outage.
func recordAttachedRun(t *testing.T, changeDisk func(*launcher.Peer) error) *history.History {
	cluster, directory := clustertest.Start(t, 3, launcher.Options{}), t.TempDir()
	var lines []byte
	for _, peer := range cluster.Peers() {
		token, err := config.ReadToken(peer.Directory)
		testutil.RequireNoError(t, err)
		lines = fmt.Appendln(lines, peer.Endpoint.API, token)
	}
	peersPath := filepath.Join(directory, "peers.txt")
	testutil.RequireNoError(t, os.WriteFile(peersPath, lines, 0o600))
	command := newClusterCommand(t, "run", "-", "--attach", peersPath, "--output", directory)
	command.Stdin = strings.NewReader(runCluster(t, "", "generate", "power-cuts", "--peers", "3", "--duration", "8", "--edit-rate", "60"))
	command.Stdout, command.Stderr = t.Output(), t.Output()
	testutil.RequireNoError(t, command.Start())

	target := cluster.Peer(1)
	for index, duringOutage := range []func(*launcher.Peer) error{(*launcher.Peer).SnapshotDisk, changeDisk} {
		cluster.WaitUntil(func() error {
			// The setup writes 14 claims.
			if state, err := target.Client().GetProject(t.Context(), "single-001"); state.ClaimCount < int64(18+25*index) {
				return errors.Join(err, fmt.Errorf("%d claims", state.ClaimCount))
			}
			return nil
		})
		target.Kill()
		testutil.RequireNoError(t, duringOutage(target))
		time.Sleep(time.Second) // The length of the outage.
		cluster.RestartPeer(1)
	}
	t.Log("result of the run:", command.Wait())
	recorded, err := history.ReadFiles(filepath.Join(directory, historyFileName))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, recorded.ValidateCompleteness())
	if len(recorded.Faults) != 4 {
		t.Errorf("expected two kills and two restarts, actual %d faults", len(recorded.Faults))
	}
	return recorded
}

func TestAttachedRunExplainsOutages(t *testing.T) {
	t.Parallel()
	if actual := check.FindViolations(recordAttachedRun(t, func(*launcher.Peer) error { return nil })); len(actual) > 0 {
		t.Errorf("expected no violation, actual %v", actual)
	}
}

func TestAttachedRunFindsLostWrites(t *testing.T) {
	t.Parallel()
	actual := check.FindViolations(recordAttachedRun(t, (*launcher.Peer).RestoreDisk))
	for _, expected := range []check.Promise{check.Durability, check.Monotonicity} {
		if !slices.ContainsFunc(actual, func(violation check.Violation) bool { return violation.Promise == expected }) {
			t.Errorf("expected a violation of %s, actual %v", expected, actual)
		}
	}
}

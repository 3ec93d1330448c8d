package cli_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func formatDevices(runner commandRunner) string {
	var descriptions []string
	for _, device := range decodeResult[apitype.DeviceList](runner, "device", "list").Devices {
		descriptions = append(descriptions, fmt.Sprintf("%s admin=%t revoked=%t", device.Name, device.Admin, device.Revoked))
	}
	return strings.Join(descriptions, ", ")
}

func TestDeviceRevoke(t *testing.T) {
	runner := startRunners(t, 2)[0]
	runner.requireFailure(3, `"absent"`, "device", "revoke", "absent")
	runner.requireFailure(1, "is this device", "device", "revoke", "peer0")
	change := decodeResult[apitype.MembershipChange](runner, "device", "revoke", "peer1")
	testutil.RequireEqual(t, 1, len(change.Revoked))
	testutil.RequireEqual(t, "peer0 admin=true revoked=false, peer1 admin=false revoked=true", formatDevices(runner))
}

func TestRecoverChangesNothingUntilConfirmed(t *testing.T) {
	runners := startRunners(t, 2)
	runner, keyPath := runners[1], filepath.Join(runners[0].directory, "recovery.key")
	runner.requireFailure(2, "--key is required", "recover")
	runner.requireFailure(2, "--since", "recover", "peer0", "--key", keyPath)
	runner.requireFailure(1, "not the recovery key", "recover", "--key", filepath.Join(runner.directory, "device.key"))

	arguments := []string{"recover", "peer0", "--key", keyPath, "--since", time.Now().Format(time.RFC3339Nano)}
	if exitCode, stdout, stderr := runner.runCommand(arguments...); exitCode != 1 || !strings.Contains(stdout, "stays a member") || !strings.Contains(stderr, "--yes") {
		t.Fatalf("expected a preview and exit code 1, actual %d with stdout %q and stderr %q", exitCode, stdout, stderr)
	}
	testutil.RequireEqual(t, "peer0 admin=true revoked=false, peer1 admin=false revoked=false", formatDevices(runner))
	runner.requireSuccess(append(arguments, "--yes")...)
	testutil.RequireEqual(t, "peer0 admin=true revoked=true, peer1 admin=true revoked=false", formatDevices(runner))
}

func TestRecoverWithoutDeviceOnlyPromotes(t *testing.T) {
	runners := startRunners(t, 2)
	runners[1].requireSuccess("recover", "--key", filepath.Join(runners[0].directory, "recovery.key"))
	testutil.RequireEqual(t, "peer0 admin=true revoked=false, peer1 admin=true revoked=false", formatDevices(runners[1]))
}

func TestDeviceRenewNeedsStoppedPeer(t *testing.T) {
	startRunners(t, 1)[0].requireFailure(1, "in use", "device", "renew", "--name", "clone")
	type identity struct {
		DeviceID string `json:"device_id"`
	}
	stopped := commandRunner{t: t, directory: t.TempDir()}
	original := decodeResult[identity](stopped, "init", "--name", "original", "--listen", "127.0.0.1:0", "--no-mdns")
	stopped.requireFailure(2, "name", "device", "renew")
	if actual := decodeResult[identity](stopped, "device", "renew", "--name", "clone"); actual == original || actual.DeviceID == "" {
		t.Fatalf("expected an id other than %s, actual %q", original.DeviceID, actual.DeviceID)
	}
}

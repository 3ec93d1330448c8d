package cli_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// joinDevice joins with invite in a new directory, and starts no peer.
func joinDevice(t *testing.T, invite, name string) (exitCode int, stderr string) {
	runner := commandRunner{t: t, directory: t.TempDir(), stdin: invite}
	exitCode, _, stderr = runner.runCommand("join", "-", "--name", name, "--listen", "127.0.0.1:0", "--no-mdns")
	return exitCode, stderr
}

func requireJoin(t *testing.T, invite, name string) {
	t.Helper()
	if exitCode, stderr := joinDevice(t, invite, name); exitCode != 0 {
		t.Fatalf("join: expected exit code 0, actual %d with %q", exitCode, stderr)
	}
}

func waitForOutput(runner commandRunner, expected string, arguments ...string) {
	runner.t.Helper()
	testutil.WaitUntil(runner.t, func() error {
		if _, actual, _ := runner.runCommand(arguments...); !strings.Contains(actual, expected) {
			return fmt.Errorf("%q: expected %q, actual %q", arguments, expected, actual)
		}
		return nil
	})
}

func TestJoinReadsInviteFromStdin(t *testing.T) {
	issuer := startRunners(t, 1)[0]
	invite := issuer.requireSuccess("invite")
	requireJoin(t, invite[:40]+"\r\n"+invite[40:], "laptop")
	testutil.RequireContains(t, formatDevices(issuer), "laptop admin=false revoked=false")
	_, stderr := joinDevice(t, "", "empty")
	testutil.RequireContains(t, stderr, "invite does not start with")
}

func TestInvitesAreListedAndCanceled(t *testing.T) {
	issuer := startRunners(t, 1)[0]
	requireJoin(t, issuer.requireSuccess("invite"), "used-up")
	invite := issuer.requireSuccess("invite", "--member", "bob", "--uses", "3")
	requireJoin(t, invite, "first")
	testutil.RequireContains(t, issuer.requireSuccess("invite", "--list"), "bob", "1 of 3")
	open := decodeResult[apitype.InviteList](issuer, "invite", "--list").Invites
	testutil.RequireEqual(t, 1, len(open))

	issuer.requireFailure(2, "list", "invite", "--list", "--admin")
	issuer.requireFailure(3, "no invite", "invite", "--cancel", "")
	issuer.requireSuccess("invite", "--cancel", strings.ToUpper(open[0].ID))
	issuer.requireFailure(3, "no invite", "invite", "--cancel", open[0].ID)
	issuer.requireOutput(`{"invites":[]}`+"\n", "invite", "--list", "--json")
	_, stderr := joinDevice(t, invite, "second")
	testutil.RequireContains(t, stderr, "canceled")
	testutil.RequireContains(t, formatDevices(issuer), "first admin=false revoked=false")
}

func TestRevokingOtherDevicesNeedsConfirmation(t *testing.T) {
	runners := startRunners(t, 2)
	requireJoin(t, runners[1].requireSuccess("invite"), "child")
	waitForOutput(runners[0], "child", "device", "list")
	exitCode, stdout, stderr := runners[0].runCommand("device", "revoke", "peer1", "--recursive")
	testutil.RequireEqual(t, 1, exitCode)
	testutil.RequireContains(t, stdout+stderr, "child", "--yes")
	testutil.RequireEqual(t, false, strings.Contains(formatDevices(runners[0]), "revoked=true"))
	runners[0].requireSuccess("device", "revoke", "peer1", "--recursive", "--yes")
	testutil.RequireContains(t, formatDevices(runners[0]), "child admin=false revoked=true", "peer1 admin=false revoked=true")
}

func TestOrdinaryDeviceCannotRevokeOtherMembersThroughAdministrator(t *testing.T) {
	runners := startRunners(t, 2)
	laptop, phone := runners[0], runners[1]
	requireJoin(t, laptop.requireSuccess("invite", "--member", "bob"), "bob-laptop")
	waitForOutput(phone, "bob-laptop", "device", "list")
	exitCode, _, stderr := phone.runCommand("device", "revoke", "peer0", "--recursive")
	testutil.RequireEqual(t, 0, exitCode)
	testutil.RequireContains(t, formatDevices(phone), "bob-laptop admin=false revoked=false", "peer0 admin=true revoked=true")
	const expected = "stay in force until an administrator runs"
	testutil.RequireContains(t, stderr, expected)
	testutil.RequireContains(t, phone.requireSuccess("status"), expected)
}

func TestJoinListsUnsentChangesOfRevokedDevice(t *testing.T) {
	runners := startRunners(t, 2)
	issuer, revoked := runners[0], runners[1]
	issuer.requireSuccess("device", "revoke", "peer1")
	waitForOutput(revoked, "this device is revoked", "status")
	revoked.server.WriteFile("film/unsent.txt", "unsent")
	arguments := []string{"join", issuer.requireSuccess("invite"), "--name", "returned", "--json"}
	revoked.requireFailure(1, "stop it first", arguments...)
	revoked.server.Stop()

	exitCode, stdout, stderr := revoked.runCommand(arguments...)
	testutil.RequireEqual(t, 1, exitCode)
	testutil.RequireContains(t, stderr, "--yes")
	var preview struct{ Unsent []string }
	testutil.RequireNoError(t, json.Unmarshal([]byte(stdout), &preview))
	testutil.RequireEqual(t, []string{"film/unsent.txt"}, preview.Unsent)
	testutil.RequireContains(t, issuer.requireSuccess("invite", "--list"), "0 of 1")
	revoked.requireSuccess(append(arguments, "--yes")...)
	testutil.RequireContains(t, formatDevices(issuer), "returned admin=false revoked=false")
}

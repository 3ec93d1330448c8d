package cli_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func startLockRunners(t *testing.T) (servers []*apitest.Server, holder, other commandRunner, holderName string) {
	servers = apitest.StartMesh(t, 2)
	servers[0].WriteFile("film/cut.blend", "first")
	servers[0].ImportBundle("film/Cut.fcpbundle", "event", "first")
	servers[1].SyncProjects()
	holder, other = commandRunner{t: t, directory: servers[0].Node.Options.Directory}, commandRunner{t: t, directory: servers[1].Node.Options.Directory, stdin: "second"}
	return servers, holder, other, "(" + servers[0].Node.DeviceName() + ")"
}

func TestLockRefusesOtherDevicesUntilItEnds(t *testing.T) {
	_, holder, other, holderName := startLockRunners(t)
	holder.requireOutput("Locked film/cut.blend\n", "lock", "film/cut.blend")
	holder.requireOutput("Locked film/cut.blend\n", "lock", "film/cut.blend")
	for _, command := range [][]string{{"lock"}, {"unlock"}, {"rm"}, {"put", "-"}} {
		other.requireFailure(1, holderName, append(command, "film/cut.blend")...)
	}
	for _, command := range [][]string{{"locks"}, {"status"}, {"ls", "-l", "film"}, {"stat", "film/cut.blend"}} {
		testutil.RequireContains(t, other.requireSuccess(command...), holderName)
	}
	locks := decodeResult[struct{ Locks []apitype.FileLock }](holder, "locks", "film").Locks
	testutil.RequireEqual(t, true, len(locks) == 1 && locks[0].Own && locks[0].Confirmed)

	holder.requireOutput("Unlocked film/cut.blend\n", "unlock", "film/cut.blend")
	holder.requireOutput("film/cut.blend is not locked\n", "unlock", "film/cut.blend")
	other.requireSuccess("lock", "film/cut.blend")
	other.requireSuccess("put", "-", "film/cut.blend")
	holder.requireSuccess("unlock", "--force", "film/cut.blend")
	testutil.RequireContains(t, other.requireSuccess("log", "film/cut.blend"), "forced, ending the lock of")
	other.requireOutput("", "locks")
	other.requireFailure(1, "only a file or a bundle", "lock", "film")
	other.requireFailure(3, "does not exist", "lock", "film/absent")
}

func TestLockOfMemberCoversItsBundle(t *testing.T) {
	_, holder, other, holderName := startLockRunners(t)
	holder.requireOutput("Locked film/Cut.fcpbundle\n", "lock", "film/Cut.fcpbundle/event")
	other.requireFailure(1, holderName, "put", "-", "film/Cut.fcpbundle/new")
	other.requireFailure(1, holderName, "rm", "film/Cut.fcpbundle/event")
	holder.requireSuccess("put", "-", "film/Cut.fcpbundle/new")
}

func TestOfflineLocksFoldToOneHolderAndTellTheOther(t *testing.T) {
	servers, first, second, _ := startLockRunners(t)
	first.requireSuccess("pause")
	for _, runner := range []commandRunner{first, second} {
		exitCode, _, stderr := runner.runCommand("lock", "film/cut.blend")
		testutil.RequireEqual(t, 4, exitCode)
		testutil.RequireContains(t, stderr, "no other device has confirmed")
	}
	first.requireSuccess("resume")
	waitForOutput(first, "this device has lost the lock of film/cut.blend", "status")
	first.requireFailure(1, servers[1].Node.DeviceName(), "lock", "film/cut.blend")
	second.requireSuccess("lock", "film/cut.blend")
}

package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The first command of the section is for each device, and the others are for any.
func TestPoolCommandsOfTheFirstDayGuide(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../../../docs/first-day.md")
	testutil.RequireNoError(t, err)
	_, section, _ := strings.Cut(string(guide), "Pool the disks")
	var commands [][]string
	for line := range strings.Lines(section) {
		if arguments, isCommand := strings.CutPrefix(line, "pmesh "); isCommand {
			commands = append(commands, strings.Fields(arguments))
		}
	}
	testutil.RequireEqual(t, 3, len(commands))

	mesh := peertest.NewMesh(t, 1)
	mesh.Nodes[0].PutFile(mesh.CreateProject("harbor"), "script.txt", []byte("Scene 1"))
	for _, member := range []string{"editor", "archivist"} {
		mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{MemberName: member})
	}
	var runner commandRunner
	for _, node := range mesh.Nodes {
		runner = commandRunner{t: t, directory: apitest.StartServer(t, node).Node.Directory()}
		runner.requireSuccess(commands[0]...)
	}
	testutil.WaitUntil(t, func() error {
		for _, arguments := range commands[1:] {
			if exitCode, stdout, stderr := runner.runCommand(arguments...); exitCode != 0 {
				return fmt.Errorf("%q: exit code %d with %q and %q", arguments, exitCode, stdout, stderr)
			}
		}
		return nil
	})
	actual := decodeResult[apitype.Health](runner, "health").Projects[0]
	testutil.RequireEqual(t, []int{1, 3, 3}, []int{int(actual.VersionCount), actual.LeastCopyCount, actual.MemberCount})
}

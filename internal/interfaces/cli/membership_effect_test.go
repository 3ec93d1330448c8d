//go:build unix

package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestMembershipCommandsListTheirSideEffects(t *testing.T) {
	runners := startRunners(t, 2)
	founder := runners[0]
	_, invite, _ := founder.runCommand("invite", "--member", "bob", "--uses", "2")
	commandRunner{t: t, directory: t.TempDir()}.requireSuccess("join", strings.TrimSpace(invite), "--name", "laptop", "--no-mdns")
	founder.requireNotices(0, []string{"cancels the open invite", `member "bob"`}, "member", "remove", "bob")

	founder.requireSuccess("project", "set", "film", "--copies", "5")
	founder.requireSuccess("wait")
	runners[1].requireNotices(1, []string{`copies of project "film" from 5 to 3`},
		"recover", "peer0", "--since", "2000-01-01", "--key", founder.directory+"/recovery.key")
}

func TestRefusedDeviceIsNotSyncedAndGivesNoOrders(t *testing.T) {
	mesh := peertest.NewMesh(t, 2)
	office := mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{MemberName: "office", IsAdministrator: true})
	mesh.Nodes[0].PutFile(mesh.CreateProject("film"), "clip", []byte("clip"))
	for _, node := range mesh.Nodes[:2] {
		node.Stop()
	}
	_, err := office.RemoveMember(t.Context(), "peer0", false)
	testutil.RequireNoError(t, err)
	for _, node := range mesh.Nodes[:2] {
		node.Start()
	}
	runner := commandRunner{t: t, directory: apitest.StartServer(t, mesh.Nodes[0]).Node.Directory()}
	testutil.WaitUntil(t, func() error {
		if _, stdout, _ := runner.runCommand("status"); !strings.Contains(stdout, "this device is revoked") {
			return fmt.Errorf("expected a warning, actual %q", stdout)
		}
		return nil
	})
	runner.requireFailure(4, "not synced", "wait", "--timeout", "1s")
	runner.requireFailure(1, "is revoked", "purge", "film/clip", "--yes")
	runner.requireFailure(1, "is revoked", "project", "set", "film", "--copies", "5")
}

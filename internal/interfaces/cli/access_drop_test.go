//go:build unix

package cli_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startAdministratorAndEditor returns two keepers of the private project film, for which one confirmation is enough.
func startAdministratorAndEditor(t *testing.T) (administrator, editor commandRunner) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{MemberName: "editor"})
	var runners []commandRunner
	for _, node := range mesh.Nodes {
		node.Stop()
		testutil.RequireNoError(t, config.Update(node.Options.Directory, func(settings *config.Config) { settings.MinCopies = 1 }))
		node.Start()
		runners = append(runners, newRunner(t, apitest.StartServer(t, node)))
	}
	administrator, editor = runners[0], runners[1]
	administrator.requireSuccess("project", "create", "film", "--private")
	administrator.requireSuccess("project", "grant", "film", "editor")
	administrator.putText("film/script", "script")
	editor.waitForRole("film", apitype.RoleWrite)
	editor.requireSuccess("project", "keep", "film")
	editor.waitForOutput("script", "cat", "film/script")
	return administrator, editor
}

func TestDeviceWithoutAccessConfirmsNoEviction(t *testing.T) {
	administrator, editor := startAdministratorAndEditor(t)
	editor.requireSuccess("wait")
	administrator.requireSuccess("project", "revoke", "film", "editor", "--yes")
	administrator.requireNotices(1, []string{"nothing was removed"}, "evict", "film/script")
	administrator.requireNotices(1, []string{"nothing was removed"}, "project", "drop", "film", "--yes")
}

func TestUnsentWorkIsFreedOnlyByAConfirmedDrop(t *testing.T) {
	for role, demotion := range map[apitype.Role][]string{
		apitype.RoleRead: {"project", "grant", "film", "editor", "--read-only"},
		apitype.RoleNone: {"project", "revoke", "film", "editor", "--yes"},
	} {
		t.Run(string(role), func(t *testing.T) {
			administrator, editor := startAdministratorAndEditor(t)
			content := apitest.GenerateContent(1, 1<<20)
			card := createLocalTree(t, t.TempDir(), map[string]string{"take": content})
			editor.requireSuccess("pause")
			editor.requireSuccess("put", filepath.Join(card, "take"), "film/take")
			administrator.requireSuccess(demotion...)
			editor.requireSuccess("resume")
			editor.waitForRole("film", role)
			editor.requireNotices(1, []string{"nothing was removed"}, "evict", "film/take")
			editor.requireNotices(1, []string{`"film/take"`, "--yes discards"}, "project", "drop", "film")
			editor.requireNotices(4, []string{"fewer than 2 copies"}, "check", "--minimum", "2", card)
			editor.requireSuccess("reclaim", "--cache")
			editor.requireOutput(content, "cat", "film/take")
			editor.requireSuccess("project", "drop", "film", "--yes")
			if actual := decodeResult[apitype.Status](editor, "status").StoredBytes; actual > 1<<19 {
				t.Fatalf("expected the file to be freed, actual %d stored bytes", actual)
			}
			administrator.requireOutput("script", "cat", "film/script")
		})
	}
}

func TestDiscardedWorkLeavesNoGapAfterANewGrant(t *testing.T) {
	administrator, editor := startAdministratorAndEditor(t)
	editor.requireSuccess("pause")
	editor.putText("film/take", "take")
	administrator.requireSuccess("project", "revoke", "film", "editor", "--yes")
	editor.requireSuccess("resume")
	editor.waitForRole("film", apitype.RoleNone)
	editor.requireSuccess("project", "drop", "film", "--yes")
	administrator.requireSuccess("project", "grant", "film", "editor")
	editor.waitForRole("film", apitype.RoleWrite)
	editor.requireSuccess("project", "keep", "film")
	editor.requireSuccess("wait")
	if _, stdout, _ := editor.runCommand("status"); strings.Contains(stdout, "has a gap") {
		t.Fatalf("expected no gap, because the missing claim was discarded on request; actual status:\n%s", stdout)
	}
}

func TestRevertNamesOnlyProjectsThatTheDeviceCouldWrite(t *testing.T) {
	administrator, editor := startAdministratorAndEditor(t)
	administrator.requireSuccess("project", "create", "sources", "--private")
	editor.waitForRole("sources", apitype.RoleNone)
	administratorName := decodeResult[apitype.Status](administrator, "status").DeviceName
	editorName := decodeResult[apitype.Status](editor, "status").DeviceName
	editor.requireSuccess("device", "revert", editorName, "--since", "1h")
	editor.requireNotices(1, []string{`no write access to the projects ["sources"]`}, "device", "revert", administratorName, "--since", "1h")
}

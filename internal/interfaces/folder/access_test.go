//go:build linux

package folder_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startWriterAndReader returns two synced devices of different members, after the second has become read-only.
func startWriterAndReader(t *testing.T, files snapshot) (writer, reader *device) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{MemberName: "mia"})
	project := mesh.CreateProject(projectName)
	writer, reader = newDevice(t, mesh.Nodes[0], project, linux), newDevice(t, mesh.Nodes[1], project, linux)
	writer.addFolder("")
	reader.addFolder("")
	writer.WriteFiles(files)
	syncDevices(writer, reader)
	setRole(writer, reader, catalog.RoleRead)
	return writer, reader
}

func setRole(administrator, member *device, role catalog.Role) {
	granted := catalog.Grant{ProjectName: projectName, MemberName: "mia", Role: role}
	_, err := administrator.node.SetGrant(administrator.T.Context(), granted, func(catalog.Project, []catalog.Device) error { return nil })
	administrator.requireNoError(err)
	testutil.WaitUntil(member.T, func() error {
		if actual := member.node.Catalog().GetRole(member.node.DeviceID(), member.project); actual != role {
			return fmt.Errorf("expected the role %s, actual %s", role, actual)
		}
		return nil
	})
}

func TestChangesOfAReaderStayOnItsDiskWhileTheRestSyncs(t *testing.T) {
	writer, reader := startWriterAndReader(t, snapshot{"edited": "1", "moved": "2", "other": "3"})
	reader.WriteFiles(snapshot{"edited": "mine", "added/file": "new"})
	reader.RenamePath("moved", "renamed")
	reader.waitForStatus(apitype.FolderBlocked, "no write access")
	writer.WriteFiles(snapshot{"other": "changed", "later": "4"})
	expected := snapshot{"edited": "mine", "added/file": "new", "renamed": "2", "other": "changed", "later": "4"}
	reader.waitForFiles(expected)
	writer.waitForFiles(snapshot{"edited": "1", "moved": "2", "other": "changed", "later": "4"})

	setRole(writer, reader, catalog.RoleWrite)
	expectFiles(expected, writer, reader)
}

func TestEditOfAReaderSurvivesAChangeAndADeleteOfItsFile(t *testing.T) {
	writer, reader := startWriterAndReader(t, snapshot{"changed": "1", "directory/deleted": "2"})
	reader.WriteFiles(snapshot{"changed": "mine", "directory/deleted": "mine too"})
	reader.waitForStatus(apitype.FolderBlocked, "no write access")
	writer.RemovePath("directory")
	writer.WriteFiles(snapshot{"changed": "theirs"})
	writer.scanFolder()
	writer.WriteFiles(snapshot{"later": "3"})
	reader.waitForFiles(snapshot{"changed": "mine", "directory/deleted": "mine too", "later": "3"})

	reader.RemovePath("changed")
	reader.RemovePath("directory")
	expectFiles(snapshot{"changed": "theirs", "later": "3"}, writer, reader)
}

func TestEntriesThatAReaderDeletesAreWrittenAgain(t *testing.T) {
	files := snapshot{"file": "1", "directory/inner/file": "2", "Cut.fcpbundle/event": "3"}
	writer, reader := startWriterAndReader(t, files)
	for _, path := range []string{"file", "directory", "Cut.fcpbundle"} {
		reader.RemovePath(path)
	}
	expectFiles(files, writer, reader)
}

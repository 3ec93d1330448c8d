package peer_test

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestChangesOfAnAccompliceThatArrivesAfterTheRevertAreReported(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	operator := mesh.Nodes[0]
	stolen := mesh.AddNode(operator, peer.InviteOptions{MemberName: "ann", IsAdministrator: true})
	relay := mesh.AddNode(stolen, peer.InviteOptions{MemberName: "bob"})
	project := mesh.CreateProject("film")
	for path, author := range map[string]*peertest.Node{"cut": relay, "notes": stolen} {
		author.PutFile(project, path, []byte("original"))
		operator.WaitForFile(project, path, []byte("original"))
	}
	operator.Stop()
	theftTime := time.Now()
	accomplice := mesh.AddNode(stolen, peer.InviteOptions{MemberName: "thief"})
	mesh.CreateProject("film", stolen, relay, accomplice)
	accomplice.WaitForFile(project, "cut", []byte("original"))
	accomplice.PutFile(project, "cut", []byte("damaged"))
	relay.WaitForFile(project, "cut", []byte("damaged"))
	for _, node := range mesh.Nodes {
		node.Stop()
	}

	operator.Start()
	_, err := operator.RecoverMesh(t.Context(), readKeyFile(t, mesh.RecoveryKeyPath), catalog.RecoveryOptions{Device: getDeviceID(t, operator, "peer1"), Since: theftTime}, false)
	testutil.RequireNoError(t, err)
	revertDevice := func(name string, since time.Time) {
		_, err := operator.Namespace().RevertDevice(t.Context(), project, getDeviceID(t, operator, name), since)
		testutil.RequireNoError(t, err)
	}
	listConflicts := func() map[string]apitype.ConflictKind {
		kinds := map[string]apitype.ConflictKind{}
		testutil.RequireNoError(t, operator.Namespace().ListConflicts(t.Context(), project, func(conflict namespace.Conflict) error {
			kinds[conflict.Entry.Path] = conflict.Kind
			return nil
		}))
		return kinds
	}
	revertDevice("peer1", theftTime)
	relay.Start()
	operator.WaitForFile(project, "cut", []byte("damaged"))
	testutil.RequireEqual(t, map[string]apitype.ConflictKind{"cut": apitype.ConflictReverted}, listConflicts())

	// A revert from a later time accepts the changes, as for a device that was excluded by mistake.
	revertDevice("peer3", time.Now())
	testutil.RequireEqual(t, map[string]apitype.ConflictKind{}, listConflicts())
	operator.WaitForFile(project, "cut", []byte("damaged"))
	revertDevice("peer3", theftTime)
	relay.WaitForFile(project, "cut", []byte("original"))
}

func getDeviceID(t *testing.T, node *peertest.Node, name string) claim.DeviceID {
	t.Helper()
	device, err := node.Catalog().FindDevice(name)
	testutil.RequireNoError(t, err)
	return device.ID
}

package peer_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestHandshakesSucceedAfterManyLargeRecoveries(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 3)
	founder, operator, member := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2]
	project := mesh.CreateProject("film")
	founderID, memberKey, memberProof := founder.DeviceID(), readDeviceKey(t, member), member.Catalog().GetProof()
	member.Stop()
	bodies := make([]claim.Body, 5000)
	for index := range bodies {
		var err error
		admission := catalog.Admission{Device: claim.DeviceID(blob.ComputeRef(fmt.Append(nil, index))), DeviceName: "device", MemberName: "bob"}
		bodies[index], _, err = founder.Catalog().BuildAdmission(admission, founder.Now())
		testutil.RequireNoError(t, err)
	}
	admissions, err := claim.SignBodies(readDeviceKey(t, founder), bodies...)
	testutil.RequireNoError(t, err)
	founder.Stop()
	testutil.RequireNoError(t, operator.Replica().ImportClaims(t.Context(), admissions))
	for range 5 {
		_, err := operator.RecoverMesh(t.Context(), readKeyFile(t, mesh.RecoveryKeyPath), catalog.RecoveryOptions{Device: founderID, Since: operator.Now()}, false)
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, connectWithProof(t, operator, memberKey, memberProof))
	member.Start()
	operator.PutFile(project, "after.txt", []byte("after"))
	member.WaitForFile(project, "after.txt", []byte("after"))
}

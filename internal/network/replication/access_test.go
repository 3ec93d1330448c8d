package replication_test

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestNoClaimPassesToOrFromDeviceWithoutAccess(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		owner, outsider := mesh.Nodes[0], mesh.Nodes[1]
		film, notes := mesh.CreateProject("film"), mesh.CreateProject("notes")
		owner.CheckAccess = func(_ claim.DeviceID, project claim.ProjectID) error {
			if project == film {
				return errcode.Unauthorized
			}
			return nil
		}
		owner.Restart()
		owner.PutFile(film, "source", newText)
		outsider.PutFile(film, "intrusion", newText)
		owner.PutFile(notes, "note", newText)
		outsider.WaitForFile(5*time.Second, notes, "note", newText)
		mesh.Advance(2 * time.Minute)

		_, err := outsider.ReadFile(film, "source")
		testutil.RequireErrorIs(t, errcode.NotFound, err)
		_, err = owner.ReadFile(film, "intrusion")
		testutil.RequireErrorIs(t, errcode.NotFound, err)
	})
}

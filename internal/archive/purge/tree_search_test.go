package purge_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startMoveMesh returns two keepers of "film", of which the first is the administrator, a follower of "film" that keeps
// "trailer", and the other keeper of "trailer". The follower has written film/moved and film/deleted.
func startMoveMesh(t *testing.T) (administrator, keeper, mover, vault *device) {
	mesh, devices := startMesh(t, 2)
	mover, vault = mesh.addDevice(apitype.ModeFollow, false), mesh.addDevice(apitype.ModeNone, false)
	mesh.CreateProject("trailer", mover.Node, vault.Node)
	mover.WriteFile("film/moved", generateClip(1))
	mover.WriteFile("film/deleted", generateClip(2))
	syncAll(devices[0], devices[1], mover)
	return devices[0], devices[1], mover, vault
}

// moveAndDelete writes the claims that synced folders write for a move of film/moved to "trailer" and a delete of film/deleted.
func (d *device) moveAndDelete() {
	d.WriteFile("trailer/moved", generateClip(1))
	d.deletePath("film/moved")
	d.deletePath("film/deleted")
}

func describePlan(plan apitype.PurgePlan) string {
	var paths []string
	for _, version := range plan.Versions {
		paths = append(paths, version.Path)
	}
	return fmt.Sprintf("pruned %v, spared %d, unsearched %v", paths, plan.SparedCount, plan.UnsearchedProjects)
}

func TestPruneSparesAFileThatMovedToAnUnsubscribedProjectUntilItHasCopies(t *testing.T) {
	administrator, keeper, mover, vault := startMoveMesh(t)
	vault.Stop()
	mover.moveAndDelete()
	waitForEqualClaims(administrator, keeper, mover)
	syncAll(administrator, keeper)
	testutil.RequireEqual(t, "pruned [film/deleted], spared 1, unsearched []", describePlan(administrator.pruneAll()))

	vault.restart()
	vault.SyncProjects()
	testutil.RequireEqual(t, generateClip(1), vault.ReadFile("trailer/moved"))
	testutil.RequireEqual(t, "pruned [film/moved], spared 0, unsearched []", describePlan(administrator.pruneAll()))
}

func TestPruneSparesOnlyTheDeletesOfTheSubscribersOfAnUnreachableProject(t *testing.T) {
	for name, isRevoked := range map[string]bool{"Offline": false, "Revoked": true} {
		t.Run(name, func(t *testing.T) {
			administrator, keeper, mover, vault := startMoveMesh(t)
			vault.Stop()
			mover.moveAndDelete()
			mover.WriteFile("film/replaced", "first")
			mover.WriteFile("film/replaced", "second")
			keeper.WriteFile("film/unrelated", "unrelated")
			keeper.deletePath("film/unrelated")
			waitForEqualClaims(administrator, keeper, mover)
			syncAll(administrator, keeper)
			moverID := mover.Node.DeviceID().String()
			mover.Stop()
			if isRevoked {
				_, err := administrator.RevokeDevice(t.Context(), apitype.RevokeRequest{Device: moverID})
				testutil.RequireNoError(t, err)
			}
			testutil.RequireEqual(t, "pruned [film/replaced film/unrelated], spared 2, unsearched [trailer]", describePlan(administrator.pruneAll()))
		})
	}
}

func TestPruneAsksAnotherSubscriberWhileTheDeletingDeviceIsOffline(t *testing.T) {
	administrator, keeper, mover, vault := startMoveMesh(t)
	mover.moveAndDelete()
	waitForEqualClaims(administrator, keeper, mover)
	syncAll(administrator, keeper)
	vault.SyncProjects()
	mover.Stop()
	testutil.RequireEqual(t, "pruned [film/deleted], spared 1, unsearched []", describePlan(administrator.pruneAll()))
}

// The reachable devices have the same claims as after two deletes.
func TestPruneSparesAMovedFileWhoseDestinationOnlyAnOfflineDeviceKnows(t *testing.T) {
	administrator, keeper, mover, vault := startMoveMesh(t)
	vault.Stop()
	mover.moveAndDelete()
	waitForEqualClaims(administrator, keeper, mover)
	syncAll(administrator, keeper)
	mover.Stop()
	vault.restart()
	trailer := claim.ComputeProjectID(vault.Node.Catalog().MeshID(), "trailer")
	testutil.WaitUntil(t, func() error {
		_, err := administrator.Node.Transport().Connect(t.Context(), vault.Node.DeviceID())
		return errors.Join(err, vault.Node.Replication().WaitUntilReady(t.Context(), trailer))
	})
	var violation error
	if plan := describePlan(administrator.pruneAll()); strings.Contains(plan, "film/moved") {
		violation = errors.New(plan)
	}
	testutil.ExpectFailure(t, violation)
}

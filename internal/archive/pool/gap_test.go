package pool_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// openGap destroys a record header of the writer, which then catches up with a new keeper.
func (f *fixture) openGap() (keeper *apitest.Server) {
	f.t.Helper()
	const recordHeaderSize = 52
	f.writeFile("note", 100)
	keeper = f.addSubscriber("keeper", apitype.ModeKeep)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
	f.writer.Stop()
	for offset := -recordHeaderSize; offset < 0; offset++ {
		f.writer.Node.FlipStoredBit(f.content["note"], offset)
	}
	testutil.RequireNoError(f.t, os.RemoveAll(filepath.Join(f.writer.Node.Options.Directory, "index")))
	f.writer = f.writer.Restart()
	f.writer.Node.WaitForFile(f.project, "note", f.content["note"])
	f.writer.SyncProjects()
	return keeper
}

func TestDeviceWithAGapDoesNotCountCopies(t *testing.T) {
	f := newFixture(t)
	keeper := f.openGap()
	testutil.RequireEqual(t, keeper.Node.DeviceName(), f.waitForHealth(f.writer, apitype.HealthHealthy).AnsweredBy)
	f.addDevice("outsider")
	keeper.Stop()
	testutil.RequireContains(t, f.waitForHealth(f.writer, apitype.HealthUnknown, apitype.HealthNoAnswer).Reasons[0], "this device lacks claims")
	_, err := f.writer.RemoveMember(t.Context(), apitype.MemberRemovalRequest{Member: "keeper"})
	testutil.RequireErrorIs(t, errcode.Conflict, err)
	testutil.RequireNoError(t, f.writer.Node.Replication().AcceptProject(f.project))
	f.waitForHealth(f.writer, apitype.HealthShort, apitype.HealthTooFewKeepers)
}

func TestProjectThatIsCreatedAfterALossHasNoGap(t *testing.T) {
	f := newFixture(t)
	f.openGap()
	created, engine := f.mesh.CreateProject("later", f.writer.Node), f.writer.Node.Replication()
	testutil.RequireEqual(t, []int{1, 0}, []int{engine.CountMissingClaims(f.project), engine.CountMissingClaims(created)})
}

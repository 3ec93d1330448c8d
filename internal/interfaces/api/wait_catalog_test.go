package api_test

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestWaitCoversAKeptProjectThatArrivesMeanwhile(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	author, drive := servers[0], servers[1]
	_, err := drive.Subscribe(t.Context(), apitype.SubscriptionRequest{Mode: apitype.ModeKeep, All: true})
	testutil.RequireNoError(t, err)
	drive.SyncProjects()
	author.SyncProjects()
	_, err = drive.UpdateNetworkSettings(t.Context(), apitype.NetworkUpdate{Paused: new(true)})
	testutil.RequireNoError(t, err)
	_, err = author.CreateProjects(t.Context(), "shoot")
	testutil.RequireNoError(t, err)
	resumeErrors := make(chan error)
	time.AfterFunc(500*time.Millisecond, func() {
		_, err := drive.UpdateNetworkSettings(t.Context(), apitype.NetworkUpdate{Paused: new(false)})
		resumeErrors <- err
	})
	projects, err := drive.WaitUntilSynced(t.Context(), apitype.WaitRequest{Timeout: "120s"})
	testutil.RequireNoError(t, <-resumeErrors)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 2, len(projects))
}

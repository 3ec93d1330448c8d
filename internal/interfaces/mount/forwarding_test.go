//go:build linux

package mount_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestReadOnlyMountServesANewSubscription(t *testing.T) {
	requireReadOnlyMount(t)
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	keeper, clip := servers[0], apitest.GenerateContent(1, 100_000)
	_, err := keeper.CreateProjects(t.Context(), "archive")
	testutil.RequireNoError(t, err)
	keeper.ImportFiles("archive/day1", "clip", clip, "withdrawn", "secret")
	keeper.ImportFiles("archive/cut.fcpbundle", "media/index", "member")
	_, err = keeper.Purge(t.Context(), apitype.PurgeRequest{Path: "archive/day1/withdrawn", Confirm: true})
	testutil.RequireNoError(t, err)
	follower := servers[1].FollowWithStalledCatchUp("archive")
	film, _ := startMount(t, follower, mount.Options{IsStreaming: true, Timeout: longTimeout})
	archive := filepath.Join(filepath.Dir(film), "archive")

	testutil.RequireEqual(t, []string{"cut.fcpbundle", "day1"}, listNames(t, archive))
	testutil.RequireEqual(t, []string{"clip"}, listNames(t, archive+"/day1"))
	requireContent(t, clip, openFile(t, archive+"/day1/clip"))
	requireContent(t, "member", openFile(t, archive+"/cut.fcpbundle/media/index"))
	_, err = os.Stat(archive + "/day1/withdrawn")
	testutil.RequireErrorIs(t, fs.ErrNotExist, err)

	keeper.WriteFile("archive/day1/clip", "replaced")
	requireContent(t, "replaced", openFile(t, archive+"/day1/clip"))
	project, err := follower.GetProject(t.Context(), "archive")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, apitype.StateCatchingUp, project.State)
}

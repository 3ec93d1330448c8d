//go:build linux

package folder_test

import (
	"fmt"
	"maps"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestManyDirectoriesWithFewDescriptors(t *testing.T) {
	t.Parallel()
	clustertest.RunInNamespace(t, func(t *testing.T) {
		testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: 256}))
		mesh := peertest.NewMesh(t, 2)
		project, files := mesh.CreateProject(projectName), snapshot{}
		a, b := newDevice(t, mesh.Nodes[0], project, linux), newDevice(t, mesh.Nodes[1], project, linux)
		for index := range 400 {
			maps.Copy(files, foldertest.GenerateFiles(fmt.Sprintf("day%d/", index), 2))
		}
		a.WriteFiles(files)
		a.addFolder("")
		a.scanFolder()
		b.addFolder("")
		testutil.WaitUntil(t, func() error {
			actual := b.getFolder().GetStatus()
			if actual.State == apitype.FolderPaused || actual.State == apitype.FolderBlocked {
				t.Fatalf("expected no fault, actual %.300v", actual)
			}
			return b.Compare(files)
		})
		expectFiles(files, a, b)
	})
}

//go:build linux

package folder_test

import (
	"os"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestNewModTimeDoesNotDisplaceAnOfflineEdit(t *testing.T) {
	devices, _ := startDevices(t, linux, linux, linux)
	laptop, desktop := devices[0], devices[1]
	laptop.WriteFile("cut.bin", "v1")
	syncDevices(devices...)
	changeConcurrently(laptop, desktop, func() {
		laptop.WriteFile("cut.bin", "v2")
		laptop.scanFolder()
		desktop.requireNoError(os.Chtimes(desktop.GetPath("cut.bin"), time.Time{}, time.Now()))
	})
	expectFiles(snapshot{"cut.bin": "v2"}, devices...)
	testutil.RequireEqual(t, nil, desktop.listConflictKinds())
}

func TestNewModeMergesWithAnEditWhetherThePeerWasOfflineOrStopped(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"offline.bin": "v1", "stopped.bin": "v2"})
	changeConcurrently(a, b, func() {
		a.requireNoError(os.Chmod(a.GetPath("offline.bin"), 0o755))
		b.WriteFile("offline.bin", "v3")
	})
	a.stopSync()
	a.requireNoError(os.Chmod(a.GetPath("stopped.bin"), 0o755))
	b.WriteFile("stopped.bin", "v4")
	a.node.WaitForFile(a.project, "stopped.bin", []byte("v4"))
	a.startSync()
	expectFiles(snapshot{"offline.bin": foldertest.ExecutablePrefix + "v3", "stopped.bin": foldertest.ExecutablePrefix + "v4"}, a, b)
}

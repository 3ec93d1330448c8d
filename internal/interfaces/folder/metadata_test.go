//go:build linux

package folder_test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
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

// The folder cannot tell from which side the new bytes come, and publishes an edit of the primary one.
func TestOppositeResolutionsKeepBothSidesIfOneIsEdited(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"cut.bin": "base"})
	changeConcurrently(a, b, func() {
		a.WriteFile("cut.bin", "left")
		b.WriteFile("cut.bin", "right")
	})
	syncDevices(a, b)
	copyPath, kept := a.listConflictCopies()[0], b.readFiles()["cut.bin"]
	changeConcurrently(a, b, func() {
		b.RemovePath(copyPath)
		b.scanFolder()
		a.stopSync()
		a.RenamePath(copyPath, "cut.bin")
		a.WriteFile("cut.bin", "edit")
		a.startSync()
	})
	syncDevices(a, b)
	_, err := a.node.Merger().WaitForMerges(t.Context(), a.project)
	a.requireNoError(err)
	names := a.listConflictCopies()
	testutil.RequireEqual(t, 1, len(names))
	expectFiles(snapshot{"cut.bin": "edit", names[0]: kept}, a, b)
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

func TestIncomingMetadataReplacesAHardLinkOrAFileOfAnotherUser(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"first": "v1", "foreign": "v2"})
	a.requireNoError(os.Link(a.GetPath("first"), a.GetPath("second")))
	syncDevices(a, b)
	a.failOperation("SetTimes", "foreign", syscall.EPERM)
	modTime := time.Unix(1_600_000_000, 0)
	b.requireNoError(errors.Join(os.Chmod(b.GetPath("first"), 0o755), os.Chtimes(b.GetPath("foreign"), time.Time{}, modTime)))
	expectFiles(snapshot{"first": foldertest.ExecutablePrefix + "v1", "second": "v1", "foreign": "v2"}, b, a)
	info, err := os.Stat(a.GetPath("foreign"))
	a.requireNoError(err)
	testutil.RequireEqual(t, modTime.Unix(), info.ModTime().Unix())
}

func TestModTimeThatExFATCannotHoldIsNoEditAfterARemount(t *testing.T) {
	t.Parallel()
	mesh, mountPoint := peertest.NewMesh(t, 1), t.TempDir()
	remount := mountExFAT(t, mountPoint)
	a := newDevice(t, mesh.Nodes[0], mesh.CreateProject(projectName), linux)
	_, err := a.node.Namespace().PutFile(t.Context(), a.project, "take", strings.NewReader("v1"), namespace.PutOptions{ModTime: time.Unix(86_400, 0)})
	a.requireNoError(err)
	a.Root = mountPoint
	a.addFolder("")
	a.scanFolder()
	a.stopSync()
	remount()
	a.startSync()
	a.scanFolder()
	testutil.RequireEqual(t, []string{"v1"}, a.listHistory("take"))
}

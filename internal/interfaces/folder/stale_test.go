//go:build linux

package folder_test

import (
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// backUpPeer returns a function that stops the peer and restores the directories with names. The folder stays as it is.
func (d *device) backUpPeer(names ...string) (restore func()) {
	d.stopPeer()
	steps := []func(){d.stopPeer}
	for _, name := range names {
		steps = append(steps, d.backUpDirectory(d.getPeerPath(name)))
	}
	d.startSync()
	return func() {
		for _, step := range steps {
			step()
		}
	}
}

func TestNewFileAtAFormerPathKeepsTheRenamedFile(t *testing.T) {
	t.Parallel()
	// Each fault calls rename, and leaves the device stopped with its records from before that.
	faults := map[string]func(d *device, rename func()){
		"peer directory restored": func(d *device, rename func()) {
			defer d.backUpPeer("folders", "store", "index")()
			rename()
			d.scanFolder()
		},
		"state restored": func(d *device, rename func()) {
			defer d.backUpPeer("folders")()
			rename()
			d.scanFolder()
		},
		"crash before the commit": func(d *device, rename func()) {
			d.failOperation("Sync", "", syscall.EIO)
			rename()
			d.stopSync()
			d.disk.SetHook(nil)
		},
	}
	for faultName, injectFault := range faults {
		for name, move := range map[string]struct{ source, destination, filePath string }{
			"file":      {"day1/x", "day1/y", "day1/y"},
			"directory": {"day1", "day2", "day2/x"},
		} {
			t.Run(faultName+"/"+name, func(t *testing.T) {
				a, b := startPair(t, linux, snapshot{"day1/x": "v1"})
				injectFault(a, func() {
					b.RenamePath(move.source, move.destination)
					a.waitForFiles(snapshot{move.filePath: "v1"})
				})
				a.WriteFile("day1/x", "new")
				a.startSync()
				expectContents([]string{"new", "v1"}, a, b)
				expectFiles(snapshot{"day1/x": "new", move.filePath: "v1"}, a, b)
			})
		}
	}
}

func TestRestoredRecordTakesPartInNoMove(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		restored []string
		newFiles snapshot
	}{
		"local move":  {restored: []string{"folders", "store", "index"}},
		"remote move": {restored: []string{"folders"}, newFiles: snapshot{"x": "new"}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{"x": "v1"})
			restore := a.backUpPeer(test.restored...)
			b.RenamePath("x", "w") // A round visits "w" before it discards the record of "x".
			syncDevices(a, b)
			a.stopSync()
			b.RenamePath("w", "z")
			a.node.WaitForFile(a.project, "z", []byte("v1"))
			restore()
			a.WriteFiles(test.newFiles)
			b.setConnected(false)
			a.startSync()
			a.waitForScan()
			b.setConnected(true)
			syncDevices(a, b)
			testutil.RequireEqual(t, foldertest.MergeSnapshots(snapshot{"z": "v1"}, test.newFiles), b.readFiles())
		})
	}
}

func TestEditAfterARestoreKeepsTheConflictCopy(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"x": "v1"})
	b.setConnected(false)
	a.WriteFile("x", "from a")
	a.scanFolder()
	restore := a.backUpPeer("folders", "store", "index")
	b.WriteFile("x", "from b")
	b.scanFolder()
	b.setConnected(true)
	expectFiles(snapshot{"x": "from b", formatConflictName("x", "from a"): "from a"}, a, b)
	restore()
	a.WriteFile("x", "edit")
	a.startSync()
	expectContents([]string{"edit", "from a", "from b"}, a, b)
}

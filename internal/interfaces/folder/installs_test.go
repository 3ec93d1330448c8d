//go:build linux

package folder_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// receiveWhileStopped gives the store of d, whose folder it stops, the files that source publishes.
func (d *device) receiveWhileStopped(source *device, publish func()) {
	d.stopSync()
	publish()
	source.scanFolder()
	d.waitForClaimsOf(source)
	for path, content := range source.readFiles() {
		if !strings.HasPrefix(path, library) || !source.getEntry(library).Content.IsBundle() {
			d.node.WaitForFile(d.project, path, []byte(content))
		}
	}
}

// interruptInstall stops the folder as a kill would, once the disk has installed and before the records say so.
func (d *device) interruptInstall(installed snapshot, hook foldertest.Hook) {
	d.disk.SetHook(func(operation, path string) error {
		if reservedPaths, _ := filepath.Glob(d.GetPath(localfs.ReservedPrefix + "*")); operation == "Sync" && len(reservedPaths) == 0 {
			files, _ := d.ReadSnapshot() // A file that vanishes meanwhile shows that the install is unfinished.
			if isInstalled := len(files) > 0 && maps.Equal(files, foldertest.MergeSnapshots(files, installed)); isInstalled {
				return syscall.EIO
			}
		}
		return hook(operation, path)
	})
	d.startSync()
	d.waitForStatus(apitype.FolderPaused, "input/output error")
	d.stopSync()
	d.disk.SetHook(nil)
}

func allowOperation(string, string) error { return nil }

func TestEditAfterAnInterruptedInstallAppliesToTheInstalledVersion(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ path, command string }{
		"edit":               {"day1/cut", "printf v3 >> day1/cut"},
		"save by rename":     {"day1/cut", "printf v3 > day1/saved && mv day1/saved day1/cut"},
		"edit of a new file": {"clip", "printf v3 >> clip"},
		"edit of a bundle":   {library + "/settings", "printf v3 >> " + library + "/settings"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{"day1/cut": "v1", library + "/settings": "v1"})
			b.receiveWhileStopped(a, func() { a.WriteFile(test.path, "v2") })
			b.interruptInstall(snapshot{test.path: "v2"}, allowOperation)
			runShell(t, b.Root, test.command)
			expected := b.readFiles()
			maps.DeleteFunc(expected, func(path, _ string) bool { return strings.Contains(path, localfs.ReservedPrefix) })
			b.startSync()
			expectFiles(expected, a, b)
		})
	}
}

func TestInterruptedDownloadOfAPlainLibraryPublishesNothing(t *testing.T) {
	a, b := startPlainPair(t)
	b.receiveWhileStopped(a, func() {
		a.putFile(library+"/first", "v1")
		a.putFile(library+"/second", "v2")
	})
	b.interruptInstall(snapshot{library + "/first": "v1"}, func(operation, path string) error {
		if operation == "Rename" && path == library+"/second" {
			return errors.New("killed")
		}
		return nil
	})
	b.receiveWhileStopped(a, func() { a.putFile(library+"/settings", "v3") })
	expected, expectedClaims := a.readFiles(), a.summarizeClaims()
	b.startSync()
	expectFiles(expected, a, b)
	testutil.RequireEqual(t, expectedClaims, b.summarizeClaims())
}

func TestChangeDirectlyAfterAnInstallAppliesToTheNewVersion(t *testing.T) {
	for name, test := range map[string]struct {
		initial     snapshot
		destination string
		expected    snapshot
	}{
		"delete of a new file":      {snapshot{"notes": "text"}, "../trash", snapshot{"notes": "text"}},
		"delete of a new version":   {snapshot{"notes": "text", "clip": "v1"}, "../trash", snapshot{"notes": "text"}},
		"rename of the new version": {snapshot{"notes": "text", "clip": "v1"}, "final", snapshot{"notes": "text", "final": "v22"}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, test.initial)
			isChanged := make(chan struct{})
			b.disk.SetHook(func(operation, path string) error {
				// This is the peer's first look at the file that it has installed.
				if info, err := os.Stat(b.GetPath("clip")); operation == "Stat" && path == "clip" && err == nil && info.Size() == int64(len("v22")) {
					defer close(isChanged)
					return os.Rename(b.GetPath("clip"), b.GetPath(test.destination))
				}
				return nil
			})
			a.putFile("clip", "v22")
			<-isChanged
			b.disk.SetHook(nil)
			expectFiles(test.expected, a, b)
		})
	}
}

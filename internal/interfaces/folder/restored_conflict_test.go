//go:build linux

package folder_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// A device that lacks the later claims ends the restored one's wait, so that one publishes its files as new ones.
func TestRestoredDeviceKeepsBothSidesOfAConflictVersionsOfOneFile(t *testing.T) {
	devices, _ := startDevices(t, linux, linux, linux)
	restored, editor, outdated := devices[0], devices[1], devices[2]
	editor.WriteFile("x", "v1")
	expectFiles(snapshot{"x": "v1"}, devices...)
	outdated.setConnected(false)
	restored.stopPeer()
	restore := restored.backUpDirectory(restored.getPeerPath(""))
	restored.startSync()
	syncDevices(restored, editor)

	editor.setConnected(false)
	for d, content := range map[*device]string{restored: "v2", editor: "v3"} {
		d.WriteFile("x", content)
		d.scanFolder()
	}
	editor.setConnected(true)
	expectContents([]string{"v2", "v3"}, restored, editor)

	editor.setConnected(false)
	restored.stopPeer()
	restore()
	restored.WriteFile(restored.findPath("v2"), "v4")
	outdated.setConnected(true)
	restored.startSync()
	syncDevices(restored, outdated)
	editor.setConnected(true)
	syncDevices(devices...)

	permanodes := map[blob.Ref]bool{}
	for path := range editor.readFiles() {
		permanodes[editor.getEntry(path).Permanode] = true
	}
	var violation error
	if len(permanodes) > 1 {
		violation = fmt.Errorf("expected the versions of 1 file, actual %d files: %v", len(permanodes), editor.readFiles())
	}
	testutil.ExpectFailure(t, violation)
}

//go:build linux

package folder_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

func TestFileStaysUntilItsVersionIsWrittenAsAnotherPermanode(t *testing.T) {
	t.Parallel()
	copyName := formatConflictName("cut", "older")
	for name, move := range map[string]struct {
		source, destination string
		expected            snapshot
	}{
		"primary version": {"cut", "final/cut", snapshot{"cut": "older", "final/cut": "newer", "draft": "v1", "final/notes": "v2"}},
		"conflict copy":   {copyName, "final/cut", snapshot{"cut": "newer", "final/cut": "older", "draft": "v1", "final/notes": "v2"}},
		"onto a file":     {"draft", "final/notes", snapshot{"cut": "newer", copyName: "older", "final/notes": "v1"}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{"cut": "v0", "draft": "v1", "final/notes": "v2"})
			b.setConnected(false)
			b.WriteFile("cut", "older")
			b.scanFolder()
			a.WriteFile("cut", "newer")
			a.scanFolder()
			b.setConnected(true)
			beforeMove := snapshot{"cut": "newer", copyName: "older", "draft": "v1", "final/notes": "v2"}
			expectFiles(beforeMove, a, b)

			a.setClaimTimeout(time.Hour)
			a.failOperation("WriteFile", "final/", syscall.ENOSPC)
			_, err := b.node.Namespace().Move(t.Context(), b.project, move.source, b.project, move.destination, namespace.MoveOptions{})
			b.requireNoError(err)
			a.waitForStatus(apitype.FolderBlocked, move.source+" kept until its version is written")
			a.waitForFiles(beforeMove)

			a.disk.SetHook(nil)
			expectFiles(move.expected, a, b)
		})
	}
}

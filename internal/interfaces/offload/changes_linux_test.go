package offload_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestWriteBehindAReadOnlyBindMountIsUnsafe(t *testing.T) {
	server, options, disk := startPeer(t), createCard(t, nil), testutil.MountExFATDisk(t)
	writeClip := func(content string) {
		writeFiles(t, disk.Directory, fileMap{"C001.mov": content})
		testutil.RequireNoError(t, os.Chtimes(filepath.Join(disk.Directory, "C001.mov"), time.Unix(1e9, 0), time.Unix(1e9, 0)))
	}
	writeClip("clip")
	options.CardDirectory = t.TempDir()
	testutil.RunProgram(t, "mount", "-o", "bind,ro", disk.Directory, options.CardDirectory)
	t.Cleanup(func() { testutil.RequireNoError(t, exec.Command("umount", options.CardDirectory).Run()) })
	options.Observer = hooks{"copies": func() { writeClip("clop") }}
	requireUnsafe(t, server, options, "added or changed")
}

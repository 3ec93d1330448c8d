package scenario

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFootageInAFolderTakesItsSpaceOnceOnACloningDisk(t *testing.T) {
	t.Parallel()
	const clipSize = 48 << 20
	disk := testutil.MountCloningDisk(t)
	cluster, _ := startDevices(t, 2, launcher.Options{ChunkSize: 1 << 20, Settings: []string{`reserve = "4 MiB"`}})
	folder, own, received := filepath.Join(disk.Directory, "Film"), testutil.GenerateBytes(1, clipSize), testutil.GenerateBytes(2, clipSize)
	cluster.RunCommand(0, "disk", "add", disk.Directory)
	getUsedBytes := func() int64 {
		var status unix.Statfs_t
		testutil.RequireNoError(t, unix.Statfs(disk.Directory, &status))
		return int64(status.Blocks-status.Bfree) * status.Bsize
	}
	usedBefore := getUsedBytes()
	testutil.RequireNoError(t, errors.Join(os.Mkdir(folder, 0o700), os.WriteFile(filepath.Join(folder, "own.mov"), own, 0o600)))
	cluster.RunCommand(0, "folder", "add", "film", folder)
	cluster.PutFile(1, "film/received.mov", received)
	cluster.WaitUntil(func() error {
		_, err := os.Stat(filepath.Join(folder, "received.mov"))
		_, remoteErr := cluster.Peer(1).RunCommand(t.Context(), "stat", "film/own.mov")
		return errors.Join(err, remoteErr)
	})
	cluster.WaitForProject("film")
	testutil.RequireNoError(t, cluster.Peer(0).Stop())
	// XFS holds space beyond the end of a pack for a while. A truncation releases it.
	packs, err := filepath.Glob(filepath.Join(disk.Directory, "*", "*.pack"))
	for _, path := range packs {
		info, statErr := os.Stat(path)
		testutil.RequireNoError(t, errors.Join(err, statErr))
		testutil.RequireNoError(t, os.Truncate(path, info.Size()))
	}
	if usedBytes := getUsedBytes() - usedBefore; usedBytes > 2*clipSize*105/100 {
		t.Errorf("two clips of %d bytes take %d", clipSize, usedBytes)
	}
	for _, name := range []string{"own.mov", "received.mov"} {
		file, err := os.OpenFile(filepath.Join(folder, name), os.O_WRONLY, 0)
		testutil.RequireNoError(t, err)
		_, err = file.Write(bytes.Repeat([]byte{1}, clipSize/2))
		testutil.RequireNoError(t, errors.Join(err, file.Close(), os.Rename(file.Name(), filepath.Join(disk.Directory, name))))
	}
	testutil.RequireNoError(t, cluster.Peer(1).Stop())
	cluster.RestartPeer(0)
	cluster.RunCommand(0, "verify", "--wait", "1ms")
}

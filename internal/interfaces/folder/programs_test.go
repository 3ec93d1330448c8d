//go:build linux

package folder_test

import (
	"flag"
	"fmt"
	"os/exec"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

var sourceDirectories = flag.String("source-directories", "go encoding net", `the directories of GOROOT/src that TestUnpackAndReorganizeArchive unpacks; "." is all`)

// runScript runs a shell script in the folder of one peer and in a directory that is not synced, and
// requires the same tree on every peer as in that directory.
func (c *folderCluster) runScript(peerIndex int, reference foldertest.Tree, script string) {
	c.t.Helper()
	runShell(c.t, c.trees[peerIndex].Root, script)
	runShell(c.t, reference.Root, script)
	testutil.RequireNoError(c.t, reference.Compare(c.waitForEqualTrees()))
}

func runShell(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
}

func startProgramTest(t *testing.T, program string) (cluster *folderCluster, reference foldertest.Tree) {
	testutil.FindProgram(t, program)
	t.Parallel()
	return startCluster(t, launcher.Options{Peers: launcher.NewPeerSpecs(2), ChunkSize: tree.DefaultMeanChunkSize}), foldertest.Tree{Root: t.TempDir(), T: t}
}

func (c *folderCluster) countVersions(path string) int {
	versions, err := c.Peer(1).Client().ListHistory(c.t.Context(), projectName+"/"+path)
	testutil.RequireNoError(c.t, err)
	return len(versions)
}

func TestUnpackAndReorganizeArchive(t *testing.T) {
	cluster, reference := startProgramTest(t, "tar")
	unpack := `tar -C "$(go env GOROOT)/src" --mode=u+w -c ` + *sourceDirectories + ` | tar -x`
	cluster.runScript(0, reference, unpack)
	cluster.runScript(1, reference, "echo edit >> net/http/server.go")
	cluster.runScript(0, reference, `
		mkdir -p library/formats tests
		mv net library/network
		mv encoding/* library/formats
		rmdir encoding
		mv library/network/http/*_test.go tests
		mv library/network/http web
		mv web/server.go web/Server.go
		mv library web/library
		find go -name testdata -prune -exec rm -r {} +
		sed -i s/Copyright/Licensed/ go/ast/*.go`)
	testutil.RequireEqual(t, 2, cluster.countVersions("web/Server.go"))
	// These moves happen while the files are still being read.
	cluster.runScript(1, reference, "mkdir again; cd again; "+unpack+"; mv net ../net; rm -r go; cd ..; mv again net/again")
}

func TestRsyncInPlace(t *testing.T) {
	cluster, reference := startProgramTest(t, "rsync")
	source, clip := foldertest.Tree{Root: t.TempDir(), T: t}, apitest.GenerateContent(1, 12<<20)
	source.WriteFiles(foldertest.MergeSnapshots(foldertest.GenerateFiles("notes/", 50), snapshot{"clip.mov": clip}))
	script := fmt.Sprintf("rsync --archive --delete --checksum --inplace --no-whole-file --bwlimit=8m '%s/' .", source.Root)
	cluster.runScript(0, reference, script)
	source.WriteFile("clip.mov", "head"+clip[4:4<<20]+apitest.GenerateContent(2, 6<<20))
	source.RemovePath("notes/7")
	cluster.runScript(1, reference, script)
	testutil.RequireEqual(t, 2, cluster.countVersions("clip.mov"))
}

func TestFFmpegWritesALongClip(t *testing.T) {
	cluster, _ := startProgramTest(t, "ffmpeg")
	// Two minutes of video in five seconds. At the end, faststart rewrites the whole file in place.
	runShell(t, cluster.trees[0].Root, "ffmpeg -v error -readrate 24 -f lavfi -i testsrc=duration=120:size=320x240 -c:v mjpeg -movflags +faststart clip.mov")
	testutil.RequireEqual(t, 1, len(cluster.waitForEqualTrees()))
	testutil.RequireEqual(t, 1, cluster.countVersions("clip.mov"))
	runShell(t, cluster.trees[1].Root, "ffmpeg -v error -xerror -ss 110 -i clip.mov -f null -")
}

package compatibility

import (
	"encoding/json"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

var newFixturePath = flag.String("create", "", "write a fixture of the current format to this new `directory`")

func TestMain(m *testing.M) { clustertest.Main(m) }

// recorder drives two peer processes. The directory of peer 0 becomes the fixture.
type recorder struct {
	*clustertest.Cluster
	t        *testing.T
	commands []expectation
	peer     int // whose answers are recorded
}

func createFixture(t *testing.T, outputDirectory string) {
	r := &recorder{t: t, Cluster: clustertest.Start(t, 2, launcher.Options{Settings: []string{"min_copies = 1"}})}
	localPath := t.TempDir()
	r.CreateProject("film")
	r.writeFolder(localPath)
	r.writeHistory()
	r.runCommand(0, "evict film/footage/evicted.mov")
	r.runCommand(0, "pause")
	r.recordState()
	testutil.RequireNoError(t, r.Peer(0).Stop())

	peerDirectory := filepath.Join(outputDirectory, "peer")
	testutil.RequireNoError(t, os.CopyFS(peerDirectory, os.DirFS(r.Peer(0).Directory)))
	testutil.RequireNoError(t, os.CopyFS(filepath.Join(outputDirectory, "folder"), os.DirFS(localPath)))
	testutil.RequireNoError(t, config.Update(peerDirectory, func(settings *config.Config) { settings.Listen, settings.API = "127.0.0.1:0", "127.0.0.1:0" }))
	relocateFolder(t, peerDirectory, localPath, folderPlaceholder)
	expected := expectations{FolderRecords: readFolderRecords(t, r.Peer(0).Directory), Commands: r.commands}
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(outputDirectory, expectationsFileName), encodeJSON(t, expected), 0o644))
}

func (r *recorder) runCommand(peer int, command string) string {
	arguments := strings.Fields(command)
	return r.RunCommand(peer, arguments[0], arguments[1:]...)
}

func (r *recorder) syncPeers() {
	for _, peer := range []int{0, 1, 0} {
		r.runCommand(peer, "wait")
	}
}

func (r *recorder) writeFolder(localPath string) {
	testutil.RequireNoError(r.t, os.Mkdir(filepath.Join(localPath, "scenes"), 0o755))
	testutil.RequireNoError(r.t, os.WriteFile(filepath.Join(localPath, "scenes", "sent.txt"), []byte("sent\n"), 0o644))
	r.RunCommand(0, "folder", "add", "film/synced", localPath)
	r.writeVersion(1, "film/synced/received.txt", []byte("received\n"))
}

// writeVersion expects the version to keep the bytes that were written, whatever any release reads.
func (r *recorder) writeVersion(peer int, path string, content []byte) {
	entry := r.PutFile(peer, path, content)
	r.commands = append(r.commands, expectation{Command: "cat " + path + " --version " + entry.Claim, SHA256: computeDigest(content)})
}

func (r *recorder) writeHistory() {
	tools := r.t.TempDir()
	testutil.RequireNoError(r.t, os.WriteFile(filepath.Join(tools, "render.sh"), []byte("#!/bin/sh\n"), 0o755))
	testutil.RequireNoError(r.t, os.Symlink("render.sh", filepath.Join(tools, "link")))
	r.RunCommand(0, "put", tools, "film/tools")
	clip := testutil.GenerateBytes(1, 280_000)
	r.writeVersion(0, multiChunkPath, clip)
	r.writeVersion(0, multiChunkPath, slices.Concat(clip[:100_000], []byte("inserted"), clip[100_000:]))
	r.PutFile(1, "film/footage/evicted.mov", testutil.GenerateBytes(2, 20_000))
	r.writeVersion(0, "film/vidé.txt", nil)
	r.writeVersion(0, "film/deleted.txt", []byte("deleted"))
	r.writeVersion(0, "film/cut.xml", []byte("first cut"))
	for _, command := range []string{
		"rm film/deleted.txt", "mkdir film/empty", "mv film/tools film/scripts",
		"tag add " + multiChunkPath + " select removed", "tag remove " + multiChunkPath + " removed", "tag add film/footage day1",
		"attr set " + multiChunkPath + " camera A", "attr set film/footage removed 1", "attr unset film/footage removed",
	} {
		r.runCommand(0, command)
	}
	r.syncPeers()
	r.runCommand(1, "pause")
	r.writeVersion(0, "film/cut.xml", []byte("cut of peer 0"))
	r.writeVersion(1, "film/cut.xml", []byte("cut of peer 1"))
	r.runCommand(1, "resume")
	r.syncPeers()
}

func (r *recorder) recordState() {
	r.recordDirectory("film")
	for _, command := range []string{"ls --deleted film", "history film/deleted.txt", "conflicts", "find --tag select", "find --attr camera=A", "find --name render.sh", "device list"} {
		r.recordResult(command)
	}
	r.recordResult("project list")
	r.recordResult("status", "device_id", "blob_count", "stored_bytes")
	// Without its eviction mark, the absent file would fail the verification.
	r.recordResult("verify", "blob_count", "byte_count")
}

func (r *recorder) recordDirectory(path string) {
	for _, entry := range decodeJSON[struct{ Entries []apitype.Entry }](r.t, r.recordResult("ls "+path)).Entries {
		child := path + "/" + entry.Name
		if entry.Type == apitype.TypeDirectory {
			r.recordDirectory(child)
			continue
		}
		r.recordResult("history " + child)
		read := expectation{Command: "cat --wait 1ms " + child, ExitCode: 4}
		if entry.Complete {
			read = expectation{Command: "cat " + child, SHA256: computeDigest(r.ReadFile(r.peer, child))}
		}
		r.commands = append(r.commands, read)
	}
}

// recordResult expects the command's current result, or only its fields with the given names, and returns it.
func (r *recorder) recordResult(command string, fieldNames ...string) string {
	command += " --json"
	output := r.runCommand(r.peer, command)
	fields := decodeJSON[map[string]json.RawMessage](r.t, output)
	if len(fieldNames) > 0 {
		maps.DeleteFunc(fields, func(name string, _ json.RawMessage) bool { return !slices.Contains(fieldNames, name) })
	}
	r.commands = append(r.commands, expectation{Command: command, Result: encodeJSON(r.t, fields)})
	return output
}

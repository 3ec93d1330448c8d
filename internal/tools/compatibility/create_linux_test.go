package compatibility

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// recorder drives the peer processes whose directories become a fixture.
type recorder struct {
	*clustertest.Cluster
	t        *testing.T
	commands []expectation
	peer     int // whose answers are recorded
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

// volatileFields matches the JSON fields that describe a running process, and not what it has stored.
var volatileFields = regexp.MustCompile(`,\s*"(last_seen|release|free_bytes)":\s*("[^"]*"|\d+)`)

// recordResult expects the command's current result, or only its fields with the given names, and returns it.
func (r *recorder) recordResult(command string, fieldNames ...string) string {
	command += " --json"
	output := r.runCommand(r.peer, command)
	fields := decodeJSON[map[string]json.RawMessage](r.t, volatileFields.ReplaceAllString(output, ""))
	if len(fieldNames) > 0 {
		maps.DeleteFunc(fields, func(name string, _ json.RawMessage) bool { return !slices.Contains(fieldNames, name) })
	}
	r.commands = append(r.commands, expectation{Command: command, Result: encodeJSON(r.t, fields)})
	return output
}

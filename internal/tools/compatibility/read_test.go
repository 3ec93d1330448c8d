package compatibility

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/cli"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	expectationsFileName = "expected.json"
	// folderPlaceholder replaces the synced folder's absolute path in a fixture.
	folderPlaceholder = "FOLDER"
	multiChunkPath    = "film/footage/clip.mov"
)

// expectations is what the release that wrote a fixture read from it.
type expectations struct {
	FolderRecords []string      `json:"folder_records"`
	Commands      []expectation `json:"commands"`
}

// expectation is the outcome of one command.
type expectation struct {
	// Command is the arguments, separated by spaces.
	Command  string `json:"command"`
	ExitCode int    `json:"exit_code,omitempty"`
	// SHA256 is the digest of stdout.
	SHA256 string `json:"sha256,omitempty"`
	// Result has fields that the JSON on stdout must have. A later release may add others.
	Result json.RawMessage `json:"result,omitempty"`
}

func TestPeerDirectoriesOfAllFormatsAreReadable(t *testing.T) {
	fixtures, err := filepath.Glob("testdata/format*")
	testutil.RequireNoError(t, err)
	for _, fixture := range fixtures {
		for name, keepsIndex := range map[string]bool{"WithIndex": true, "WithoutIndex": false} {
			t.Run(filepath.Base(fixture)+name, func(t *testing.T) {
				t.Parallel()
				directory := t.TempDir()
				testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(fixture)))
				if !keepsIndex {
					testutil.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "peer", "index")))
				}
				checkFixture(t, directory)
			})
		}
	}
}

func checkFixture(t *testing.T, directory string) {
	data, err := os.ReadFile(filepath.Join(directory, expectationsFileName))
	testutil.RequireNoError(t, err)
	expected := decodeJSON[expectations](t, string(data))
	peerDirectory := filepath.Join(directory, "peer")
	testutil.RequireEqual(t, expected.FolderRecords, readFolderRecords(t, peerDirectory))
	relocateFolder(t, peerDirectory, folderPlaceholder, filepath.Join(directory, "folder"))
	server := startPausedPeer(t, peerDirectory)

	// The folder equals its records, so a scan must leave the recorded claim fingerprint unchanged.
	folder, err := server.RescanFolder(t.Context(), filepath.Join(directory, "folder"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "", folder.Reason)
	for _, command := range expected.Commands {
		checkCommand(t, peerDirectory, command)
	}

	// Equal bytes must still give an equal tree, or new files would not deduplicate against old ones.
	original := decodeJSON[apitype.Entry](t, checkCommand(t, peerDirectory, expectation{Command: "stat --json " + multiChunkPath}))
	testutil.RequireEqual(t, original.Ref, server.WriteFile("film/copy.mov", server.ReadFile(multiChunkPath)).Ref)
}

// startPausedPeer starts a peer that dials nothing.
func startPausedPeer(t *testing.T, peerDirectory string) *apitest.Server {
	settings, err := config.Load(peerDirectory)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, true, settings.Paused && !settings.MDNS)
	// A peer that cannot read its index or a state file replaces it, and only logs a warning.
	var warnings strings.Builder
	t.Cleanup(func() { testutil.RequireEqual(t, "", warnings.String()) })
	node := peertest.NewNode(t, "fixture")
	node.Options.Directory = peerDirectory
	node.Options.Logger = slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	node.Start()
	return apitest.StartServer(t, node)
}

// checkCommand returns the command's stdout.
func checkCommand(t *testing.T, peerDirectory string, expected expectation) string {
	var stdout, stderr bytes.Buffer
	exitCode := cli.Run(t.Context(), append(strings.Fields(expected.Command), "--dir", peerDirectory), cli.Streams{Stdout: &stdout, Stderr: &stderr})
	switch digest := computeDigest(stdout.Bytes()); {
	case exitCode != expected.ExitCode:
		t.Errorf("%s: expected exit code %d, actual %d with %q", expected.Command, expected.ExitCode, exitCode, &stderr)
	case expected.SHA256 != "" && expected.SHA256 != digest:
		t.Errorf("%s: expected SHA-256 %s, actual %s", expected.Command, expected.SHA256, digest)
	case expected.Result != nil:
		compareFields(t, expected.Command+": result", expected.Result, stdout.Bytes())
	}
	return stdout.String()
}

// compareFields compares two JSON values, ignoring object fields that only actual has.
func compareFields(t *testing.T, label string, expected, actual json.RawMessage) {
	switch {
	case bytes.HasPrefix(expected, []byte("{")) && bytes.HasPrefix(actual, []byte("{")):
		actualFields := decodeJSON[map[string]json.RawMessage](t, string(actual))
		for name, field := range decodeJSON[map[string]json.RawMessage](t, string(expected)) {
			compareFields(t, label+"."+name, field, actualFields[name])
			delete(actualFields, name)
		}
		if strings.HasSuffix(label, ".attributes") && len(actualFields) > 0 { // These keys are data.
			t.Errorf("%s: expected %s, actual %s", label, expected, actual)
		}
	case bytes.HasPrefix(expected, []byte("[")) && bytes.HasPrefix(actual, []byte("[")):
		expectedItems, actualItems := decodeJSON[[]json.RawMessage](t, string(expected)), decodeJSON[[]json.RawMessage](t, string(actual))
		if len(expectedItems) != len(actualItems) {
			t.Fatalf("%s: expected %d items, actual %s", label, len(expectedItems), actual)
		}
		for index, item := range expectedItems {
			compareFields(t, fmt.Sprintf("%s[%d]", label, index), item, actualItems[index])
		}
	case !bytes.Equal(expected, actual):
		t.Errorf("%s: expected %s, actual %s", label, expected, actual)
	}
}

func readFolderRecords(t *testing.T, peerDirectory string) (records []string) {
	entries, err := os.ReadDir(filepath.Join(peerDirectory, "folders"))
	testutil.RequireNoError(t, err)
	// Opening the state converts it, which the peer is to do by itself.
	copyDirectory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(copyDirectory, os.DirFS(filepath.Join(peerDirectory, "folders"))))
	store, err := state.Open(filepath.Join(copyDirectory, entries[0].Name()), state.Options{})
	testutil.RequireNoError(t, err)
	var appendDescendants func(parent state.ID, prefix string)
	appendDescendants = func(parent state.ID, prefix string) {
		children := store.ListChildren(parent, math.MaxInt)
		slices.SortFunc(children, func(a, b *state.Record) int { return strings.Compare(a.Name, b.Name) })
		for _, record := range children {
			records = append(records, fmt.Sprintf("%s as %s: permanode %s, claim %s, tree %s, timestamp %d, inode %d",
				prefix+record.Name, record.LocalName, record.Permanode, record.Claim, record.Content.Root.Ref, record.Timestamp, record.StatSignature.Inode))
		}
		for _, record := range children {
			appendDescendants(record.ID, prefix+record.Name+"/")
		}
	}
	appendDescendants(state.RootID, "")
	testutil.RequireNoError(t, store.Close())
	return append(records, "marker "+store.Header.Marker)
}

func relocateFolder(t *testing.T, peerDirectory, oldPath, newPath string) {
	path := filepath.Join(peerDirectory, "folders.json")
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(path, bytes.Replace(data, encodeJSON(t, oldPath), encodeJSON(t, newPath), 1), 0o600))
}

func computeDigest(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func decodeJSON[Value any](t *testing.T, text string) (value Value) {
	t.Helper()
	testutil.RequireNoError(t, json.Unmarshal([]byte(text), &value))
	return value
}

func encodeJSON[Value any](t *testing.T, value Value) []byte {
	data, err := json.MarshalIndent(value, "", " ")
	testutil.RequireNoError(t, err)
	return data
}

package offload_test

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload/mhl"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const remoteDirectory = "film/A001"

// fileMap holds contents by relative path.
type fileMap map[string]string

// hooks is an observer that calls a function at the start of a phase, by its description, and for "copies".
type hooks map[string]func()

func (h hooks) runHook(name string) {
	if hook := h[name]; hook != nil {
		delete(h, name)
		hook()
	}
}

func (h hooks) StartPhase(_ context.Context, description string, _ int, _ int64) (func(int64), func()) {
	h.runHook(description)
	return func(int64) {}, func() {}
}

func (h hooks) ReportCopies(apitype.Copies) { h.runHook("copies") }

func (h hooks) ReportWarning(string) {}

func startPeer(t *testing.T) *apitest.Server {
	t.Parallel()
	return apitest.StartMesh(t, 1)[0]
}

func writeFiles(t *testing.T, directory string, files fileMap) {
	t.Helper()
	for name, content := range files {
		path := filepath.Join(directory, name)
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o644))
	}
}

// createCard returns the options that offload a new card with one copy.
func createCard(t *testing.T, files fileMap) offload.Options {
	t.Helper()
	directory := t.TempDir()
	writeFiles(t, directory, files)
	return offload.Options{CardDirectory: directory, RemotePath: remoteDirectory, CopyCount: 1, ToolVersion: "test", Observer: hooks{}}
}

func describeCard(t *testing.T, directory string) (lines []string) {
	t.Helper()
	testutil.RequireNoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		lines = append(lines, fmt.Sprint(path, info.Size(), info.Mode(), info.ModTime()))
		return err
	}))
	return lines
}

func requireSafe(t *testing.T, server *apitest.Server, options offload.Options) offload.Result {
	t.Helper()
	result, err := offload.Run(t.Context(), server.Client, options)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, true, result.SafeToErase)
	return result
}

func requireUnsafe(t *testing.T, server *apitest.Server, options offload.Options, expectedMessage string) {
	t.Helper()
	result, err := offload.Run(t.Context(), server.Client, options)
	testutil.RequireContains(t, fmt.Sprint(err), expectedMessage)
	testutil.RequireEqual(t, false, result.SafeToErase)
}

func countClaims(t *testing.T, server *apitest.Server) int64 {
	t.Helper()
	project, err := server.GetProject(t.Context(), apitest.Project)
	testutil.RequireNoError(t, err)
	return project.ClaimCount
}

// findSubmatches returns the first group of each match of pattern.
func findSubmatches(pattern, text string) (groups []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

func computeC4(content string) string {
	hasher := mhl.NewHasher([]mhl.Record{{Digests: mhl.Digests{mhl.C4: ""}}})
	fmt.Fprint(hasher, content)
	return hasher.ComputeDigests()[mhl.C4]
}

// addHistory adds an ASC MHL history below prefix. Each body is the content of one hashlist element.
func (f fileMap) addHistory(prefix string, bodies ...string) fileMap {
	var chain strings.Builder
	for index, body := range bodies {
		name := fmt.Sprintf("%04d_card_2026-01-02_030405Z.mhl", index+1)
		manifest := `<hashlist version="2.0" xmlns="urn:ASC:MHL:v2.0">` + body + `</hashlist>`
		f[prefix+"ascmhl/"+name] = manifest
		fmt.Fprintf(&chain, `<hashlist sequencenr="%d"><path>%s</path><c4>%s</c4></hashlist>`, index+1, name, computeC4(manifest))
	}
	f[prefix+mhl.ChainPath] = `<ascmhldirectory xmlns="urn:ASC:MHL:DIRECTORY:v2.0">` + chain.String() + `</ascmhldirectory>`
	return f
}

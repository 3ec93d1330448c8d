package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func writeLocalTree(t *testing.T, names ...string) string {
	directory := t.TempDir()
	for _, name := range names {
		path := filepath.Join(directory, name)
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o777))
		testutil.RequireNoError(t, os.WriteFile(path, []byte(name), 0o666))
	}
	return directory
}

func TestPutContinuesPastEntriesThatThePeerRefuses(t *testing.T) {
	runner := startRunners(t, 1)[0]
	runner.requireSuccess("put", writeLocalTree(t, "directory/kept", "edit.fcpbundle/kept", "file"), "film/day")
	source := writeLocalTree(t, "a", "directory", "edit.fcpbundle", "file/one", "file/below/two", "z")
	exitCode, stdout, stderr := runner.runCommand("put", source, "film/day")
	testutil.RequireEqual(t, 1, exitCode)
	testutil.RequireContains(t, stdout, "2 files, 2 B")
	for _, expected := range []string{`skipped "directory"`, `skipped "edit.fcpbundle"`, `skipped "file"`, "3 entries were not saved"} {
		testutil.RequireContains(t, stderr, expected)
	}
	for _, name := range []string{"a", "directory/kept", "edit.fcpbundle/kept", "file", "z"} {
		testutil.RequireEqual(t, name, runner.requireSuccess("cat", "film/day/"+name))
	}
	// A destination that is a file refuses the whole tree.
	exitCode, stdout, _ = runner.runCommand("put", source, "film/day/a")
	testutil.RequireEqual(t, true, exitCode == 1 && stdout == "")
}

func TestPutOfNoFileConfirmsNoCopies(t *testing.T) {
	exitCode, _, stderr := startRunners(t, 1)[0].runCommand("put", t.TempDir(), "film/empty", "--copies", "5")
	if exitCode != 0 || strings.Contains(stderr, "confirmed") {
		t.Fatalf("expected success without a confirmation, actual exit code %d and %q", exitCode, stderr)
	}
}

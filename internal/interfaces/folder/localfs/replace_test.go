package localfs

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestCleanUpRestoresADisplacedEdit(t *testing.T) {
	path := t.TempDir()
	directory, err := Open(path)
	testutil.RequireNoError(t, err)
	defer directory.Close()
	write := func(name, content string) {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(path, name), []byte(content), 0o600))
	}
	displace := func() string {
		write("x", "synced")
		info, err := directory.Stat("x")
		name := newDisplacedName(info.StatSignature)
		testutil.RequireNoError(t, errors.Join(err, directory.Rename("x", directory, name)))
		return name
	}
	unchangedName, editedName, temporaryName := displace(), displace(), NewTemporaryName()
	write(editedName, "edited before a crash")
	write(temporaryName, "incoming")
	for _, name := range []string{unchangedName, editedName, temporaryName} {
		testutil.RequireNoError(t, CleanUp(directory, name))
	}
	names, err := directory.ListNames()
	if err != nil || len(names) != 1 || !strings.HasPrefix(names[0], recoveredPrefix) {
		t.Fatalf("expected one recovered file, actual %q with the error %v", names, err)
	}
	if actual, err := ReadOptionalFile(directory, names[0], 100); actual != "edited before a crash" {
		t.Fatalf("expected the edit, actual %q with the error %v", actual, err)
	}
}

package localtree

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/windows"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func getShortName(t *testing.T, path string) string {
	buffer := make([]uint16, windows.MAX_LONG_PATH)
	_, err := windows.GetShortPathName(windows.StringToUTF16Ptr(path), &buffer[0], uint32(len(buffer)))
	testutil.RequireNoError(t, err)
	name := filepath.Base(windows.UTF16ToString(buffer))
	if name == filepath.Base(path) {
		t.Skip("the volume generates no 8.3 names")
	}
	return name
}

func TestShortNameOfAnotherEntryIsRefused(t *testing.T) {
	directory := t.TempDir()
	clipPath, repositoryPath := filepath.Join(directory, "longfilename.mov"), filepath.Join(directory, ".git")
	testutil.RequireNoError(t, os.WriteFile(clipPath, []byte("footage"), 0o644))
	testutil.RequireNoError(t, os.Mkdir(repositoryPath, 0o755))
	testutil.RequireErrorText(t, "8.3", extractTo(t, directory, buildStream(t, getShortName(t, clipPath)+"=other")))
	requireContent(t, "footage", clipPath)
	alias := getShortName(t, repositoryPath)
	testutil.RequireErrorText(t, "8.3", extractTo(t, directory, buildStream(t, alias+"/", alias+"/config=other")))
	_, err := os.Stat(filepath.Join(repositoryPath, "config"))
	testutil.RequireErrorIs(t, os.ErrNotExist, err)
}

package catchup

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/windows"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestCopyThatKeepsCreationTimesStartsANewIncarnation(t *testing.T) {
	directory, copied := t.TempDir(), t.TempDir()
	original := openReconciled(t, directory)
	testutil.RequireNoError(t, os.CopyFS(copied, os.DirFS(directory)))
	file, err := os.OpenFile(filepath.Join(copied, directoryName, original.state.Witness.Name), os.O_WRONLY, 0)
	testutil.RequireNoError(t, err)
	// Wine derives the creation time from the modification time.
	fileTime := windows.NsecToFiletime(original.state.Witness.ChangeTime)
	testutil.RequireNoError(t, windows.SetFileTime(windows.Handle(file.Fd()), &fileTime, &fileTime, &fileTime))
	testutil.RequireNoError(t, file.Close())
	actualTime, err := readChangeTime(file.Name())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, original.state.Witness.ChangeTime, actualTime)

	reopened := openTracker(t, copied)
	testutil.RequireEqual(t, true, reopened.GetStatus(film).IsCatchingUp && reopened.CopyID() != original.CopyID())
}

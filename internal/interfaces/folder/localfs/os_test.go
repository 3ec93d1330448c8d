package localfs

import (
	"errors"
	"runtime"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFileWithAWriterIsNotRemoved(t *testing.T) {
	if runtime.GOOS == "darwin" {
		t.Skip("macOS does not report writers")
	}
	directory, err := Open(t.TempDir())
	testutil.RequireNoError(t, err)
	defer directory.Close()
	writer, err := directory.CreateFile("clip", false) // On Windows it shares delete access.
	testutil.RequireNoError(t, err)
	info, err := directory.Stat("clip")
	testutil.RequireNoError(t, err)
	testutil.RequireErrorIs(t, ErrInUse, RemoveUnchanged(directory, "clip", info.StatSignature))
	testutil.RequireNoError(t, errors.Join(writer.Close(), RemoveUnchanged(directory, "clip", info.StatSignature), directory.Sync()))
}

// scannedDirectory has no extended attributes, and a virus scanner prevents each removal.
type scannedDirectory struct{ Directory }

func (scannedDirectory) SetAttribute(string, string) error { return errors.ErrUnsupported }

func (scannedDirectory) Remove(string) error { return ErrInUse }

func (d scannedDirectory) Rename(name string, _ Directory, newName string) error {
	return d.Directory.Rename(name, d.Directory, newName)
}

func TestMarkerIsReplacedWhileThePreviousOneIsInUse(t *testing.T) {
	directory, err := Open(t.TempDir())
	testutil.RequireNoError(t, err)
	defer directory.Close()
	for _, expected := range []string{"first", "second"} {
		testutil.RequireNoError(t, WriteMarker(scannedDirectory{directory}, FolderMarker, expected))
		actual, err := ReadMarker(directory, FolderMarker)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, expected, actual)
	}
}

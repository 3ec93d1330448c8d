package localfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/fsnotify/fsnotify"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// openWithoutExclusiveRename returns a directory with the file "x".
func openWithoutExclusiveRename(t *testing.T) (directory *osDirectory, filePath string) {
	filePath = filepath.Join(t.TempDir(), "x")
	opened, err := Open(filepath.Dir(filePath))
	testutil.RequireNoError(t, errors.Join(err, os.WriteFile(filePath, []byte("synced"), 0o600)))
	directory = opened.(*osDirectory)
	directory.lacksExclusiveRename.Store(true)
	return directory, filePath
}

func TestReplacementWithoutAnExclusiveRenameNeverFreesTheName(t *testing.T) {
	directory, filePath := openWithoutExclusiveRename(t)
	defer directory.Close()
	temporaryName := NewTemporaryName()
	watcher, err := fsnotify.NewWatcher()
	testutil.RequireNoError(t, errors.Join(err, directory.root.WriteFile(temporaryName, []byte("incoming"), 0o600)))
	defer watcher.Close()
	expected, expectedErr := directory.Stat("x")
	incoming, incomingErr := directory.Stat(temporaryName)
	testutil.RequireNoError(t, errors.Join(expectedErr, incomingErr, watcher.Add(filepath.Dir(filePath))))
	testutil.RequireNoError(t, Replace(directory, temporaryName, incoming.StatSignature, "x", expected.StatSignature))
	testutil.RequireNoError(t, directory.CreateDirectory("end"))
	for event := <-watcher.Events; filepath.Base(event.Name) != "end"; event = <-watcher.Events {
		if event.Name == filePath && event.Has(fsnotify.Rename|fsnotify.Remove) {
			t.Fatalf("the file left its name: %v", event)
		}
	}
	actual, err := os.ReadFile(filePath)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "incoming", string(actual))
}

func TestWriteToAnOverwrittenFileIsRecovered(t *testing.T) {
	directory, filePath := openWithoutExclusiveRename(t)
	info, statErr := directory.Stat("x")
	file, openErr := directory.OpenFile("x")
	writer, err := os.OpenFile(filePath, os.O_WRONLY|os.O_APPEND, 0)
	testutil.RequireNoError(t, errors.Join(statErr, openErr, err, os.Remove(filePath)))
	_, err = writer.WriteString(" and edited")
	testutil.RequireNoError(t, errors.Join(err, writer.Close()))
	(&unlinkedFile{parent: directory, file: file, saved: info.StatSignature}).recoverAfterClose()
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(filePath), recoveredPrefix+"*"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 1, len(paths))
	actual, err := os.ReadFile(paths[0])
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "synced and edited", string(actual))
}

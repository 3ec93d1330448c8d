package watch

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

type fixture struct {
	*Watcher
	t        *testing.T
	rootPath string
	signal   workqueue.Signal
}

// startFixture watches a root with the directories "a" and "a/b".
func startFixture(t *testing.T, limits Limits) fixture {
	f := fixture{t: t, rootPath: t.TempDir(), signal: workqueue.NewSignal()}
	testutil.RequireNoError(f.t, os.MkdirAll(f.getPath("a/b"), 0o700))
	f.Watcher = New(limits, f.signal.Notify)
	t.Cleanup(f.Close)
	f.addDirectories("", "a", "a/b")
	return f
}

func (f fixture) getPath(name string) string { return filepath.Join(f.rootPath, name) }

func (f fixture) addDirectories(names ...string) {
	for _, name := range names {
		directory, err := localfs.Open(f.getPath(name))
		testutil.RequireNoError(f.t, err)
		info, err := directory.Stat(".")
		f.Add(f.getPath(name), name, info)
		testutil.RequireNoError(f.t, errors.Join(err, directory.Close(), f.Err()))
	}
}

func (f fixture) waitForEvents(description string, isExpected func(events map[Event]struct{}, hasOverflowed bool) bool) {
	f.t.Helper()
	for timeout := time.After(time.Minute); !isExpected(f.TakeEvents()); {
		select {
		case <-f.signal:
		case <-timeout:
			f.t.Fatalf("expected %s, actual a timeout", description)
		}
	}
}

func (f fixture) requireReportedWrite(directory, name string) {
	f.t.Helper()
	testutil.RequireNoError(f.t, os.WriteFile(filepath.Join(f.getPath(directory), name), nil, 0o600))
	f.waitForEvents("an event for "+name, func(events map[Event]struct{}, _ bool) bool {
		_, isReported := events[Event{Directory: directory, Name: name}]
		return isReported
	})
}

func (f fixture) requireRestart() {
	f.t.Helper()
	f.waitForEvents("an overflow", func(_ map[Event]struct{}, hasOverflowed bool) bool { return hasOverflowed })
	if actual := f.source.WatchList(); len(actual) > 0 {
		f.t.Fatalf("expected no watches, actual %q", actual)
	}
}

func TestDirectoryWithAWatchedDescendantCanBeRenamed(t *testing.T) {
	f := startFixture(t, Limits{})
	f.requireReportedWrite("a/b", "before")
	testutil.RequireNoError(f.t, os.Rename(f.getPath("a"), f.getPath("c")))
	if f.limits.countsEntries {
		f.requireRestart()
	}
	f.addDirectories("", "c", "c/b")
	f.requireReportedWrite("c/b", "after")
}

func TestDescriptorsOfNewAndMovedEntriesAreReleased(t *testing.T) {
	const maxWatches = 8
	f := startFixture(t, Limits{MaxWatches: maxWatches, countsEntries: true})
	testutil.RequireNoError(f.t, os.Rename(f.getPath("a"), f.getPath("c")))
	f.requireRestart()
	f.addDirectories("", "c", "c/b")
	for index := range maxWatches {
		testutil.RequireNoError(f.t, os.WriteFile(f.getPath("c/"+strconv.Itoa(index)), nil, 0o600))
	}
	f.requireRestart()
	f.addDirectories("", "c/b")
	f.requireReportedWrite("c/b", "after")
	if f.Add(f.getPath("c"), "c", localfs.Info{}); f.Err() == nil {
		t.Fatal("expected an error for a directory over the limit, actual none")
	}
}

func TestKqueueWatchesNoDirectoryWithASymlink(t *testing.T) {
	f := startFixture(t, Limits{countsEntries: true})
	incomingPath := f.getPath("a/" + localfs.NewTemporaryName())
	testutil.RequirePrerequisite(t, os.Symlink("pipe", incomingPath))
	testutil.RequireNoError(t, os.Rename(incomingPath, f.getPath("a/link")))
	f.requireRestart()
	f.addDirectories("", "a/b")
	f.Add(f.getPath("a"), "a", localfs.Info{})
	testutil.RequireErrorText(t, "symlink", f.Err())
	testutil.RequireEqual(t, false, f.IsWatched(f.getPath("a")))
	f.requireReportedWrite("a/b", "after")
}

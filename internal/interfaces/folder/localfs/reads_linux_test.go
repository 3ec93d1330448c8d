package localfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// createUnreadFile returns the directory and the path of a file called "cut".
func createUnreadFile(t *testing.T) (*osDirectory, string) {
	path := filepath.Join(t.TempDir(), "cut")
	opened, err := Open(filepath.Dir(path))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { opened.Close() })
	if !opened.(*osDirectory).recordsAccessTimes() {
		t.Skip("the temporary directory is mounted with noatime")
	}
	testutil.RequireNoError(t, WriteFile(opened, "cut", WriteOptions{Size: 2, ModTime: time.Now().Add(time.Hour)}, func(output io.Writer) error {
		_, err := io.WriteString(output, "v1")
		return err
	}))
	return opened.(*osDirectory), path
}

func readAsProgram(t *testing.T, path string) {
	_, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
}

func TestPollOfTheAccessTimeShowsOnlyReads(t *testing.T) {
	directory, path := createUnreadFile(t)
	poll := directory.pollAccessTime("cut", "cut")
	defer poll.Close()
	testutil.RequireEqual(t, saverule.UsageUnknown, poll.GetUsage())
	readAsProgram(t, path)
	poll.checkFile()
	testutil.RequireNoError(t, os.Remove(path))
	testutil.RequireEqual(t, saverule.UsageLoaded, poll.GetUsage())
}

func TestOwnReadDoesNotCountWithoutAccessTimes(t *testing.T) {
	directory, path := createUnreadFile(t)
	watch := directory.WatchReads("cut", "no such name")
	defer watch.Close()
	_, err := ReadOptionalFile(directory, "cut", 2)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, saverule.UsageNone, watch.GetUsage())
	readAsProgram(t, path)
	testutil.RequireEqual(t, saverule.UsageLoaded, watch.GetUsage())
}

func TestReadOfAProgramDuringAnOwnReadCounts(t *testing.T) {
	directory, path := createUnreadFile(t)
	watch := directory.WatchReads("cut", "cut")
	defer watch.Close()
	file, err := directory.OpenFile("cut")
	testutil.RequireNoError(t, err)
	readAsProgram(t, path)
	testutil.RequireNoError(t, file.Close())
	testutil.RequireEqual(t, saverule.UsageLoaded, watch.GetUsage())
}

func TestLoadAndSaveDuringOneOwnReadCount(t *testing.T) {
	saves := map[string]func(path string) error{
		"in place": func(path string) error { return os.WriteFile(path, []byte("v2"), 0o600) },
		"by rename": func(path string) error {
			return errors.Join(os.WriteFile(path+".tmp", []byte("v2"), 0o600), os.Rename(path+".tmp", path))
		},
	}
	for name, save := range saves {
		for _, expected := range []saverule.Usage{saverule.UsageNone, saverule.UsageLoaded} {
			t.Run(fmt.Sprint(name, expected), func(t *testing.T) {
				directory, path := createUnreadFile(t)
				watch := directory.WatchReads("cut", "cut")
				defer watch.Close()
				file, err := directory.OpenFile("cut")
				testutil.RequireNoError(t, err)
				if expected == saverule.UsageLoaded {
					readAsProgram(t, path)
				}
				testutil.RequireNoError(t, save(path))
				_, err = file.ReadAt(make([]byte, 2), 0)
				testutil.RequireNoError(t, errors.Join(err, file.Close()))
				testutil.RequireEqual(t, expected, watch.GetUsage())
			})
		}
	}
}

func TestReadAfterAWriteCountsOnlyIfTheWriteChangedNothing(t *testing.T) {
	directory, path := createUnreadFile(t)
	watch := directory.WatchReads("cut", "cut")
	defer watch.Close()
	testutil.RequireNoError(t, os.WriteFile(path, []byte("v1"), 0o600))
	readAsProgram(t, path)
	testutil.RequireEqual(t, saverule.UsageNone, watch.GetUsage())
	watch.IgnoreWrites()
	testutil.RequireEqual(t, saverule.UsageLoaded, watch.GetUsage())
}

//go:build linux

package folder_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/watch"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestSaveByDeleteAndRenameKeepsHistory(t *testing.T) {
	a, b := startPair(t, linux, nil)
	for _, content := range []string{"v1", "v2", "v3"} {
		a.WriteFile("cut.prproj", content)
		a.scanFolder()
	}
	a.WriteFile("A1B2C3", "v4")
	a.RemovePath("cut.prproj")
	expectFiles(snapshot{"A1B2C3": "v4"}, a, b)
	a.RenamePath("A1B2C3", "cut.prproj")
	expectFiles(snapshot{"cut.prproj": "v4"}, a, b)
	testutil.RequireEqual(t, []string{"v4", "v3", "v2", "v1"}, b.listHistory("cut.prproj"))
}

func (d *device) openForWriting(path string) *os.File {
	file, err := os.OpenFile(d.GetPath(path), os.O_WRONLY, 0)
	d.requireNoError(err)
	return file
}

func TestFileThatChangesWhileReadIsNotPublishedMixed(t *testing.T) {
	t.Parallel()
	first := apitest.GenerateContent(1, largeSize)
	final := "head" + first[4:largeSize-4] + "tail and more"
	for name, rules := range map[string]foldertest.Rules{"linux": linux, "windows": windows} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, rules, nil)
			var readCount atomic.Int64
			b.disk.SetHook(func(operation, path string) error {
				if operation == "ReadFile" && path == "clip" && readCount.Add(1) == 2 {
					file := b.openForWriting("clip")
					_, headErr := file.WriteAt([]byte("head"), 0)
					_, tailErr := file.WriteAt([]byte("tail and more"), largeSize-4)
					b.requireNoError(errors.Join(headErr, tailErr, file.Close()))
					if rules.IsWindows {
						b.WriteFile("clip.tmp", final)
						b.RenamePath("clip.tmp", "clip")
					}
				}
				return nil
			})
			b.WriteFile("clip", first)
			expectFiles(snapshot{"clip": final}, a, b)
			testutil.RequireEqual(t, []string{final}, a.listHistory("clip"))
		})
	}
}

func TestIncomingEditWaitsForAWriter(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"cut": "v1"})
	file := b.openForWriting("cut")
	a.WriteFile("cut", "v2")
	b.waitForStatus(apitype.FolderSyncing, "cut", "open for writing")
	_, err := file.WriteString("late write")
	b.requireNoError(errors.Join(err, file.Close()))
	expectContents([]string{"late write", "v2"}, a, b)
}

func TestIncomingEditWaitsForASharingViolation(t *testing.T) {
	a, b := startPair(t, windows, snapshot{"cut": "v1"})
	b.failOperation("OpenFile", "cut", errors.New("the file is being used by another process"))
	edit := snapshot{"cut": apitest.GenerateContent(1, largeSize)}
	a.WriteFiles(edit)
	b.waitForStatus(apitype.FolderBlocked, "cut", "used by another process")
	b.findPath("v1")
	b.disk.SetHook(nil)
	expectFiles(edit, a, b)
}

func TestEditWithRestoredModTimeIsNoticed(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"x": "v1"})
	editSilently := func(content string) {
		info, err := os.Stat(b.GetPath("x"))
		b.requireNoError(err)
		b.WriteFile("x", content)
		b.requireNoError(os.Chtimes(b.GetPath("x"), time.Time{}, info.ModTime()))
	}
	editSilently("v2")
	expectFiles(snapshot{"x": "v2"}, a, b)
	b.stopPeer()
	editSilently("v3")
	b.startSync()
	expectFiles(snapshot{"x": "v3"}, a, b)
}

func TestShiftedTimesAreNoEdits(t *testing.T) {
	files := foldertest.GenerateFiles("clip", 1000)
	a, b := startPair(t, foldertest.Rules{HasCoarseTimes: true}, files)
	claimCount := a.summarizeClaims().Count
	a.setConnected(false)
	a.WriteFile("clip7", "edit")
	for path := range files {
		b.requireNoError(os.Chtimes(b.GetPath(path), time.Time{}, time.Now().Add(time.Hour)))
	}
	b.scanFolder()
	a.setConnected(true)
	expectFiles(foldertest.MergeSnapshots(files, snapshot{"clip7": "edit"}), a, b)
	testutil.RequireEqual(t, claimCount+1, a.summarizeClaims().Count)
}

func TestLockFilesAreNotSynced(t *testing.T) {
	// Beside cut.prproj, cut.prlock would take a lock, which b shows by a generated file until some time after its end.
	a, b := startPair(t, linux, snapshot{"other.prproj": "v1"})
	for index := range 50 {
		b.setConnected(index/10%2 == 0)
		// No default rule covers the last name, so it is published whenever a scan finds it.
		locks := snapshot{"cut.prlock": strconv.Itoa(index), ".~lock.notes.odt#": "a", "cut.inuse": strconv.Itoa(index)}
		a.WriteFiles(locks)
		if index%3 == 0 {
			a.scanFolder()
		}
		for path := range locks {
			a.RemovePath(path)
		}
		if index%9 == 0 {
			a.scanFolder()
		}
	}
	expectFiles(snapshot{"other.prproj": "v1"}, a, b)
	_, err := b.node.Namespace().ListHistory(t.Context(), b.project, "cut.prlock")
	testutil.RequireEqual(t, errcode.NotFound, errcode.Classify(err))
}

func TestIgnoreRulesApplyInBothDirections(t *testing.T) {
	shared := snapshot{"cut": "v1", "cache/old": "v2"}
	a, b := startPair(t, linux, shared)
	shared[".pmeshignore"], shared["keep.tmp"] = "/cache/\r\n!keep.tmp\r\n", "v3"
	a.WriteFiles(shared)
	expectFiles(shared, a, b)
	a.RemovePath("cache/old")
	a.WriteFile("cache/local", "v4")
	a.node.PutFile(a.project, "cache/remote", []byte("v5"))
	syncDevices(a, b)
	b.requireNoError(b.Compare(shared))
	a.RemovePath(".pmeshignore")
	expectFiles(snapshot{"cut": "v1", "cache/old": "v2", "keep.tmp": "v3", "cache/local": "v4", "cache/remote": "v5"}, a, b)
}

func TestDeletedDirectoryKeepsOnlyTheUsersIgnoredFiles(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"first/x": "v1", "second/deep/y": "v2"})
	b.WriteFiles(snapshot{"first/.DS_Store": "clutter", "second/deep/draft.tmp": "mine"})
	a.RemovePath("first")
	a.RemovePath("second")
	b.waitForFiles(snapshot{"second/deep/draft.tmp": "mine"})
	b.stopPeer()
	b.startSync()
	syncDevices(a, b)
	b.waitForStatus(apitype.FolderSynced, "second/deep", "draft.tmp")
	a.requireNoError(a.Compare(snapshot{}))
	b.RemovePath("second/deep/draft.tmp")
	expectFiles(snapshot{}, a, b)
}

func TestBurstWithFewWatchesAndASmallQueue(t *testing.T) {
	t.Parallel()
	for name, limits := range map[string]watch.Limits{"few watches": {MaxWatches: 3, MaxEvents: 8}, "small queue": {MaxEvents: 8}} {
		t.Run(name, func(t *testing.T) {
			files := snapshot{}
			for index := range 20 {
				maps.Copy(files, foldertest.GenerateFiles(fmt.Sprintf("day%d/", index), *burstSize/20))
			}
			a, b := startPair(t, linux, files)
			a.stopSync()
			a.limits = limits
			a.startSync()
			if a.scanFolder(); limits.MaxWatches > 0 {
				testutil.RequireContains(t, a.getFolder().GetStatus().WatchWarning, "degraded", "scanning")
			}
			for path := range files {
				files[path] += " changed"
			}
			a.WriteFiles(files)
			expectFiles(files, a, b)
		})
	}
}

var burstSize = flag.Int("burst-size", 1000, "the number of files that TestBurstWithFewWatchesAndASmallQueue changes")

func TestTouchDoesNotHideAConcurrentExecutableBit(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"render": "v1"})
	b.stopSync()
	runShell(t, b.Root, "touch render")
	runShell(t, a.Root, "chmod +x render")
	a.scanFolder()
	b.waitForClaimsOf(a)
	b.startSync()
	syncDevices(a, b)
	for _, d := range []*device{a, b} {
		runShell(t, d.Root, "test -x render")
	}
}

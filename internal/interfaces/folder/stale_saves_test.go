//go:build linux

package folder_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	reelName = "reel.avb"
	// The versions have NUL bytes, so they do not merge.
	baseReel, firstReel, secondReel = "\x00base", "\x00first edit", "\x00second edit"
)

// startStaleEditor returns once b has loaded baseReel, and has received firstReel without reading it.
func startStaleEditor(t *testing.T, rules foldertest.Rules) (a, b *device) {
	a, b = startPair(t, rules, snapshot{reelName: baseReel})
	b.readFiles()
	a.WriteFile(reelName, firstReel)
	syncDevices(a, b)
	return a, b
}

var saveMethods = map[string]func(d *device, content string){
	"truncate": func(d *device, content string) { d.WriteFile(reelName, content) },
	"rename": func(d *device, content string) {
		d.WriteFile("reel.tmp", content)
		d.RenamePath("reel.tmp", reelName)
	},
	"delete and create": func(d *device, content string) {
		d.RemovePath(reelName)
		d.WriteFile(reelName, content)
	},
}

func expectReels(t *testing.T, a, b *device, expected ...string) {
	t.Helper()
	expectContents(slices.Sorted(slices.Values(expected)), a, b)
}

func TestSaveKeepsAVersionThatNoProgramHasRead(t *testing.T) {
	t.Parallel()
	for diskName, rules := range map[string]foldertest.Rules{"linux": linux, "no inodes": {LacksStableInodes: true}} {
		for name, save := range saveMethods {
			t.Run(diskName+"/"+name, func(t *testing.T) {
				a, b := startStaleEditor(t, rules)
				save(b, secondReel)
				syncDevices(a, b)
				expectFiles(snapshot{reelName: secondReel, formatConflictName(reelName, firstReel): firstReel}, a, b)
			})
		}
	}
}

func TestSaveAfterAReloadSupersedes(t *testing.T) {
	t.Parallel()
	reloads := map[string]func(d *device){
		"read": func(d *device) { d.readFiles() },
		"open map": func(d *device) {
			file, err := os.Open(d.GetPath(reelName))
			d.requireNoError(err)
			mapped, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
			d.requireNoError(errors.Join(err, file.Close()))
			d.T.Cleanup(func() { d.requireNoError(unix.Munmap(mapped)) })
		},
	}
	for name, reload := range reloads {
		t.Run(name, func(t *testing.T) {
			a, b := startStaleEditor(t, linux)
			reload(b)
			saveMethods["rename"](b, secondReel)
			expectReels(t, a, b, secondReel)
		})
	}
}

// The read events do not name the program, so that of a search tool counts as the editor's reload.
func TestSaveKeepsAVersionThatOnlyAnotherProgramHasRead(t *testing.T) {
	a, b := startStaleEditor(t, linux)
	runShell(t, b.Root, "grep -q edit "+reelName)
	saveMethods["rename"](b, secondReel)
	syncDevices(a, b)
	var violation error
	if b.readFiles()[formatConflictName(reelName, firstReel)] != firstReel {
		violation = errors.New("the save has replaced a version that only grep had read")
	}
	testutil.ExpectFailure(t, violation)
}

func TestAccessesThatAreNoReload(t *testing.T) {
	t.Parallel()
	for name, access := range map[string]func(a, b *device){
		"the folder reads it after a chmod": func(_, b *device) { b.requireNoError(os.Chmod(b.GetPath(reelName), 0o600)) },
		"a new mtime":                       func(_, b *device) { runShell(b.T.(*testing.T), b.Root, "touch -m "+reelName) },
		"a new mtime arrives":               func(a, _ *device) { runShell(a.T.(*testing.T), a.Root, "touch "+reelName) },
		"a restart": func(_, b *device) {
			b.stopPeer()
			b.startSync()
		},
		"an indexer": func(_, b *device) {
			file, err := os.OpenFile(b.GetPath(reelName), os.O_RDONLY|syscall.O_NOATIME, 0)
			b.requireNoError(err)
			_, err = file.Read(make([]byte, 1))
			b.requireNoError(errors.Join(err, file.Close()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireAccessTimes(t)
			a, b := startStaleEditor(t, linux)
			access(a, b)
			syncDevices(a, b)
			saveMethods["rename"](b, secondReel)
			expectReels(t, a, b, firstReel, secondReel)
		})
	}
}

func requireAccessTimes(t *testing.T) {
	var volume unix.Statfs_t
	testutil.RequireNoError(t, unix.Statfs(t.TempDir(), &volume))
	if volume.Flags&unix.ST_NOATIME != 0 {
		t.Skip("the temporary directory is mounted with noatime")
	}
}

func TestReadOfItsOwnSaveIsNoReload(t *testing.T) {
	a, b := startStaleEditor(t, linux)
	b.WriteFile(reelName, secondReel)
	b.readFiles()
	expectReels(t, a, b, firstReel, secondReel)
}

func TestTwoStaleEditorsKeepOneVersionEach(t *testing.T) {
	a, b := startStaleEditor(t, linux)
	for _, suffix := range []string{"1", "2"} {
		saveMethods["rename"](b, secondReel+suffix)
		syncDevices(a, b)
		a.WriteFile(reelName, firstReel+suffix)
		syncDevices(a, b)
	}
	expectReels(t, a, b, firstReel+"2", secondReel+"2")
}

func TestOverwriteOfAFileThatWasNeverLoadedSupersedes(t *testing.T) {
	requireAccessTimes(t)
	a, b := startPair(t, linux, snapshot{reelName: baseReel})
	a.WriteFile(reelName, firstReel)
	syncDevices(a, b)
	b.WriteFile(reelName, secondReel)
	expectReels(t, a, b, secondReel)
}

func TestWriteInPlaceKeepsTheUnreadChanges(t *testing.T) {
	t.Parallel()
	padding := strings.Repeat("\x00", 2000)
	for name, test := range map[string]struct {
		offset   int64
		expected []string
	}{
		"append":           {2005, []string{padding + "firstwrite"}},
		"other block":      {0, []string{"write" + padding[5:] + "first"}},
		"the changed part": {2000, []string{padding + "first", padding + "write"}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{reelName: padding + "base."})
			b.readFiles()
			a.WriteFile(reelName, padding+"first")
			syncDevices(a, b)
			file := b.openForWriting(reelName)
			_, err := file.WriteAt([]byte("write"), test.offset)
			b.requireNoError(errors.Join(err, file.Close()))
			expectReels(t, a, b, test.expected...)
		})
	}
}

func TestStaleSavesOfADocumentMerge(t *testing.T) {
	a, b := startPair(t, linux, snapshot{scriptName: "one\ntwo\nthree\nfour\nfive\n"})
	b.readFiles()
	a.WriteFile(scriptName, "ONE\ntwo\nthree\nfour\nfive\n")
	syncDevices(a, b)
	b.WriteFile(scriptName, "one\ntwo\nTHREE\nfour\nfive\n")
	syncDevices(a, b)
	b.WriteFile(scriptName, "one\ntwo\nTHREE\nfour\nFIVE\n")
	syncDevices(a, b)
	expectFiles(snapshot{scriptName: "ONE\ntwo\nTHREE\nfour\nFIVE\n"}, a, b)
}

func TestSaveInPlaceWhileThePeerIsStopped(t *testing.T) {
	requireAccessTimes(t)
	a, b := startStaleEditor(t, linux)
	b.stopPeer()
	b.WriteFile(reelName, secondReel)
	b.startSync()
	expectReels(t, a, b, firstReel, secondReel)
}

func TestSaveWithUnobservedReadsStandsAndBothMembersGetANotice(t *testing.T) {
	for name, save := range map[string]func(d *device){
		"rename": func(d *device) { saveMethods["rename"](d, secondReel) },
		"truncate and read": func(d *device) {
			saveMethods["truncate"](d, secondReel)
			d.waitForClockTick()
			d.readFiles()
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireAccessTimes(t)
			a, b := startStaleEditor(t, linux)
			replaced := a.getEntry(reelName).Claim
			b.stopPeer()
			save(b)
			b.startSync()
			expectReels(t, a, b, secondReel)
			for _, d := range []*device{a, b} {
				saves := d.getFolder().ListStaleSaves()
				testutil.RequireEqual(t, 1, len(saves))
				testutil.RequireEqual(t, replaced, saves[0].Replaced)
			}
		})
	}
}

func TestStaleSaveOfTheLoadedBytesIsNotUndone(t *testing.T) {
	const loaded, unread = "one\ntwo\n", "one\nTWO\n"
	a, b := startPair(t, linux, snapshot{scriptName: loaded})
	b.readFiles()
	a.updateMetadata(scriptName, namespace.MetadataUpdate{AddTags: []string{"final"}})
	a.WriteFile(scriptName, unread)
	syncDevices(a, b)
	b.WriteFile(scriptName, loaded)
	syncDevices(a, b)
	expectFiles(snapshot{scriptName: loaded, formatConflictName(scriptName, unread): unread}, a, b)
	testutil.RequireEqual(t, []string{"final"}, a.getEntry(scriptName).Tags)
}

func TestStaleSaveKeepsAFileThatWasDeletedAndAddedAgain(t *testing.T) {
	a, b := startPair(t, linux, snapshot{reelName: baseReel})
	b.readFiles()
	a.RemovePath(reelName)
	syncDevices(a, b)
	a.WriteFile(reelName, firstReel)
	syncDevices(a, b)
	b.WriteFile(reelName, secondReel)
	expectReels(t, a, b, firstReel, secondReel)
}

func TestOnlyARenameOfTheConflictCopyDiscardsTheUnreadVersion(t *testing.T) {
	t.Parallel()
	for script, expected := range map[string][]string{
		"mv reel.conflict-* reel.avb":        {firstReel},
		`printf '\000first edit' > reel.avb`: {firstReel, secondReel},
	} {
		t.Run(script[:2], func(t *testing.T) {
			a, b := startStaleEditor(t, linux)
			b.WriteFile(reelName, secondReel)
			syncDevices(a, b)
			runShell(t, a.Root, script)
			expectReels(t, a, b, expected...)
			testutil.RequireEqual(t, firstReel, b.readFiles()[reelName])
		})
	}
}

// replaceDuringLoad saves content on a, and makes a program on b load the file while the folder installs that.
func replaceDuringLoad(t *testing.T, a, b *device, expectedLoaded, content string) {
	t.Helper()
	var loaded atomic.Pointer[string]
	b.runBefore("Exchange", reelName, func() {
		data, _ := os.ReadFile(b.GetPath(reelName)) // The comparison reports a failure.
		loaded.Store(new(string(data)))
	})
	a.WriteFile(reelName, content)
	syncDevices(a, b)
	testutil.RequireEqual(t, &expectedLoaded, loaded.Load())
}

func TestFirstLoadDuringAnInstallIsTheBaseOfTheNextSave(t *testing.T) {
	a, b := startPair(t, linux, snapshot{reelName: baseReel})
	replaceDuringLoad(t, a, b, baseReel, firstReel)
	b.WriteFile(reelName, secondReel)
	syncDevices(a, b)
	expectReels(t, a, b, firstReel, secondReel)
}

func TestReloadDuringAnInstallKeepsTheEditorsEarlierSave(t *testing.T) {
	a, b := startStaleEditor(t, linux)
	b.WriteFile(reelName, secondReel)
	syncDevices(a, b)
	a.WriteFile(reelName, firstReel+"2")
	syncDevices(a, b)
	replaceDuringLoad(t, a, b, firstReel+"2", firstReel+"3")
	b.WriteFile(reelName, "\x00third edit")
	syncDevices(a, b)
	expectReels(t, a, b, firstReel+"3", secondReel, "\x00third edit")
}

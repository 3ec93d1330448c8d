package simulation

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// findEntry returns the entry at path. It has no node if the name is free. The parent of path must exist.
func (d *device) findEntry(path string) entry {
	found := entry{node: d.disk.root, path: path}
	for name := range strings.SplitSeq(path, "/") {
		found.parent, found.node, found.name = found.node, found.node.children[name], name
	}
	return found
}

func (d *device) createDirectories(path string) {
	if parentPath := slashpath.GetParent(path); parentPath != "" {
		d.createDirectories(parentPath)
	}
	if target := d.findEntry(path); target.node == nil {
		d.createDirectory(target)
	}
}

func (d *device) savePath(path string) {
	target := d.findEntry(path)
	if target.node != nil {
		target.node.noteRead()
	}
	d.saveFile(target, rand.New(rand.NewPCG(0, 0)))
}

func (d *device) movePath(source, destination string) {
	d.moveEntry(d.findEntry(source), d.findEntry(destination))
}

func (d *device) copyFile(source, destination string) {
	data, target := d.findEntry(source).node.data, d.findEntry(destination)
	created, _ := d.disk.createEntry(target.parent, target.name, false)
	d.disk.writeData(target.parent, target.name, created, data)
	d.noteMovedContent(d.findContent(data))
}

// runCommands takes a comma-separated list of "rm PATH", "mkdir PATH", "save PATH" and "mv SOURCE DESTINATION".
func (d *device) runCommands(commands string) {
	for command := range strings.SplitSeq(commands, ",") {
		switch words := strings.Fields(command); words[0] {
		case "rm":
			d.deleteEntry(d.findEntry(words[1]))
		case "mkdir":
			d.createDirectories(words[1])
		case "save":
			d.savePath(words[1])
		default:
			d.movePath(words[1], words[2])
		}
	}
}

// runScript calls script with two devices that have synced directories, and requires that they converge afterwards.
func runScript(t *testing.T, directories []string, script func(first, second *device)) {
	t.Helper()
	runScriptOn(t, fileSystems[0], directories, script)
}

func runScriptOn(t *testing.T, rules fileSystem, directories []string, script func(first, second *device)) {
	t.Helper()
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	w := r.runHistory(history{fileSystems: []fileSystem{rules, rules}, script: func(w *world) {
		for _, path := range directories {
			w.devices[0].createDirectories(path)
		}
		w.converge()
		script(w.devices[0], w.devices[1])
	}})
	if w.violation != nil {
		t.Error(w.describe())
	}
}

func TestNewFileArrivesInDirectoryThatMovedWithItsAncestor(t *testing.T) {
	runScript(t, []string{"a/b/c"}, func(first, second *device) {
		first.movePath("a/b/c", "a/b/remote")
		first.movePath("a/b", "a/moved")
		first.savePath("a/moved/remote/file")
		first.runFor(3 * time.Second)
		second.stopEngine()
		second.movePath("a/b/c", "local")
		second.movePath("a", "a2")
		second.receiveAll(first)
	})
}

// The local moves close no cycle in the synced tree. In the remote tree, where c is below b, they do together.
func TestTwoLocalMovesDoNotCloseRemoteCycle(t *testing.T) {
	runScript(t, []string{"a/b", "c"}, func(first, second *device) {
		first.movePath("c", "a/b/c")
		first.movePath("a/b", "b")
		first.runFor(time.Second)
		second.movePath("a/b", "a/renamed")
		second.movePath("a", "c/a")
		second.receiveAll(first)
	})
}

func TestDeletedDirectoriesThatTradePlacesCloseNoSyncedCycle(t *testing.T) {
	runScript(t, []string{"a/b"}, func(first, second *device) {
		first.savePath("file")
		first.converge()
		first.movePath("a/b", "b")
		first.deleteEntry(first.findEntry("a"))
		first.runFor(convergenceDuration)
		second.movePath("a/b", "c")
		second.movePath("a", "c/a")
		second.movePath("file", "c/a/file")
		second.movePath("c", "file")
		second.receiveAll(first)
	})
}

func TestMovesBelowTheCycleRootOfACycleSaveTheirIntents(t *testing.T) {
	runScript(t, []string{"a/c", "a/d", "b"}, func(first, second *device) {
		first.movePath("a", "b/a")
		second.movePath("b", "a/b")
		first.runFor(convergenceDuration)
		second.runFor(convergenceDuration)
		first.converge()
		for _, present := range listEntries(first.disk.root, "") {
			if present.name == "c" || present.name == "d" {
				first.movePath(present.path, present.path+"2")
			}
		}
	})
}

func TestFileThatIsRenamedAndEditedKeepsItsPermanode(t *testing.T) {
	runScript(t, []string{"a"}, func(first, _ *device) {
		first.savePath("draft")
		first.converge()
		expected := first.replica.listEntries()["draft"].Permanode
		first.stopEngine()
		first.movePath("draft", "a/final")
		first.savePath("a/final")
		first.converge()
		testutil.RequireEqual(t, expected, first.replica.listEntries()["a/final"].Permanode)
	})
}

func TestDeleteOfDirectoriesThatHaveTradedPlacesIsPublished(t *testing.T) {
	runScript(t, []string{"a/b"}, func(first, second *device) {
		first.savePath("c")
		first.converge()
		first.runCommands("rm c, mv a/b c, mv a c/a")
		first.runFor(0)
		first.runCommands("rm c")
		first.converge()
		testutil.RequireEqual(t, "", second.describeFiles())
	})
}

// The local move of b closes a cycle with the remote ones through a, whose delete waits for b to leave it.
func TestLocalMoveDoesNotWaitForADeletedDirectoryInARemoteCycle(t *testing.T) {
	runScript(t, []string{"a/b", "c"}, func(first, second *device) {
		first.runCommands("mv a/b b, mv a b/a, mv c b/a/c")
		first.runFor(convergenceDuration)
		second.runCommands("mv a/b c/b, rm a")
		second.receiveAll(first)
	})
}

func TestDirectoryOnFATThatKeepsAFileHasNotMoved(t *testing.T) {
	runScriptOn(t, exFAT, []string{"a/swapped", "b"}, func(first, _ *device) {
		first.savePath("a/kept")
		first.converge()
		first.savePath("b/swapped")
		first.converge()
		first.stopEngine()
		first.runCommands("mv b/swapped spare, mv a/swapped b/swapped, mv spare a/swapped")
	})
}

// On FAT the new file settles for so long that the moved directory takes a substitute name meanwhile.
func TestDeletedDirectoryWithANewFileMergesWithTheOneThatIsMovedToItsName(t *testing.T) {
	runScriptOn(t, exFAT, []string{"a", "b"}, func(first, second *device) {
		first.savePath("a/moved")
		first.converge()
		for _, command := range []string{"rm b", "mv a b"} {
			first.runCommands(command)
			first.runFor(convergenceDuration)
		}
		second.savePath("b/new")
		first.converge()
		for _, d := range first.devices {
			testutil.RequireEqual(t, ` b/ b/moved="save 000" b/new="save 001"`, d.describeFiles())
		}
	})
}

// In the restored state b is inside c. The record of c's move into b therefore waits for the local move of b, whose remote cycle includes c.
func TestCycleOfLocalAndRemoteMovesEndsAfterARestoreOfTheState(t *testing.T) {
	runScript(t, []string{"a", "c/b"}, func(first, second *device) {
		second.takeBackup()
		first.runCommands("mv c/b b, mv c b/c")
		first.converge()
		first.runCommands("mv a b/c/a")
		first.runFor(convergenceDuration)
		second.restoreBackup(partState)
		second.runCommands("mv b a/b")
		second.receiveAll(first)
	})
}

// The two orders make each of the merged directories the one with the lesser permanode.
func TestDirectoryFollowsItsPermanodeOutOfAMerge(t *testing.T) {
	for _, pair := range [][2]string{{"a", "b"}, {"b", "a"}} {
		runScript(t, []string{"a", "b"}, func(first, second *device) {
			expected := first.findEntry(pair[0]).node
			first.movePath(pair[0], "merged")
			first.runFor(convergenceDuration)
			second.movePath(pair[1], "merged")
			second.sendChanges(first)
			second.movePath(pair[0], "final")
			second.sendChanges(first)
			testutil.RequireEqual(t, true, first.findEntry("final").node == expected)
		})
	}
}

// In these histories, a new directory contains a missing entry that another device has moved to the directory's name.
func TestNewDirectoryDoesNotWaitForAnAbsenceBelowItself(t *testing.T) {
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	for _, seed := range []uint64{43612, 205080} {
		testutil.RequireNoError(t, r.runHistory(generateHistory(seed)).violation)
	}
}

func TestHistoriesOfOpenBugs(t *testing.T) {
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	const editBesideAMoveSeed, installBesideAMoveSeed = 61682, 101098
	const lostSwapSeed, overwriteAfterACrashSeed, restoredUnsentFileSeed = 214253, 218652, 219323
	for _, seed := range []uint64{editBesideAMoveSeed, installBesideAMoveSeed, lostSwapSeed, overwriteAfterACrashSeed, restoredUnsentFileSeed} {
		testutil.ExpectFailure(t, r.runHistory(generateHistory(seed)).violation)
	}
}

// In this history, a directory on exFAT is renamed right after the install of one of its two recorded files.
func TestDirectoryIsRecognizedByAnInstallInDoubt(t *testing.T) {
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	testutil.RequireNoError(t, r.runHistory(generateHistoryWithBacklog(816)).violation)
}

// In these histories, two changes of one round repeat the same side of a conflict.
func TestChangesThatWriteOneRegisterSaveTheirIntents(t *testing.T) {
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	for _, seed := range []uint64{41672, 61717} {
		testutil.RequireNoError(t, r.runHistory(generateHistory(seed)).violation)
	}
}

// In this history, a folder on exFAT crashes while it renames a directory, and afterwards recognizes only a subdirectory of it.
func TestUnrecognizedDirectoryDoesNotWaitForItsOwnRecord(t *testing.T) {
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	testutil.RequireNoError(t, r.runHistory(generateHistory(116716)).violation)
}

// In this history, the subdirectories of two directories on exFAT have files with one name, size and mtime.
func TestNestedTwinsDoNotIdentifyADirectory(t *testing.T) {
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	testutil.RequireNoError(t, r.runHistory(generateHistory(109661)).violation)
}

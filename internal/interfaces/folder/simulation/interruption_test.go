package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// On exFAT nothing but the record shows that an install has happened.
func TestCleanStopAtAnyMomentLeavesNoDoubt(t *testing.T) {
	const maxAccessCount = 120
	for accessCount := 1; accessCount <= maxAccessCount; accessCount += 3 {
		runScriptOn(t, exFAT, nil, func(first, second *device) {
			first.savePath("file")
			first.runFor(convergenceDuration)
			second.receiveAll(first)
			second.interruption, second.accessCountdown = second.cancel, accessCount
			for second.hasInput() {
				var err error
				if second.nextTime, err = second.engine.Step(); err != nil {
					testutil.RequireErrorIs(t, context.Canceled, err)
					break
				}
			}
			if second.stopEngine(); second.findEntry("file").node != nil {
				second.runCommands("rm file")
			}
		})
	}
}

func TestIncomingFileDuringTheFirstScanDoesNotHideARestoredBackup(t *testing.T) {
	const ignoredCount = 4096 // So many entries end the first step of the scan.
	runScript(t, []string{"a", "b"}, func(first, second *device) {
		backupTime := second.disk.root.modTime
		first.savePath("later")
		first.converge()
		second.stopEngine()
		for index := range ignoredCount {
			second.findEntry("a").node.children[fmt.Sprint(".pmesh-", index)] = second.disk.newInode(false)
		}
		second.runCommands("rm later")
		second.disk.root.modTime = backupTime
		first.savePath("incoming")
		first.sendChanges(second)
		testutil.RequireEqual(t, true, second.engine.GetProgress().IsRollbackHeld)
	})
}

func TestChangeAfterACrashAtAnyMomentAppliesToTheVersionOnTheDisk(t *testing.T) {
	const maxAccessCount = 60
	for _, command := range []string{"rm a/new", "rm a/old", "save a/old"} {
		for accessCount := 1; accessCount <= maxAccessCount; accessCount++ {
			runScript(t, []string{"a"}, func(first, second *device) {
				path := strings.Fields(command)[1]
				first.savePath("a/old")
				first.converge()
				first.savePath(path)
				second.interruption, second.accessCountdown = func() { panic(errCrash) }, accessCount
				first.sendChanges(second)
				if second.killEngine(); second.describeFiles() != first.describeFiles() {
					return
				}
				second.runCommands(command)
				expected := second.describeFiles()
				first.converge()
				testutil.RequireEqual(t, expected, first.describeFiles())
			})
		}
	}
}

func TestDeleteAfterACrashDuringAnInstallIsPublishedOnExFAT(t *testing.T) {
	const maxAccessCount = 120
	var violation error
	for accessCount := 1; accessCount <= maxAccessCount && violation == nil; accessCount++ {
		runScriptOn(t, exFAT, nil, func(first, second *device) {
			first.savePath("file")
			second.interruption, second.accessCountdown = func() { panic(errCrash) }, accessCount
			first.sendChanges(second)
			if second.killEngine(); second.findEntry("file").node == nil {
				return
			}
			second.runCommands("rm file")
			if first.converge(); first.findEntry("file").node != nil {
				violation = errors.New("the deleted file has returned")
			}
		})
	}
	testutil.ExpectFailure(t, violation)
}

// isRemovalHeldOnExFAT removes a file from a stopped folder and sets the mtime of its directory to the result of selectModTime,
// which gets the mtime from before that file and the current one.
func isRemovalHeldOnExFAT(t *testing.T, selectModTime func(backup, current int64) int64) (isHeld bool) {
	t.Helper()
	runScriptOn(t, exFAT, []string{"a"}, func(first, second *device) {
		backupTime := second.findEntry("a").node.modTime
		first.runFor(time.Minute)
		first.savePath("a/later")
		first.converge()
		second.stopEngine()
		currentTime := second.findEntry("a").node.modTime
		second.runCommands("rm a/later")
		second.findEntry("a").node.modTime = selectModTime(backupTime, currentTime)
		second.sendChanges(first)
		isHeld = second.engine.GetProgress().IsRollbackHeld
	})
	return isHeld
}

func TestRestoreThatOnlyRemovesAFileIsHeldOnExFAT(t *testing.T) {
	testutil.RequireEqual(t, true, isRemovalHeldOnExFAT(t, func(backup, _ int64) int64 { return backup }))
}

func TestDeleteIsNotHeldOnExFAT(t *testing.T) {
	for _, shift := range []time.Duration{0, time.Minute} {
		testutil.RequireEqual(t, false, isRemovalHeldOnExFAT(t, func(_, current int64) int64 { return current + int64(shift) }))
	}
}

// The directory's mtime is also that of a drive which was attached in another time zone.
func TestRestoreOfADirectoryFromExactlyAnHourBeforeIsHeldOnExFAT(t *testing.T) {
	var violation error
	if !isRemovalHeldOnExFAT(t, func(_, current int64) int64 { return current - int64(time.Hour) }) {
		violation = errors.New("the absence was published as a delete")
	}
	testutil.ExpectFailure(t, violation)
}

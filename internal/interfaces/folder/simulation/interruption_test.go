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

func TestRestoreThatOnlyRemovesAFileIsHeldOnExFAT(t *testing.T) {
	const backupAge = time.Minute
	for shift, isHeld := range map[time.Duration]bool{-backupAge: true, 0: false, -time.Hour: false, time.Minute: false} {
		runScriptOn(t, exFAT, []string{"a"}, func(first, second *device) {
			first.runFor(backupAge)
			first.savePath("a/later")
			first.converge()
			second.stopEngine()
			modTime := second.findEntry("a").node.modTime
			second.runCommands("rm a/later")
			second.findEntry("a").node.modTime = modTime + int64(shift)
			second.sendChanges(first)
			testutil.RequireEqual(t, isHeld, second.engine.GetProgress().IsRollbackHeld)
		})
	}
}

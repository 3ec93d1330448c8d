package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const convergenceDuration = 3 * time.Second

// sendChanges publishes the changes of the device, and lets destination apply them.
func (d *device) sendChanges(destination *device) {
	d.runFor(convergenceDuration)
	destination.receiveAll(d)
	destination.runFor(convergenceDuration)
}

func TestDirectoryThatKeepsALostVersionTakesInTheOneThatIsMovedToItsName(t *testing.T) {
	runScript(t, []string{"a/nested", "b/nested"}, func(first, second *device) {
		first.savePath("a/nested/moved")
		first.converge()
		first.savePath("b/nested/lost")
		first.sendChanges(second)
		first.loseClaims(nil)
		first.deleteEntry(first.findEntry("b"))
		first.runFor(convergenceDuration)
		first.movePath("a", "b")
		first.sendChanges(second)
		testutil.RequireEqual(t, ` b/ b/nested/ b/nested/lost="save 001" b/nested/moved="save 000"`, second.describeFiles())
	})
}

func TestLostEditSupersedesItsPredecessors(t *testing.T) {
	for name, counts := range map[string]struct{ sent, lost, later int }{
		"one edit": {lost: 1}, "several edits": {lost: 3}, "some were sent": {sent: 2, lost: 2}, "edited again": {sent: 1, lost: 1, later: 1},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, nil, func(first, second *device) {
				second.savePath("file")
				second.converge()
				saveRepeatedly := func(count int) {
					for range count {
						first.savePath("file")
						first.runFor(convergenceDuration)
					}
				}
				saveRepeatedly(counts.sent)
				sent := slices.Clone(first.replica.claims)
				saveRepeatedly(counts.lost)
				first.loseClaims(sent)
				saveRepeatedly(counts.later)
				expected := ` file="` + first.findEntry("file").node.data + `"`
				first.converge()
				testutil.RequireEqual(t, expected, second.describeFiles())
			})
		})
	}
}

func TestDeleteThatAnotherDeviceHadPublishedFirstSurvivesTheLossOfThatClaim(t *testing.T) {
	runScript(t, []string{"a"}, func(first, second *device) {
		first.runCommands("save file, save a/file")
		first.converge()
		for _, d := range first.devices {
			d.runCommands("rm file, rm a")
		}
		first.sendChanges(second)
		first.loseClaims(nil)
		first.runAction(action{kind: actionLoseState})
		first.converge()
		testutil.RequireEqual(t, "", first.describeFiles())
	})
}

func TestLostEditConflictsWithAConcurrentOne(t *testing.T) {
	runScript(t, nil, func(first, second *device) {
		first.savePath("file")
		first.converge()
		for _, d := range []*device{second, first, first} {
			d.savePath("file")
			d.runFor(convergenceDuration)
		}
		first.loseClaims(second.replica.claims)
		first.converge()
		testutil.RequireEqual(t, 2, len(listEntries(second.disk.root, "")))
	})
}

func TestFolderFollowsTheProjectAfterAnotherDevicesResolutionIsLost(t *testing.T) {
	runScript(t, nil, func(first, second *device) {
		first.savePath("file")
		first.converge()
		for _, d := range first.devices {
			d.savePath("file")
			d.runFor(convergenceDuration)
		}
		first.converge()
		expected := second.describeFiles()
		first.runCommands("rm file")
		first.sendChanges(second)
		first.loseClaims(nil)
		second.runFor(2 * convergenceDuration)
		testutil.RequireEqual(t, expected, second.describeFiles())
	})
}

func TestFolderFollowsTheEditOfAVersionWhoseRepeatIsLost(t *testing.T) {
	runScript(t, nil, func(first, second *device) {
		first.savePath("file")
		first.converge()
		for _, d := range first.devices {
			d.savePath("file")
			d.runFor(convergenceDuration)
		}
		first.converge()
		copyPath := listEntries(first.disk.root, "")[1].path
		first.runCommands("rm " + copyPath)
		first.sendChanges(second)
		first.loseClaims(nil)
		first.runFor(2 * convergenceDuration)
		first.savePath("file")
		first.sendChanges(second)
		second.runFor(2 * convergenceDuration)
		testutil.RequireEqual(t, first.describeFiles(), second.describeFiles())
	})
}

func TestDeleteSurvivesTheSecondLossOfItsClaim(t *testing.T) {
	runScript(t, nil, func(first, second *device) {
		first.savePath("file")
		first.converge()
		first.runCommands("rm file")
		first.runFor(convergenceDuration)
		first.loseClaims(first.replica.claims)
		first.runFor(convergenceDuration)
		first.loseClaims(nil)
		first.converge()
		testutil.RequireEqual(t, "", second.describeFiles())
	})
}

func TestDeleteAppliesToALostVersionThatReturns(t *testing.T) {
	for variant := range 4 {
		isDeleteLost, isStopped := variant&1 != 0, variant&2 != 0
		runScript(t, nil, func(first, second *device) {
			first.runCommands("mkdir a, save a/file, save file")
			first.sendChanges(second)
			returning := slices.Clone(first.replica.claims)
			first.stopEngine()
			if first.runCommands("rm a, rm file"); isDeleteLost {
				first.runFor(convergenceDuration)
			}
			first.loseClaims(nil)
			if first.runFor(convergenceDuration); isStopped {
				first.stopEngine()
			}
			for _, stored := range returning {
				second.replica.applyClaim(stored)
			}
			first.converge()
			testutil.RequireEqual(t, "", second.describeFiles())
		})
	}
}

// In this history, a restored device edits a deleted file whose history has a later version of its own.
func TestLostEditDoesNotSupersedeAnOwnVersionThatTheDiskNeverHad(t *testing.T) {
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	testutil.RequireNoError(t, r.runHistory(generateHistory(81488)).violation)
}

func TestWipeDoesNotPublishADeleteThatYieldedToAMoveOutOfTheFolder(t *testing.T) {
	runScript(t, nil, func(first, second *device) {
		first.runCommands("mkdir a, save a/file")
		first.converge()
		expected := first.describeFiles()
		second.toggleRules()
		second.runFor(convergenceDuration)
		second.runCommands("rm a")
		first.runCommands("mv a c")
		first.sendChanges(second)
		first.runCommands("mv c a")
		first.runFor(convergenceDuration)
		first.loseClaims(first.replica.claims)
		first.converge()
		testutil.RequireEqual(t, expected, first.describeFiles())
	})
}

func TestDeleteOfADirectoryThatWasPublishedAgainAppliesToItsReturningFiles(t *testing.T) {
	runScript(t, nil, func(first, second *device) {
		first.runCommands("mkdir a/b, save a/file, save a/b/file")
		first.sendChanges(second)
		returning := slices.Clone(first.replica.claims)
		first.loseClaims(nil)
		second.runFor(convergenceDuration)
		second.runCommands("rm a")
		second.runFor(convergenceDuration)
		for _, stored := range returning {
			first.replica.applyClaim(stored)
		}
		first.converge()
		testutil.RequireEqual(t, false, strings.Contains(first.describeFiles(), "file"))
	})
}

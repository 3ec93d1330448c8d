package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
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

// publishCommands lets the folder run after each argument of runCommands.
func (d *device) publishCommands(commandLists ...string) {
	for _, commands := range commandLists {
		d.runCommands(commands)
		d.runFor(convergenceDuration)
	}
}

// loseClaimsTemporarily is loseClaims(nil). The function that it returns gives the claims and their content back to the device.
func (d *device) loseClaimsTemporarily() (restoreClaims func()) {
	lost := &device{replica: &replica{claims: d.replica.claims, contents: d.replica.contents}}
	d.loseClaims(nil)
	return func() { d.receiveAll(lost) }
}

func TestDeleteAppliesToALostVersionThatReturnsInARenamedDirectory(t *testing.T) {
	for _, command := range []string{"rm a/file", "rm a"} {
		for _, isPublishedAgain := range []bool{false, true} {
			t.Run(fmt.Sprint(command, isPublishedAgain), func(t *testing.T) {
				runScript(t, nil, func(first, second *device) {
					first.runCommands("mkdir a, save a/file")
					first.sendChanges(second)
					first.runCommands("mv a b")
					first.runFor(convergenceDuration)
					restoreClaims := first.loseClaimsTemporarily()
					if isPublishedAgain {
						second.runFor(convergenceDuration)
					}
					second.runCommands(command)
					second.runFor(convergenceDuration)
					restoreClaims()
					first.converge()
					testutil.RequireEqual(t, false, strings.Contains(first.describeFiles(), "file"))
				})
			})
		}
	}
}

func TestLostVersionThatWasMovedSurvivesItsDelete(t *testing.T) {
	runScript(t, []string{"a", "b"}, func(first, second *device) {
		first.savePath("a/file")
		first.sendChanges(second)
		first.runCommands("mv a/file b/file")
		first.runFor(convergenceDuration)
		expected, restoreClaims := first.describeFiles(), first.loseClaimsTemporarily()
		second.runCommands("rm a/file")
		second.runFor(convergenceDuration)
		restoreClaims()
		first.converge()
		testutil.RequireEqual(t, expected, second.describeFiles())
	})
}

func TestDeleteAppliesToALostVersionThatReturnsAsAConflictCopy(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		runScript(t, nil, func(first, second *device) {
			first.savePath("file")
			first.sendChanges(second)
			restoreClaims := first.loseClaimsTemporarily()
			second.publishCommands("rm file", "save file")
			expected := second.describeFiles()
			if restoreClaims(); isStopped {
				second.stopEngine()
			}
			first.converge()
			testutil.RequireEqual(t, expected, first.describeFiles())
		})
	}
}

func TestLostVersionFollowsAMoveOnceItsDestinationIsFree(t *testing.T) {
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	testutil.RequireNoError(t, r.runHistory(history{fileSystems: slices.Repeat(fileSystems[:1], 3), script: func(w *world) {
		mover, editor, receiver := w.devices[0], w.devices[1], w.devices[2]
		mover.runCommands("save file, save other")
		w.converge()
		editor.savePath("file")
		editor.sendChanges(receiver)
		mover.publishCommands("rm other", "mv file other")
		w.loseClaims(mover.replica.claims)
		receiver.runFor(convergenceDuration)
		testutil.RequireEqual(t, ` other="save 002"`, receiver.describeFiles())
	}}).violation)
}

func TestFileFollowsAMoveWhileItsNextVersionIsIncomplete(t *testing.T) {
	runScript(t, nil, func(first, second *device) {
		first.runCommands("save file, save other")
		first.converge()
		first.publishCommands("rm other", "mv file other", "save other")
		for _, stored := range first.replica.claims {
			second.replica.applyClaim(stored)
		}
		second.runFor(convergenceDuration)
		testutil.RequireEqual(t, ` other="save 000"`, second.describeFiles())
	})
}

// In this history, a folder on exFAT writes a file under its new path before it has read the old copy, and a user deletes it there.
func TestOldCopyIsNoDestinationOfAMoveAfterTheLossOfTheState(t *testing.T) {
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	testutil.RequireNoError(t, r.runHistory(generateHistory(75830)).violation)
}

func TestLostEditSupersedesItsBaseAfterAnotherFolderHasAddedItsBytes(t *testing.T) {
	runScript(t, nil, func(first, second *device) {
		first.savePath("file")
		first.converge()
		first.savePath("file")
		first.sendChanges(second)
		first.loseClaims(nil)
		second.runAction(action{kind: actionLoseState, device: 1})
		second.runFor(convergenceDuration)
		first.converge()
		testutil.RequireEqual(t, ` file="save 001"`, second.describeFiles())
	})
}

func TestMoveBesideADeleteHasOneOutcomeWhetherOrNotAClaimWasWiped(t *testing.T) {
	for _, commands := range [][2]string{{"mv a b", "rm a"}, {"rm a", "mv a b"}, {"mv a/file moved", "rm a/file"}, {"rm a/file", "mv a/file moved"}, {"mv a/file moved", "rm a"}} {
		t.Run(fmt.Sprint(commands), func(t *testing.T) {
			outcomes := map[bool][]string{}
			for _, isWiped := range []bool{false, true} {
				runScript(t, []string{"a"}, func(first, second *device) {
					first.savePath("a/file")
					first.converge()
					first.publishCommands(commands[0])
					if second.publishCommands(commands[1]); isWiped {
						first.loseClaims(second.replica.claims)
					}
					first.converge()
					outcomes[isWiped] = append(first.describeOutcome(), first.describeFiles())
				})
			}
			testutil.RequireEqual(t, outcomes[false], outcomes[true])
		})
	}
}

// recordMerge saves new bytes as the merge of the versions of the file at path.
func (d *device) recordMerge(path string) (data string) {
	data, permanode := d.formatSave(false), d.replica.listEntries()[path].Permanode
	root, err := d.replica.WriteFile(d.t.Context(), strings.NewReader(data))
	testutil.RequireNoError(d.t, err)
	d.contents[root], d.uncommitted = &content{data: data}, []namespace.Change{{Kind: namespace.ChangeCreateDirectory}} // checkClaim accepts that kind without a cause.
	testutil.RequireNoError(d.t, d.replica.ReadMirror(d.t.Context(), func(mirror *namespace.Mirror) error {
		return d.replica.namespace.RecordMergedValue(d.t.Context(), projectID, permanode, mirror.View().ListVersions(permanode), claim.Content{Root: root})
	}))
	return data
}

func TestMergedFileStaysUntilItsSeparatedInputIsComplete(t *testing.T) {
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	testutil.RequireNoError(t, r.runHistory(history{fileSystems: slices.Repeat(fileSystems[:1], 3), script: func(w *world) {
		absent, editor, receiver := w.devices[0], w.devices[1], w.devices[2]
		absent.savePath("file")
		w.converge()
		absent.publishCommands("save file")
		editor.publishCommands("save file")
		receiver.receiveAll(editor)
		for _, stored := range absent.replica.claims {
			receiver.replica.applyClaim(stored)
		}
		merged := receiver.recordMerge("file")
		receiver.runFor(convergenceDuration)
		testutil.RequireEqual(t, merged, receiver.findEntry("file").node.data)
		editor.savePath("file")
		editor.sendChanges(receiver)
		receiver.runFor(time.Minute)
		testutil.RequireEqual(t, merged, receiver.findEntry("file").node.data)
		absent.sendChanges(receiver)
		testutil.RequireEqual(t, editor.findEntry("file").node.data, receiver.findEntry("file").node.data)
	}}).violation)
}

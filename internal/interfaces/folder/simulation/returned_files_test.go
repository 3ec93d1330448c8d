package simulation

import (
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDeleteOfBothSidesOfAConflictSurvivesACrash(t *testing.T) {
	const maxAccessCount = 60
	for accessCount := 1; accessCount <= maxAccessCount; accessCount++ {
		runScript(t, nil, func(first, second *device) {
			first.runCommands("mkdir a, save a/file")
			second.runCommands("mkdir a, save a/file")
			first.converge()
			first.runCommands("rm a")
			first.interruption, first.accessCountdown = func() { panic(errCrash) }, accessCount
			first.runFor(convergenceDuration)
		})
	}
}

func TestDeleteOfAFileSurvivesTheMoveOfTheDirectoryThatHadItsName(t *testing.T) {
	runScript(t, []string{"a"}, func(first, second *device) {
		first.runCommands("mkdir a/name, save a/name/file")
		second.runCommands("save a/name")
		first.converge()
		testutil.RequireNoError(t, first.violation)
		first.runCommands("mv a/name moved, rm a")
	})
}

func TestDeleteOfAFileSurvivesAnIncomingMoveOfTheDirectoryThatHadItsName(t *testing.T) {
	runScript(t, nil, func(first, second *device) {
		first.runCommands("mkdir name")
		second.runCommands("save name")
		first.converge()
		first.stopEngine()
		first.deleteEntry(listEntries(first.disk.root, "")[1])
		second.movePath("name", "moved")
		second.runFor(convergenceDuration)
		first.converge()
		testutil.RequireEqual(t, " moved/", second.describeFiles())
	})
}

func TestDeleteOfThreeVersionsOfOneFileSurvivesACrash(t *testing.T) {
	const maxAccessCount = 60
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	for accessCount := 1; accessCount <= maxAccessCount; accessCount++ {
		testutil.RequireNoError(t, r.runHistory(history{fileSystems: slices.Repeat(fileSystems[:1], 3), script: func(w *world) {
			first := w.devices[0]
			first.runCommands("mkdir a, save a/file")
			w.converge()
			for _, d := range w.devices {
				d.savePath("a/file")
				d.runFor(convergenceDuration)
			}
			w.converge()
			first.runCommands("rm a")
			first.interruption, first.accessCountdown = func() { panic(errCrash) }, accessCount
			first.runFor(convergenceDuration)
		}}).violation)
	}
}

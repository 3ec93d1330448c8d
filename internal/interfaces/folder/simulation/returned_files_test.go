package simulation

import (
	"cmp"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (r *runner) findScriptViolation(script func(first, second *device)) error {
	return r.runHistory(history{fileSystems: []fileSystem{fileSystems[0], fileSystems[0]}, script: func(w *world) { script(w.devices[0], w.devices[1]) }}).violation
}

func TestDeleteOfBothSidesOfAConflictSurvivesACrash(t *testing.T) {
	const maxAccessCount = 60
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	var violation error
	for accessCount := 1; accessCount <= maxAccessCount; accessCount++ {
		violation = cmp.Or(violation, r.findScriptViolation(func(first, second *device) {
			first.runCommands("mkdir a, save a/file")
			second.runCommands("mkdir a, save a/file")
			first.converge()
			testutil.RequireNoError(t, first.violation)
			first.runCommands("rm a")
			first.interruption, first.accessCountdown = func() { panic(errCrash) }, accessCount
			first.runFor(convergenceDuration)
		}))
	}
	testutil.ExpectFailure(t, violation)
}

func TestDeleteOfAFileSurvivesTheMoveOfTheDirectoryThatHadItsName(t *testing.T) {
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	testutil.ExpectFailure(t, r.findScriptViolation(func(first, second *device) {
		first.runCommands("mkdir a")
		first.converge()
		first.runCommands("mkdir a/name, save a/name/file")
		second.runCommands("save a/name")
		first.converge()
		testutil.RequireNoError(t, first.violation)
		first.runCommands("mv a/name moved, rm a")
	}))
}

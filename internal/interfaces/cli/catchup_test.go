package cli_test

import (
	"path/filepath"
	"testing"
)

// startWipedRunner returns a runner whose peer has lost its store after prepare, and reaches no other subscriber.
func startWipedRunner(t *testing.T, prepare func(commandRunner)) commandRunner {
	runners := startRunners(t, 2)
	runners[1].requireSuccess("wait")
	prepare(runners[1])
	for _, runner := range runners {
		runner.server.Stop()
	}
	runners[1].server.Node.WipeStore()
	return newRunner(t, runners[1].server.Restart())
}

func TestPutWhileCatchingUpRefusesOnlyAnAmbiguousDestination(t *testing.T) {
	runner := startWipedRunner(t, func(runner commandRunner) { runner.requireSuccess("mkdir", "film/day1") })
	clipPath := filepath.Join(writeLocalTree(t, "a.mov"), "a.mov")
	runner.requireFailure(4, "cannot tell whether", "put", clipPath, "film/day1")
	for remotePath, expectedPath := range map[string]string{"film/day1/": "film/day1/a.mov", "film/day2/a.mov": "film/day2/a.mov", "film": "film/a.mov"} {
		runner.requireSuccess("put", clipPath, remotePath)
		runner.requireOutput("a.mov", "cat", expectedPath)
	}
}

func TestPutWhileCatchingUpSavesAndServesOnlyWholeBundles(t *testing.T) {
	runner := startWipedRunner(t, func(runner commandRunner) {
		runner.requireSuccess("put", writeLocalTree(t, "Old.fcpbundle/event/timeline"), "film")
	})
	for _, remotePath := range []string{"film/Old.fcpbundle", "film/Old.fcpbundle/event"} {
		runner.requireFailure(4, "cannot be added to the bundle", "put", writeLocalTree(t, "titles"), remotePath)
	}
	runner.requireSuccess("put", writeLocalTree(t, "New.fcpbundle/event/timeline"), "film/edit")
	runner.requireSuccess("put", writeLocalTree(t, "titles"), "film/edit/New.fcpbundle")
	runner.requireOutput("New.fcpbundle/event/timeline", "cat", "film/edit/New.fcpbundle/event/timeline")
	runner.requireOutput("titles", "cat", "film/edit/New.fcpbundle/titles")
	runner.requireSuccess("stat", "film/edit/New.fcpbundle/event")
}

func TestPutWhileCatchingUpRefusesABundleWhosePatternsAreLost(t *testing.T) {
	runner := startWipedRunner(t, func(runner commandRunner) { runner.requireSuccess("attr", "set", "film", "bundle:*.key", "false") })
	runner.requireFailure(4, "patterns have not arrived", "put", writeLocalTree(t, "chroma.key/shot"), "film/effects")
	runner.requireSuccess("put", writeLocalTree(t, "plain/shot"), "film/effects")
}

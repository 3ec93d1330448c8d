package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestLosingAttributeValueIsShownByConflictsStatAndHistory(t *testing.T) {
	runners := startRunners(t, 2)
	a, b := &runners[0], &runners[1]
	a.server.WriteFile("film/form", "text")
	b.server.SyncProjects()
	b.server.Stop()
	a.requireSuccess("attr", "set", "film/form", "release", "withdrawn")
	a.server.Stop()
	b.server = b.server.Restart()
	b.requireSuccess("ls", "film")
	b.requireSuccess("attr", "set", "film/form", "release", "signed")
	a.server = a.server.Restart()
	testutil.WaitUntil(t, func() error {
		if actual := b.requireSuccess("conflicts"); !strings.Contains(actual, `peer0 concurrently set it to "withdrawn"`) {
			return fmt.Errorf("expected the losing value, actual %q", actual)
		}
		return nil
	})
	for _, command := range []string{"stat", "history"} {
		testutil.RequireContains(t, b.requireSuccess(command, "film/form"), "release=signed", "release=withdrawn  (conflict")
	}
	b.requireSuccess("attr", "set", "film/form", "release", "signed")
	b.requireOutput("", "conflicts")
}

func TestTagAddRefusesPathsAndFindMatchesAProject(t *testing.T) {
	runner := startRunners(t, 1)[0]
	runner.server.WriteFile("film/a", "a")
	runner.server.WriteFile("film/b", "b")
	runner.requireFailure(2, "is the path of an entry", "tag", "add", "film/a", "film/b", "select")
	runner.requireSuccess("tag", "add", "film", "16/9")
	runner.requireOutput("film/\n", "find", "--tag", "16/9")
}

func TestFindAndRevertNameTheProjectsThatTheyCannotCover(t *testing.T) {
	runners := startRunners(t, 2)
	runners[0].requireSuccess("project", "create", "shelved")
	runners[0].server.WriteFile("film/added", "text")
	runner := runners[1]
	runner.server.SyncProjects()
	runner.requireFailure(1, `["shelved"]`, "device", "revert", "peer0", "--since", "1678-01-01")
	runner.requireOutput("", "ls", "film")
	runner.requireSuccess("device", "revert", "peer0", "film", "--since", "1678-01-01")

	runner.server.WriteFile("film/own", "text")
	runners[0].server.Stop()
	runner.requireSuccess("project", "follow", "shelved")
	exitCode, stdout, stderr := runner.runCommand("find")
	testutil.RequireEqual(t, "0 film/own\n", fmt.Sprint(exitCode, " ", stdout))
	testutil.RequireContains(t, stderr, `skipped project "shelved"`)
}

func TestFindWithoutSubscriptionsFails(t *testing.T) {
	runner := startRunners(t, 2)[1]
	runner.requireSuccess("project", "drop", "film")
	runner.requireFailure(1, "subscribes to no project", "find")
}

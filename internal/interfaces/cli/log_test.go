package cli_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// readLog returns the lines of "pmesh log" without their times and members, with single spaces.
func (r commandRunner) readLog(arguments ...string) (lines []string) {
	r.t.Helper()
	for line := range strings.Lines(r.requireSuccess(append([]string{"log"}, arguments...)...)) {
		lines = append(lines, strings.Join(strings.Fields(line)[2:], " "))
	}
	return lines
}

func TestLogShowsEveryKindOfChange(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{MemberName: "Zoë"})
	mesh.CreateProject("film")
	a, b := newRunner(t, apitest.StartServer(t, mesh.Nodes[0])), newRunner(t, apitest.StartServer(t, mesh.Nodes[1]))
	a.server.WriteFile("film/day/a", "1")
	a.server.WriteFile("film/day/a", "22")
	b.server.SyncProjects()
	b.requireSuccess("tag", "add", "film/day/a", "good")
	a.server.SyncProjects()
	for _, command := range []string{
		"device revert peer1 --since 1960-01-01", "mv film/day film/day1", "attr set film lens 35\x1b", "attr unset film lens",
		"rm film/day1/a", "restore film/day1/a", "project create other", "mv film/day1/a other/b",
	} {
		a.requireSuccess(strings.Fields(command)...)
	}
	expected := []string{
		"(peer0) move film/day1/a -> other",
		"(peer0) restore film/day1/a 2 B",
		"(peer0) delete film/day1/a",
		"(peer0) unset film lens",
		`(peer0) set film lens=35\u001b`,
		"(peer0) move film/day -> film/day1",
		"(peer0) untag film/day1/a good",
		"(peer0) revert film peer1",
		"(peer1) tag film/day1/a good",
		"(peer0) edit film/day1/a 2 B",
		"(peer0) add film/day1/",
		"(peer0) add film/day1/a 1 B",
	}
	testutil.RequireEqual(t, expected, a.readLog("film"))
	testutil.RequireEqual(t, slices.DeleteFunc(slices.Clone(expected), func(line string) bool { return !strings.Contains(line, "day1/a") }), a.readLog("film/day1/a"))
	testutil.RequireEqual(t, []string{"(peer0) add other/b 2 B"}, a.readLog("other"))

	times := printedTimePattern.FindAllString(a.requireSuccess("log", "film"), -1)
	testutil.RequireEqual(t, expected[2:6], a.readLog("film", "--since", times[5], "--until", times[2]))
	testutil.RequireContains(t, a.requireSuccess("log"), "Zoë (peer1)")
	testutil.RequireEqual(t, expected[8:9], a.readLog("--member", " ZOE\u0308"))
	_, stdout, stderr := a.runCommand("log", "--limit", "3")
	testutil.RequireEqual(t, 3, strings.Count(stdout, "\n"))
	testutil.RequireContains(t, stderr, "older changes")
	a.requireFailure(1, "no member", "log", "--member", "nobody")
	a.requireFailure(3, "does not exist", "log", "film/absent")

	all := decodeResult[apitype.LogPage](a, "log").Changes
	testutil.RequireEqual(t, len(expected)+1, len(all))
	query := client.LogQuery{Limit: 1}
	for index := range all {
		page, err := a.server.GetLog(t.Context(), "", query)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, all[index:index+1], page.Changes)
		query.Cursor = page.NextCursor
	}
	testutil.RequireEqual(t, "", query.Cursor)
}

func TestLogStartsWithAPendingPurgeAndDiffHidesItsVersions(t *testing.T) {
	runner := startRunners(t, 1)[0]
	pruned := runner.server.WriteFile("film/day/a", "withdrawn\n")
	runner.server.WriteFile("film/day/a", "kept\n")
	id := decodeResult[apitype.PurgePlan](runner, "prune", "film/day", "--keep-within", "0s", "--yes").ID
	runner.server.WriteFile("film/b", "later")
	for _, scope := range []string{"film", "film/day/a"} {
		testutil.RequireContains(t, runner.readLog(scope)[0], "(peer0) prune film/day 1 version, id "+id[:12]+": pending, deletes after 7d")
	}
	testutil.RequireEqual(t, []string{"(peer0) add film/b 5 B"}, runner.readLog("film/b"))
	testutil.RequireEqual(t, "@@ -0,0 +1,1 @@\n+kept\n", runner.readDiff("film/day/a"))
	runner.requireFailure(3, "purged", "diff", "film/day/a", "--version", pruned.Claim)
	runner.requireSuccess("purge", "--cancel", id)
	testutil.RequireContains(t, runner.readLog()[1], "prune", "canceled")
}

// readDiff returns the output of "pmesh diff" after its two header lines.
func (r commandRunner) readDiff(arguments ...string) string {
	r.t.Helper()
	return strings.SplitN(r.requireSuccess(append([]string{"diff"}, arguments...)...), "\n", 3)[2]
}

func TestDiffSelectsItsSidesAndEscapesText(t *testing.T) {
	runner := startRunners(t, 1)[0]
	first := runner.server.WriteFile("film/a.txt", "one\ntwo\n")
	testutil.RequireEqual(t, "@@ -0,0 +1,2 @@\n+one\n+two\n", runner.readDiff("film/a.txt"))
	second := runner.server.WriteFile("film/a.txt", "one\n2\t\x1b[2J\n")
	const edit = "@@ -1,2 +1,2 @@\n one\n-two\n+2\t\\u001b[2J\n"
	testutil.RequireEqual(t, edit, runner.readDiff("film/a.txt"))
	runner.server.WriteFile("film/a.txt", "one\r\n2\t\x1b[2J\r\n")
	testutil.RequireContains(t, runner.readDiff("film/a.txt"), "only in line endings")
	testutil.RequireEqual(t, edit, runner.readDiff("film/a.txt", "--version", first.Claim))
	binary := runner.server.WriteFile("film/a.txt", "\x00")
	testutil.RequireContains(t, runner.readDiff("film/a.txt"), "not a text document")
	testutil.RequireContains(t, runner.readDiff("film/a.txt", "--version", binary.Claim), "identical")
	runner.requireSuccess("rm", "film/a.txt")
	testutil.RequireEqual(t, edit, runner.readDiff("film/a.txt", "--new-version", second.Claim))
	runner.requireFailure(3, "not in the history", "diff", "film/a.txt", "--version", runner.server.WriteFile("film/b", "b").Claim)
	runner.requireFailure(1, "is a directory", "diff", "film")
}

func TestDiffShowsConflictsAndWhatAnEditOfAMergeRemoved(t *testing.T) {
	runners := startRunners(t, 2)
	a, b := runners[0], runners[1]
	for _, path := range []string{"film/a.txt", "film/b.txt"} {
		a.server.WriteFile(path, "1\n2\n")
	}
	b.server.SyncProjects()
	a.requireSuccess("pause")
	lost := a.server.WriteFile("film/a.txt", "1\nA\n")
	a.server.WriteFile("film/b.txt", "A\n2\n")
	won := b.server.WriteFile("film/a.txt", "1\nB\n")
	b.server.WriteFile("film/b.txt", "1\nB\n")
	a.requireSuccess("resume")
	testutil.WaitUntil(t, func() error {
		if _, text, _ := a.runCommand("cat", "film/b.txt"); text != "A\nB\n" {
			return fmt.Errorf("expected the merge, actual %q", text)
		}
		return nil
	})
	a.server.SyncProjects()
	testutil.RequireContains(t, a.requireSuccess("status"), "Conflicts  1 open")
	testutil.RequireEqual(t, "@@ -1,2 +1,2 @@\n 1\n-A\n+B\n", a.readDiff("film/a.txt"))
	otherSide := decodeResult[apitype.Diff](a, "diff", "film/a.txt").Old
	testutil.RequireEqual(t, lost.Claim, otherSide.Claim)
	testutil.RequireEqual(t, "@@ -1,2 +1,2 @@\n 1\n-B\n+A\n", a.readDiff(otherSide.Path))
	testutil.RequireEqual(t, "@@ -1,2 +1,2 @@\n 1\n-2\n+B\n", a.readDiff("film/a.txt", "--new-version", won.Claim))

	a.requireSuccess("conflicts", "--keep", otherSide.Path)
	testutil.RequireEqual(t, "(peer0) keep film/a.txt discarding the change by peer1", a.readLog("film/a.txt")[0])

	testutil.RequireEqual(t, 1, strings.Count(a.requireSuccess("log", "film/b.txt"), " merge "))
	testutil.RequireEqual(t, "@@ -1,2 +1,2 @@\n-1\n+A\n B\n", a.readDiff("film/b.txt"))
	a.server.WriteFile("film/b.txt", "1\nB\n3\n")
	testutil.RequireEqual(t, "@@ -1,2 +1,3 @@\n-A\n+1\n B\n+3\n", a.readDiff("film/b.txt"))
}

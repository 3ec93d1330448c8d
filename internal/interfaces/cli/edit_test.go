package cli_test

import (
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEditAndQueryCommands(t *testing.T) {
	runner := startRunners(t, 1)[0]
	entry := runner.server.WriteFile("film/Take.mov", "footage")
	runner.server.WriteFile("film/notes.txt", "")
	runner.requireOutput("footage", "blob", "get", entry.Ref)
	runner.requireOutput("", "mkdir", "-p", "film/day1/a", "film/day2")
	runner.requireOutput("", "mv", "film/Take.mov", "film/day1")
	runner.requireOutput("", "mv", "film/day2", "film/day3")
	runner.requireOutput("day1/\nday3/\nnotes.txt\n", "ls", "film")
	const path = "film/day1/Take.mov"
	runner.requireOutput("", "tag", "add", path, "good", "bad")
	runner.requireOutput("", "tag", "remove", path, "bad")
	runner.requireOutput("", "attr", "set", path, "lens", "35 mm")
	runner.requireOutput("", "attr", "set", path, "scene", "4")
	runner.requireOutput("", "attr", "unset", path, "scene")
	entry.Tags, entry.Attributes = []string{"good"}, map[string]string{"lens": "35 mm"}
	testutil.RequireEqual(t, entry, decodeResult[apitype.Entry](runner, "stat", path))
	testutil.RequireEqual(t, []apitype.Entry{entry}, decodeResult[apitype.Entry](runner, "ls", path).Entries)
	testutil.RequireContains(t, runner.requireSuccess("stat", path), entry.Claim, "lens=35 mm")
	testutil.RequireContains(t, runner.requireSuccess("ls", "-l", "film/day1"), "7 B", "Take.mov  #good")
	for _, flags := range [][]string{{"--name", "*.MOV"}, {"--tag", "good"}, {"--attr", "lens"}, {"--attr", "lens=35 mm"}, {"--min-size", "1B", "--after", "yesterday"}} {
		runner.requireOutput(path+"\n", append([]string{"find"}, flags...)...)
	}
	runner.requireOutput("film/notes.txt\n", "find", "--max-size", "0", "--author", "peer0")
	runner.requireOutput("film/day1/a/\n", "find", "film/day1", "--type", "d")
	runner.requireOutput("{\"entries\":[]}\n", "find", "--before", "1 Jan 2000", "--json")

	runner.requireFailure(1, "day1", "rm", "film/day1")
	runner.requireOutput("", "rm", "-r", "film/day1", "film/notes.txt")
	runner.requireOutput("day3/\n", "ls", "film/")
	for _, command := range []string{"cat", "ls", "stat", "rm"} {
		runner.requireFailure(3, "day1", command, path)
	}
	runner.requireOutput("day1/\nnotes.txt\n", "ls", "--deleted", "film")
	runner.requireSuccess("restore", "film/day1")
	runner.requireOutput("footage", "cat", path)
}

func TestHistoryRestoreAndRevert(t *testing.T) {
	runners := startRunners(t, 2)
	runner := runners[0]
	first := runner.server.WriteFile("film/a", "first")
	runner.server.WriteFile("film/a", "second")
	runners[1].server.SyncProjects()
	beforeThird := time.Now().Format(time.RFC3339Nano)
	runners[1].server.WriteFile("film/a", "third")
	runner.server.SyncProjects()
	testutil.RequireContains(t, runner.requireSuccess("history", "film/a"), first.Claim, "peer0", "peer1")
	runner.requireOutput("first", "cat", "film/a", "--version", first.Claim)
	runner.requireFailure(3, "unknown", "device", "revert", "unknown", "--since", "1h")
	runner.requireOutput("Changed 1 entry\n", "device", "revert", "peer1", "--since", "1 hour ago")
	runner.requireOutput("second", "cat", "film/a")
	runner.requireSuccess("restore", "film/a", "--version", first.Claim)
	runner.requireOutput("first", "cat", "film/a")
	runner.requireSuccess("restore", "film", "--at", beforeThird)
	runner.requireOutput("second", "cat", "film/a")
}

func TestConflictsAreListedAndResolved(t *testing.T) {
	runner := startRunners(t, 1)[0]
	for flag, expected := range map[string]string{"--keep": "second", "--discard": "third"} {
		base := runner.server.WriteFile("film/a.txt", "first").Claim
		runner.server.WriteFile("film/a.txt", "second")
		runner.stdin = "third"
		runner.requireSuccess("put", "-", "film/a.txt", "--base", base)
		listing := runner.requireSuccess("conflicts")
		testutil.RequireContains(t, listing, "film/a.conflict-", "peer0")
		runner.requireOutput("", "conflicts", flag, strings.Fields(listing)[0])
		runner.requireOutput("", "conflicts", "film")
		runner.requireOutput(expected, "cat", "film/a.txt")
	}
}

func TestControlCharactersNeverReachTheOutput(t *testing.T) {
	runner := startRunners(t, 1)[0]
	const unsafeRunes = "\x1b\a\r\t\x7f\u009b\u202e"
	const name = "a" + unsafeRunes + "z"
	runner.server.WriteFile("film/"+name, "")
	runner.requireSuccess("attr", "set", "film/"+name, "key", name)
	for _, arguments := range [][]string{
		{"ls", "-l", "film"}, {"ls", "--json", "film"}, {"stat", "film/" + name}, {"find"}, {"put", "-", "film/" + name},
		{"cat", "film/absent" + name}, {"ls", "--" + name}, {"__complete", "cat", "film/"},
	} {
		if _, stdout, stderr := runner.runCommand(arguments...); stdout+stderr == "" || strings.ContainsAny(stdout+stderr, unsafeRunes) {
			t.Errorf("%q: expected escaped output, actual %q and %q", arguments, stdout, stderr)
		}
	}
	testutil.RequireEqual(t, name, decodeResult[apitype.Entry](runner, "stat", "film/"+name).Name)
}

func TestRemotePathsAreCompleted(t *testing.T) {
	runner := startRunners(t, 1)[0]
	runner.server.WriteFile("film/day 1/take", "")
	runner.server.WriteFile("film/notes", "")
	runner.requireOutput("film/\n:6\n", "__complete", "ls", "f")
	runner.requireOutput("film/day 1/\n:6\n", "__complete", "put", "local", "film/d")
	runner.requireOutput("film/day 1/take\n:4\n", "__complete", "get", "film/day 1/")
	runner.requireOutput(":0\n", "__complete", "get", "film/notes", "")
	runner.requireOutput("film\n:4\n", "__complete", "project", "keep", "")
}

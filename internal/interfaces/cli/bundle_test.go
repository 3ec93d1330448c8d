//go:build unix

package cli_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const libraryPath = "film/Cut.fcpbundle"

// createLibrary returns a local bundle with the files that members maps to their content.
func createLibrary(t *testing.T, members map[string]string) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "Cut.fcpbundle")
	for name, content := range members {
		path := filepath.Join(directory, name)
		testutil.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), 0o644)))
	}
	return directory
}

// readLibrary returns the content of each file that get writes for remotePath.
func (r commandRunner) readLibrary(remotePath string, flags ...string) map[string]string {
	r.t.Helper()
	directory, members := filepath.Join(r.t.TempDir(), "copy"), map[string]string{}
	r.requireSuccess(append([]string{"get", remotePath, directory, "--wait", "1m"}, flags...)...)
	for name := range describeTree(r.t, directory) {
		if data, err := os.ReadFile(filepath.Join(directory, name)); err == nil {
			members[name] = string(data)
		}
	}
	return members
}

func (r commandRunner) listConflicts() []apitype.Conflict {
	return decodeResult[map[string][]apitype.Conflict](r, "conflicts")["conflicts"]
}

// runApart runs each change while only its own peer is running, and then waits until both have the same claims.
func runApart(runners []commandRunner, first, second func(commandRunner)) {
	runners[0].server.SyncProjects()
	runners[1].server.SyncProjects()
	runners[1].server.Stop()
	first(runners[0])
	runners[0].server.Stop()
	runners[1].server = runners[1].server.Restart()
	testutil.WaitUntil(runners[1].t, func() error {
		_, err := runners[1].server.GetEntry(runners[1].t.Context(), "film", client.ListOptions{})
		return err
	})
	second(runners[1])
	runners[0].server = runners[0].server.Restart()
	testutil.WaitUntil(runners[0].t, func() error {
		exitCode, left, _ := runners[0].runCommand("ls", "film", "--json")
		if _, right, _ := runners[1].runCommand("ls", "film", "--json"); exitCode != 0 || left != right {
			return fmt.Errorf("listings %q and %q differ", left, right)
		}
		return nil
	})
}

func TestBundleComesOutOfAKeeperAndAFollowerUnchanged(t *testing.T) {
	runners := startRunners(t, 3)
	runners[2].requireSuccess("project", "follow", "film")
	source := t.TempDir()
	testutil.RequireNoError(t, os.Rename(createSampleTree(t), filepath.Join(source, "Cut.fcpbundle")))
	runners[0].requireSuccess("put", source, "film")
	saved := decodeResult[apitype.Entry](runners[0], "stat", libraryPath)
	testutil.RequireEqual(t, []any{apitype.TypeDirectory, true, int64(3<<20 + 50*199*100 + 6 + 3 + 14)}, []any{saved.Type, saved.Bundle, saved.Size})
	for _, runner := range runners[1:] {
		testutil.WaitUntil(t, func() error {
			_, err := runner.server.GetEntry(t.Context(), libraryPath, client.ListOptions{Limit: 1})
			return err
		})
		runner.requireOutput("empty/\nlarge\n", "ls", libraryPath+"/a/b")
		member := decodeResult[apitype.Entry](runner, "stat", libraryPath+"/a/b/large")
		stream, err := runner.server.OpenContent(t.Context(), "film", member, client.ContentOptions{Offset: 1 << 20, Length: 9, Stream: true, IdleTimeout: 60e9})
		testutil.RequireNoError(t, err)
		data, err := io.ReadAll(stream)
		testutil.RequireNoError(t, errors.Join(err, stream.Close()))
		testutil.RequireEqual(t, apitest.GenerateContent(1, 3<<20)[1<<20:][:9], string(data))
		runner.requireOutput("script", "cat", libraryPath+"/run")
		destination := t.TempDir()
		runner.requireSuccess("get", "film", destination, "--wait", "1m")
		testutil.RequireEqual(t, describeTree(t, source), describeTree(t, destination))
	}
	var names []string
	for entry, err := range runners[1].server.ListEntries(t.Context(), libraryPath+"/a", client.ListOptions{Limit: 7, Prefix: "1"}) {
		testutil.RequireNoError(t, err)
		names = append(names, entry.Name)
	}
	testutil.RequireEqual(t, 111, len(names))
}

func TestConcurrentSavesOfABundleStayWhole(t *testing.T) {
	runners := startRunners(t, 2)
	runners[0].requireSuccess("put", createLibrary(t, map[string]string{"event": "0", "settings": "0", "old": "0"}), libraryPath)
	first, second := map[string]string{"event": "A", "settings": "0", "media/a": "A"}, map[string]string{"event": "0", "settings": "B", "old": "0"}
	runApart(runners,
		func(r commandRunner) { r.requireSuccess("put", createLibrary(t, first), libraryPath) },
		func(r commandRunner) { r.server.WriteFile(libraryPath+"/settings", "B") })
	conflicts := runners[0].listConflicts()
	testutil.RequireEqual(t, 1, len(conflicts))
	testutil.RequireEqual(t, second, runners[0].readLibrary(libraryPath))
	testutil.RequireEqual(t, first, runners[1].readLibrary(conflicts[0].Path))
	runners[0].requireSuccess("conflicts", "--keep", conflicts[0].Path)
	testutil.RequireEqual(t, first, runners[0].readLibrary(libraryPath))
	runners[0].requireOutput("Cut.fcpbundle/\n", "ls", "film")
}

func TestEachChangeOfAMemberIsAVersionOfTheBundle(t *testing.T) {
	runner := startRunners(t, 1)[0]
	original := map[string]string{"event/data": "1", "settings": "2"}
	runner.requireSuccess("put", createLibrary(t, original), libraryPath)
	base := decodeResult[apitype.Entry](runner, "stat", libraryPath+"/settings").Claim
	runner.requireOutput(libraryPath+"/\n", "find", "film", "--type", "directory", "--max-size", "2")
	runner.requireOutput("", "find", "film", "--type", "file")
	runner.requireSuccess("mv", libraryPath+"/event", libraryPath+"/day/one")
	runner.requireSuccess("mkdir", libraryPath+"/empty")
	runner.requireFailure(1, "recursive", "rm", libraryPath+"/day")
	runner.requireFailure(1, "recursive", "rm", libraryPath)
	runner.stdin = "3"
	runner.requireSuccess("put", "-", libraryPath+"/settings", "--base", base)
	testutil.RequireEqual(t, map[string]string{"day/one/data": "1", "settings": "3"}, runner.readLibrary(libraryPath))
	testutil.RequireEqual(t, 0, len(runner.listConflicts()))
	testutil.RequireEqual(t, 4, len(decodeResult[apitype.History](runner, "history", libraryPath).Versions))
	for _, command := range [][]string{{"history"}, {"restore"}, {"tag", "add"}} {
		_, _, stderr := runner.runCommand(append(append(command, libraryPath+"/settings"), command[1:]...)...)
		testutil.RequireContains(t, stderr, "inside the bundle")
	}

	runner.requireSuccess("rm", "-r", libraryPath)
	runner.requireOutput("2", "cat", libraryPath+"/settings", "--version", base)
	testutil.RequireEqual(t, original, runner.readLibrary(libraryPath, "--version", base))
	runner.requireSuccess("restore", libraryPath, "--version", base)
	testutil.RequireEqual(t, original, runner.readLibrary(libraryPath))

	var writers sync.WaitGroup
	for index := range 8 {
		original[fmt.Sprint(index)] = "x"
		writers.Go(func() {
			if _, err := runner.server.PutFile(t.Context(), fmt.Sprint(libraryPath, "/", index), strings.NewReader("x"), client.PutOptions{}); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	runner.requireSuccess("reclaim")
	testutil.RequireEqual(t, original, runner.readLibrary(libraryPath))
}

func TestGetReplacesABundleWholeAndKeepsFilesThatItLacks(t *testing.T) {
	runner := startRunners(t, 1)[0]
	source := createLibrary(t, map[string]string{"event": "new", ".lock": ""})
	runner.requireSuccess("put", source, libraryPath)
	testutil.RequireNoError(t, os.Remove(filepath.Join(source, ".lock")))
	destination := createLibrary(t, map[string]string{"event": "old", "unsaved": "local"})
	for range 2 {
		runner.requireSuccess("get", libraryPath, destination)
		runner.requireSuccess("get", "film", filepath.Dir(destination))
		testutil.RequireEqual(t, describeTree(t, source), describeTree(t, destination))
		kept, _ := filepath.Glob(filepath.Join(filepath.Dir(destination), "*", "unsaved"))
		siblings, _ := os.ReadDir(filepath.Dir(destination))
		testutil.RequireEqual(t, []int{1, 2}, []int{len(kept), len(siblings)})
	}
	runner.requireSuccess("get", libraryPath, filepath.Dir(destination))
	testutil.RequireEqual(t, describeTree(t, source), describeTree(t, destination))
}

func TestProjectAttributesChangeTheBundlePatterns(t *testing.T) {
	runner := startRunners(t, 1)[0]
	runner.requireSuccess("attr", "set", "film", "bundle:*.FCPBUNDLE", "false")
	runner.requireSuccess("attr", "set", "film", "bundle:session *", "true")
	runner.requireFailure(1, "not true or false", "attr", "set", "film", "bundle:*.x", "maybe")
	runner.requireFailure(1, "one directory name", "attr", "set", "film", "bundle:a/[", "true")
	runner.requireSuccess("put", createLibrary(t, map[string]string{"Session 1/mix": "x"}), libraryPath)
	testutil.RequireEqual(t, false, decodeResult[apitype.Entry](runner, "stat", libraryPath).Bundle)
	testutil.RequireEqual(t, true, decodeResult[apitype.Entry](runner, "stat", libraryPath+"/Session 1").Bundle)
}

func TestPlainDirectoryConvertsOnTwoDevicesWithoutLoss(t *testing.T) {
	runners := startRunners(t, 2)
	runners[0].server.WriteFile(libraryPath+"/event/data", "0")
	runners[0].server.WriteFile(libraryPath+"/settings", "0")
	runners[0].requireSuccess("tag", "add", libraryPath, "final")
	first, second := map[string]string{"event/data": "A", "settings": "0"}, map[string]string{"settings": "B"}
	runApart(runners,
		func(r commandRunner) { r.requireSuccess("put", createLibrary(t, first), libraryPath) },
		func(r commandRunner) { r.requireSuccess("put", createLibrary(t, second), libraryPath) })
	conflicts := runners[0].listConflicts()
	testutil.RequireEqual(t, 1, len(conflicts))
	testutil.RequireEqual(t, []map[string]string{second, first}, []map[string]string{runners[0].readLibrary(libraryPath), runners[0].readLibrary(conflicts[0].Path)})
	testutil.RequireEqual(t, []string{"final"}, decodeResult[apitype.Entry](runners[0], "stat", libraryPath).Tags)
	versions := decodeResult[apitype.History](runners[0], "history", libraryPath).Versions
	testutil.RequireEqual(t, map[string]string{"event/data": "0", "settings": "0"}, runners[0].readLibrary(libraryPath, "--version", versions[len(versions)-1].Claim))
}

func TestLateEditOfAPlainMemberDoesNotDisplaceTheBundle(t *testing.T) {
	runners := startRunners(t, 2)
	runners[0].server.WriteFile(libraryPath+"/event", "0")
	runners[0].server.WriteFile(libraryPath+"/settings", "0")
	converted := map[string]string{"event": "A", "settings": "0"}
	runApart(runners,
		func(r commandRunner) { r.requireSuccess("put", createLibrary(t, converted), libraryPath) },
		func(r commandRunner) { r.server.WriteFile(libraryPath+"/settings", "late") })
	conflicts := runners[1].listConflicts()
	testutil.RequireEqual(t, 1, len(conflicts))
	testutil.RequireEqual(t, converted, runners[1].readLibrary(libraryPath))
	testutil.RequireEqual(t, map[string]string{"settings": "late"}, runners[1].readLibrary(conflicts[0].Path))
	runners[1].requireSuccess("conflicts", "--discard", conflicts[0].Path)
	runners[1].requireOutput("Cut.fcpbundle/\n", "ls", "film")
}

func TestPutConvertsADirectoryWithTaggedMembers(t *testing.T) {
	runner := startRunners(t, 1)[0]
	runner.server.WriteFile(libraryPath+"/event", "0")
	runner.requireSuccess("tag", "add", libraryPath+"/event", "final")
	runner.requireSuccess("put", createLibrary(t, map[string]string{"event": "1"}), libraryPath)
	converted := decodeResult[apitype.Entry](runner, "stat", libraryPath)
	testutil.RequireEqual(t, []string{"final"}, converted.Tags)
	testutil.RequireEqual(t, map[string]string{"member:event#final": ""}, converted.Attributes)
	runner.requireOutput("1", "cat", libraryPath+"/event")
}

func TestPutAndGetTreatADatabaseAndItsLogAsOneFile(t *testing.T) {
	runner := startRunners(t, 1)[0]
	runner.server.WriteFile("film/takes.db-wal", "\x37\x7f\x06\x82 the log of an earlier version")
	source, destination := filepath.Join(t.TempDir(), "takes.db"), filepath.Join(t.TempDir(), "takes.db")
	sqlitetest.Open(t, source).Execute("PRAGMA journal_mode=WAL;" + sqlitetest.Schema + sqlitetest.Insert("saved") + "BEGIN;" + sqlitetest.Insert("open"))
	runner.requireSuccess("put", filepath.Dir(source), "film")
	runner.requireSuccess("put", source, "film/single.db")
	runner.requireOutput("single.db\ntakes.db\n", "ls", "film")
	testutil.RequireEqual(t, []string{"saved"}, sqlitetest.ReadLabels(t, []byte(runner.server.ReadFile("film/single.db"))))

	for _, arguments := range [][]string{{"get", "film", filepath.Dir(destination)}, {"get", "film/takes.db", destination}} {
		connection := sqlitetest.Open(t, destination)
		connection.Execute("PRAGMA journal_mode=WAL; DROP TABLE IF EXISTS takes;" + sqlitetest.Schema + strings.Repeat(sqlitetest.Insert("other"), 9))
		runner.requireFailure(1, "has the database open", arguments...)
		connection.Kill()
		runner.requireSuccess(arguments...)
		testutil.RequireEqual(t, "ok\nsaved", sqlitetest.Run(t, destination, "PRAGMA integrity_check; SELECT label FROM takes;"))
	}
}

func TestPutKeepsAFileThatIsOnlyNamedLikeAJournal(t *testing.T) {
	runner := startRunners(t, 1)[0]
	source := filepath.Join(t.TempDir(), "shoot")
	sqlitetest.Run(t, source, sqlitetest.Schema)
	testutil.RequireNoError(t, os.WriteFile(source+"-journal", []byte("Monday: rain"), 0o644))
	runner.requireSuccess("put", filepath.Dir(source), "film")
	runner.requireOutput("Monday: rain", "cat", "film/shoot-journal")
}

func TestPutOfADirectoryThatStaysPlainLeavesNoMemberOfAnotherState(t *testing.T) {
	runner := startRunners(t, 1)[0]
	for _, name := range []string{"event/data", "removed/data", "settings"} {
		runner.server.WriteFile(libraryPath+"/"+name, "0")
	}
	runner.requireSuccess("tag", "add", libraryPath+"/event/data", "final")
	expected := map[string]string{"event/data": "1", "added": "1"}
	runner.requireSuccess("put", createLibrary(t, expected), libraryPath)
	testutil.RequireEqual(t, expected, runner.readLibrary(libraryPath))
	runner.requireOutput("added\nevent/\n", "ls", libraryPath)
}

func TestGetDoesNotMergeAPlainDirectoryWithAnotherStateOfItsBundle(t *testing.T) {
	runner := startRunners(t, 1)[0]
	runner.server.WriteFile(libraryPath+"/event", "new")
	for _, isParent := range []bool{false, true} {
		destination := createLibrary(t, map[string]string{"event": "old", "unsaved": "local"})
		if isParent {
			runner.requireSuccess("get", "film", filepath.Dir(destination))
		} else {
			runner.requireSuccess("get", libraryPath, destination)
		}
		members, _ := os.ReadDir(destination)
		kept, _ := filepath.Glob(filepath.Join(filepath.Dir(destination), "Cut.replaced-*", "unsaved"))
		testutil.RequireEqual(t, []int{1, 1}, []int{len(members), len(kept)})
	}
}

func TestBundleOfAnotherKindReplacesNoLibrary(t *testing.T) {
	runner, library := startRunners(t, 1)[0], createLibrary(t, map[string]string{"event": "1"})
	notes := createLocalTree(t, filepath.Join(t.TempDir(), "Notes.rtfd"), map[string]string{"text": "2"})
	runner.requireSuccess("put", library, libraryPath)
	runner.requireSuccess("put", notes, libraryPath+"/")
	testutil.RequireEqual(t, map[string]string{"event": "1", "text": "2"}, runner.readLibrary(libraryPath))
	runner.requireSuccess("put", notes, "film/Notes.rtfd")
	runner.requireSuccess("get", "film/Notes.rtfd", library)
	_, err := os.Stat(filepath.Join(library, "event"))
	testutil.RequireNoError(t, err)
}

func TestPutReplacesAListedBundleWithItsNameWithoutAPattern(t *testing.T) {
	runner, expected := startRunners(t, 1)[0], map[string]string{"event": "1"}
	runner.requireSuccess("put", createLibrary(t, map[string]string{"deleted": "0"}), "film/cut.old")
	runner.requireSuccess("put", createLocalTree(t, filepath.Join(t.TempDir(), "cut.old"), expected), "film/cut.old")
	testutil.RequireEqual(t, expected, runner.readLibrary("film/cut.old"))
}

func TestGetOfANestedBundleReplacesTheLocalOne(t *testing.T) {
	runner := startRunners(t, 1)[0]
	runner.requireSuccess("put", createLibrary(t, map[string]string{"event/Notes.rtfd/new": "1"}), libraryPath)
	for _, subpath := range []string{"/Notes.rtfd", ""} {
		local := createLocalTree(t, t.TempDir(), map[string]string{"Notes.rtfd/old": "0"})
		runner.requireNotices(0, []string{"Notes.replaced-"}, "get", libraryPath+"/event"+subpath, local+subpath)
		_, err := os.Stat(filepath.Join(local, "Notes.rtfd/old"))
		testutil.RequireErrorIs(t, os.ErrNotExist, err)
	}
}

func TestRestoreOfADatabaseBringsBackOnlyItsOwnLog(t *testing.T) {
	runner := startRunners(t, 1)[0]
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	runner.server.ImportFiles("film", "takes.db", database, "takes.db-wal", log)
	first, err := runner.server.GetEntry(t.Context(), "film/takes.db", client.ListOptions{})
	testutil.RequireNoError(t, err)
	for range 2 {
		runner.requireSuccess("rm", "film/takes.db")
		runner.requireSuccess("restore", "film/takes.db")
		testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, runner, "film/takes.db"))
	}
	newer := filepath.Join(t.TempDir(), "takes.db")
	sqlitetest.Run(t, newer, sqlitetest.Schema)
	runner.requireSuccess("put", newer, "film/takes.db")
	runner.requireSuccess("rm", "film/takes.db")
	runner.requireSuccess("restore", "film/takes.db")
	runner.requireOutput("takes.db\n", "ls", "film")
	runner.requireSuccess("restore", "film/takes.db", "--version", first.Version)
	testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, runner, "film/takes.db"))
}

//go:build linux

package folder_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const library = "Cut.fcpbundle"

// readDatabases returns the labels of each database that matches pattern, as SQLite recovers a copy of it and its sidecar files.
func (d *device) readDatabases(pattern string) (states []string) {
	d.T.Helper()
	copyDirectory := d.T.TempDir()
	d.requireNoError(os.CopyFS(copyDirectory, os.DirFS(d.Root)))
	paths, _ := filepath.Glob(filepath.Join(copyDirectory, pattern))
	for _, path := range paths {
		states = append(states, strings.Join(strings.Fields(sqlitetest.Run(d.T, path, "PRAGMA integrity_check; SELECT label FROM takes ORDER BY id;")), " "))
	}
	slices.Sort(states)
	return states
}

func (d *device) countVersions(path string) int {
	versions, err := d.node.Namespace().ListHistory(d.T.Context(), d.project, path)
	d.requireNoError(err)
	return len(versions)
}

func (d *device) putFile(path, content string) { d.node.PutFile(d.project, path, []byte(content)) }

func (d *device) runGit(arguments ...string) string {
	d.T.Helper()
	settings := []string{"-C", d.GetPath("script"), "-c", "user.name=" + filepath.Base(d.Root), "-c", "user.email=member@example.org", "-c", "gc.auto=0"}
	return strings.TrimSpace(testutil.RunProgram(d.T, "git", append(settings, arguments...)...))
}

func (d *device) commitFile(name, content string) (commit string) {
	d.WriteFile("script/"+name, content)
	d.runGit("add", name)
	d.runGit("commit", "-q", "-m", name)
	return d.runGit("rev-parse", "HEAD")
}

// listRepositoryHeads checks each repository of the working tree, and returns their commits.
func (d *device) listRepositoryHeads() (commits []string) {
	paths, _ := filepath.Glob(d.GetPath("script/.git*"))
	for _, path := range paths {
		d.runGit("--git-dir", path, "fsck", "--strict", "--no-dangling")
		commits = append(commits, d.runGit("--git-dir", path, "rev-parse", "HEAD"))
	}
	slices.Sort(commits)
	return commits
}

// listLibraries returns the files of each directory whose name starts with "Cut", the one called library first.
func (d *device) listLibraries() (libraries []snapshot) {
	copies, _ := filepath.Glob(d.GetPath("Cut.conflict-*"))
	for _, path := range append([]string{d.GetPath(library)}, copies...) {
		files, err := foldertest.Tree{Root: path, T: d.T}.ReadSnapshot()
		d.requireNoError(err)
		libraries = append(libraries, files)
	}
	return libraries
}

// expectLibraries requires the same primary on each device, and expected in any order.
func expectLibraries(expected []snapshot, devices ...*device) {
	devices[0].T.Helper()
	syncDevices(devices...)
	format := func(libraries []snapshot) (texts []string) {
		for _, files := range libraries {
			texts = append(texts, fmt.Sprint(files))
		}
		return slices.Sorted(slices.Values(texts))
	}
	for _, d := range devices {
		testutil.RequireEqual(d.T, format(expected), format(d.listLibraries()))
		testutil.RequireEqual(d.T, devices[0].listLibraries()[0], d.listLibraries()[0])
	}
}

func TestKilledDatabaseProgramAndConcurrentCommitGiveTwoValidDatabases(t *testing.T) {
	for _, mode := range []string{"WAL", "DELETE"} {
		for _, path := range []string{"takes.db", library + "/event/takes.db"} {
			t.Run(mode+" "+filepath.Dir(path), func(t *testing.T) {
				a, b := startPair(t, linux, snapshot{filepath.Dir(path) + "/notes": "text"})
				sqlitetest.Run(t, a.GetPath(path), "PRAGMA journal_mode="+mode+";"+sqlitetest.Schema+strings.Repeat(sqlitetest.Insert("0"), 3))
				syncDevices(a, b)
				a.setConnected(false)
				killed := sqlitetest.Open(t, a.GetPath(path))
				killed.Execute(sqlitetest.Insert("A") + "PRAGMA cache_size=2; BEGIN; UPDATE takes SET label='x';" + strings.Repeat(sqlitetest.Insert("x"), 40))
				killed.Kill()
				sqlitetest.Run(t, b.GetPath(path), sqlitetest.Insert("B")+sqlitetest.Insert("B"))
				a.scanFolder()
				b.scanFolder()
				a.setConnected(true)
				syncDevices(a, b)
				pattern := strings.NewReplacer("takes.db", "takes*.db", "Cut.", "Cut*.").Replace(path)
				for _, d := range []*device{a, b} {
					testutil.RequireEqual(t, []string{"ok 0 0 0 A", "ok 0 0 0 B B"}, d.readDatabases(pattern))
				}
			})
		}
	}
}

func TestReaderOfADatabaseMakesNoVersionWhileAnotherDeviceWrites(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"notes": "text"})
	writer, expected := sqlitetest.Open(t, a.GetPath("takes.db")), "ok"
	writer.Execute("PRAGMA journal_mode=WAL; PRAGMA wal_autocheckpoint=12;" + sqlitetest.Schema)
	// The state before the schema can be a version too, in which the query below would fail.
	a.scanFolder()
	syncDevices(a, b)
	for index := range 5 {
		writer.Execute(sqlitetest.Insert(fmt.Sprint(index)))
		expected += fmt.Sprint(" ", index)
		// Only events drive this, so the writes to the log must count as changes of the database.
		testutil.WaitUntil(t, func() error {
			if _, err := os.Stat(b.GetPath("takes.db")); err != nil {
				return err
			}
			if actual := sqlitetest.Run(t, b.GetPath("takes.db"), "PRAGMA integrity_check; SELECT label FROM takes;"); strings.Join(strings.Fields(actual), " ") != expected {
				return fmt.Errorf("expected %q, actual %q", expected, actual)
			}
			return nil
		})
	}
	syncDevices(a, b)
	reader := sqlitetest.Open(t, b.GetPath("takes.db"))
	reader.Execute("SELECT count(*) FROM takes;")
	writer.Execute(sqlitetest.Insert("last"))
	b.waitForStatus(apitype.FolderSyncing, "has the database open")
	reader.Execute("SELECT count(*) FROM takes;")
	reader.Close()
	syncDevices(a, b)
	versionCount := a.countVersions("takes.db")
	writer.Close()
	syncDevices(a, b)
	testutil.RequireEqual(t, versionCount, a.countVersions("takes.db"))
	testutil.RequireEqual(t, []string{expected + " last"}, b.readDatabases("takes*"))
	testutil.RequireEqual(t, a.node.DeviceID(), b.getEntry("takes.db").Author)
}

func TestStoredLogOfAnEarlierVersionIsNotReceivedAndEndsWithTheNextSave(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"notes": "text"})
	source := filepath.Join(t.TempDir(), "takes.db")
	sqlitetest.Run(t, source, "PRAGMA journal_mode=WAL;"+sqlitetest.Schema+sqlitetest.Insert("0"))
	killed := sqlitetest.Open(t, source)
	killed.Execute(sqlitetest.Insert("log"))
	killed.Kill()
	for _, suffix := range []string{"-wal", "-shm", ""} {
		data, err := os.ReadFile(source + suffix)
		a.requireNoError(err)
		a.putFile("takes.db"+suffix, string(data))
	}
	syncDevices(a, b)
	testutil.RequireEqual(t, []string{"ok 0"}, b.readDatabases("takes*"))
	sqlitetest.Run(t, b.GetPath("takes.db"), sqlitetest.Insert("B"))
	syncDevices(a, b)
	page, err := a.node.Namespace().ListEntries(t.Context(), a.project, "", namespace.ListOptions{Prefix: "takes"})
	a.requireNoError(err)
	testutil.RequireEqual(t, 1, len(page.Entries))
}

func TestOfflineSavesOfOneLibraryAreNotMixed(t *testing.T) {
	for name, rules := range map[string]foldertest.Rules{"linux": linux, "macOS": macOS, "windows": windows} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, rules, snapshot{library + "/event/data": "0", library + "/settings": "0", library + "/media/clip": "clip"})
			a.setConnected(false)
			a.WriteFiles(snapshot{library + "/event/data": "A", library + "/media/added": "A"})
			b.WriteFile(library+"/settings", "BB")
			b.RemovePath(library + "/media")
			a.scanFolder()
			b.scanFolder()
			a.setConnected(true)
			expectLibraries([]snapshot{{"event/data": "A", "settings": "0", "media/clip": "clip", "media/added": "A"}, {"event/data": "0", "settings": "BB"}}, a, b)
		})
	}
}

func TestBundleFollowsEventsRenamesAndDeletes(t *testing.T) {
	a, b := startPair(t, linux, snapshot{library + "/event/data": "0"})
	for index, d := range []*device{a, b, a, b} {
		d.WriteFile(library+"/event/data", fmt.Sprint("edit ", index))
		expectFiles(snapshot{library + "/event/data": fmt.Sprint("edit ", index)}, a, b)
	}
	a.WriteFile(library+"/new/deep/file", "1")
	b.waitForFiles(snapshot{library + "/event/data": "edit 3", library + "/new/deep/file": "1"})
	permanode := a.getEntry(library).Permanode
	a.RenamePath(library, "Final.fcpbundle")
	expectFiles(snapshot{"Final.fcpbundle/event/data": "edit 3", "Final.fcpbundle/new/deep/file": "1"}, a, b)
	testutil.RequireEqual(t, permanode, b.getEntry("Final.fcpbundle").Permanode)
	b.WriteFile("Final.fcpbundle/new/deep/file", "22")
	expectFiles(snapshot{"Final.fcpbundle/event/data": "edit 3", "Final.fcpbundle/new/deep/file": "22"}, a, b)
	b.RemovePath("Final.fcpbundle")
	b.WriteFile("notes", "text")
	expectFiles(snapshot{"notes": "text"}, a, b)
}

func TestLibraryIsReplacedOnceItsProgramHasClosedIt(t *testing.T) {
	a, b := startPair(t, linux, snapshot{library + "/event": "0", library + "/settings": "0"})
	opened, err := os.Open(b.GetPath(library + "/settings"))
	b.requireNoError(err)
	a.WriteFile(library+"/event", "AA")
	b.waitForStatus(apitype.FolderSyncing, `member "settings" open`)
	b.requireNoError(b.Compare(snapshot{library + "/event": "0", library + "/settings": "0"}))
	b.requireNoError(opened.Close())
	expectFiles(snapshot{library + "/event": "AA", library + "/settings": "0"}, a, b)
}

func TestRepositoriesStayValidAndStatusMakesNoVersion(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"script/act1": "0"})
	a.runGit("init", "-q")
	a.commitFile("act1", "1")
	a.runGit("branch", "draft.tmp")
	syncDevices(a, b)
	versionCount := a.countVersions("script/.git")
	testutil.RequireEqual(t, "", b.runGit("status", "--porcelain"))
	b.requireNoError(os.Chtimes(b.GetPath("script/.git/HEAD"), time.Time{}, time.Now()))
	syncDevices(a, b)
	testutil.RequireEqual(t, versionCount, a.countVersions("script/.git"))
	testutil.RequireContains(t, b.runGit("branch"), "draft.tmp")

	commit := b.commitFile("act2", "2")
	b.runGit("gc", "-q")
	syncDevices(a, b)
	testutil.RequireEqual(t, []string{commit}, a.listRepositoryHeads())

	a.setConnected(false)
	expected := slices.Sorted(slices.Values([]string{a.commitFile("act3", "A"), b.commitFile("act4", "B")}))
	a.scanFolder()
	b.scanFolder()
	a.setConnected(true)
	syncDevices(a, b)
	testutil.RequireEqual(t, expected, a.listRepositoryHeads())
	testutil.RequireEqual(t, expected, b.listRepositoryHeads())
}

// startPlainPair starts two devices that have synced library as a plain directory.
func startPlainPair(t *testing.T) (a, b *device) {
	a, b = startPair(t, linux, snapshot{"notes": "text"})
	a.putFile(library+"/event/data", "0")
	a.putFile(library+"/settings", "0")
	expectLibraries([]snapshot{{"event/data": "0", "settings": "0"}}, a, b)
	testutil.RequireEqual(t, apitype.TypeDirectory, b.getEntry(library).Type)
	return a, b
}

func TestPlainDirectoryConvertsWithItsFirstChange(t *testing.T) {
	a, b := startPlainPair(t)
	b.stopSync()
	a.WriteFile(library+"/event/data", "AA")
	a.scanFolder()
	a.WriteFile(library+"/added", "A")
	a.scanFolder()
	b.startSync()
	expectLibraries([]snapshot{{"event/data": "AA", "settings": "0", "added": "A"}}, a, b)
	testutil.RequireEqual(t, []any{true, 3}, []any{b.getEntry(library).Content.IsBundle(), b.countVersions(library)})
}

func TestPlainDirectoryThatTwoDevicesChangeBecomesTwoWholeBundles(t *testing.T) {
	for name, isLate := range map[string]bool{"at once": false, "after the other": true} {
		t.Run(name, func(t *testing.T) {
			a, b := startPlainPair(t)
			b.stopSync()
			b.setConnected(isLate)
			a.WriteFile(library+"/event/data", "AA")
			b.RemovePath(library + "/settings")
			a.scanFolder()
			testutil.WaitUntil(t, func() error {
				if isLate && !b.getEntry(library).Content.IsBundle() {
					return fmt.Errorf("the conversion has not arrived")
				}
				return nil
			})
			b.startSync()
			b.scanFolder()
			b.setConnected(true)
			expectLibraries([]snapshot{{"event/data": "AA", "settings": "0"}, {"event/data": "0"}}, a, b)
		})
	}
}

func TestConversionMovesTheMetadataOfMembersToTheBundle(t *testing.T) {
	a, b := startPlainPair(t)
	_, err := a.node.Namespace().UpdateMetadata(t.Context(), a.project, library+"/settings", namespace.MetadataUpdate{AddTags: []string{"final"}})
	a.requireNoError(err)
	longName := strings.Repeat("é", fold.MaxTagSize/2)
	a.updateMetadata(library+"/event", namespace.MetadataUpdate{Attributes: map[string]*string{"day": new("2"), longName: new("long")}})
	a.WriteFile(library+"/event/data", "AA")
	expectLibraries([]snapshot{{"event/data": "AA", "settings": "0"}}, a, b)
	converted := b.getEntry(library)
	testutil.RequireEqual(t, true, converted.Content.IsBundle())
	testutil.RequireEqual(t, []string{"final"}, converted.Tags)
	testutil.RequireEqual(t, []string{"", "2", "long"}, slices.Sorted(maps.Values(converted.Attributes)))
	testutil.RequireContains(t, fmt.Sprint(converted.Attributes), "member:settings#final:", "member:event:day:2")
	for _, d := range []*device{a, b} {
		testutil.RequireEqual(t, 0, len(d.getFolder().GetStatus().Problems))
	}
}

func TestProjectAttributeMakesBundlesInAllFolders(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"mix.session/old": "0"})
	_, err := a.node.Namespace().UpdateMetadata(t.Context(), a.project, "", namespace.MetadataUpdate{Attributes: map[string]*string{bundle.AttributePrefix + "*.session": new("true")}})
	a.requireNoError(err)
	syncDevices(a, b)
	b.WriteFiles(snapshot{"mix.session/new": "1", "second.session/track": "2"})
	expectFiles(snapshot{"mix.session/old": "0", "mix.session/new": "1", "second.session/track": "2"}, a, b)
	testutil.RequireEqual(t, []bool{true, true}, []bool{a.getEntry("mix.session").Content.IsBundle(), a.getEntry("second.session").Content.IsBundle()})
}

func TestStatusInAPlainRepositoryPublishesNothing(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"script/act1": "0"})
	setPattern := func(value string) {
		update := namespace.MetadataUpdate{Attributes: map[string]*string{bundle.AttributePrefix + ".git": &value}}
		_, err := a.node.Namespace().UpdateMetadata(t.Context(), a.project, "", update)
		a.requireNoError(err)
		syncDevices(a, b)
	}
	setPattern("false")
	a.runGit("init", "-q")
	a.commitFile("act1", "1")
	syncDevices(a, b)
	setPattern("true")
	expected := a.summarizeClaims()
	b.runGit("status")
	syncDevices(a, b)
	testutil.RequireEqual(t, expected, a.summarizeClaims())
	commit := b.commitFile("act2", "2")
	syncDevices(a, b)
	testutil.RequireEqual(t, []any{true, []string{commit}}, []any{a.getEntry("script/.git").Content.IsBundle(), a.listRepositoryHeads()})
}

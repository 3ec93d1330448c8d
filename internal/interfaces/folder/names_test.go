//go:build linux

package folder_test

import (
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	composed   = "\u00e9"
	decomposed = "e\u0301"
)

func TestRenameThatChangesOnlyLetterCase(t *testing.T) {
	a, b := startPair(t, macOS, snapshot{"CLIP.mov": "v1", "DAY/x": "v2"})
	expected := a.getEntry("CLIP.mov").Permanode
	a.RenamePath("CLIP.mov", "clip.mov")
	a.RenamePath("DAY", "day")
	expectFiles(snapshot{"clip.mov": "v1", "day/x": "v2"}, a, b)
	b.RenamePath("clip.mov", "Clip.mov")
	b.RenamePath("day", "Day")
	expectFiles(snapshot{"Clip.mov": "v1", "Day/x": "v2"}, a, b)
	testutil.RequireEqual(t, expected, a.getEntry("Clip.mov").Permanode)
}

func TestNamesThatDifferOnlyInLetterCase(t *testing.T) {
	a, b := startPair(t, macOS, snapshot{"reel/x": "lower"})
	a.WriteFile("Reel/x", "upper")
	expectContents([]string{"lower", "upper"}, a, b)
	b.waitForStatus(apitype.FolderSynced, "Reel", "clashes")
	b.WriteFile(b.findPath("upper"), "edited")
	a.waitForFiles(snapshot{"reel/x": "lower", "Reel/x": "edited"})
	a.RemovePath("reel")
	expectFiles(snapshot{"Reel/x": "edited"}, a, b)
}

func TestDiskThatReturnsAnotherUnicodeForm(t *testing.T) {
	a, b := startPair(t, macOS, snapshot{"Caf" + decomposed + "/take.wav": "v1", composed: "v2"})
	b.stopPeer()
	b.startSync()
	edits := snapshot{"Caf" + decomposed + "/take.wav": "v3", decomposed: "v4"}
	b.WriteFiles(edits)
	expectContents([]string{"v3", "v4"}, a, b)
	a.requireNoError(errors.Join(a.Compare(snapshot{"Caf" + decomposed + "/take.wav": "v3", composed: "v4"}), b.Compare(edits)))
	testutil.RequireEqual(t, []string{"v3", "v1"}, a.listHistory("Caf"+composed+"/take.wav"))
}

func TestLocalNamesThatAProjectCannotHold(t *testing.T) {
	files := snapshot{composed + ".txt": "v1", decomposed + ".txt": "v2", "latin1-\xe9": "v3", "other": "v4"}
	a, b := startPair(t, macOS, files)
	expectContents([]string{"v1", "v2", "v3", "v4"}, a, b)
	a.waitForStatus(apitype.FolderSynced, "clashes", "latin1")
	b.WriteFile(b.findPath("v2"), "v5")
	files[decomposed+".txt"] = "v5"
	a.waitForFiles(files)
}

func TestNamesThatWindowsRefuses(t *testing.T) {
	files := snapshot{"a:b.mov": "v1", "why?.txt": "v2", "CON": "v3", "aux.wav": "v4", "end.": "v5", "space /x": "v6", `..\escape`: "v7"}
	a, b := startPair(t, windows, files)
	expectedClaims := a.summarizeClaims()
	// The substitutes must be reversible without the state too.
	b.stopPeer()
	b.requireNoError(os.RemoveAll(b.getPeerPath("folders")))
	b.startSync()
	expectContents(slices.Sorted(maps.Values(files)), a, b)
	testutil.RequireEqual(t, len(files), b.getFolder().GetStatus().ProblemCount)
	testutil.RequireEqual(t, expectedClaims, a.summarizeClaims())
	b.WriteFile(b.findPath("v6"), "v8")
	b.RemovePath(b.findPath("v3"))
	files["space /x"] = "v8"
	delete(files, "CON")
	a.waitForFiles(files)
}

func TestConflictOnANameOfMaximumLength(t *testing.T) {
	name := strings.Repeat("映", 85)
	a, b := startPair(t, linux, snapshot{name: "v1"})
	b.setConnected(false)
	a.WriteFile(name, "from a")
	b.WriteFile(name, "from b")
	b.setConnected(true)
	expectContents([]string{"from a", "from b"}, a, b)
	expectFiles(a.readFiles(), a, b)
}

func TestLongPathOnWindows(t *testing.T) {
	directory := strings.Repeat(strings.Repeat("d", 49)+"/", 8)
	a, b := startPair(t, windows, snapshot{directory + "x": "v1"})
	a.WriteFile(directory+"x", "v2")
	expectFiles(snapshot{directory + "x": "v2"}, a, b)
	_, err := b.node.Namespace().Restore(t.Context(), b.project, directory+"x", namespace.RestoreOptions{})
	b.requireNoError(err)
	expectFiles(snapshot{directory + "x": "v1"}, a, b)
	a.RenamePath(directory+"x", directory+"y")
	expectFiles(snapshot{directory + "y": "v1"}, a, b)
	a.RemovePath(directory[:49])
	expectFiles(snapshot{}, a, b)
}

func TestSymlinksPassThroughADeviceWithoutThem(t *testing.T) {
	devices, _ := startDevices(t, linux, windows, linux)
	a, b, c := devices[0], devices[1], devices[2]
	c.stopPeer()
	files := snapshot{
		"run": foldertest.ExecutablePrefix + "v1", "relative": foldertest.SymlinkPrefix + "run",
		"absolute": foldertest.SymlinkPrefix + t.TempDir(), "dangling": foldertest.SymlinkPrefix + "../absent",
	}
	a.WriteFiles(files)
	b.waitForFiles(snapshot{"run": "v1"})
	b.waitForStatus(apitype.FolderBlocked, "dangling", "symlink")
	b.WriteFiles(snapshot{"added": "v2", "run": "v3"})
	files["added"], files["run"] = "v2", foldertest.ExecutablePrefix+"v3"
	a.waitForFiles(files)
	b.waitForScan()
	b.waitForStatus(apitype.FolderBlocked, "absolute", "dangling", "relative")
	a.requireNoError(a.node.Replication().SyncProject(t.Context(), a.project))
	expectFiles(files, a)
	a.stopPeer()
	c.startSync()
	c.waitForFiles(files)
}

func TestEntryGetsItsNameOnceAnotherEntrysSubstituteHasLeftIt(t *testing.T) {
	a, b := startPair(t, windows, snapshot{"why?": "v1"})
	name := localname.FormatSubstitute("why?")
	b.waitForFiles(snapshot{name: "v1"})
	a.node.PutFile(a.project, name, []byte("v2"))
	b.waitForFiles(snapshot{name: "v1", localname.FormatSubstitute(name): "v2"})
	syncDevices(a, b)
	a.RemovePath("why?")
	expectFiles(snapshot{name: "v2"}, a, b)
}

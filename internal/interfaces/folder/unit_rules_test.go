//go:build linux

package folder_test

import (
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRuleForDirectoriesMatchesBundles(t *testing.T) {
	a, b := startPair(t, linux, snapshot{library + "/timeline": "0"})
	a.WriteFile(".pmeshignore", ".git/\n*.fcpbundle/\n")
	syncDevices(a, b)
	expected := a.summarizeClaims()
	a.WriteFiles(snapshot{".git/config": "private", library + "/timeline": "private"})
	syncDevices(a, b)
	testutil.RequireEqual(t, expected, a.summarizeClaims())
}

func TestRepositoryInsideABundleFollowsTheRulesOfGit(t *testing.T) {
	expected := snapshot{"Script.scriv/.git/refs/heads/draft.tmp": "commit"}
	_, b := startPair(t, linux, foldertest.MergeSnapshots(expected, snapshot{"Script.scriv/.git/index.lock": ""}))
	b.requireNoError(b.Compare(expected))
}

func TestRenameOfADirectoryInABundleKeepsItsIgnoredMembers(t *testing.T) {
	a, b := startIgnoringPair(t)
	a.RenamePath(library+"/Event", library+"/Day 1")
	syncDevices(a, b)
	testutil.RequireEqual(t, []string{"cut 1", "footage"}, []string{b.readMember(library + "/Day 1/timeline"), b.readMember(library + "/Event/clip.mov")})
}

func TestMemberThatWasWrittenApartWhileIgnoredGivesAConflict(t *testing.T) {
	a, b := startIgnoringPair(t)
	a.WriteFile(library+"/Event/clip.mov", "other footage")
	a.WriteFile(".pmeshignore", "\n")
	expectLibraries([]snapshot{{"Event/timeline": "cut 1", "Event/clip.mov": "footage"}, {"Event/timeline": "cut 1", "Event/clip.mov": "other footage"}}, a, b)
}

func TestDeleteOfABundleWithIgnoredMembersIsHeld(t *testing.T) {
	a, b := startIgnoringPair(t)
	files := a.readFiles()
	a.RemovePath(library)
	a.waitForStatus(apitype.FolderBlocked, "Event/clip.mov")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionRestore))
	expectFiles(files, a, b)
	testutil.RequireEqual(t, "footage", b.readMember(library+"/Event/clip.mov"))

	a.RemovePath(library)
	a.waitForStatus(apitype.FolderBlocked, "Event/clip.mov")
	a.requireNoError(a.getFolder().Confirm(folder.DecisionDelete))
	expectFiles(snapshot{".pmeshignore": files[".pmeshignore"]}, a, b)
}

func TestEndOfARuleDeletesNoMemberOfABundleThatWasCopied(t *testing.T) {
	a, b := startIgnoringPair(t)
	a.stopSync()
	runShell(t, a.Root, "cp -a "+library+" copy; rm -r "+library+"; mv copy "+library+"; echo > .pmeshignore")
	a.startSync()
	expectLibraries([]snapshot{{"Event/timeline": "cut 1", "Event/clip.mov": "footage"}}, a, b)
}

func TestRulesThatExcludeTheFilesOfARepositoryIgnoreIt(t *testing.T) {
	for name, rules := range map[string]string{"allowlist": "*\n!*/\n!*.mov\n", "descendants": "**/.git/**\n", "allowlist with an exclusion": "*\n.git/\n!*/\n!*.mov\n"} {
		t.Run(name, func(t *testing.T) {
			expected := snapshot{".pmeshignore": rules, library + "/clip.mov": "footage"}
			a, b := startPair(t, linux, expected)
			a.WriteFiles(snapshot{".git/config": "private", library + "/.git/config": "private"})
			syncDevices(a, b)
			b.requireNoError(b.Compare(expected))
		})
	}
}

func TestAllowlistThatNamesARepositoryIncludesItWhole(t *testing.T) {
	expected := snapshot{".pmeshignore": "*\n!*/\n!.git\n", ".git/HEAD": "main"}
	_, b := startPair(t, linux, expected)
	b.requireNoError(b.Compare(expected))
}

func TestClearedJournalOfAnAbsentIgnoredDatabaseStaysLocal(t *testing.T) {
	expected := snapshot{".pmeshignore": "*.sqlite\n", library + "/timeline": "0"}
	a, b := startPair(t, linux, expected)
	journal := strings.Repeat("\x00", 512) + "former pages"
	a.WriteFiles(snapshot{"pay.sqlite-journal": journal, library + "/pay.sqlite-journal": journal})
	syncDevices(a, b)
	b.requireNoError(b.Compare(expected))
}

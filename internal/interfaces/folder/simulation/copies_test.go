package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestUnsentEditKeepsItsBaseAfterARecoveryIfTheDiskCannotHaveHadAnother(t *testing.T) {
	copyPeer := func(d *device) { d.copyID = "copy" }
	restorePeer := func(d *device) { d.restoreBackup(partState | partStore) }
	for name, test := range map[string]struct {
		fault                      func(*device)
		hasRemoteEdit, expectsBase bool
	}{
		"copied peer": {copyPeer, false, true}, "copied peer, concurrent edit": {copyPeer, true, true},
		"restored peer": {restorePeer, false, true}, "restored peer, later version": {restorePeer, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, nil, func(first, second *device) {
				second.stopEngine()
				second.folderID = "OTHER"
				second.addFolder()
				first.savePath("file")
				first.converge()
				first.takeBackup()
				first.createDirectories("other")
				first.converge()
				if first.stopEngine(); test.hasRemoteEdit {
					second.savePath("file")
					second.runFor(convergenceDuration)
				}
				first.savePath("file")
				test.fault(first)
				first.noteStateLoss()
				first.converge()
				testutil.RequireEqual(t, test.expectsBase, slices.ContainsFunc(first.log, func(line string) bool {
					return strings.Contains(line, first.name+" publishes a put at file") && strings.HasSuffix(line, `from "save 000"`)
				}))
			})
		})
	}
}

func TestCopyToADiskWithoutBirthTimesMovesNoFrame(t *testing.T) {
	runScript(t, nil, func(first, _ *device) {
		first.runCommands("save frame1, save frame2")
		first.findEntry("frame2").node.modTime = first.findEntry("frame1").node.modTime
		first.converge()
		first.stopEngine()
		original := first.disk.root.children
		first.disk.root, first.disk.lacksBirthTimes = first.disk.copyTree(first.disk.root), true
		first.findEntry("frame1").node.fileID, first.findEntry("frame2").node.fileID = original["frame2"].fileID, original["frame1"].fileID
		expected := len(first.replica.claims)
		first.converge()
		testutil.RequireEqual(t, expected, len(first.replica.claims))
	})
}

func TestFileThatIsMovedToAFormerPathDuringARecoveryStaysInTheFolders(t *testing.T) {
	for _, commands := range []string{"mv final draft", "mv final draft, save final", "mv final draft, mkdir final"} {
		for _, rules := range fileSystems {
			runScriptOn(t, rules, nil, func(first, _ *device) {
				first.runCommands("save draft, save final")
				first.converge()
				first.runCommands("rm final, mv draft final")
				first.converge()
				first.runFor(convergenceDuration)
				first.stopEngine()
				first.runCommands(commands)
				first.copyID = "copy"
				first.noteStateLoss()
			})
		}
	}
}

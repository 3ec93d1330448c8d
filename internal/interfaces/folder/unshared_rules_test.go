//go:build linux

package folder_test

import (
	"errors"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
)

func TestRuleFileThatAPatternExcludedInFormat2StaysLocal(t *testing.T) {
	a, b := startPair(t, linux, nil)
	statePath := a.getPeerPath("folders/" + a.getFolder().ID + ".db")
	a.stopSync()
	a.WriteFile(ignore.FileName, ".*\n*.mov\n")
	records, err := state.Open(statePath, state.Options{})
	a.requireNoError(err)
	records.Header.Device = ""
	a.requireNoError(errors.Join(records.Commit(), records.Close()))
	for range 2 {
		a.stopSync()
		a.startSync()
		syncDevices(a, b)
		a.requireNeverPublished(ignore.FileName)
	}
	for _, text := range []string{"*.mov\n", ".*\n"} {
		a.WriteFile(ignore.FileName, text)
		expectFiles(snapshot{ignore.FileName: text}, a, b)
	}
}

func TestTouchOfAReceivedRuleFileThatNamesItselfKeepsItShared(t *testing.T) {
	a, b := startPair(t, linux, nil)
	b.node.PutFile(b.project, ignore.FileName, []byte(ignore.FileName+"\n"))
	expectFiles(snapshot{ignore.FileName: ignore.FileName + "\n"}, a, b)
	runShell(t, a.Root, "touch -d 2020-01-01 "+ignore.FileName)
	syncDevices(a, b)
	b.node.PutFile(b.project, ignore.FileName, []byte("*.pek\n"))
	expectFiles(snapshot{ignore.FileName: "*.pek\n"}, a, b)
}

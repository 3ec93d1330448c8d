//go:build linux

package folder_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const scriptName = "script.fountain"

// editOffline gives each device its own text of the script while it is disconnected.
func editOffline(devices []*device, texts ...string) {
	devices[0].WriteFiles(snapshot{scriptName: "one\ntwo\nthree\nfour\n"})
	syncDevices(devices...)
	for _, d := range devices {
		d.setConnected(false)
	}
	for index, d := range devices {
		d.WriteFiles(snapshot{scriptName: texts[index]})
		d.scanFolder()
	}
	for _, d := range devices {
		d.setConnected(true)
	}
}

func TestOfflineEditsOfADocumentMergeWithoutAConflictCopy(t *testing.T) {
	devices, _ := startDevices(t, linux, linux, linux)
	var copyOperationCount atomic.Int64
	for _, d := range devices {
		d.disk.SetHook(func(_, path string) error {
			if strings.Contains(path, fold.ConflictMarker) {
				copyOperationCount.Add(1)
			}
			return nil
		})
	}
	editOffline(devices, "ONE\ntwo\nthree\nfour\n", "one\nTWO\nthree\nfour\n", "one\ntwo\nthree\nFOUR\n")
	expectFiles(snapshot{scriptName: "ONE\nTWO\nthree\nFOUR\n"}, devices...)
	testutil.RequireEqual(t, int64(0), copyOperationCount.Load())

	devices[0].WriteFiles(snapshot{scriptName: "ONE\nTWO\nTHREE\nFOUR\n"})
	expectFiles(snapshot{scriptName: "ONE\nTWO\nTHREE\nFOUR\n"}, devices...)
	testutil.RequireEqual(t, 0, len(devices[0].getFolder().ListStaleSaves()))
}

func TestOverlappingEditsOfADocumentGiveAConflictCopy(t *testing.T) {
	devices, _ := startDevices(t, linux, linux)
	const first, second = "1\ntwo\nthree\nfour\n", "I\ntwo\nthree\nfour\n"
	editOffline(devices, first, second)
	expectFiles(snapshot{scriptName: second, formatConflictName(scriptName, first): first}, devices...)
}

func TestSaveOfOlderTextIsReportedAndCanBeUndone(t *testing.T) {
	devices, _ := startDevices(t, linux, linux)
	a, b := devices[0], devices[1]
	editOffline(devices, "ONE\ntwo\nthree\nfour\n", "one\ntwo\nthree\nFOUR\n")
	expectFiles(snapshot{scriptName: "ONE\ntwo\nthree\nFOUR\n"}, devices...)
	expected := claim.StaleSave{Replaced: a.getEntry(scriptName).Claim, Authors: []claim.DeviceID{b.node.DeviceID()}}

	a.WriteFiles(snapshot{scriptName: "ONE\nTWO\nthree\nfour\n"})
	expectFiles(snapshot{scriptName: "ONE\nTWO\nthree\nfour\n"}, devices...)
	saves, entry := a.getFolder().ListStaleSaves(), b.getEntry(scriptName)
	testutil.RequireEqual(t, 1, len(saves))
	testutil.RequireEqual(t, expected, saves[0].StaleSave)
	received, err := b.node.Namespace().ReadClaim(entry.Claim)
	b.requireNoError(err)
	actual, _ := received.FindStaleSave(entry.Permanode)
	testutil.RequireEqual(t, expected, actual)

	_, err = b.node.Namespace().Restore(t.Context(), b.project, scriptName, namespace.RestoreOptions{Version: expected.Replaced})
	b.requireNoError(err)
	expectFiles(snapshot{scriptName: "ONE\ntwo\nthree\nFOUR\n"}, devices...)
	testutil.RequireEqual(t, 0, len(a.getFolder().ListStaleSaves()))
}

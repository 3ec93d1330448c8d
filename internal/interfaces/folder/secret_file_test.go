//go:build linux

package folder_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
)

func TestSecretFilesAreSkippedWhateverLiesBesideThem(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"backup/notes": "v1", "aws/credentials": "[default]", "talks/recovery.key": "slides"})
	expected, secrets := a.readFiles(), peertest.CreateSecretFiles(t)
	a.WriteFiles(secrets)
	for path := range secrets {
		a.waitForStatus(apitype.FolderSynced, path, "secret file")
	}
	syncDevices(a, b)
	b.requireNoError(b.Compare(expected))
}

func TestBundleWithASecretFileIsHeld(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"cut.fcpbundle/event": "v1"})
	expected := a.readFiles()
	a.WriteFile("cut.fcpbundle/recovery.key", peertest.CreateSecretFiles(t)["backup/recovery.key"])
	a.waitForStatus(apitype.FolderBlocked, "cut.fcpbundle", "secret file")
	b.requireNoError(b.Compare(expected))
	a.RenamePath("cut.fcpbundle/recovery.key", "../recovery.key")
	syncDevices(a, b)
	b.requireNoError(b.Compare(expected))
}

func TestDeletedDirectoryIsKeptForASecretFile(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"backup/notes": "v1", "other": "v1"})
	a.WriteFile("backup/recovery.key", peertest.CreateSecretFiles(t)["backup/recovery.key"])
	a.waitForStatus(apitype.FolderSynced, "backup/recovery.key", "secret file")
	b.RenamePath("backup", "../backup")
	a.waitForStatus(apitype.FolderSynced, "backup", "deleted in the project")
	syncDevices(a, b)
	b.requireNoError(b.Compare(snapshot{"other": "v1"}))
}

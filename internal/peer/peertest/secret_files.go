package peertest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// CreateSecretFiles returns the contents of a new peer's secret files by relative path. None is in a peer directory.
func CreateSecretFiles(t testing.TB) map[string]string {
	t.Helper()
	node, files := NewMesh(t, 1).Nodes[0], map[string]string{}
	_, err := node.CreateInvite(peer.InviteOptions{})
	testutil.RequireNoError(t, err)
	node.Stop()
	for path, name := range map[string]string{
		"backup/recovery.key": "recovery.key", "backup/api.token": "api.token", "backup/credentials": "credentials", "backup/invites.json": "invites.json",
		"backup/pending.key": "device.key", "backup/.device.key.Xa3f9Q": "device.key", "backup/Recovery (1).key": "recovery.key", "device.key": "device.key",
	} {
		data, err := os.ReadFile(filepath.Join(node.Options.Directory, name))
		testutil.RequireNoError(t, err)
		files[path] = string(data)
	}
	return files
}

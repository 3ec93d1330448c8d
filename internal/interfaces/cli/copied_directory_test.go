package cli_test

import (
	"os"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestCommandsForACopyDoNotReachTheOriginal(t *testing.T) {
	original, backup := peertest.NewMesh(t, 1).Nodes[0], commandRunner{t: t, directory: t.TempDir()}
	original.Stop()
	testutil.RequireNoError(t, os.CopyFS(backup.directory, os.DirFS(original.Options.Directory)))
	original.Start()
	server := apitest.StartServer(t, original)
	testutil.RequireNoError(t, config.RecordAPIAddress(backup.directory, server.Address()))
	backup.requireFailure(1, "is not running", "verify")

	backup.requireSuccess("device", "renew", "--name", "clone")
	token, err := config.ReadToken(backup.directory)
	testutil.RequireNoError(t, err)
	testutil.RequireIdentical(t, "the tokens are equal", false, token == server.Token)
}

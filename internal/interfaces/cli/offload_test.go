package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/offload"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestOffloadRequiresThreeCopiesByDefault(t *testing.T) {
	runners, card := startRunners(t, 3), t.TempDir()
	runner := runners[0]
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(card, "C001.mov"), []byte("clip"), 0o644))
	testutil.RequireContains(t, runner.requireSuccess("offload", card, "film/A001/"), "is safe to erase: 3 copies", "film/A001/ascmhl/0001_A001_")

	runners[2].server.Stop()
	runner.requireFailure(4, "do not erase the card", "offload", card, "film/A001", "--timeout", "1s")
	result := decodeResult[offload.Result](runner, "offload", card, "film/A001", "--copies", "2")
	testutil.RequireEqual(t, true, result.SafeToErase && result.Copies.Verified)

	runner.requireFailure(3, "does not exist", "offload", filepath.Join(card, "absent"), "film/A002")
	runner.requireFailure(2, "contains the peer's directory", "offload", filepath.Dir(runner.directory), "film/A002")
	runner.requireFailure(2, "positive number of copies", "offload", card, "film/A002", "--copies", "0")
}

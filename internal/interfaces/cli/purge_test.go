package cli_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPurgePruneAndDiskUsageCommands(t *testing.T) {
	runner := startRunners(t, 1)[0]
	for _, content := range []string{"first", "second", "third"} {
		runner.server.WriteFile("film/takes/a", content)
	}
	runner.server.WriteFile("film/twin", "third")
	testutil.RequireContains(t, runner.requireSuccess("du", "film"), "STORED HERE", "film/takes", "film/twin", "total")
	usage := decodeResult[apitype.DiskUsage](runner, "du", "film/takes/")
	testutil.RequireEqual(t, apitype.SpaceUsage{Path: "film/takes/a", FileCount: 1, CurrentBytes: 5, OldVersionCount: 2, OldBytes: 11, StoredBytes: 16}, usage.Entries[0])

	runner.requireFailure(2, "exactly one of", "purge")
	runner.requireFailure(2, "exactly one of", "purge", "film", "--list")
	runner.requireFailure(2, "a rule of what to keep", "prune", "film", "--yes")
	runner.requireFailure(2, "minutes or months", "prune", "film", "--keep-within", "7m", "--yes")
	testutil.RequireContains(t, runner.requireSuccess("prune", "film", "--keep-within", "1d", "--yes"), "There is no version to remove")
	testutil.RequireContains(t, runner.requireSuccess("prune", "film", "--keep-within", "0s", "--keep-last", "2"), "1 version of 1 file", "Nothing was changed")
	testutil.RequireContains(t, runner.requireSuccess("purge", "film/takes"), "3 versions of 1 file", "frees 11 B", "the same bytes", "film/twin", "--yes")
	runner.requireOutput("Nothing was purged or pruned.\n", "purge", "--list")

	id := decodeResult[apitype.PurgePlan](runner, "purge", "film/takes", "--yes").ID[:12]
	testutil.RequireContains(t, runner.requireSuccess("status"), "Pending purge "+id+" of film/takes", "on peer0", "deletes after 7d")
	testutil.RequireContains(t, runner.requireSuccess("purge", "--list"), id, "pending")
	testutil.RequireContains(t, runner.requireSuccess("purge", "--cancel", id), "has the cancel, and holds 3 of 3 versions")
	runner.requireOutput("third", "cat", "film/takes/a")
}

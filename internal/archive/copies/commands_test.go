package copies_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestCommands(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3, launcher.Options{})
	cluster.CreateProject("film")
	localPath, other := filepath.Join(t.TempDir(), "clip"), cluster.Peer(1).Name
	testutil.RequireNoError(t, os.WriteFile(localPath, testutil.GenerateBytes(1, 1<<20), 0o600))
	for _, step := range []struct {
		arguments        []string
		expectedExitCode int
		expectedOutput   string
	}{
		{[]string{"put", "--copies", "0", localPath, "film"}, 2, "positive number"},
		{[]string{"put", "--copies", "3", localPath, "film"}, 0, "3 copies confirmed"},
		{[]string{"copies", "--verify", "film/clip"}, 0, "3 copies of 1 file, 1.0 MiB, verified"},
		{[]string{"put", "--copies", "4", "--timeout", "1s", localPath, "film"}, 4, "is saved on this device"},
		{[]string{"verify", "--against", other}, 0, "film: 0 blobs only here, 0 only on"},
		{[]string{"evict", "film/absent"}, 3, "absent"},
		{[]string{"evict", "film/clip"}, 0, "Freed 1.0 MiB"},
		{[]string{"copies", "--minimum", "3", "film"}, 4, "has evicted its copy"},
		{[]string{"verify", "--against", other}, 4, "differs"},
		{[]string{"ls", "-l", "film"}, 0, "(incomplete)  evicted"},
		{[]string{"pin", "film/absent"}, 3, "absent"},
		{[]string{"pin", "film/clip"}, 0, "Pinned film/clip: 1 file, 1.0 MiB"},
		{[]string{"pin"}, 0, "film/clip"},
		{[]string{"unpin", "--json", "film"}, 0, `"pins"`},
		{[]string{"fetch", "film"}, 0, "1 file, 1.0 MiB"},
		{[]string{"reclaim"}, 0, "Freed 0 B"},
		{[]string{"reclaim", "--cache"}, 0, "Freed 0 B"},
		{[]string{"project", "drop", "film"}, 0, "Freed 1.0 MiB"},
		{[]string{"project", "create", "solo"}, 0, ""},
		{[]string{"put", localPath, "solo"}, 0, "Saved"},
		{[]string{"status"}, 0, "solo  1 copy confirmed of its least copied file; 1 keeper"},
		{[]string{"project", "drop", "solo"}, 1, "too few other devices keep the project"},
	} {
		command := cluster.Peer(0).NewCommand(t.Context(), step.arguments...)
		actual, _ := command.CombinedOutput()
		if command.ProcessState.ExitCode() != step.expectedExitCode || !strings.Contains(string(actual), step.expectedOutput) {
			t.Fatalf("%q: expected exit code %d and %q, actual %s and:\n%s", step.arguments, step.expectedExitCode, step.expectedOutput, command.ProcessState, actual)
		}
		t.Logf("%q:\n%s", step.arguments, actual)
	}
}

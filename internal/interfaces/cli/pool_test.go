package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPoolCommands(t *testing.T) {
	runners := startRunners(t, 3)
	admin, host := runners[0], runners[1]
	testutil.RequireContains(t, admin.requireSuccess("pool", "status"), "no hosts")
	host.requireFailure(2, "capacity", "pool", "join")
	host.requireFailure(1, "capacity", "pool", "join", "--capacity", "0")
	host.requireFailure(3, `"absent"`, "pool", "join", "--capacity", "1GB", "absent")
	testutil.RequireContains(t, host.requireSuccess("pool", "join", "--capacity", "1 MiB"), "peer1", "1.0 MiB", "online")
	source := filepath.Join(t.TempDir(), "clip")
	testutil.RequireNoError(t, os.WriteFile(source, []byte("footage"), 0o600))
	host.requireSuccess("put", source, "film/clip", "--copies", "3")
	requireShort := func(arguments ...string) {
		exitCode, stdout, stderr := host.runCommand(arguments...)
		testutil.RequireEqual(t, 4, exitCode)
		testutil.RequireContains(t, stdout+stderr, "film/clip", "too few hosts", "1 version is short of copies")
	}
	requireShort("health")

	admin.requireFailure(2, "copies", "project", "set", "film", "--copies", "-1")
	admin.requireFailure(1, "from 0 to 16", "project", "set", "film", "--copies", "17")
	admin.requireSuccess("project", "set", "film", "--copies", "1")
	testutil.WaitUntil(t, func() error {
		if exitCode, stdout, stderr := host.runCommand("health", "film"); exitCode != 0 {
			return fmt.Errorf("exit code %d: %s%s", exitCode, stdout, stderr)
		}
		return nil
	})
	requireShort("health", "--without", "peer1")
	testutil.RequireContains(t, host.requireSuccess("status"), "Pool")
	testutil.RequireContains(t, host.requireSuccess("device", "list"), "LAST SEEN", "active, host")
	testutil.RequireEqual(t, 0, len(decodeResult[apitype.PoolStatus](host, "pool", "leave", "--timeout", "1m").Hosts))
	admin.requireFailure(3, `"nobody"`, "member", "remove", "nobody")
}

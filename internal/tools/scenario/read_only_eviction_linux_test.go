package scenario

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestReadOnlyDeviceCountsAsACopyAfterARefusedEviction(t *testing.T) {
	t.Parallel()
	cluster, _, disk := startOnDisk(t)
	cluster.PutFile(0, "film/clip", []byte("footage"))
	cluster.WaitForProject("film")
	testutil.RequireNoError(t, cluster.Peer(0).Stop())
	testutil.RequireNoError(t, config.Update(cluster.Peer(0).Directory, func(settings *config.Config) { settings.MinCopies = 1 }))
	disk.Remount(t, "ro")
	cluster.RestartPeer(0)
	countCopies := func() error {
		_, err := cluster.Peer(1).RunCommand(t.Context(), "copies", "film", "--minimum", "2")
		return err
	}
	cluster.WaitUntil(countCopies)
	_, err := cluster.Peer(0).RunCommand(t.Context(), "evict", "film")
	testutil.RequireContains(t, fmt.Sprint(err), "read-only")
	testutil.RequireNoError(t, countCopies())
}

package pool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPurgedVersionIsRepairedDuringItsDelayDroppedAfterItAndCopiedAgainAfterACancel(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abc", ample)
	f.writeFiles(2)
	f.waitForCopies(hosts, 3, 3)
	f.waitForOwnCount(hosts[1])
	purged, err := f.writer.Purge(t.Context(), apitype.PurgeRequest{Path: apitest.Project + "/clip0", Confirm: true})
	testutil.RequireNoError(t, err)
	f.revoke(hosts[0])
	hosts = append(hosts[1:], f.addHosts("d", ample)...)
	f.waitForCopies(hosts, 3, 3)

	for index, host := range hosts {
		host.Stop()
		testutil.RequireNoError(t, config.Update(host.Node.Options.Directory, func(settings *config.Config) { settings.PurgeDelay = time.Second }))
		hosts[index] = host.Restart()
	}
	testutil.WaitUntil(t, func() error {
		status, err := hosts[0].GetPoolStatus(t.Context())
		if err == nil && (status.UsedBytes != 3*fileSize || f.countCopies(hosts) != 3) {
			return fmt.Errorf("the hosts use %d bytes for %v", status.UsedBytes, f.describePlacement(hosts))
		}
		for _, host := range hosts {
			if _, isStored, _ := host.Node.Store().Stat(f.files["clip0"].Content.Root.Ref); isStored {
				return fmt.Errorf("%s stores the purged version", host.Node.DeviceName())
			}
		}
		return err
	})
	testutil.RequireEqual(t, int64(1), f.waitForHealth(f.writer, apitype.HealthHealthy).VersionCount)

	// The writer's delay has not ended, so it still has the bytes.
	_, err = f.writer.CancelPurge(t.Context(), purged.ID)
	testutil.RequireNoError(t, err)
	f.waitForCopies(hosts, 3, 3)
}

package pool_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// replaceDisk restarts server with an empty disk in memory.
func replaceDisk(server *apitest.Server, capacityBytes int64) (*apitest.Server, *faultfs.FS) {
	disk := faultfs.New()
	disk.SetCapacity(capacityBytes)
	server.Stop()
	server.Node.WipeStore()
	server.Node.Options.FS = disk
	server = server.Restart()
	server.SyncProjects()
	return server, disk
}

// writeUntilRefused has author save files until server, whose disk is full, cannot store their claims.
func (f *fixture) writeUntilRefused(author, server *apitest.Server) {
	f.t.Helper()
	testutil.WaitUntil(f.t, func() error {
		if author.Node.PutFile(f.project, fmt.Sprint(time.Now().UnixNano()), nil); server.Node.Replication().GetStoreError(f.project) == nil {
			return errors.New("the device still stores claims")
		}
		return nil
	})
}

func TestDeviceThatCannotStoreClaimsDoesNotCountCopies(t *testing.T) {
	f := newFixture(t)
	host, disk := replaceDisk(f.addHosts("a", ample)[0], ample)
	f.setCopies(1)
	f.writeFiles(1)
	f.waitForOwnCount(host)
	disk.SetCapacity(1)
	defer disk.SetCapacity(ample)
	f.writeUntilRefused(f.writer, host)
	f.writeFiles(1)
	testutil.RequireEqual(t, 1, len(host.Node.Pool().ListProjectsAtRisk(t.Context(), []claim.DeviceID{f.writer.Node.DeviceID()})))
	health, err := host.GetHealth(t.Context(), apitype.HealthRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, apitype.HealthUnknown, health.State)
}

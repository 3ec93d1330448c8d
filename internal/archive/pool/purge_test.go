package pool_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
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

func TestPurgeFinishesOnAMemberWhoseOnlyNeighborIsItsAuthor(t *testing.T) {
	f := newFixture(t)
	hostsByID := map[claim.DeviceID]*apitest.Server{}
	for range 2 {
		host := f.join(apitest.StartServer(t, f.mesh.AddNode(f.writer.Node, peer.InviteOptions{IsAdministrator: true})), 1)
		hostsByID[host.Node.DeviceID()] = host
	}
	f.waitForHosts(slices.Collect(maps.Values(hostsByID)))
	f.writeFiles(1)
	testutil.RequireNoError(t, config.Update(f.writer.Node.Options.Directory, func(settings *config.Config) { settings.PurgeDelay = time.Second }))
	f.writer = f.writer.Restart()
	f.writer.SyncProjects()
	var author *apitest.Server
	testutil.WaitUntil(t, func() error {
		neighbors, err := f.writer.Node.Replication().SyncWithReadyDevices(t.Context(), f.project)
		if len(neighbors) != 1 {
			return errors.Join(err, fmt.Errorf("expected 1 neighbor, actual %d", len(neighbors)))
		}
		author = hostsByID[neighbors[0]]
		return nil
	})
	author.SyncProjects() // The exchange above says nothing about what the host has stored.
	_, err := author.Purge(t.Context(), apitype.PurgeRequest{Path: apitest.Project + "/clip0", Confirm: true})
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, func() error {
		if purges := f.writer.Node.Purges().ListPurges(f.project); len(purges) != 1 || purges[0].State != apitype.PurgeDeleted {
			return fmt.Errorf("expected a deleted purge, actual %+v", purges)
		}
		return nil
	})
}

func TestHostTakesAThirdCopyWhileItHoldsPurgedVersionsThatTheOthersHaveErased(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abc", 20*fileSize)
	f.writeFiles(15)
	f.waitForCopies(hosts, 3, 3)
	_, err := f.writer.Purge(t.Context(), apitype.PurgeRequest{Path: apitest.Project, Confirm: true})
	testutil.RequireNoError(t, err)
	for index, host := range hosts[:2] {
		host.Stop()
		testutil.RequireNoError(t, config.Update(host.Node.Options.Directory, func(settings *config.Config) { settings.PurgeDelay = time.Second }))
		hosts[index] = host.Restart()
	}
	testutil.WaitUntil(t, func() error {
		status, err := hosts[2].GetPoolStatus(t.Context())
		if err == nil && (status.UsedBytes != 15*fileSize || f.countCopies(hosts) != 15) {
			return fmt.Errorf("the hosts use %d bytes for %v", status.UsedBytes, f.describePlacement(hosts))
		}
		return err
	})
	clear(f.files)
	f.writeFile("new", fileSize)
	f.waitForCopies(hosts, 3, 3)
}

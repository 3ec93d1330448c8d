package pool_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	// largePool has a letter for each host of a pool that has groups.
	largePool = "abcdefghijklmnopqr"
	groupSize = 12
)

// splitHosts returns the hosts that serve the project according to their own catalogs, and the others.
func (f *fixture) splitHosts(hosts []*apitest.Server) (group, others []*apitest.Server) {
	for _, host := range hosts {
		if project, _ := host.Node.Catalog().GetProject(f.project); project.IsHosted {
			group = append(group, host)
		} else {
			others = append(others, host)
		}
	}
	return group, others
}

// waitForGroup waits until the group has groupSize hosts in the catalogs of the writer and of those hosts,
// and the others have no claim of the project.
func (f *fixture) waitForGroup(hosts []*apitest.Server) (group, others []*apitest.Server) {
	f.t.Helper()
	testutil.WaitUntil(f.t, func() error {
		group, others = f.splitHosts(hosts)
		for _, observer := range append([]*apitest.Server{f.writer}, group...) {
			subscribers := observer.Node.Catalog().ListSubscribers(f.project)
			isUnlisted := func(host *apitest.Server) bool {
				return !slices.ContainsFunc(subscribers, func(listed catalog.Subscriber) bool { return listed.Device == host.Node.DeviceID() })
			}
			if len(group) != groupSize || len(subscribers) != groupSize+1 || slices.ContainsFunc(group, isUnlisted) {
				return fmt.Errorf("%s: expected %d hosts in the group, actual %d, and the subscribers %v", observer.Node.DeviceName(), groupSize, len(group), subscribers)
			}
		}
		for _, host := range others {
			if claims, err := host.Node.Sets().GetClaimSet(f.project).Summarize(); claims.Count > 0 || err != nil {
				return fmt.Errorf("%s is not in the group, and has %d claims: %w", host.Node.DeviceName(), claims.Count, err)
			}
		}
		return nil
	})
	return group, others
}

func TestOnlyTheGroupOfALargePoolServesAProject(t *testing.T) {
	f := newFixture(t)
	f.writer.Node.PutFile(f.project, "empty", nil) // The hosts that later ones displace have to drop its claim.
	hosts := f.addHosts(largePool, ample)
	group, others := f.waitForGroup(hosts)
	f.writeFiles(30)
	f.waitForCopies(group, 3, 3)
	health := f.waitForHealth(others[0], apitype.HealthHealthy)
	testutil.RequireEqual(t, []int64{30, int64(len(hosts))}, []int64{health.VersionCount, int64(health.HostCount)})
	testutil.RequireEqual(t, 90, f.countCopies(hosts))
	f.waitForGroup(hosts)

	// A host outside the group takes the place of one that leaves.
	_, err := group[0].LeavePool(t.Context(), apitype.PoolLeaveRequest{})
	testutil.RequireNoError(t, err)
	hosts = slices.DeleteFunc(hosts, func(host *apitest.Server) bool { return host == group[0] })
	group, _ = f.waitForGroup(hosts)
	f.waitForCopies(group, 3, 3)
}

func TestGroupWithoutRoomAsksFurtherHosts(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts(largePool, 6*fileSize)
	f.waitForGroup(hosts)
	f.writeFiles(2*groupSize + 3)
	f.waitForCopies(hosts, 3, 3)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
}

func TestReadFindsTheHolderWhileTheRestOfTheGroupIsOff(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts(largePool, ample)
	group, others := f.waitForGroup(hosts)
	f.writeFiles(1)
	f.waitForCopies(group, 3, 3)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
	f.evictAll()
	holder := f.listHolders("clip0", group)[0]
	for _, host := range group {
		if host != holder {
			host.Stop()
		}
	}
	f.requireReadable()

	holder.Stop()
	f.waitForHealth(others[0], apitype.HealthUnknown, apitype.HealthNoAnswer)
}

func TestSubscriberAsksOtherHostsWhenTheWholeGroupIsOff(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts(largePool, ample)
	group, others := f.waitForGroup(hosts)
	f.repairAfter = 2 * time.Second
	f.writer = f.addSubscriber("author", apitype.ModeKeep)
	for _, host := range group {
		host.Stop()
	}
	f.writeFiles(3)
	f.waitForCopies(others, 3, 3)
}

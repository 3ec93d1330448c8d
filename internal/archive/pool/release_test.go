package pool_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (f *fixture) leave(host *apitest.Server, timeout string) error {
	status, err := host.LeavePool(f.t.Context(), apitype.PoolLeaveRequest{Timeout: timeout})
	if err == nil && slices.ContainsFunc(status.Notices, func(notice string) bool { return strings.Contains(notice, "still follows") }) {
		return fmt.Errorf("notices: %v", status.Notices)
	}
	return err
}

func (f *fixture) requireNoContent(host *apitest.Server) {
	f.t.Helper()
	for _, entry := range f.files {
		_, isStored, err := host.Node.Store().Stat(entry.Content.Root.Ref)
		testutil.RequireNoError(f.t, err)
		testutil.RequireEqual(f.t, false, isStored)
	}
}

func TestLeavingHandsOverAndFreesTheSpace(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abcd", ample)
	f.writeFiles(12)
	f.waitForCopies(hosts, 3, 3)
	f.evictAll()
	testutil.RequireNoError(t, f.leave(hosts[0], "1m"))
	testutil.RequireEqual(t, 36, f.countCopies(hosts[1:]))
	f.requireNoContent(hosts[0])
	_, err := hosts[0].GetProject(t.Context(), apitest.Project)
	testutil.RequireErrorIs(t, errcode.NotSubscribed, err)
	testutil.RequireEqual(t, true, hosts[0].Node.Store().Stats().StoredBytes < fileSize)

	f.join(hosts[0], ample)
	f.revoke(hosts[1])
	f.waitForCopies(slices.Delete(hosts, 1, 2), 3, 3)
}

func TestHostsThatLeaveTogetherKeepTheNumberOfCopies(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abcd", ample)
	f.writeFiles(8)
	f.waitForCopies(hosts, 3, 3)
	f.evictAll()
	errs := make([]error, 2)
	var leaves sync.WaitGroup
	for index := range errs {
		leaves.Go(func() { errs[index] = f.leave(hosts[index], "3s") })
	}
	leaves.Wait()
	// Two hosts stay, so some copy of a leaving one is always among the last three.
	testutil.RequireEqual(t, true, errs[0] != nil || errs[1] != nil)
	f.waitForCopies(hosts, 3, 3)
	hosts[0] = hosts[0].Restart()
	hosts = append(hosts, f.addHosts("e", ample)...)
	for _, host := range hosts[:2] {
		testutil.RequireNoError(t, f.leave(host, "1m"))
		f.requireNoContent(host)
	}
	testutil.RequireEqual(t, 24, f.countCopies(hosts[2:]))
}

func TestRecordsOfAStoppedHostJustifyNoFree(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abc", ample)
	f.writeFiles(3)
	f.waitForCopies(hosts, 3, 3)
	f.evictAll()
	hosts[1].Stop()
	hosts = append(hosts, f.addHosts("d", ample)...)
	testutil.WaitUntil(t, func() error {
		err := f.leave(hosts[0], "200ms")
		testutil.RequireErrorIs(t, errcode.Incomplete, err)
		if !strings.Contains(err.Error(), "from 3 other devices") {
			return err
		}
		return nil
	})
	status, err := hosts[0].GetPoolStatus(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireContains(t, fmt.Sprint(status.Notices), "still leaving", "3 versions")
	testutil.RequireEqual(t, 3, f.countCopies(hosts[:1]))
	hosts[1] = hosts[1].Restart()
	testutil.RequireNoError(t, f.leave(hosts[0], "1m"))
}

func TestKeeperStandsInForAMissingHostWhenOneLeaves(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abc", ample)
	f.writeFiles(3)
	f.waitForCopies(hosts, 3, 3)
	testutil.RequireNoError(t, f.leave(hosts[0], "1m"))
	_, err := f.writer.EvictPath(t.Context(), apitest.Project)
	testutil.RequireErrorText(t, "the project has 3 copies in the pool", err)
}

func TestLoweredCapacityMovesOnlyTheExcess(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abc", ample)
	f.writeFiles(10)
	f.waitForCopies(hosts, 3, 3)
	f.evictAll()
	hosts = append(hosts, f.addHosts("d", ample)...)
	f.join(hosts[0], 4*fileSize)
	testutil.WaitUntil(t, func() error {
		if storedBytes := hosts[0].Node.Store().Stats().StoredBytes; storedBytes >= 5*fileSize {
			return fmt.Errorf("the host stores %d bytes", storedBytes)
		}
		return nil
	})
	testutil.RequireEqual(t, []int{4, 6}, []int{f.countCopies(hosts[:1]), f.countCopies(hosts[3:])})
	f.waitForCopies(hosts, 3, 3)
}

func TestEvictDropAndReclaimSpareThePoolsCopies(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abc", ample)
	_, err := hosts[0].Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{apitest.Project}, Mode: apitype.ModeKeep})
	testutil.RequireNoError(t, err)
	f.writeFiles(3)
	f.waitForCopies(hosts, 3, 3)
	_, err = hosts[0].DropProject(t.Context(), apitest.Project)
	testutil.RequireNoError(t, err)
	_, err = hosts[1].EvictPath(t.Context(), apitest.Project)
	testutil.RequireNoError(t, err)
	for _, host := range hosts {
		_, err = host.ReclaimCache(t.Context())
		testutil.RequireNoError(t, err)
	}
	testutil.RequireEqual(t, 9, f.countCopies(hosts))
	f.evictAll()
}

func TestProjectOutsideThePoolIsFreedOnlyDownToMinCopies(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abc", ample)
	f.writeFiles(3)
	f.waitForCopies(hosts, 3, 3)
	f.setCopies(0)
	f.waitForHealth(f.writer, apitype.HealthShort, apitype.HealthTooFewKeepers)
	// A host that does not have the setting yet still confirms, so some copies may go, but not the last beside the keeper's.
	var leaveErr error
	for _, host := range hosts {
		leaveErr = errors.Join(leaveErr, f.leave(host, "1s"))
	}
	testutil.RequireErrorIs(t, errcode.Incomplete, leaveErr)
	f.waitForCopies(hosts, 1, 1)
	f.mesh.CreateProject(apitest.Project, f.writer.Node, f.addDevice("keeper").Node)
	testutil.WaitUntil(t, func() error {
		if copyCount := f.countCopies(hosts); copyCount > 0 {
			return fmt.Errorf("the hosts have %d copies", copyCount)
		}
		return nil
	})
}

func TestCopiesThatWaitForTheirReleaseAreNotReportedAsLost(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abc", ample)
	f.writeFiles(1)
	f.waitForCopies(hosts, 3, 3)
	f.evictAll()
	// A host that learned of the setting first could otherwise free its copy.
	for _, host := range hosts[1:] {
		host.Stop()
	}
	f.setCopies(0)
	testutil.WaitUntil(t, func() error {
		counted, err := f.writer.CountCopies(t.Context(), apitest.Project, client.CopiesOptions{})
		if err == nil && !strings.Contains(fmt.Sprint(counted.Devices), "is handing its copy") {
			err = fmt.Errorf("no device is releasing its copy: %+v", counted)
		}
		return err
	})
	testutil.RequireEqual(t, int64(0), f.waitForHealth(f.writer, apitype.HealthShort, apitype.HealthTooFewKeepers).NoCopyCount)
}

// The only hosts with room already have the short file, so a full one must make room by handing them another.
func TestFullHostHandsACopyOverToRepairAnother(t *testing.T) {
	f := newFixture(t)
	full := f.addHosts("abc", fileSize)
	f.writeFiles(1)
	f.waitForCopies(full, 3, 3)
	roomy := f.addHosts("de", ample)
	f.writeFiles(1)
	hosts := slices.Concat(full, roomy)
	f.waitForCopies(hosts, 3, 3)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
	for _, host := range full {
		testutil.RequireEqual(t, int64(fileSize), f.sumHeldBytes(host))
	}
	testutil.RequireEqual(t, 6, f.countCopies(hosts))
}

func TestFullHostFreesASurplusCopyForARepair(t *testing.T) {
	f := newFixture(t)
	f.repairAfter = 2 * time.Second
	f.setCopies(2)
	hosts := f.addHosts("ab", fileSize)
	f.writeFiles(1)
	f.waitForCopies(hosts, 2, 2)
	hosts = append(hosts, f.addHosts("c", fileSize)...)
	hosts[0].Stop()
	f.waitForCopies(hosts[1:], 2, 2)
	hosts[0] = hosts[0].Restart()
	f.waitForHosts(hosts)
	hosts = append(hosts, f.addHosts("d", fileSize)...)
	f.writeFiles(1)
	f.waitForCopies(hosts, 2, 2)
	testutil.RequireEqual(t, 4, f.countCopies(hosts))
}

func TestFilesReadOnAFullHostDisplaceNoCopy(t *testing.T) {
	f := newFixture(t)
	f.setCopies(1)
	host := f.addHosts("a", 3*fileSize)[0]
	f.mesh.CreateProject(apitest.Project, f.writer.Node, f.addDevice("keeper").Node)
	// The sizes of these add up to twice the capacity, but they share nearly all chunks.
	base := testutil.GenerateBytes(99, fileSize)
	for index := range byte(6) {
		name := fmt.Sprint("take", index)
		f.files[name] = f.writer.Node.PutFile(f.project, name, append(slices.Clone(base), index))
		f.waitForCopies([]*apitest.Server{host}, 1, 1)
	}
	expected := apitest.GenerateContent(7, 4*fileSize)
	f.writer.WriteFile("film/large", expected)
	host.Node.WaitForFile(f.project, "take5", append(slices.Clone(base), 5))
	f.waitForHealth(host, apitype.HealthShort, apitype.HealthPoolFull)
	_, err := host.FetchPath(t.Context(), "film/large")
	testutil.RequireNoError(t, err)
	host = host.Restart()
	testutil.RequireEqual(t, int64(1), f.waitForHealth(host, apitype.HealthShort, apitype.HealthPoolFull).ShortCount)
	status, err := host.GetPoolStatus(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, true, status.UsedBytes <= 3*fileSize && status.Hosts[0].VersionCount == 6)
}

func TestLeavingHostNamesTheDamagedCopyThatItCannotHandOver(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("a", ample)
	f.writeFiles(1)
	f.waitForCopies(hosts, 1, 1)
	f.writer.Stop()
	hosts[0].Node.FlipStoredBit(f.content["clip0"][:64], 0)
	testutil.RequireEqual(t, 0, f.countCopies(hosts))
	testutil.WaitUntil(t, func() error {
		if err := f.leave(hosts[0], "100ms"); !strings.Contains(fmt.Sprint(err), "1 damaged version") {
			return fmt.Errorf("expected an error that names the damaged version, actual %w", err)
		}
		return nil
	})
}

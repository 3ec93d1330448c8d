package pool_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestHostsShareAProjectThatFitsNone(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("aabcd", 18*fileSize)
	f.writeFiles(20)
	f.waitForCopies(hosts, 3, 3)
	health := f.waitForHealth(f.addDevice("outsider"), apitype.HealthHealthy)
	testutil.RequireEqual(t, int64(20), health.VersionCount)
	for _, host := range hosts {
		testutil.RequireEqual(t, true, f.sumHeldBytes(host) <= 18*fileSize)
	}
	counted, err := f.writer.CountCopies(t.Context(), apitest.Project, client.CopiesOptions{Verify: true})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 4, counted.CopyCount)
	testutil.RequireEqual(t, true, slices.ContainsFunc(counted.Devices, func(device apitype.DeviceCopies) bool { return device.Host && device.Member == "b" }))
	f.evictAll()
	f.requireReadable()
}

func TestRevokedHostIsReplacedAtOnce(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abcde", ample)
	f.writeFiles(12)
	f.waitForCopies(hosts, 3, 3)
	f.evictAll()
	for ; len(hosts) > 3; hosts = hosts[1:] {
		f.revoke(hosts[0])
		f.waitForCopies(hosts[1:], 3, 3)
	}
	f.waitForHealth(f.writer, apitype.HealthHealthy)
	f.requireReadable()
}

func TestSilentHostIsReplacedAfterRepairAfterAndCountsAgainOnItsReturn(t *testing.T) {
	f := newFixture(t)
	f.repairAfter = 2 * time.Second
	hosts := f.addHosts("abcd", ample)
	f.writeFiles(12)
	f.waitForCopies(hosts, 3, 3)
	heldCount := f.countCopies(hosts[:1])
	hosts[0].Stop()
	f.waitForCopies(hosts[1:], 3, 3)
	hosts[0] = hosts[0].Restart()
	f.waitForHosts(hosts)
	f.waitForHealth(hosts[0], apitype.HealthHealthy)
	testutil.RequireEqual(t, 36+heldCount, f.countCopies(hosts))
	health, err := hosts[1].GetHealth(t.Context(), apitype.HealthRequest{Without: []string{hosts[1].Node.DeviceName()}})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, int64(12-heldCount), health.ShortCount)
}

func TestJoiningOrBrieflyAbsentHostMovesNothing(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abcd", ample)
	f.writeFiles(12)
	f.waitForCopies(hosts, 3, 3)
	// A copy whose record no other host has yet is only a reservation to them, which a stop voids.
	for _, host := range hosts {
		f.waitForOwnCount(host)
	}
	expected, receivedBytes := f.describePlacement(hosts), sumReceivedBytes(hosts[1:])
	hosts[0].Stop()
	hosts = append(hosts, f.addHosts("e", ample)...)
	for _, host := range hosts[1:] {
		testutil.WaitUntil(t, func() error {
			if reasons := fmt.Sprint(f.waitForHealth(host, apitype.HealthHealthy).Reasons); !strings.Contains(reasons, "does not answer") {
				return fmt.Errorf("the reasons are %s", reasons)
			}
			return nil
		})
	}
	hosts[0] = hosts[0].Restart()
	f.waitForHosts(hosts)
	f.waitForHealth(hosts[0], apitype.HealthHealthy)
	testutil.RequireEqual(t, expected, f.describePlacement(hosts))
	testutil.RequireEqual(t, receivedBytes, sumReceivedBytes(hosts))
}

func TestNewFilesPassOverAnUnreachableHost(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abcd", ample)
	hosts[0].Stop()
	f.writeFiles(8)
	f.waitForCopies(hosts[1:], 3, 3)
}

func TestHostWithAFullDiskKeepsNoClaimFromTheOthers(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("ab", ample)
	disks := make([]*faultfs.FS, len(hosts))
	for index, host := range hosts {
		hosts[index], disks[index] = replaceDisk(host, ample)
	}
	// The restart leaves the writer with its one link to a host.
	f.writer = f.writer.Restart()
	f.writer.SyncProjects()
	first := overlay.SelectSuccessors(f.writer.Node.DeviceID(), []claim.DeviceID{hosts[0].Node.DeviceID(), hosts[1].Node.DeviceID()})[0]
	fullIndex := slices.IndexFunc(hosts, func(host *apitest.Server) bool { return host.Node.DeviceID() == first })
	disks[fullIndex].SetCapacity(1)
	testutil.WaitUntil(t, func() error {
		if f.writeFiles(1); len(hosts[fullIndex].Node.Replication().ListRefusedNeighbors()) == 0 {
			return errors.New("the host still stores claims")
		}
		return nil
	})
	f.writeFiles(2)
	f.waitForCopies(slices.Delete(hosts, fullIndex, fullIndex+1), 1, 1)
	disks[fullIndex].SetCapacity(ample)
}

func TestWipedOrRestoredHostRetractsItsRecords(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abcd", ample)
	f.writeFiles(6)
	f.waitForCopies(hosts, 3, 3)
	hosts[0].Stop()
	restore := hosts[0].Node.BackUpDirectory()
	hosts[0] = apitest.StartServer(t, hosts[0].Node)
	f.writeFiles(6)
	f.waitForCopies(hosts, 3, 3)
	f.evictAll()
	hosts[0].Stop()
	restore()
	hosts[0] = apitest.StartServer(t, hosts[0].Node)
	f.waitForCopies(hosts, 3, 3)
	hosts[1].Stop()
	hosts[1].Node.WipeStore()
	hosts[1] = hosts[1].Restart()
	f.waitForCopies(hosts, 3, 3)
	f.waitForHealth(hosts[1], apitype.HealthHealthy)
	f.requireReadable()
}

func TestDamagedCopyIsRepaired(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abc", ample)
	f.writeFiles(2)
	f.waitForCopies(hosts, 3, 3)
	f.evictAll()
	hosts[0].Node.FlipStoredBit(f.content["clip0"][:64], 0)
	testutil.RequireEqual(t, 2, len(f.listHolders("clip0", hosts)))
	f.waitForCopies(hosts, 3, 3)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
}

func TestFileOfASleepingAuthorBlocksNoSpaceAndIsCopiedOnItsReturn(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abc", 1)
	f.writeFiles(1)
	f.waitForHealth(f.writer, apitype.HealthShort, apitype.HealthPoolFull)
	for _, host := range hosts {
		host.SyncProjects()
	}
	f.writer.Stop()
	for _, host := range hosts {
		f.join(host, fileSize+100)
	}
	testutil.RequireEqual(t, int64(1), f.waitForHealth(hosts[0], apitype.HealthShort, apitype.HealthUnavailable).NoCopyCount)
	status, err := hosts[0].GetPoolStatus(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, false, slices.ContainsFunc(status.Hosts, func(host apitype.PoolHost) bool { return host.ReservedBytes > 0 }))
	f.writer = f.writer.Restart()
	f.waitForCopies(hosts, 3, 3)
}

func TestFullPoolGivesEachFileOneCopyFirstAndRecoversWhenHostsJoin(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abc", 1)
	f.writeFiles(12)
	for _, host := range hosts {
		f.join(host, 6*fileSize)
	}
	health := f.waitForHealth(f.writer, apitype.HealthShort, apitype.HealthPoolFull)
	testutil.WaitUntil(t, func() error {
		if copyCount := f.countCopies(hosts); copyCount != 18 {
			return fmt.Errorf("the hosts have %d copies, and room for 18", copyCount)
		}
		return nil
	})
	for name := range f.files {
		testutil.RequireEqual(t, true, slices.Contains([]int{1, 2}, len(f.listHolders(name, hosts))))
	}
	testutil.RequireEqual(t, int64(12), health.ShortCount)
	hosts = append(hosts, f.addHosts("de", 12*fileSize)...)
	f.waitForCopies(hosts, 3, 3)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
}

func TestFilesSavedIntoAFullPoolAreReportedAndGetTheNextRoom(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("ab", 4*fileSize)
	f.writeFiles(4)
	f.waitForCopies(hosts, 2, 2)
	f.writeFiles(3)
	testutil.WaitUntil(t, func() error {
		status, err := f.writer.GetStatus(t.Context())
		if err == nil && status.Health.NoCopyCount != 3 {
			err = fmt.Errorf("the summary is %+v", status.Health)
		}
		return err
	})
	health := f.waitForHealth(f.writer, apitype.HealthShort, apitype.HealthPoolFull, apitype.HealthTooFewHosts)
	testutil.RequireContains(t, fmt.Sprint(health.Reasons), "even one copy of 3 versions")
	hosts = append(hosts, f.addHosts("c", 3*fileSize)...)
	f.waitForCopies(hosts, 1, 1)
	testutil.RequireEqual(t, 8, f.countCopies(hosts[:2]))
}

func TestTooFewHostsAndMembersAreReportedAndMadeUp(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("ab", ample)
	f.writeFiles(4)
	f.waitForHealth(f.writer, apitype.HealthShort, apitype.HealthTooFewHosts)
	hosts = append(hosts, f.addHosts("a", ample)...)
	f.waitForCopies(hosts, 3, 2)
	testutil.RequireEqual(t, int64(4), f.waitForHealth(f.writer, apitype.HealthHealthy, apitype.HealthTooFewMembers).SharedMemberCount)
	hosts = append(hosts, f.addHosts("c", ample)...)
	f.waitForCopies(hosts, 3, 3)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
}

func TestEditsGoToTheHoldersOfEarlierVersions(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abc", ample)
	f.writeFiles(6)
	f.waitForCopies(hosts, 3, 3)
	newcomers := f.addHosts("de", 100*ample)
	f.waitForHealth(newcomers[0], apitype.HealthHealthy)
	for name, content := range f.content {
		f.files[name] = f.writer.Node.PutFile(f.project, name, append(slices.Clone(content), 1))
	}
	f.waitForCopies(hosts, 3, 3)
	testutil.RequireEqual(t, 0, f.countCopies(newcomers))
}

func TestHostOfNamedProjectsTakesOnlyThose(t *testing.T) {
	f := newFixture(t)
	f.mesh.CreateProject("other", f.writer.Node)
	f.writer.WriteFile("other/file", apitest.GenerateContent(99, fileSize))
	f.setCopies(1)
	host := f.addDevice("a")
	testutil.WaitUntil(t, func() error {
		return host.Node.Replication().WaitUntilReady(t.Context(), host.Node.Catalog().ProjectID())
	})
	_, err := host.JoinPool(t.Context(), apitype.PoolJoinRequest{CapacityBytes: ample, Projects: []string{"misspelled"}})
	testutil.RequireErrorIs(t, errcode.NotFound, err)
	_, err = host.JoinPool(t.Context(), apitype.PoolJoinRequest{})
	testutil.RequireErrorIs(t, errcode.Invalid, err)
	f.join(host, ample, apitest.Project)
	f.writeFiles(2)
	f.waitForCopies([]*apitest.Server{host}, 1, 1)
	_, err = host.GetProject(t.Context(), "other")
	testutil.RequireErrorIs(t, errcode.NotSubscribed, err)
	_, err = host.SetProjectCopies(t.Context(), apitest.Project, 2)
	testutil.RequireErrorText(t, "not an administrator", err)
}

func TestHostThatJoinsAfterALossRepairsItWithoutWaitingAgain(t *testing.T) {
	f := newFixture(t)
	f.repairAfter = 6 * time.Second
	hosts := f.addHosts("abc", ample)
	f.writeFiles(2)
	f.waitForCopies(hosts, 3, 3)
	hosts[0].Stop()
	for _, host := range hosts[1:] {
		f.waitForHealth(host, apitype.HealthShort, apitype.HealthTooFewHosts)
	}
	newcomer := f.addHosts("d", 1)[0]
	testutil.WaitUntil(t, func() error {
		health, err := newcomer.GetHealth(t.Context(), apitype.HealthRequest{})
		testutil.RequireEqual(t, false, health.State == apitype.HealthHealthy)
		if err == nil && health.Projects[0].AnsweredBy != newcomer.Node.DeviceName() {
			err = fmt.Errorf("the newcomer has not counted: %+v", health)
		}
		return err
	})
	f.waitForCopies(append(hosts[1:], f.join(newcomer, ample)), 3, 3)
}

func TestClonedHostTakesNoCopies(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abcd", ample)
	clone := peertest.NewNode(t, "clone")
	hosts[0].Stop()
	testutil.RequireNoError(t, os.CopyFS(clone.Options.Directory, os.DirFS(hosts[0].Node.Options.Directory)))
	hosts[0] = hosts[0].Restart()
	clone.Start()
	for _, node := range []*peertest.Node{hosts[0].Node, clone} {
		testutil.WaitUntil(t, func() error {
			if !slices.Contains(node.Transport().ListClonedDevices(), node.DeviceID()) {
				return errors.New("the clone is not detected")
			}
			return nil
		})
	}
	f.writeFiles(8)
	f.waitForCopies(hosts[1:], 3, 3)
	testutil.RequireEqual(t, 0, f.countCopies([]*apitest.Server{hosts[0], {Node: clone}}))
}

func TestRoomForAnotherProjectDoesNotPermitSecondCopies(t *testing.T) {
	f := newFixture(t)
	f.mesh.CreateProject("other", f.writer.Node)
	f.waitForHosts([]*apitest.Server{f.join(f.addDevice("large"), ample, "other")})
	f.writeFiles(18)
	var hosts []*apitest.Server
	for _, member := range "abc" {
		hosts = append(hosts, f.addHosts(string(member), 6*fileSize)...)
		testutil.WaitUntil(t, func() error {
			if copyCount := f.countCopies(hosts); copyCount != 6*len(hosts) {
				return fmt.Errorf("%d hosts have %d copies", len(hosts), copyCount)
			}
			return nil
		})
	}
	testutil.RequireEqual(t, len(f.files), len(f.describePlacement(hosts)))
}

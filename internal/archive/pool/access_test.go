package pool_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// newPrivateFixture has a project to which only the writer has ever had access.
func newPrivateFixture(t *testing.T) *fixture {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	_, err := mesh.Nodes[0].CreatePrivateProjects(t.Context(), []string{apitest.Project})
	testutil.RequireNoError(t, err)
	return newFixtureIn(t, mesh, claim.ComputeProjectID(mesh.Nodes[0].Catalog().MeshID(), apitest.Project))
}

// setRoles gives role to the member of each letter of members.
func (f *fixture) setRoles(members string, role catalog.Role) {
	f.t.Helper()
	for _, member := range members {
		_, err := f.writer.Node.SetGrant(f.t.Context(), catalog.Grant{ProjectName: apitest.Project, MemberName: string(member), Role: role}, acceptExclusion)
		testutil.RequireNoError(f.t, err)
	}
}

func (f *fixture) waitUntilUnserved(host *apitest.Server) {
	f.t.Helper()
	testutil.WaitUntil(f.t, func() error {
		if served := f.writer.Node.Catalog().GetHosting(host.Node.DeviceID()).Served; served.Contains(apitest.Project) {
			return fmt.Errorf("%s still serves the project, with %d copies", host.Node.DeviceName(), f.countCopies([]*apitest.Server{host}))
		}
		return nil
	})
}

// requestRecords returns what host sends to asker of its own log.
func (f *fixture) requestRecords(asker, host *apitest.Server) []byte {
	f.t.Helper()
	return f.pullOwnLog(asker, host, 100)[1:]
}

func (f *fixture) pullOwnLog(asker, host *apitest.Server, maxSize byte) []byte {
	f.t.Helper()
	const requestRecords = 1
	device := host.Node.DeviceID()
	request := slices.Concat([]byte{requestRecords, maxSize, 1}, f.project[:8], []byte{1}, device[:8], []byte{0, 0})
	response, err := asker.Node.Transport().Call(f.t.Context(), device, "pool/2", request)
	testutil.RequireNoError(f.t, err)
	return response
}

func TestOnlyHostsWithAccessLearnAnythingOfAPrivateProject(t *testing.T) {
	f := newPrivateFixture(t)
	hosts := f.addHosts("abcde", ample)
	outsider := hosts[4]
	f.setRoles("ab", catalog.RoleRead)
	f.writeFiles(10)
	f.waitForCopies(hosts[:2], 2, 2)
	health := f.waitForHealth(f.writer, apitype.HealthShort, apitype.HealthTooFewHosts)
	if expected := "private, so only 2 hosts of 2 members may hold its 3 copies"; health.HostCount != 2 || !strings.Contains(strings.Join(health.Reasons, "\n"), expected) {
		t.Fatalf("expected 2 hosts and a reason with %q, actual %+v", expected, health)
	}
	testutil.WaitUntil(t, func() error {
		if summary := f.writer.Node.Pool().GetSummary(t.Context()); summary == nil || summary.ShortCount != 10 {
			return fmt.Errorf("expected 10 short versions, actual %+v", summary)
		}
		return nil
	})

	testutil.RequireEqual(t, []bool{true, false}, []bool{len(f.requestRecords(hosts[1], hosts[0])) > 0, len(f.requestRecords(outsider, hosts[0])) > 0})
	const requestLocate, requestHealth, requestSummary, requestClaims = 3, 4, 8, 9
	for kind, operands := range map[byte][]byte{requestLocate: {0}, requestHealth: {0, 0, 0}, requestClaims: nil} {
		_, err := outsider.Node.Transport().Call(t.Context(), hosts[0].Node.DeviceID(), "pool/2", slices.Concat([]byte{kind}, f.project[:], operands))
		testutil.RequireErrorIs(t, errcode.Forbidden, err)
	}
	summary, err := outsider.Node.Transport().Call(t.Context(), hosts[0].Node.DeviceID(), "pool/2", []byte{requestSummary})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, true, strings.Contains(string(summary), `"project_count":0`))
	all, err := outsider.GetHealth(t.Context(), apitype.HealthRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 0, len(all.Projects))

	f.setRoles("c", catalog.RoleWrite)
	f.waitForCopies(hosts[:3], 3, 3)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
	for _, host := range hosts[3:] {
		claims, err := host.Node.Sets().GetClaimSet(f.project).Summarize()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, []int64{0, 0}, []int64{claims.Count, host.Node.Replication().FetchStats().ReceivedBytes})
	}
}

func TestHostsThatLoseAccessHandOverTheOnlyCopies(t *testing.T) {
	f := newPrivateFixture(t)
	hosts := f.addHosts("abcdef", ample)
	former, permitted := hosts[:3], hosts[3:]
	f.setRoles("abc", catalog.RoleRead)
	f.writeFiles(8)
	f.writeFile("large", 3<<20)
	f.waitForCopies(former, 3, 3)
	f.evictAll()

	f.setRoles("de", catalog.RoleRead)
	f.setRoles("abc", catalog.RoleNone)
	f.waitForCopies(permitted, 2, 2)
	health := f.waitForHealth(f.writer, apitype.HealthShort, apitype.HealthTooFewHosts)
	testutil.RequireEqual(t, []int{2, 3 * len(f.files)}, []int{health.LeastCopyCount, f.countCopies(former)})
	status, err := former[0].GetPoolStatus(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, true, strings.Contains(strings.Join(status.Notices, "\n"), "has ended"))
	testutil.RequireEqual(t, 0, len(f.requestRecords(former[0], permitted[0])))

	f.setRoles("f", catalog.RoleRead)
	for _, host := range former {
		f.waitUntilUnserved(host)
	}
	testutil.RequireEqual(t, []int{0, 3 * len(f.files)}, []int{f.countCopies(former), f.countCopies(permitted)})
	f.waitForHealth(f.writer, apitype.HealthHealthy)

	// A host whose access returns serves the project again.
	f.setRoles("a", catalog.RoleRead)
	f.revoke(permitted[0])
	f.waitForCopies([]*apitest.Server{former[0], permitted[1], permitted[2]}, 3, 3)
}

func TestFormerHostFreesTheCopiesThatTheOthersHavePurged(t *testing.T) {
	f := newPrivateFixture(t)
	f.setCopies(2)
	hosts := f.addHosts("abc", ample)
	f.setRoles("ab", catalog.RoleRead)
	f.writeFiles(2)
	f.waitForCopies(hosts[:2], 2, 2)
	f.evictAll() // Only one other device can now confirm a copy.
	f.setRoles("a", catalog.RoleNone)
	_, err := f.writer.Purge(t.Context(), apitype.PurgeRequest{Path: apitest.Project, Confirm: true})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 2, f.countCopies(hosts[:1]))
	for _, server := range []**apitest.Server{&f.writer, &hosts[1]} {
		(*server).Stop()
		testutil.RequireNoError(t, config.Update((*server).Node.Options.Directory, func(settings *config.Config) { settings.PurgeDelay = time.Second }))
		*server = (*server).Restart()
	}
	f.waitUntilUnserved(hosts[0])
	testutil.RequireEqual(t, 0, f.countCopies(hosts[:1]))
}

func TestGroupOfALargePoolMovesToThePermittedHosts(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts(largePool, ample)
	group, others := f.waitForGroup(hosts)
	f.writeFiles(10)
	f.waitForCopies(group, 3, 3)
	f.evictAll()
	for _, host := range others {
		f.setRoles(host.Node.Device().MemberName, catalog.RoleRead)
	}
	_, err := f.writer.Node.SetPrivacy(t.Context(), apitest.Project, true, acceptExclusion)
	testutil.RequireNoError(t, err)
	f.waitForCopies(others, 3, 3)
	for _, host := range group {
		f.waitUntilUnserved(host)
	}
	testutil.RequireEqual(t, 0, f.countCopies(group))
	f.waitForHealth(f.writer, apitype.HealthHealthy)
}

func TestGuestCannotHost(t *testing.T) {
	f := newFixture(t)
	guest := apitest.StartServer(t, f.mesh.AddNode(f.writer.Node, peer.InviteOptions{MemberName: "g", IsGuest: true}))
	f.setRoles("g", catalog.RoleWrite)
	_, err := guest.JoinPool(t.Context(), apitype.PoolJoinRequest{CapacityBytes: ample})
	testutil.RequireErrorIs(t, errcode.Forbidden, err)
}

func acceptExclusion(catalog.Project, []catalog.Device) error { return nil }

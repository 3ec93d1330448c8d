package pool_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	fileSize = 64 << 10
	// ample is a capacity that no test fills.
	ample = 1 << 30
)

// fixture is a mesh whose founder, an administrator, keeps the project and writes its files.
type fixture struct {
	t       *testing.T
	mesh    *peertest.Mesh
	project claim.ProjectID
	writer  *apitest.Server
	files   map[string]namespace.Entry
	content map[string][]byte
	// repairAfter applies to the devices that are added next.
	repairAfter time.Duration
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	return newFixtureIn(t, mesh, mesh.CreateProject(apitest.Project))
}

func newFixtureIn(t *testing.T, mesh *peertest.Mesh, project claim.ProjectID) *fixture {
	return &fixture{
		t: t, mesh: mesh, project: project, writer: apitest.StartServer(t, mesh.Nodes[0]),
		files: map[string]namespace.Entry{}, content: map[string][]byte{},
	}
}

func (f *fixture) addDevice(member string) *apitest.Server {
	f.t.Helper()
	node := f.mesh.AddNode(f.writer.Node, peer.InviteOptions{MemberName: member})
	if f.repairAfter > 0 {
		node.Stop()
		testutil.RequireNoError(f.t, config.Update(node.Options.Directory, func(settings *config.Config) { settings.RepairAfter = f.repairAfter }))
		node.Start()
	}
	return apitest.StartServer(f.t, node)
}

func (f *fixture) subscribe(server *apitest.Server, mode apitype.Mode) {
	f.t.Helper()
	_, err := server.Subscribe(f.t.Context(), apitype.SubscriptionRequest{Projects: []string{apitest.Project}, Mode: mode})
	testutil.RequireNoError(f.t, err)
	server.SyncProjects()
}

func (f *fixture) addSubscriber(member string, mode apitype.Mode) *apitest.Server {
	f.t.Helper()
	server := f.addDevice(member)
	f.subscribe(server, mode)
	return server
}

func (f *fixture) join(server *apitest.Server, capacityBytes int64, projects ...string) *apitest.Server {
	f.t.Helper()
	_, err := server.JoinPool(f.t.Context(), apitype.PoolJoinRequest{CapacityBytes: capacityBytes, Projects: projects})
	testutil.RequireNoError(f.t, err)
	return server
}

// addHosts adds a host for each letter of members, and waits until each has a record of all.
func (f *fixture) addHosts(members string, capacityBytes int64) (hosts []*apitest.Server) {
	f.t.Helper()
	for _, member := range members {
		hosts = append(hosts, f.join(f.addDevice(string(member)), capacityBytes))
	}
	f.waitForHosts(hosts)
	return hosts
}

func (f *fixture) waitForHosts(hosts []*apitest.Server) {
	f.t.Helper()
	for _, observer := range append([]*apitest.Server{f.writer}, hosts...) {
		testutil.WaitUntil(f.t, func() error {
			status, err := observer.GetPoolStatus(f.t.Context())
			for _, host := range hosts {
				if !slices.ContainsFunc(status.Hosts, func(listed apitype.PoolHost) bool {
					return listed.DeviceID == host.Node.DeviceID().String() && listed.State == apitype.HostOnline && !listed.LastSeen.IsZero()
				}) {
					return cmp.Or(err, fmt.Errorf("%s does not list %s: %+v", observer.Node.DeviceName(), host.Node.DeviceName(), status))
				}
			}
			return err
		})
	}
}

func (f *fixture) setCopies(copyCount int) {
	f.t.Helper()
	_, err := f.writer.SetProjectCopies(f.t.Context(), apitest.Project, copyCount)
	testutil.RequireNoError(f.t, err)
}

func (f *fixture) writeFile(name string, size int) {
	f.t.Helper()
	f.content[name] = testutil.GenerateBytes(len(f.content)+1, size)
	f.files[name] = f.writer.Node.PutFile(f.project, name, f.content[name])
}

func (f *fixture) writeFiles(count int) {
	f.t.Helper()
	for range count {
		f.writeFile(fmt.Sprint("clip", len(f.files)), fileSize)
	}
}

// listHolders returns those of hosts that hold a file for the pool and can read all of it from their store. It reads no record.
func (f *fixture) listHolders(name string, hosts []*apitest.Server) (holders []*apitest.Server) {
	root := f.files[name].Content.Root
	for _, host := range hosts {
		if isPooled, _ := host.Node.Retention().IsPooled(f.project, root); isPooled && host.Node.Content().GetAllTrees().VerifyTree(f.t.Context(), root) == nil {
			holders = append(holders, host)
		}
	}
	return holders
}

// describePlacement returns the names of the holders of each file.
func (f *fixture) describePlacement(hosts []*apitest.Server) map[string][]string {
	names := map[string][]string{}
	for name := range f.files {
		for _, holder := range f.listHolders(name, hosts) {
			names[name] = append(names[name], holder.Node.DeviceName())
		}
	}
	return names
}

// waitForCopies waits until each file is on at least copyCount of hosts, of memberCount members.
func (f *fixture) waitForCopies(hosts []*apitest.Server, copyCount, memberCount int) {
	f.t.Helper()
	testutil.WaitUntil(f.t, func() error {
		for _, name := range slices.Sorted(maps.Keys(f.files)) {
			holders, members := f.listHolders(name, hosts), map[string]bool{}
			for _, holder := range holders {
				members[holder.Node.Device().MemberName] = true
			}
			if len(holders) < copyCount || len(members) < memberCount {
				return fmt.Errorf("%s has %d copies on %d members: %v", name, len(holders), len(members), f.describePlacement(hosts))
			}
		}
		return nil
	})
}

func (f *fixture) countCopies(hosts []*apitest.Server) (copyCount int) {
	for name := range f.files {
		copyCount += len(f.listHolders(name, hosts))
	}
	return copyCount
}

func (f *fixture) sumHeldBytes(host *apitest.Server) (byteCount int64) {
	for name, entry := range f.files {
		byteCount += int64(len(f.listHolders(name, []*apitest.Server{host}))) * entry.Content.Root.Size
	}
	return byteCount
}

// waitForHealth waits until observer reports the project in the given state with exactly the given causes.
func (f *fixture) waitForHealth(observer *apitest.Server, state apitype.HealthState, causes ...apitype.HealthCause) (project apitype.ProjectHealth) {
	f.t.Helper()
	testutil.WaitUntil(f.t, func() error {
		health, err := observer.GetHealth(f.t.Context(), apitype.HealthRequest{Projects: []string{apitest.Project}})
		if err != nil {
			return err
		}
		if project = health.Projects[0]; health.State != state || project.State != state || !slices.Equal(project.Causes, causes) {
			return fmt.Errorf("expected %s %v, actual %+v", state, causes, project)
		}
		return nil
	})
	return project
}

// waitForOwnCount waits until the records of host itself show all copies.
func (f *fixture) waitForOwnCount(host *apitest.Server) {
	f.t.Helper()
	testutil.WaitUntil(f.t, func() error {
		if health := f.waitForHealth(host, apitype.HealthHealthy); health.AnsweredBy != host.Node.DeviceName() || health.VersionCount != int64(len(f.files)) {
			return fmt.Errorf("%s has not counted all files: %+v", host.Node.DeviceName(), health)
		}
		return nil
	})
}

// evictAll leaves the hosts with the only copies.
func (f *fixture) evictAll() {
	f.t.Helper()
	_, err := f.writer.EvictPath(f.t.Context(), apitest.Project)
	testutil.RequireNoError(f.t, err)
}

// requireReadable reads every file through a new follower.
func (f *fixture) requireReadable() {
	f.t.Helper()
	reader := f.addSubscriber("reader", apitype.ModeFollow)
	for name, expected := range f.content {
		actual, err := reader.Client.ReadFile(f.t.Context(), apitest.Project+"/"+name, client.ReadOptions{Wait: 30 * time.Second})
		testutil.RequireNoError(f.t, err)
		testutil.RequireEqual(f.t, true, slices.Equal(expected, actual))
	}
}

func (f *fixture) revoke(server *apitest.Server) {
	f.t.Helper()
	id := server.Node.DeviceID().String()
	server.Stop()
	_, err := f.writer.RevokeDevice(f.t.Context(), apitype.RevokeRequest{Device: id})
	testutil.RequireNoError(f.t, err)
}

func sumReceivedBytes(hosts []*apitest.Server) (byteCount int64) {
	for _, host := range hosts {
		byteCount += host.Node.Replication().FetchStats().ReceivedBytes
	}
	return byteCount
}

package retention_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// device is a peer with its API. Its methods fail the test on any error.
type device struct {
	*apitest.Server
	t *testing.T
}

// startMesh starts keepers of the project "film", and then followers. prepare, which may be nil, gets each stopped node.
func startMesh(t *testing.T, keeperCount, followerCount, minCopies int, prepare func(index int, node *peertest.Node)) []*device {
	t.Parallel()
	mesh := peertest.NewMesh(t, keeperCount+followerCount)
	devices := make([]*device, len(mesh.Nodes))
	for index, node := range mesh.Nodes {
		node.Stop()
		testutil.RequireNoError(t, config.Update(node.Options.Directory, func(settings *config.Config) { settings.MinCopies = minCopies }))
		if prepare != nil {
			prepare(index, node)
		}
		node.Start()
		devices[index] = &device{apitest.StartServer(t, node), t}
	}
	for _, started := range devices {
		started.SyncProjects()
	}
	mesh.CreateProject("film", mesh.Nodes[:keeperCount]...)
	for _, follower := range devices[keeperCount:] {
		follower.subscribe(apitype.ModeFollow)
	}
	syncAll(devices)
	for _, observer := range devices {
		observer.waitForProject(func(project apitype.Project) bool { return project.FollowerCount == followerCount })
	}
	return devices
}

func syncAll(devices []*device) {
	for range 2 {
		for _, synced := range devices {
			synced.SyncProjects()
		}
	}
}

// useSmallDisk returns a prepare function that gives one node a disk of capacity bytes.
func useSmallDisk(selected int, disk *faultfs.FS, capacity int64) func(int, *peertest.Node) {
	return func(index int, node *peertest.Node) {
		if index == selected {
			disk.SetCapacity(capacity)
			node.Options.FS = disk
		}
	}
}

func (d *device) restart() { d.Server = d.Restart() }

func (d *device) subscribe(mode apitype.Mode) {
	d.t.Helper()
	testutil.WaitUntil(d.t, func() error {
		_, err := d.Subscribe(d.t.Context(), apitype.SubscriptionRequest{Projects: []string{"film"}, Mode: mode})
		return err
	})
}

func (d *device) waitForProject(isExpected func(apitype.Project) bool) {
	d.t.Helper()
	testutil.WaitUntil(d.t, func() error {
		actual, err := d.GetProject(d.t.Context(), "film")
		if err == nil && !isExpected(actual) {
			err = fmt.Errorf("unexpected project %+v", actual)
		}
		return err
	})
}

func (d *device) getEntry(path string) apitype.Entry {
	d.t.Helper()
	entry, err := d.GetEntry(d.t.Context(), path, client.ListOptions{Wait: time.Minute})
	testutil.RequireNoError(d.t, err)
	return entry
}

func (d *device) waitForEntry(path string, isExpected func(apitype.Entry) bool) {
	d.t.Helper()
	testutil.WaitUntil(d.t, func() error {
		actual, err := d.GetEntry(d.t.Context(), path, client.ListOptions{})
		if err == nil && !isExpected(actual) {
			err = fmt.Errorf("unexpected entry %+v", actual)
		}
		return err
	})
}

func isComplete(entry apitype.Entry) bool { return entry.Complete }

func (d *device) evict(path string) error {
	_, err := d.EvictPath(d.t.Context(), path)
	return err
}

func (d *device) reclaim() apitype.Eviction {
	d.t.Helper()
	result, err := d.ReclaimSpace(d.t.Context())
	testutil.RequireNoError(d.t, err)
	return result
}

func (d *device) fetch(path string) {
	d.t.Helper()
	_, err := d.FetchPath(d.t.Context(), path)
	testutil.RequireNoError(d.t, err)
}

func (d *device) expectCopies(path string, expected int) {
	d.t.Helper()
	if actual, err := d.CountCopies(d.t.Context(), path, client.CopiesOptions{}); err != nil || actual.CopyCount != expected {
		d.t.Fatalf("expected %d copies of %q, actual %+v, error %v", expected, path, actual, err)
	}
}

func (d *device) listProjectsBelowMinimum() []apitype.ProjectCopies {
	d.t.Helper()
	summary, err := d.SummarizeCopies(d.t.Context())
	testutil.RequireNoError(d.t, err)
	return summary.BelowMinCopies
}

func expectRefusal(t *testing.T, actual error, expectedReason string) {
	t.Helper()
	if !errors.Is(actual, errcode.Conflict) || !strings.Contains(actual.Error(), expectedReason) {
		t.Fatalf("expected a refusal with %q, actual %v", expectedReason, actual)
	}
}

package purge_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// device is a peer whose purge_delay is the default until endDelay, so no test races with a delay.
type device struct {
	*apitest.Server
	t *testing.T
}

type testMesh struct {
	*peertest.Mesh
	t       *testing.T
	project claim.ProjectID
}

// startMesh starts keepers, of which the first is the only administrator.
func startMesh(t *testing.T, keeperCount int) (*testMesh, []*device) {
	t.Parallel()
	mesh := &testMesh{Mesh: peertest.NewMesh(t, keeperCount), t: t}
	mesh.project = mesh.CreateProject(apitest.Project)
	var devices []*device
	for _, node := range mesh.Nodes {
		devices = append(devices, &device{Server: apitest.StartServer(t, node), t: t})
	}
	return mesh, devices
}

func (m *testMesh) addDevice(mode apitype.Mode, isAdministrator bool) *device {
	node := m.AddNode(m.Nodes[0], peer.InviteOptions{MemberName: fmt.Sprint("member", len(m.Nodes)), IsAdministrator: isAdministrator})
	added := &device{Server: apitest.StartServer(m.t, node), t: m.t}
	if mode != apitype.ModeNone {
		_, err := added.Subscribe(m.t.Context(), apitype.SubscriptionRequest{Projects: []string{apitest.Project}, Mode: mode})
		testutil.RequireNoError(m.t, err)
	}
	added.SyncProjects()
	return added
}

// syncAll waits until the devices have equal claims, and the content that they fetch.
func syncAll(devices ...*device) {
	devices[0].t.Helper()
	waitForEqualClaims(devices...)
	for _, d := range devices {
		d.SyncProjects()
	}
}

func waitForEqualClaims(devices ...*device) {
	t := devices[0].t
	t.Helper()
	testutil.WaitUntil(t, func() error {
		states := map[[2]blob.Ref]bool{}
		for _, d := range devices {
			catalogSummary, catalogErr := d.Node.Sets().GetClaimSet(d.Node.Catalog().ProjectID()).Summarize()
			summary, err := d.Node.Sets().GetClaimSet(d.getProjectID()).Summarize()
			testutil.RequireNoError(t, errors.Join(catalogErr, err))
			states[[2]blob.Ref{catalogSummary.Fingerprint, summary.Fingerprint}] = true
		}
		if len(states) > 1 {
			return errors.New("the claim sets differ")
		}
		return nil
	})
}

func (d *device) getProjectID() claim.ProjectID {
	return claim.ComputeProjectID(d.Node.Catalog().MeshID(), apitest.Project)
}

func (d *device) restart() { d.Server = d.Restart() }

func (d *device) restartWithDelay(delay time.Duration) {
	d.Stop()
	testutil.RequireNoError(d.t, config.Update(d.Node.Options.Directory, func(settings *config.Config) { settings.PurgeDelay = delay }))
	d.restart()
}

func (d *device) endDelay() { d.restartWithDelay(time.Second) }

// finishPurge ends the delay on each device, and waits until all have deleted the bytes.
func finishPurge(id string, devices ...*device) {
	devices[0].t.Helper()
	// A pushed body stays on offer for some seconds, which exceeds the short delay. It must not pass to a restarted device.
	for _, d := range devices {
		d.Stop()
	}
	for _, d := range devices {
		d.endDelay()
	}
	for _, d := range devices {
		d.waitForState(id, apitype.PurgeDeleted, "")
	}
}

func (d *device) purgePath(path string) apitype.PurgePlan {
	d.t.Helper()
	plan, err := d.Purge(d.t.Context(), apitype.PurgeRequest{Path: path, Confirm: true})
	testutil.RequireNoError(d.t, err)
	return plan
}

func (d *device) pruneAll() apitype.PurgePlan {
	d.t.Helper()
	plan, err := d.Prune(d.t.Context(), apitype.PruneRequest{PurgeRequest: apitype.PurgeRequest{Path: apitest.Project, Confirm: true}, KeepWithin: "0s"})
	testutil.RequireNoError(d.t, err)
	return plan
}

func (d *device) cancelPurge(id string) apitype.Purge {
	d.t.Helper()
	canceled, err := d.CancelPurge(d.t.Context(), id)
	testutil.RequireNoError(d.t, err)
	return canceled
}

func (d *device) waitForState(id string, expected apitype.PurgeState, expectedReason string) {
	d.t.Helper()
	testutil.WaitUntil(d.t, func() error {
		purges := d.Node.Purges().ListPurges(claim.ProjectID{})
		if slices.ContainsFunc(purges, func(actual apitype.Purge) bool {
			return actual.ID == id && actual.State == expected && strings.Contains(actual.Reason, expectedReason) && (expected != apitype.PurgePending || actual.Reason == expectedReason)
		}) {
			return nil
		}
		return fmt.Errorf("%s: expected purge %.8s in state %s (%s), actual %+v", d.Node.DeviceName(), id, expected, expectedReason, purges)
	})
}

func (d *device) waitForFile(path, expected string) {
	d.t.Helper()
	d.Node.WaitForFile(d.getProjectID(), strings.TrimPrefix(path, apitest.Project+"/"), []byte(expected))
}

func (d *device) requireUnlisted(path string) {
	d.t.Helper()
	_, err := d.Client.ReadFile(d.t.Context(), path, client.ReadOptions{})
	testutil.RequireErrorIs(d.t, errcode.NotFound, err)
}

// countSamples returns how many samples of content, one in each 512 bytes, occur in the raw files below directory.
func countSamples(t *testing.T, directory, content string) (foundCount, sampleCount int) {
	var raw []byte
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // It fails for a directory, and for a file that the running peer has just removed.
		raw = append(raw, data...)
		return nil
	}))
	for offset := 0; offset+12 <= len(content); offset += 512 {
		if sampleCount++; bytes.Contains(raw, []byte(content[offset:offset+12])) {
			foundCount++
		}
	}
	return foundCount, sampleCount
}

func requireErased(content string, devices ...*device) {
	for _, d := range devices {
		d.t.Helper()
		if foundCount, sampleCount := countSamples(d.t, d.Node.Options.Directory, content); foundCount > 0 {
			d.t.Fatalf("%s still has %d of %d samples of the content", d.Node.Options.Directory, foundCount, sampleCount)
		}
	}
}

// requireStored allows for samples that cross the boundary of a chunk.
func requireStored(content string, devices ...*device) {
	for _, d := range devices {
		d.t.Helper()
		if foundCount, sampleCount := countSamples(d.t, d.Node.Options.Directory, content); foundCount == 0 || foundCount < sampleCount*9/10 {
			d.t.Fatalf("%s has only %d of %d samples of the content", d.Node.Options.Directory, foundCount, sampleCount)
		}
	}
}

func generateClip(seed byte) string { return apitest.GenerateContent(seed, 80_000) }

func (d *device) deletePath(path string) {
	d.t.Helper()
	_, err := d.Delete(d.t.Context(), path, client.DeleteOptions{Recursive: true})
	testutil.RequireNoError(d.t, err)
}

func (d *device) movePath(source, destination string) {
	d.t.Helper()
	_, err := d.Move(d.t.Context(), source, destination)
	testutil.RequireNoError(d.t, err)
}

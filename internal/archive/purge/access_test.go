package purge_test

import (
	"context"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const secretPath = apitest.Project + "/interview-with-a-witness.mov"

func (d *device) setRole(other *device, role catalog.Role) {
	d.t.Helper()
	_, err := d.Node.SetGrant(d.t.Context(), catalog.Grant{ProjectName: apitest.Project, MemberName: other.Node.Device().MemberName, Role: role}, acceptExclusion)
	testutil.RequireNoError(d.t, err)
}

func (d *device) queryOnlyPurge() apitype.Purge {
	d.t.Helper()
	list, err := d.ListPurges(d.t.Context())
	testutil.RequireNoError(d.t, err)
	testutil.RequireEqual(d.t, 1, len(list.Purges))
	return list.Purges[0]
}

func TestOnlyDevicesWithAccessLearnThePathOfAPurge(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	administrator, former := devices[0], mesh.addDevice(apitype.ModeKeep, false)
	unsubscribed, outsider := mesh.addDevice(apitype.ModeNone, false), mesh.addDevice(apitype.ModeNone, false)
	administrator.setRole(unsubscribed, catalog.RoleRead)
	_, err := administrator.Node.SetPrivacy(t.Context(), apitest.Project, true, acceptExclusion)
	testutil.RequireNoError(t, err)
	administrator.WriteFile(secretPath, generateClip(1))
	id := administrator.purgePath(secretPath).ID

	for _, d := range []*device{former, unsubscribed, outsider} {
		d.waitForState(id, apitype.PurgeNotSubscribed, "")
		foundCount, _ := countSamples(t, d.Node.Options.Directory, strings.TrimPrefix(secretPath, apitest.Project+"/"))
		testutil.RequireEqual(t, 0, foundCount)
	}
	for d, expected := range map[*device]string{administrator: secretPath, unsubscribed: secretPath, former: apitest.Project, outsider: apitest.Project} {
		actual := d.queryOnlyPurge()
		testutil.RequireEqual(t, expected, actual.Path)
		testutil.RequireEqual(t, []bool{expected != secretPath, expected != secretPath}, []bool{actual.PathUnknown, len(actual.Devices) == 0})
	}
	response, err := outsider.Node.Transport().Call(t.Context(), administrator.Node.DeviceID(), "purges/1", []byte(`{"purges":["`+id+`"]}`))
	testutil.RequireNoError(t, err)
	if answer := string(response); strings.Contains(answer, "witness") || !strings.Contains(answer, string(apitype.PurgeUnconfirmed)) {
		t.Fatalf("expected neither the path nor the state, actual %s", answer)
	}
	states := map[string]apitype.PurgeState{}
	for _, listed := range administrator.queryOnlyPurge().Devices {
		states[listed.Name] = listed.State
	}
	testutil.RequireEqual(t, map[string]apitype.PurgeState{
		administrator.Node.DeviceName(): apitype.PurgePending, former.Node.DeviceName(): apitype.PurgeUnconfirmed,
	}, states)
}

func TestPruneSendsNoRootToADeviceWithoutAccess(t *testing.T) {
	administrator, keeper, mover, vault := startMoveMesh(t)
	mover.moveAndDelete()
	waitForEqualClaims(administrator, keeper, mover)
	syncAll(administrator, keeper)
	mover.Stop()
	_, err := administrator.Node.SetPrivacy(t.Context(), apitest.Project, true, acceptExclusion)
	testutil.RequireNoError(t, err)
	vault.Node.Transport().HandleCalls("tree-search/1", func(_ context.Context, _ claim.DeviceID, request []byte) ([]byte, error) {
		t.Errorf("expected no request, actual %s", request)
		return []byte(`[{"complete":true}]`), nil
	})
	testutil.RequireEqual(t, "pruned [], spared 2, unsearched [trailer]", describePlan(administrator.pruneAll()))
}

func TestGuestWithReadAccessErasesButNeitherPurgesNorCancels(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	administrator, clip := devices[0], generateClip(1)
	guest := &device{Server: apitest.StartServer(t, mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{MemberName: "guest", IsGuest: true})), t: t}
	administrator.setRole(guest, catalog.RoleRead)
	testutil.WaitUntil(t, func() error {
		_, err := guest.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{apitest.Project}, Mode: apitype.ModeKeep})
		return err
	})
	administrator.WriteFile(secretPath, clip)
	guest.waitForFile(secretPath, clip)
	_, err := guest.Purge(t.Context(), apitype.PurgeRequest{Path: secretPath, Confirm: true})
	testutil.RequireErrorIs(t, errcode.Invalid, err)

	id := administrator.purgePath(secretPath).ID
	guest.waitForState(id, apitype.PurgePending, "")
	_, err = guest.CancelPurge(t.Context(), id)
	testutil.RequireErrorIs(t, errcode.Forbidden, err)
	finishPurge(id, guest)
	requireErased(clip, guest)
}

func acceptExclusion(catalog.Project, []catalog.Device) error { return nil }

package purge_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestCancelBringsBackVersionsAndASecondPurgeHasItsOwnDelay(t *testing.T) {
	_, devices := startMesh(t, 3)
	administrator, early, late := devices[0], devices[1], devices[2]
	administrator.WriteFile("film/a", generateClip(1))
	syncAll(devices...)
	id := administrator.purgePath("film/a").ID
	finishPurge(id, administrator, early)
	requireErased(generateClip(1), administrator, early)
	administrator.Stop()
	early.Stop()

	// The last holder is an ordinary device.
	testutil.RequireContains(t, fmt.Sprint(describeDevices(late.cancelPurge(id[:8]))), "peer2 canceled 1")
	administrator.restartWithDelay(time.Hour)
	early.restartWithDelay(time.Hour)
	for _, d := range devices {
		d.waitForFile("film/a", generateClip(1))
	}
	second := administrator.purgePath("film/a").ID
	early.waitForState(second, apitype.PurgePending, "")
	early.requireUnlisted("film/a")
	requireStored(generateClip(1), devices...)
	finishPurge(second, devices...)
	requireErased(generateClip(1), devices...)
}

func TestHolderThatMissedTheCancelGetsItBeforeItDeletes(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	author, holder, other := devices[0], devices[1], mesh.addDevice(apitype.ModeNone, false)
	author.WriteFile("film/a", generateClip(1))
	syncAll(devices...)
	id := author.purgePath("film/a").ID
	holder.waitForState(id, apitype.PurgePending, "")
	other.waitForState(id, apitype.PurgeNotSubscribed, "")
	author.Stop()
	holder.Stop()
	other.cancelPurge(id)
	other.Stop()

	author.restart()
	holder.endDelay()
	holder.waitForState(id, apitype.PurgeWaiting, "a device other than the purge's author")
	other.restart()
	holder.waitForState(id, apitype.PurgeCanceled, "")
	holder.waitForFile("film/a", generateClip(1))
	testutil.RequireEqual(t, 0, holder.Node.Replication().FetchStats().ReceivedBlobs)
}

func TestMeshOfTwoDevicesNeedsNoExchange(t *testing.T) {
	_, devices := startMesh(t, 2)
	devices[0].WriteFile("film/a", generateClip(1))
	syncAll(devices...)
	finishPurge(devices[0].purgePath("film").ID, devices...)
	requireErased(generateClip(1), devices...)
}

func TestPurgeByAnOrdinaryDeviceHasNoEffect(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	administrator, ordinary := devices[0], devices[1]
	entry := administrator.Node.PutFile(mesh.project, "a", []byte(generateClip(1)))
	administrator.WriteFile("film/b", generateClip(2))
	syncAll(devices...)
	_, err := ordinary.Purge(t.Context(), apitype.PurgeRequest{Path: "film/a", Confirm: true})
	testutil.RequireErrorText(t, "not an administrator", err)

	// A modified peer signs a purge that names the administrator's admission, and one that names its own.
	file := claim.PurgedFile{Permanode: entry.Permanode, Claims: []blob.Ref{entry.Claim}}
	list, err := ordinary.Node.Replica().CommitLocal(t.Context(), claim.Body{Project: mesh.project, Operations: []claim.Operation{file.Encode()}})
	testutil.RequireNoError(t, err)
	for _, d := range devices {
		body, err := administrator.Node.Catalog().BuildPurge(catalog.PurgeOrder{Project: mesh.project, Lists: []blob.Ref{list[0].Ref}}, time.Now())
		testutil.RequireNoError(t, err)
		admission := d.Node.Device().Admission
		copy(body.Operations[0].Value, admission[:])
		_, err = ordinary.Node.Replica().CommitLocal(t.Context(), body)
		testutil.RequireNoError(t, err)
	}
	syncAll(devices...)
	finishPurge(administrator.purgePath("film/b").ID, devices...)
	for _, d := range devices {
		testutil.RequireEqual(t, generateClip(1), d.ReadFile("film/a"))
		testutil.RequireEqual(t, 1, len(d.Node.Purges().ListPurges(mesh.project)))
	}
}

// startTheft returns two keepers that have a purge by a stolen administrator device, dated a year back.
func startTheft(t *testing.T) (mesh *testMesh, keepers []*device, thief *device, id string) {
	mesh, keepers = startMesh(t, 2)
	thief = mesh.addDevice(apitype.ModeFollow, true)
	keepers[0].WriteFile("film/a", generateClip(1))
	thief.Node.Options.ClockOffset = -365 * 24 * time.Hour
	thief.restart()
	syncAll(keepers[0], keepers[1], thief)
	id = thief.purgePath("film").ID
	for _, keeper := range keepers {
		keeper.waitForState(id, apitype.PurgePending, "")
		keeper.requireUnlisted("film/a")
	}
	return mesh, keepers, thief, id
}

func (m *testMesh) recoverFrom(owner *device, stolen claim.DeviceID) {
	text, err := os.ReadFile(m.RecoveryKeyPath)
	testutil.RequireNoError(m.t, err)
	_, err = owner.RecoverMesh(m.t.Context(), apitype.RecoverRequest{Key: string(text), Device: stolen.String(), Since: "1h", VoidAllRevocations: true})
	testutil.RequireNoError(m.t, err)
}

func TestBackdatedPurgeByAThiefIsUndone(t *testing.T) {
	t.Parallel()
	for name, undoPurge := range map[string]func(*testMesh, *device, claim.DeviceID){
		"recovery": (*testMesh).recoverFrom,
		"revocation with a time": func(mesh *testMesh, owner *device, stolen claim.DeviceID) {
			_, err := owner.Node.RevokeDevice(mesh.t.Context(), catalog.RevocationOptions{Device: stolen, Since: time.Now()})
			testutil.RequireNoError(mesh.t, err)
		},
		"revocation and revert": func(mesh *testMesh, owner *device, stolen claim.DeviceID) {
			_, revokeErr := owner.Node.RevokeDevice(mesh.t.Context(), catalog.RevocationOptions{Device: stolen})
			summary, err := owner.RevertDevice(mesh.t.Context(), apitype.RevertRequest{Device: stolen.String(), Since: "1h"})
			testutil.RequireNoError(mesh.t, errors.Join(revokeErr, err))
			testutil.RequireEqual(mesh.t, 1, summary.CanceledPurgeCount)
		},
	} {
		t.Run(name, func(t *testing.T) {
			mesh, keepers, thief, id := startTheft(t)
			undoPurge(mesh, keepers[0], thief.Node.DeviceID())
			for _, keeper := range keepers {
				keeper.waitForState(id, apitype.PurgeCanceled, "")
				testutil.RequireEqual(t, generateClip(1), keeper.ReadFile("film/a"))
			}
		})
	}
}

func TestThiefThatRevokesAllOthersCausesNoDeletion(t *testing.T) {
	mesh, keepers, thief, id := startTheft(t)
	owner, isolated, ownerID := keepers[0], keepers[1], keepers[0].Node.DeviceID()
	body, err := thief.Node.Catalog().BuildRevocation(catalog.RevocationOptions{Device: ownerID}, time.Now())
	testutil.RequireNoError(t, err)
	revocation, err := thief.Node.Replica().CommitLocal(t.Context(), body)
	testutil.RequireNoError(t, err)
	for _, keeper := range keepers {
		testutil.RequireNoError(t, keeper.Node.Replica().ImportClaims(t.Context(), revocation))
		keeper.endDelay()
	}
	owner.waitForState(id, apitype.PurgeWaiting, "this device is revoked")
	isolated.waitForState(id, apitype.PurgeWaiting, "a device other than the purge's author")
	requireStored(generateClip(1), keepers...)
	mesh.recoverFrom(owner, thief.Node.DeviceID())
	for _, keeper := range keepers {
		keeper.waitForFile("film/a", generateClip(1))
	}
}

func TestRetiringTheAuthorKeepsItsKnownPurgesOnly(t *testing.T) {
	mesh, keepers, retired, id := startTheft(t)
	keepers[0].WriteFile("film/b", generateClip(2))
	syncAll(keepers[0], keepers[1], retired)
	body, err := keepers[0].Node.Catalog().BuildRevocation(catalog.RevocationOptions{Device: retired.Node.DeviceID()}, time.Now())
	testutil.RequireNoError(t, err)
	concurrent := retired.purgePath("film/b").ID
	syncAll(keepers[0], keepers[1], retired)
	_, err = keepers[0].Node.Replica().CommitLocal(t.Context(), body)
	testutil.RequireNoError(t, err)
	keepers[1].waitForState(concurrent, apitype.PurgeCanceled, "revocation")
	finishPurge(id, keepers...)
	requireErased(generateClip(1), keepers...)
	keepers[1].Node.WaitForFile(mesh.project, "b", []byte(generateClip(2)))
}

func TestDelayStartsOnlyWhenTheListOfVersionsArrives(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := devices[0]
	body, err := d.Node.Catalog().BuildPurge(catalog.PurgeOrder{Project: mesh.project, Lists: []blob.Ref{blob.ComputeRef([]byte("withheld"))}}, time.Now())
	testutil.RequireNoError(t, err)
	withheld, err := d.Node.Replica().CommitLocal(t.Context(), body)
	testutil.RequireNoError(t, err)
	d.WriteFile("film/a", generateClip(1))
	finishPurge(d.purgePath("film/a").ID, d)
	d.waitForState(withheld[0].Ref.String(), apitype.PurgePending, "the list of its versions has not arrived")
}

func TestDeviceThatLostTheCancelDeletesNothing(t *testing.T) {
	_, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/a", generateClip(1))
	id := d.purgePath("film/a").ID
	d.cancelPurge(id)
	d.Stop()
	d.Node.FlipStoredBit([]byte("cancel_purge"), 0)
	d.endDelay()
	d.waitForState(id, apitype.PurgeWaiting, "the catalog")
	requireStored(generateClip(1), d)
}

func TestConfirmationCountsOnlyIfTheConfirmerHasTheCancel(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	entry := devices[0].Node.PutFile(mesh.project, "a", []byte(generateClip(1)))
	id, err := blob.ParseRef(devices[0].purgePath("film/a").ID)
	testutil.RequireNoError(t, err)
	syncAll(devices...)
	asker := devices[0].Node
	countConfirmations := func(confirmer *copies.Confirmer) []int {
		counts, err := confirmer.CountVerified(t.Context(), []copies.Version{{Claim: entry.Claim, Root: entry.Content.Root}}, 1)
		testutil.RequireNoError(t, err)
		return counts
	}
	earlier := asker.Copies().NewConfirmer(mesh.project)
	testutil.RequireEqual(t, []int{1}, countConfirmations(earlier))
	testutil.RequireNoError(t, earlier.CheckCancels())

	// The cancel is applied without being stored, so replication does not deliver it.
	cancel, err := claim.SignBodies(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), asker.Catalog().BuildPurgeCancel(id, time.Now()))
	testutil.RequireNoError(t, err)
	asker.Catalog().Apply(cancel)
	testutil.RequireErrorIs(t, errcode.Conflict, earlier.CheckCancels())
	testutil.RequireEqual(t, []int{0}, countConfirmations(asker.Copies().NewConfirmer(mesh.project)))
	devices[1].Node.Catalog().Apply(cancel)
	testutil.RequireEqual(t, []int{1}, countConfirmations(asker.Copies().NewConfirmer(mesh.project)))
}

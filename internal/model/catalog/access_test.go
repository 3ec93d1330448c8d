package catalog

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (m *testMesh) admitGuest(name string) actor {
	guest := newActor(name, name, false)
	guest.IsGuest = true
	signed := m.signOperation(m.founder, encodeAdmission(m.founder.ref, guest.Admission))
	guest.ref, guest.chain = signed.Ref, [][]byte{signed.Data}
	return guest
}

// createPrivateProject returns the founder's catalog.
func (m *testMesh) createPrivateProject() (*Catalog, claim.ProjectID) {
	m.t.Helper()
	body, err := m.newSyncedCatalog(m.founder).BuildPrivateProjects([]string{modelProject}, m.getTime())
	testutil.RequireNoError(m.t, err)
	m.signBody(m.founder, body)
	return m.newSyncedCatalog(m.founder), claim.ComputeProjectID(m.mesh.ID(), modelProject)
}

func (m *testMesh) commitGrant(founderView *Catalog, granted Grant) AccessChange {
	m.t.Helper()
	change, err := founderView.BuildGrant(granted, m.getTime())
	testutil.RequireNoError(m.t, err)
	founderView.Apply([]*claim.Claim{m.signBody(m.founder, change.Body)})
	return change
}

func TestPrivateProjectHasNoSubscriberOrValidAuthorWithoutAGrant(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	server := m.admitDevice(m.founder, "server", "sam", true)
	serverView := m.newSyncedCatalog(server)
	m.signBody(server, serverView.BuildKeepAll(m.getTime()))
	m.signBody(server, serverView.BuildHosting(Hosting{CapacityBytes: 1, Accepted: ProjectSet{IsAll: true}, Served: ProjectSet{IsAll: true}}, m.getTime()))
	view, id := m.createPrivateProject()
	serverView.Apply(m.claims)
	_, hostCount := view.GetCopyCount(id)
	if len(view.ListSubscribers(id)) != 1 || len(view.ListFormerSubscribers(id)) != 0 || hostCount != 0 || view.IsValidAuthor(server.Device, id) {
		t.Fatalf("expected the creator alone, actual subscribers %v and %d hosts", view.ListSubscribers(id), hostCount)
	}
	if projects := serverView.ListSubscribedProjects(); len(projects) != 0 {
		t.Fatalf("expected no subscription, actual %v", projects)
	}
	if err := serverView.CheckWriteAccess(id); !errors.Is(err, errcode.Forbidden) || !strings.Contains(err.Error(), `"ann"`) {
		t.Fatalf("expected a refusal that names an administrator, actual %v", err)
	}

	m.commitGrant(view, Grant{ProjectName: modelProject, MemberName: "sam", Role: RoleRead})
	if view.GetMode(server.Device, id) != ModeKeep || view.IsValidAuthor(server.Device, id) {
		t.Fatal("expected a reader that keeps the project and is no valid author")
	}
	m.commitGrant(view, Grant{ProjectName: modelProject, MemberName: "sam", Role: RoleWrite})
	change := m.commitGrant(view, Grant{ProjectName: modelProject, MemberName: "sam"})
	if len(change.ExcludedDevices) != 1 || len(view.ListFormerSubscribers(id)) != 1 || !view.IsValidAuthor(server.Device, id) {
		t.Fatalf("expected one former subscriber whose claims stay valid, actual %v", change.ExcludedDevices)
	}
	serverView.MarkHeld(id)
	if serverView.Apply(m.claims); serverView.GetMode(server.Device, id) != ModeKeep || view.GetMode(server.Device, id) != ModeNone {
		t.Fatal("expected the former subscriber to stay subscribed in its own view alone")
	}
}

func TestAccessNeedsEqualSettingsOnBothDevices(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	laptop := m.admitDevice(m.founder, "laptop", "ann", false)
	view, id := m.createPrivateProject()
	view.SetRemoteDigests(laptop.Device, view.GetAccessDigests())
	testutil.RequireNoError(t, view.WaitForAccess(t.Context(), laptop.Device, id))
	m.admitGuest("gil")
	view.Apply(m.claims)
	m.commitGrant(view, Grant{ProjectName: modelProject, MemberName: "gil", Role: RoleRead})
	if err := view.CheckAccess(laptop.Device, id); !errors.Is(err, errcode.CatchingUp) {
		t.Fatalf("expected a refusal of the device with outdated settings, actual %v", err)
	}
}

func TestOnlyAnAdministratorSetsAccess(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	member := m.admitDevice(m.founder, "laptop", "mia", false)
	_, id := m.createPrivateProject()
	if _, err := m.newSyncedCatalog(member).BuildPrivacy(modelProject, false, m.getTime()); !errors.Is(err, errcode.Forbidden) {
		t.Fatalf("expected a refusal, actual %v", err)
	}
	for _, authority := range []blob.Ref{member.ref, m.founder.ref, {}} {
		for _, subject := range []string{allMembers, "mia"} {
			forged := accessSetting{origin: origin{authority: authority}, projectName: modelProject, subject: subject, role: RoleWrite, expiry: noExpiry}
			m.signOperation(member, forged.encodeOperation())
		}
	}
	if view := m.newSyncedCatalog(m.founder); view.GetRole(member.Device, id) != RoleNone || view.IsValidAuthor(member.Device, id) {
		t.Fatal("an ordinary device gave itself access")
	}
}

func TestGuestNeitherAdmitsNorHostsNorCancelsAPurge(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	guest := m.admitGuest("gil")
	m.signOperation(m.founder, encodeSubscription("open", ModeKeep))
	id, view := claim.ComputeProjectID(m.mesh.ID(), "open"), m.newSyncedCatalog(m.founder)
	body, err := view.BuildPurge(PurgeOrder{Project: id, Lists: []blob.Ref{{1}}}, m.getTime())
	testutil.RequireNoError(t, err)
	purge := m.signBody(m.founder, body)
	m.signBody(guest, view.BuildPurgeCancel(purge.Ref, m.getTime()))
	m.signBody(guest, view.BuildHosting(Hosting{CapacityBytes: 1, Accepted: ProjectSet{IsAll: true}}, m.getTime()))
	m.admitDevice(guest, "friend", "gil", false)
	view.Apply(m.claims)
	m.checkMembers("founder", "gil")
	if described, _ := view.GetPurge(purge.Ref); described.IsCanceled || len(view.ListHosts()) != 0 {
		t.Fatalf("expected no cancel and no host, actual %v and %v", described, view.ListHosts())
	}
	if view.GetRole(guest.Device, id) != RoleNone || view.IsValidAuthor(guest.Device, id) {
		t.Fatal("a guest without a grant has access to an open project")
	}
}

func TestGrantsSurviveTheOrdinaryRevocationOfTheirAuthor(t *testing.T) {
	for _, isSince := range []bool{false, true} {
		m := newTestMesh(t, testChunkSize)
		second, guest := m.admitDevice(m.founder, "second", "bob", true), m.admitGuest("gil")
		view, id := m.createPrivateProject()
		options := RevocationOptions{Device: second.Device}
		if isSince {
			options.Since = m.getTime()
		}
		change, err := m.newSyncedCatalog(second).BuildGrant(Grant{ProjectName: modelProject, MemberName: "gil", Role: RoleWrite}, m.getTime())
		testutil.RequireNoError(t, err)
		m.signBody(second, change.Body)
		view.Apply(m.claims)
		body, err := view.BuildRevocation(options, m.getTime())
		testutil.RequireNoError(t, err)
		view.Apply([]*claim.Claim{m.signBody(m.founder, body)})
		hasAccess := slices.Contains(view.ListMemberRoles(id), MemberRole{MemberName: "gil", IsGuest: true, Role: RoleWrite})
		if hasAccess == isSince || !view.IsValidAuthor(guest.Device, id) {
			t.Errorf("with since %t: expected access %t and valid claims", isSince, !isSince)
		}
	}
}

func TestSaveWithoutTheCatalogDoesNotShowThatAProjectWasOpen(t *testing.T) {
	for _, isCreatedPrivate := range []bool{true, false} {
		m := newTestMesh(t, testChunkSize)
		wiped, other := m.admitDevice(m.founder, "wiped", "ann", false), m.admitDevice(m.founder, "laptop", "mia", false)
		if isCreatedPrivate {
			m.createPrivateProject()
		}
		m.signBody(wiped, m.newEmptyCatalog(wiped).BuildUnsyncedSubscriptions([]string{modelProject}, ModeKeep, m.getTime())[0])
		change, err := m.newSyncedCatalog(m.founder).BuildPrivacy(modelProject, true, m.getTime())
		testutil.RequireNoError(t, err)
		m.signBody(m.founder, change.Body)
		view, id := m.newSyncedCatalog(m.founder), claim.ComputeProjectID(m.mesh.ID(), modelProject)
		testutil.RequireEqual(t, true, view.IsPrivate(id))
		testutil.RequireEqual(t, !isCreatedPrivate, view.WasCreatedOpen(id))
		testutil.RequireEqual(t, !isCreatedPrivate, view.IsValidAuthor(other.Device, id))
		testutil.RequireEqual(t, []bool{false, true}, []bool{view.WasSubscribedUnsynced(id), m.newSyncedCatalog(wiped).WasSubscribedUnsynced(id)})
	}
}

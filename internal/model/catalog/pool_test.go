package catalog

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestHostFollowsItsProjectsAlsoAfterAWipe(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	server := m.admitDevice(m.founder, "server", "bob", false)
	m.signOperation(m.founder, encodeSubscription("film", ModeKeep))
	m.signOperation(m.founder, encodeSubscription("other", ModeKeep))
	local := m.newSyncedCatalog(server)
	film, other := claim.ComputeProjectID(local.MeshID(), "film"), claim.ComputeProjectID(local.MeshID(), "other")
	expected := Hosting{CapacityBytes: 5, Accepted: ProjectSet{Names: []string{"film"}}, Served: ProjectSet{Names: []string{"film"}}}
	earlier := m.signBody(server, local.BuildHosting(Hosting{CapacityBytes: 9, Accepted: ProjectSet{IsAll: true}}, m.getTime()))
	local.Apply([]*claim.Claim{m.signBody(server, local.BuildHosting(expected, m.getTime())), earlier})
	testutil.RequireEqual(t, []Mode{ModeFollow, ModeNone}, []Mode{local.GetMode(server.Device, film), local.GetMode(server.Device, other)})
	testutil.RequireEqual(t, []int{DefaultCopyCount, 0}, []int{local.GetPooledCopyCount(film), local.GetPooledCopyCount(other)})
	testutil.RequireEqual(t, 2, len(local.ListSubscribers(film)))
	wiped, err := New(server.Device, local.GetCredentials())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, expected, wiped.GetHosting(server.Device))
	m.revokeDevice(m.founder, server)
	testutil.RequireEqual(t, 0, len(m.newSyncedCatalog(m.founder).ListHosts()))
}

func TestCopySettingNeedsAnAdministratorAndOutlivesItsDevice(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	laptop, phone := m.admitDevice(m.founder, "laptop", "bob", true), m.admitDevice(m.founder, "phone", "cy", false)
	project := claim.ProjectID{1}
	setCopies := func(author actor, copyCount int) {
		m.signOperation(author, claim.Operation{Permanode: [32]byte(project), Key: keyCopies, Value: append(author.ref[:], byte(copyCount))})
	}
	setCopies(laptop, 5)
	setCopies(phone, 0)
	revocation, err := m.newSyncedCatalog(m.founder).BuildRevocation(RevocationOptions{Device: laptop.Device}, m.getTime())
	testutil.RequireNoError(t, err)
	m.signBody(m.founder, revocation)
	setCopies(laptop, 0)
	local := m.newSyncedCatalog(m.founder)
	copyCount, _ := local.GetCopyCount(project)
	testutil.RequireEqual(t, 5, copyCount)
	// A clock that is behind does not lose to the setting that it replaces.
	body, err := local.BuildCopySetting(project, 2, time.Unix(0, 0))
	testutil.RequireNoError(t, err)
	local.Apply([]*claim.Claim{m.signBody(m.founder, body)})
	copyCount, _ = local.GetCopyCount(project)
	testutil.RequireEqual(t, 2, copyCount)
}

func TestMemberRemovalSparesAnotherMembersKeyThatTheyAdmitted(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	mallory, bob := m.admitDevice(m.founder, "mallory", "mallory", false), m.admitDevice(m.founder, "bob", "bob", false)
	phone := m.admitDevice(m.admitDevice(bob, "tablet", "bob", false), "phone", "bob", false)
	m.admitDevice(mallory, "second", "mallory", false)
	m.signOperation(mallory, encodeAdmission(mallory.ref, Admission{Device: phone.Device, DeviceName: "mislabelled", MemberName: "mallory"}))
	checkNames(t, m.removeMember(m.founder, "mallory"), "mallory", "second")
	m.checkMembers("bob", "founder", "phone", "tablet")
}

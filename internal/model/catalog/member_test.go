package catalog

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (m *testMesh) removeMember(author actor, memberName string) []Device {
	m.t.Helper()
	removal, err := m.newSyncedCatalog(author).BuildMemberRemoval(memberName, m.getTime())
	testutil.RequireNoError(m.t, err)
	for _, body := range removal.Bodies {
		m.signBody(author, body)
	}
	return removal.Devices
}

// administerProject has author create the project "film", set its number of copies to 5 and purge a file.
func (m *testMesh) administerProject(author actor) (project claim.ProjectID, purgeID blob.Ref) {
	m.t.Helper()
	local, project := m.newSyncedCatalog(author), claim.ComputeProjectID(m.mesh.ID(), "film")
	m.signBody(author, local.BuildSubscriptions([]string{"film"}, ModeKeep, m.getTime())[0])
	body, err := local.BuildCopySetting(project, 5, m.getTime())
	testutil.RequireNoError(m.t, err)
	m.signBody(author, body)
	body, err = local.BuildPurge(PurgeOrder{Project: project, Path: "withdrawn", Lists: []blob.Ref{{1}}}, m.getTime())
	testutil.RequireNoError(m.t, err)
	return project, m.signBody(author, body).Ref
}

func TestMemberRemovalKeepsWhatTheMembersLaterDevicesDid(t *testing.T) {
	for _, serverState := range []string{"active", "revoked", "revoked by an ordinary device"} {
		t.Run(serverState, func(t *testing.T) {
			m := newTestMesh(t, testChunkSize)
			bob, phone := m.admitDevice(m.founder, "bob", "bob", true), m.admitDevice(m.founder, "phone", "ann", false)
			server := m.admitDevice(m.founder, "server", "ann", true)
			m.admitDevice(server, "carol", "carol", false)
			project, purgeID := m.administerProject(server)
			if revoker, isRevoked := map[string]actor{"revoked": bob, "revoked by an ordinary device": phone}[serverState]; isRevoked {
				body, err := m.newSyncedCatalog(revoker).BuildRevocation(RevocationOptions{Device: server.Device}, m.getTime())
				testutil.RequireNoError(t, err)
				m.signBody(revoker, body)
			}
			m.removeMember(bob, "ann")
			m.admitDevice(server, "later", "eve", true)

			local := m.newSyncedCatalog(bob)
			purge, isKnown := local.GetPurge(purgeID)
			if copyCount, _ := local.GetCopyCount(project); !isKnown || purge.IsCanceled || copyCount != 5 {
				t.Errorf("expected a purge in force and 5 copies, actual IsCanceled %t and %d copies", purge.IsCanceled, copyCount)
			}
			m.checkMembers("bob", "carol")
		})
	}
}

func TestMemberRemovalThatWouldReachAnotherMemberIsRefused(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	shared := m.admitDevice(m.admitDevice(m.founder, "mallory", "mallory", true), "shared", "mallory", true)
	m.admitDevice(m.founder, "shared", "bob", true)
	m.admitDevice(shared, "carol", "carol", false)
	_, err := m.newSyncedCatalog(m.founder).BuildMemberRemoval("mallory", m.getTime())
	testutil.RequireErrorText(t, `would also revoke device "carol"`, err)
}

func TestEffectListsPurgesAndSettingsOfFurtherAdministrators(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	laptop, since := m.admitDevice(m.founder, "laptop", "bob", true), m.getTime()
	_, purgeID := m.administerProject(m.admitDevice(laptop, "server", "bob", true))
	local := m.newSyncedCatalog(m.founder)
	body, err := local.BuildRevocation(RevocationOptions{Device: laptop.Device, IsRecursive: true}, m.getTime())
	testutil.RequireNoError(t, err)
	_, recoveryEffect, err := local.BuildRecovery(RecoveryOptions{Device: laptop.Device, Since: since}, m.getTime())
	testutil.RequireNoError(t, err)
	for _, effect := range []Effect{local.PreviewRevocation(body), recoveryEffect} {
		expected, _ := local.GetPurge(purgeID)
		testutil.RequireIdentical(t, "IsCanceled after a preview", false, expected.IsCanceled)
		expected.IsCanceled = true
		testutil.RequireEqual(t, []Purge{expected}, effect.Purges)
		testutil.RequireEqual(t, []CopyCountChange{{ProjectName: "film", OldCount: 5, NewCount: DefaultCopyCount}}, effect.CopyCounts)
	}
}

func TestCopySettingsCannotPreventARevocation(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	laptop := m.admitDevice(m.founder, "laptop", "bob", true)
	project, _ := m.administerProject(laptop)
	local := m.newSyncedCatalog(m.founder)
	for index := range 40_000 {
		older := origin{ref: blob.Ref{byte(index), byte(index >> 8)}, author: laptop.Device, authority: laptop.ref, timestamp: int64(index)}
		local.copySettings[project] = append(local.copySettings[project], copySetting{origin: older, copyCount: 1})
	}
	body, err := local.BuildRevocation(RevocationOptions{Device: laptop.Device}, m.getTime())
	testutil.RequireNoError(t, err)
	local.Apply([]*claim.Claim{m.signBody(m.founder, body)})
	copyCount, _ := local.GetCopyCount(project)
	testutil.RequireIdentical(t, "copies", 5, copyCount)
	testutil.RequireIdentical(t, "IsMember", false, local.IsMember(laptop.Device))
}

func TestAdministratorsRevocationStandsInForALostAdmission(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	retired, ordinary := m.admitDevice(m.founder, "retired", "bob", false), m.admitDevice(m.founder, "ordinary", "bob", false)
	m.signBody(retired, m.newSyncedCatalog(retired).BuildSubscriptions([]string{"film"}, ModeKeep, m.getTime())[0])
	m.revokeDevice(ordinary, retired, m.admitDevice(retired, "phone", "bob", false).ref)
	lost := m.claims[0]
	m.claims = m.claims[1:]
	local := m.newSyncedCatalog(m.founder)
	testutil.RequireEqual(t, []claim.DeviceID{retired.Device}, local.ListUnadmittedAuthors())

	body, err := local.BuildRevocation(RevocationOptions{Device: retired.Device}, m.getTime())
	testutil.RequireNoError(t, err)
	m.signBody(m.founder, body)
	testutil.RequireIdentical(t, "WasAdmitted", true, m.newSyncedCatalog(ordinary).WasAdmitted(retired.Device))
	m.checkMembers("founder", "ordinary")
	m.claims = append(m.claims, lost)
	m.checkMembers("founder", "ordinary", "phone")
}

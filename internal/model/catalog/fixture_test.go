package catalog

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const testChunkSize = 4096

// testMesh signs catalog claims without the entitlement checks of the builders.
type testMesh struct {
	t      testing.TB
	mesh   Mesh
	claims []*claim.Claim
	// founder and recovery are the two roots.
	founder  actor
	recovery actor
}

// actor is a key with one of its admissions.
type actor struct {
	Admission
	key   ed25519.PrivateKey
	ref   blob.Ref
	chain [][]byte
}

func newActor(name, memberName string, isAdministrator bool) actor {
	seed := blob.ComputeRef([]byte(name))
	key := ed25519.NewKeyFromSeed(seed[:])
	return actor{key: key, Admission: Admission{Device: claim.GetDeviceID(key), DeviceName: name, MemberName: memberName, IsAdministrator: isAdministrator}}
}

func newTestMesh(t testing.TB, chunkSize int) *testMesh {
	m := &testMesh{t: t, founder: newActor("founder", "ann", true), recovery: newActor("recovery", "", true)}
	m.mesh = Mesh{Founder: m.founder.Device, RecoveryKey: m.recovery.Device, ChunkSize: chunkSize, FounderName: "founder", FounderMemberName: "ann"}
	m.founder.ref = m.mesh.ID()
	return m
}

// getTime advances by one second with each claim.
func (m *testMesh) getTime() time.Time { return time.Unix(int64(len(m.claims)+1), 0) }

func (m *testMesh) signBody(author actor, body claim.Body) *claim.Claim {
	signed, err := claim.Sign(body, author.key)
	if err != nil {
		m.t.Fatal(err)
	}
	m.claims = append(m.claims, signed)
	return signed
}

func (m *testMesh) signOperation(author actor, operation claim.Operation) *claim.Claim {
	return m.signBody(author, claim.Body{
		Project: claim.ComputeProjectID(m.mesh.ID(), ""), Timestamp: m.getTime().UnixNano(), Operations: []claim.Operation{operation},
	})
}

func (m *testMesh) admitDevice(issuer actor, name, memberName string, isAdministrator bool) actor {
	admitted := newActor(name, memberName, isAdministrator)
	signed := m.signOperation(issuer, encodeAdmission(issuer.ref, admitted.Admission))
	admitted.ref, admitted.chain = signed.Ref, append(slices.Clone(issuer.chain), signed.Data)
	return admitted
}

func (m *testMesh) revokeDevice(author, target actor, retained ...blob.Ref) blob.Ref {
	return m.signOperation(author, encodeRevocation(author.ref, target.Device, retained)).Ref
}

func (m *testMesh) newEmptyCatalog(self actor) *Catalog {
	m.t.Helper()
	created, err := New(self.Device, Credentials{Mesh: m.mesh, Claims: self.chain})
	if err != nil {
		m.t.Fatal(err)
	}
	return created
}

func (m *testMesh) newSyncedCatalog(self actor) *Catalog {
	m.t.Helper()
	created := m.newEmptyCatalog(self)
	created.Apply(m.claims)
	return created
}

func listMemberNames(devices []Device) (names []string) {
	for _, device := range devices {
		if !device.IsRevoked {
			names = append(names, device.Name)
		}
	}
	slices.Sort(names)
	return names
}

func (m *testMesh) checkMembers(expected ...string) {
	m.t.Helper()
	slices.Sort(expected)
	if actual := listMemberNames(m.newSyncedCatalog(m.founder).ListDevices()); !slices.Equal(expected, actual) {
		m.t.Fatalf("members: expected %v, actual %v", expected, actual)
	}
}

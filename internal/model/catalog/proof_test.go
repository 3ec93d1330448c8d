package catalog

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

func encodeProof(statements, chain [][]byte) []byte {
	return appendClaims(appendClaims(nil, statements), chain)
}

func corruptSignature(data []byte) [][]byte {
	corrupted := slices.Clone(data)
	corrupted[len(corrupted)-10] ^= 1
	return [][]byte{corrupted}
}

func TestProofAdmitsDeviceToOldCatalog(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	verifier := m.newEmptyCatalog(m.admitDevice(m.founder, "verifier", "cy", false))
	grandchild := m.admitDevice(m.admitDevice(m.founder, "bob-1", "bob", false), "bob-2", "bob", false)
	for _, prover := range []actor{m.founder, grandchild, m.admitDevice(m.recovery, "promoted", "di", true)} {
		if _, err := verifier.VerifyProof(prover.Device, m.newEmptyCatalog(prover).GetProof()); err != nil || !verifier.IsMember(prover.Device) {
			t.Errorf("expected %s to be a member, actual error %v", prover.DeviceName, err)
		}
	}
}

func TestInvalidProofIsRefusedWithoutEffect(t *testing.T) {
	m, otherMesh := newTestMesh(t, testChunkSize), newTestMesh(t, 2*testChunkSize)
	revoked := m.admitDevice(m.founder, "revoked", "bob", true)
	m.revokeDevice(m.founder, revoked)
	verifier := m.newSyncedCatalog(m.founder)
	expected := formatState(verifier)
	bob := m.admitDevice(m.founder, "bob", "bob", false)
	prover := m.admitDevice(m.founder, "prover", "eve", false)
	forgedStatement := corruptSignature(m.signOperation(m.recovery, encodeRecovery(m.founder.Device, nil)).Data)
	for name, proof := range map[string][]byte{
		"no bytes":             nil,
		"empty chain":          encodeProof(nil, nil),
		"another device":       encodeProof(nil, bob.chain),
		"another mesh":         encodeProof(nil, otherMesh.admitDevice(otherMesh.founder, "prover", "eve", false).chain),
		"bad signature":        encodeProof(nil, corruptSignature(prover.chain[0])),
		"issuer not entitled":  encodeProof(nil, m.admitDevice(bob, "prover", "eve", false).chain),
		"issuer revoked":       encodeProof(nil, m.admitDevice(revoked, "prover", "eve", false).chain),
		"gap in the chain":     encodeProof(nil, m.admitDevice(bob, "prover", "bob", false).chain[1:]),
		"forged statement":     encodeProof(forgedStatement, prover.chain),
		"statement by founder": encodeProof([][]byte{m.signOperation(m.founder, encodeRecovery(m.founder.Device, nil)).Data}, prover.chain),
	} {
		if _, err := verifier.VerifyProof(prover.Device, proof); !errors.Is(err, errcode.Unauthorized) {
			t.Errorf("%s: expected errcode.Unauthorized, actual %v", name, err)
		}
		if actual := formatState(verifier); actual != expected {
			t.Fatalf("%s: expected state %s, actual %s", name, expected, actual)
		}
	}
}

func TestProofAppliesRecoveryBeforeRevocationCheck(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	prover, self := m.admitDevice(m.founder, "prover", "bob", false), m.admitDevice(m.founder, "self", "cy", false)
	m.revokeDevice(m.founder, prover)
	verifier := m.newSyncedCatalog(self)
	if _, err := verifier.VerifyProof(prover.Device, m.newSyncedCatalog(prover).GetProof()); !errors.Is(err, errcode.Unauthorized) {
		t.Fatalf("before the recovery: expected errcode.Unauthorized, actual %v", err)
	}
	m.signOperation(m.recovery, encodeRecovery(m.founder.Device, []blob.Ref{prover.ref, self.ref}))
	for _, expectedCount := range []int{1, 0} {
		actual, err := verifier.VerifyProof(prover.Device, m.newSyncedCatalog(prover).GetProof())
		if err != nil || len(actual) != expectedCount {
			t.Fatalf("expected %d new statements, actual %d, error %v", expectedCount, len(actual), err)
		}
	}
	wiped, err := New(self.Device, verifier.GetCredentials())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := wiped.VerifyProof(m.founder.Device, encodeProof(nil, nil)); !errors.Is(err, errcode.Unauthorized) {
		t.Fatalf("stolen founder: expected errcode.Unauthorized, actual %v", err)
	}
}

func TestNewAdmissionsOfAProofAreReturnedForStorage(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	prover := m.admitDevice(m.founder, "member", "bob", false)
	verifier := m.newEmptyCatalog(m.founder)
	for _, expected := range []int{1, 0} {
		if actual, err := verifier.VerifyProof(prover.Device, m.newEmptyCatalog(prover).GetProof()); err != nil || len(actual) != expected {
			t.Fatalf("expected %d new claims, actual %d, error %v", expected, len(actual), err)
		}
	}
}

func FuzzVerifyProof(f *testing.F) {
	m := newTestMesh(f, testChunkSize)
	member := m.admitDevice(m.founder, "member", "bob", false)
	nonMember := m.admitDevice(member, "stranger", "eve", true)
	f.Add(encodeProof([][]byte{m.signOperation(m.recovery, encodeRecovery(m.founder.Device, []blob.Ref{member.ref})).Data}, nonMember.chain))
	f.Fuzz(func(t *testing.T, proof []byte) {
		m.t = t
		if _, err := m.newEmptyCatalog(m.founder).VerifyProof(nonMember.Device, proof); !errors.Is(err, errcode.Unauthorized) {
			t.Fatalf("expected errcode.Unauthorized, actual %v", err)
		}
	})
}

// FuzzApply checks that no operation by an ordinary member affects the founder.
func FuzzApply(f *testing.F) {
	seedMesh := newTestMesh(f, testChunkSize)
	member := seedMesh.admitDevice(seedMesh.founder, "member", "bob", false)
	f.Add(string(keyAdmit), encodeAdmission(member.ref, member.Admission).Value)
	f.Add(string(keyRevoke), encodeRevocation(member.ref, member.Device, []blob.Ref{member.ref}).Value)
	f.Add(string(keyRecover), encodeRecovery(member.Device, nil).Value)
	f.Add(string(keySubscribe), encodeSubscription("project", ModeKeep).Value)
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		m := newTestMesh(t, testChunkSize)
		m.claims = slices.Clone(seedMesh.claims)
		expected, _ := m.newSyncedCatalog(m.founder).GetDevice(m.founder.Device)
		m.signOperation(member, claim.Operation{Permanode: blob.Ref(m.founder.Device), Key: claim.Key(key), Value: value})
		local := m.newSyncedCatalog(m.founder)
		if actual, _ := local.GetDevice(m.founder.Device); actual != expected || len(local.ListSubscriptions()) != 1 {
			t.Fatalf("expected %+v without projects, actual %+v with %v", expected, actual, local.ListProjects())
		}
	})
}

func FuzzDecodeCredentials(f *testing.F) {
	m := newTestMesh(f, testChunkSize)
	f.Add(Credentials{Mesh: m.mesh, Claims: m.admitDevice(m.founder, "member", "bob", false).chain}.Encode())
	f.Fuzz(func(t *testing.T, expected []byte) {
		if decoded, err := DecodeCredentials(expected); err == nil && !bytes.Equal(expected, decoded.Encode()) {
			t.Fatalf("expected %x, actual %x", expected, decoded.Encode())
		}
	})
}

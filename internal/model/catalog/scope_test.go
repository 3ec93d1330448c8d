package catalog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

func TestOrdinaryRevocationReachesOnlyItsOwnMember(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	phone, bob := m.admitDevice(m.founder, "phone", "ann", false), m.admitDevice(m.founder, "bob", "bob", true)
	desktop := m.admitDevice(m.founder, "desktop", "ann", true)
	m.admitDevice(desktop, "tablet", "ann", false)
	m.admitDevice(desktop, "cy", "cy", false)
	m.admitDevice(bob, "replacement", "ann", false)
	m.revokeDevice(phone, m.founder, phone.ref)
	m.admitDevice(m.founder, "accomplice", "eve", true)
	m.checkMembers("phone", "bob", "cy", "replacement", "accomplice")

	m.revokeDevice(bob, m.founder, phone.ref, bob.ref)
	m.checkMembers("phone", "bob", "replacement")
}

func TestRevokedPhoneCannotEmptyTheMesh(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	phone, bob := m.admitDevice(m.founder, "phone", "ann", false), m.admitDevice(m.founder, "bob", "bob", true)
	m.revokeDevice(bob, m.founder, phone.ref, bob.ref)
	m.revokeDevice(bob, phone)
	m.revokeDevice(phone, m.founder)
	m.checkMembers("bob")
}

// selectRandomRefs returns a random subset of the refs of the mesh's claims.
func selectRandomRefs(m *testMesh, random *rand.Rand) (refs []blob.Ref) {
	for _, signed := range m.claims {
		if random.IntN(2) == 0 {
			refs = append(refs, signed.Ref)
		}
	}
	return refs
}

// buildRandomMesh returns the founder and 20 devices of three members, of which administrators revoked a few.
func buildRandomMesh(m *testMesh, random *rand.Rand) []actor {
	actors := []actor{m.founder}
	for index := range 20 {
		issuer := actors[random.IntN(len(actors))]
		memberName, isAdministrator := issuer.MemberName, false
		if issuer.IsAdministrator {
			memberName, isAdministrator = []string{"ann", "bob", "cy"}[random.IntN(3)], random.IntN(3) > 0
		}
		actors = append(actors, m.admitDevice(issuer, fmt.Sprint("device-", index), memberName, isAdministrator))
	}
	for range random.IntN(3) {
		m.revokeDevice(m.founder, actors[1+random.IntN(len(actors)-1)], selectRandomRefs(m, random)...)
	}
	return actors
}

// addHostileClaims signs claims by the ordinary devices of memberName, revoked ones included, and by the keys
// that they admit. They admit other members' keys, claim any role, and name other devices' authority.
func addHostileClaims(m *testMesh, random *rand.Rand, actors []actor, memberName string) {
	authors := slices.DeleteFunc(slices.Clone(actors), func(a actor) bool { return a.IsAdministrator || a.MemberName != memberName })
	targets := append(slices.Clone(actors), m.recovery)
	for index := 0; index < 15 && len(authors) > 0; index++ {
		author, target := authors[random.IntN(len(authors))], targets[random.IntN(len(targets))]
		if random.IntN(6) == 0 {
			author.ref = targets[random.IntN(len(targets))].ref
		}
		switch random.IntN(8) {
		case 0:
			authors = append(authors, m.admitDevice(author, fmt.Sprint("new-", index), memberName, false))
		case 1:
			authors = append(authors, m.admitDevice(author, fmt.Sprint("new-", index), target.MemberName, random.IntN(2) == 0))
		case 2:
			m.admitDevice(author, target.DeviceName, memberName, false)
		case 3:
			m.signOperation(author, encodeRecovery(target.Device, nil))
		default:
			m.revokeDevice(author, target, selectRandomRefs(m, random)...)
		}
	}
}

func TestOrdinaryDevicesNeverRemoveAnotherMember(t *testing.T) {
	removedAdministratorCount := 0
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 1))
		m := newTestMesh(t, testChunkSize)
		actors := buildRandomMesh(m, random)
		before := m.newSyncedCatalog(m.founder)
		hostileMembers := [][]string{{"ann"}, {"bob"}, {"ann", "bob"}}[seed%3]
		for _, memberName := range hostileMembers {
			addHostileClaims(m, random, actors, memberName)
		}
		random.Shuffle(len(m.claims), func(i, j int) { m.claims[i], m.claims[j] = m.claims[j], m.claims[i] })
		after := m.newSyncedCatalog(m.founder)
		for _, device := range actors {
			if !before.IsMember(device.Device) || after.IsMember(device.Device) {
				continue
			}
			if !slices.Contains(hostileMembers, device.MemberName) {
				t.Fatalf("seed %d: ordinary devices of %v removed %s of %s", seed, hostileMembers, device.DeviceName, device.MemberName)
			}
			if device.IsAdministrator {
				removedAdministratorCount++
			}
		}
	}
	if removedAdministratorCount < 200 {
		t.Fatalf("expected the generator to revoke at least 200 administrators of the hostile members, actual %d", removedAdministratorCount)
	}
}

func TestOrdinaryRevocationsNeverUndoAnAdministrators(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 2))
		m := newTestMesh(t, testChunkSize)
		actors := buildRandomMesh(m, random)
		before := m.newSyncedCatalog(m.founder)
		for _, author := range actors {
			if !author.IsAdministrator {
				m.revokeDevice(author, actors[random.IntN(len(actors))], selectRandomRefs(m, random)...)
			}
		}
		after := m.newSyncedCatalog(m.founder)
		for _, device := range actors {
			if after.IsMember(device.Device) && !before.IsMember(device.Device) {
				t.Fatalf("seed %d: expected %s to stay revoked", seed, device.DeviceName)
			}
		}
	}
}

func TestIssuerRefusesKeyWhoseRevocationPrecedesItsAdmission(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	bob, cy := m.admitDevice(m.founder, "bob", "bob", false), m.admitDevice(m.founder, "cy", "cy", false)
	revoked := m.admitDevice(bob, "revoked", "bob", false)
	admissionIndex := len(m.claims) - 1
	m.revokeDevice(bob, revoked)
	admission := Admission{Device: revoked.Device, DeviceName: "returned", MemberName: "cy"}
	withAdmission := m.newSyncedCatalog(cy)
	m.claims = slices.Delete(m.claims, admissionIndex, admissionIndex+1)
	for _, issuer := range []*Catalog{withAdmission, m.newSyncedCatalog(cy)} {
		if _, _, err := issuer.BuildAdmission(admission, m.getTime()); !errors.Is(err, errcode.Unauthorized) {
			t.Fatalf("expected errcode.Unauthorized, actual %v", err)
		}
	}
}

func TestProofFitsInHelloAndDeliversEveryRecovery(t *testing.T) {
	const maxHelloSize, recoveryCount = 512 << 10, 8
	m := newTestMesh(t, testChunkSize)
	prover, self := m.admitDevice(m.founder, "prover", "bob", false), m.admitDevice(m.founder, "self", "cy", false)
	var thieves []actor
	for index := range recoveryCount {
		thieves = append(thieves, m.admitDevice(m.founder, fmt.Sprint("thief-", index), "ann", true))
		m.revokeDevice(thieves[index], prover)
	}
	verifier := m.newSyncedCatalog(self)
	for _, thief := range thieves {
		m.signOperation(m.recovery, encodeRecovery(thief.Device, make([]blob.Ref, 5000)))
	}
	reinstated := m.newSyncedCatalog(prover)
	for attempt := 0; !verifier.IsMember(prover.Device); attempt++ {
		proof := reinstated.GetProof()
		if len(proof) > maxHelloSize-4096 || attempt == 100 {
			t.Fatalf("expected proofs that fit in %d bytes to reinstate the device, actual %d bytes in attempt %d", maxHelloSize, len(proof), attempt)
		}
		_, _ = verifier.VerifyProof(prover.Device, proof)
	}
	_, credentials, err := reinstated.BuildAdmission(newActor("new", "bob", false).Admission, m.getTime())
	if size := len(credentials.Encode()); err != nil || size > maxHelloSize {
		t.Fatalf("expected a join response of at most %d bytes, actual %d, error %v", maxHelloSize, size, err)
	}
}

package catalog

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

func checkNames(t *testing.T, devices []Device, expected ...string) {
	t.Helper()
	var actual []string
	for _, device := range devices {
		actual = append(actual, device.Name)
	}
	if !slices.Equal(expected, actual) {
		t.Fatalf("devices: expected %v, actual %v", expected, actual)
	}
}

func TestAuthorityEndsWithAdministratorsRevocationOrRecovery(t *testing.T) {
	listed, unlisted := blob.ComputeRef([]byte("listed")), blob.ComputeRef([]byte("unlisted"))
	for variant, expected := range map[string][2]bool{
		"member": {true, true}, "ordinary revocation": {true, true}, "revocation": {true, false}, "recovery": {true, false},
		"issuer revoked": {false, false}, "ordinary device": {false, false}, "foreign authority": {false, false}, "unknown authority": {false, false},
	} {
		m := newTestMesh(t, testChunkSize)
		issuer := m.admitDevice(m.founder, "issuer", "cy", true)
		author, phone := m.admitDevice(issuer, "author", "bob", true), m.admitDevice(m.founder, "phone", "bob", false)
		switch variant {
		case "ordinary revocation":
			m.revokeDevice(phone, author)
		case "revocation":
			m.revokeDevice(m.founder, author, listed)
		case "recovery":
			m.signOperation(m.recovery, encodeRecovery(author.Device, []blob.Ref{listed}))
		case "issuer revoked":
			m.revokeDevice(m.founder, issuer)
		case "ordinary device":
			author = phone
		case "foreign authority":
			author.ref = issuer.ref
		case "unknown authority":
			author.ref = listed
		}
		local := m.newSyncedCatalog(m.founder)
		actual := [2]bool{local.IsAuthorityInForce(author.Device, author.ref, listed), local.IsAuthorityInForce(author.Device, author.ref, unlisted)}
		if actual != expected {
			t.Errorf("%s, for a listed and an unlisted claim: expected %v, actual %v", variant, expected, actual)
		}
	}
}

func TestOrdinaryRevocationOfAdministratorIsListed(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	phone, bob := m.admitDevice(m.founder, "phone", "ann", false), m.admitDevice(m.founder, "bob", "bob", true)
	child := m.admitDevice(bob, "child-of-bob", "bob", false)
	m.revokeDevice(bob, m.admitDevice(m.founder, "retired", "cy", false))
	m.admitDevice(m.recovery, "promoted", "di", true)
	local := m.newSyncedCatalog(phone)
	body, err := local.BuildRevocation(RevocationOptions{Device: m.founder.Device, IsRecursive: true}, m.getTime())
	if err != nil {
		t.Fatal(err)
	}
	expected := formatState(local)
	effect := local.PreviewRevocation(body)
	preview, partlyRevoked := effect.Devices, effect.PartlyRevoked
	checkNames(t, partlyRevoked, "founder")
	if actual := formatState(local); actual != expected {
		t.Fatalf("expected a preview to leave the state %s, actual %s", expected, actual)
	}
	local.Apply([]*claim.Claim{m.signBody(phone, body)})
	if actual := local.ListDevices(); !slices.Equal(preview, actual) {
		t.Fatalf("expected the previewed devices %v, actual %v", preview, actual)
	}
	checkNames(t, local.ListPartlyRevokedDevices(), "founder")
	checkNames(t, local.ListReinstatedByUpgrade(), "bob", "child-of-bob")

	m.revokeDevice(bob, m.founder, phone.ref, bob.ref)
	m.revokeDevice(bob, child)
	local.Apply(m.claims)
	checkNames(t, local.ListPartlyRevokedDevices())
	checkNames(t, local.ListReinstatedByUpgrade(), "bob")
}

func TestHandlersGetTypedChanges(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	local := m.newEmptyCatalog(m.founder)
	var actual []Change
	local.AddChangeHandler(func(changes []Change) { actual = append(actual, changes...) })
	checkChanges := func(expected ...Change) {
		t.Helper()
		actual = nil
		if local.Apply(m.claims); !slices.Equal(expected, actual) {
			t.Fatalf("expected %+v, actual %+v", expected, actual)
		}
	}
	thief, bob := m.admitDevice(m.founder, "thief", "eve", true), m.admitDevice(m.founder, "bob", "bob", false)
	checkChanges(Change{Kind: AdmissionAdded, Device: thief.Device, Claim: thief.ref, Author: m.founder.Device},
		Change{Kind: AdmissionAdded, Device: bob.Device, Claim: bob.ref, Author: m.founder.Device})
	m.signBody(bob, local.BuildSubscriptions([]string{"film"}, ModeKeep, m.getTime())[0])
	checkChanges(Change{Kind: SubscriptionChanged, Device: bob.Device, Project: claim.ComputeProjectID(m.mesh.ID(), "film")})
	revocation := m.revokeDevice(thief, bob)
	checkChanges(Change{Kind: RevocationAdded, Device: bob.Device, Claim: revocation, Author: thief.Device}, Change{Kind: DeviceRevoked, Device: bob.Device})
	statement := m.signOperation(m.recovery, encodeRecovery(thief.Device, nil)).Ref
	checkChanges(Change{Kind: RecoveryAdded, Device: thief.Device, Claim: statement, Author: m.recovery.Device},
		Change{Kind: DeviceRevoked, Device: thief.Device}, Change{Kind: DeviceReinstated, Device: bob.Device})
	checkChanges()
}

func TestRecoveryThatCannotFitInProofIsRefused(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	self := m.admitDevice(m.founder, "self", "bob", false)
	for index := range maxRetainedCount {
		m.signOperation(m.founder, encodeAdmission(m.founder.ref, Admission{
			Device: claim.DeviceID(blob.ComputeRef(fmt.Append(nil, index))), DeviceName: "device", MemberName: "bob",
		}))
	}
	_, _, err := m.newSyncedCatalog(self).BuildRecovery(RecoveryOptions{Device: m.founder.Device, Since: m.getTime()}, m.getTime())
	if !errors.Is(err, errcode.TooLarge) {
		t.Fatalf("expected errcode.TooLarge, actual %v", err)
	}
}

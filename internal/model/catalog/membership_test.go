package catalog

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

func TestOperationsCountOnlyFromEntitledDevices(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	bob := m.admitDevice(m.founder, "bob-1", "bob", false)
	second := m.admitDevice(bob, "bob-2", "bob", false)
	m.admitDevice(bob, "other-member", "eve", false)
	escalated := m.admitDevice(bob, "escalated", "bob", true)
	m.admitDevice(escalated, "child-of-escalated", "bob", false)
	for _, authority := range []actor{m.founder, m.recovery} {
		impostor := bob
		impostor.ref = authority.ref
		m.admitDevice(impostor, "foreign-authority", "bob", false)
		m.revokeDevice(impostor, m.founder)
	}
	m.revokeDevice(bob, m.founder)
	m.signOperation(m.founder, encodeRecovery(bob.Device, nil))
	m.checkMembers("founder", "bob-1", "bob-2")

	m.revokeDevice(second, bob, second.ref)
	m.checkMembers("founder", "bob-2")
}

func TestRevocationExcludesUnlistedAndFutureAdmissions(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	lost := m.admitDevice(m.founder, "lost", "bob", false)
	listed := m.admitDevice(lost, "listed", "bob", false)
	unlisted := m.admitDevice(lost, "unlisted", "bob", false)
	m.revokeDevice(m.founder, lost, listed.ref)
	m.admitDevice(lost, "future", "bob", false)
	m.admitDevice(unlisted, "child-of-unlisted", "bob", false)
	m.admitDevice(listed, "child-of-listed", "bob", false)
	m.admitDevice(listed, "lost", "bob", false)
	m.checkMembers("founder", "listed", "child-of-listed")
	if !m.newSyncedCatalog(m.founder).WasAdmitted(lost.Device) {
		t.Fatal("expected the claims of a revoked device to stay valid")
	}
}

func TestMutualRevocationRevokesBoth(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	first, second := m.admitDevice(m.founder, "first", "bob", true), m.admitDevice(m.founder, "second", "eve", true)
	m.revokeDevice(first, second)
	m.revokeDevice(second, first)
	m.checkMembers("founder")
}

func TestBuildRevocationSelectsRetainedAdmissions(t *testing.T) {
	for variant, expected := range map[string][]string{"default": {"early", "late", "self"}, "since": {"early", "self"}, "recursive": {"self"}} {
		m := newTestMesh(t, testChunkSize)
		early := m.admitDevice(m.founder, "early", "bob", false)
		options := RevocationOptions{Device: m.founder.Device, IsRecursive: variant == "recursive"}
		if variant == "since" {
			options.Since = m.getTime()
		}
		m.admitDevice(m.founder, "late", "bob", false)
		self := m.admitDevice(m.founder, "self", "eve", true)
		for _, author := range []actor{early, m.founder} {
			if _, err := m.newSyncedCatalog(author).BuildRevocation(options, m.getTime()); !errors.Is(err, errcode.Invalid) {
				t.Fatalf("revocation by %s: expected errcode.Invalid, actual %v", author.DeviceName, err)
			}
		}
		body, err := m.newSyncedCatalog(self).BuildRevocation(options, m.getTime())
		if err != nil {
			t.Fatal(err)
		}
		m.signBody(self, body)
		m.checkMembers(expected...)
	}
}

func TestRecoveryVoidsBackdatedAndFutureClaims(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	self, other := m.admitDevice(m.founder, "self", "bob", false), m.admitDevice(m.founder, "other", "cy", false)
	m.revokeDevice(m.founder, m.admitDevice(m.founder, "retired", "bob", false))
	backdated := m.admitDevice(m.founder, "backdated", "eve", true)
	m.revokeDevice(m.founder, other)
	m.revokeDevice(m.founder, m.founder)
	theftTime := m.getTime()
	accomplice := m.admitDevice(m.founder, "accomplice", "eve", true)
	m.revokeDevice(accomplice, self)
	m.revokeDevice(m.founder, m.recovery)
	m.checkMembers()

	local := m.newSyncedCatalog(self)
	options := RecoveryOptions{Device: m.founder.Device, Since: theftTime, Distrusted: []claim.DeviceID{backdated.Device}, VoidAllRevocations: true}
	_, preview, err := local.BuildRecovery(options, m.getTime())
	if expected, actual := []string{"other", "retired", "self"}, listMemberNames(preview.Devices); err != nil || !slices.Equal(expected, actual) {
		t.Fatalf("preview: expected %v, actual %v, error %v", expected, actual, err)
	}
	if local.IsMember(self.Device) {
		t.Fatal("expected a preview to leave the catalog unchanged")
	}
	options.VoidAllRevocations, options.Trusted = false, []claim.DeviceID{other.Device}
	body, _, err := local.BuildRecovery(options, m.getTime())
	if err != nil {
		t.Fatal(err)
	}
	m.signBody(m.recovery, body)
	self.ref = m.signBody(m.recovery, local.BuildPromotion(m.getTime())).Ref
	m.revokeDevice(m.admitDevice(backdated, "future", "eve", true), other)
	m.revokeDevice(m.founder, self)
	m.admitDevice(self, "new-member", "di", false)
	m.admitDevice(other, "child-of-other", "cy", false)
	m.checkMembers("self", "other", "new-member", "child-of-other")
}

func TestChainLengthIsBounded(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	last := m.founder
	for index := range maxChainLength {
		last = m.admitDevice(last, fmt.Sprintf("%0*d", MaxNameSize, index), strings.Repeat("m", MaxNameSize), true)
	}
	tooDeep := m.admitDevice(last, "too-deep", "ann", true)
	local := m.newSyncedCatalog(last)
	if err := local.CheckAdmission("ann", false); !errors.Is(err, errcode.TooLarge) || local.WasAdmitted(tooDeep.Device) {
		t.Fatalf("expected errcode.TooLarge and no admission, actual %v", err)
	}
}

func TestFindDevice(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	expected := m.admitDevice(m.founder, "caf\u00e9", "bob", false).Device
	sameNameDevice := newActor("namesake", "bob", false)
	sameNameDevice.DeviceName = "founder"
	m.signOperation(m.founder, encodeAdmission(m.founder.ref, sameNameDevice.Admission))
	local := m.newSyncedCatalog(m.founder)
	for _, text := range []string{" cafe\u0301 ", expected.String(), strings.ToUpper(expected.String()[:8])} {
		if actual, err := local.FindDevice(text); err != nil || actual.ID != expected {
			t.Errorf("%q: expected %s, actual %s, error %v", text, expected, actual.ID, err)
		}
	}
	for text, expected := range map[string]error{"founder": errcode.Conflict, "absent": errcode.NotFound, "": errcode.Invalid} {
		if _, actual := local.FindDevice(text); !errors.Is(actual, expected) {
			t.Errorf("%q: expected %v, actual %v", text, expected, actual)
		}
	}
}

// BenchmarkApply applies, one claim at a time, an admission and a subscription to three projects for each device.
func BenchmarkApply(b *testing.B) {
	for _, deviceCount := range []int{1000, 10_000} {
		b.Run(fmt.Sprint(deviceCount), func(b *testing.B) {
			m := newTestMesh(b, testChunkSize)
			builder := m.newEmptyCatalog(m.founder)
			for index := range deviceCount {
				admitted := m.admitDevice(m.founder, fmt.Sprint("device-", index), "member", false)
				names := []string{"common", fmt.Sprint("edit-", index%100), fmt.Sprint("footage-", index%100)}
				m.signBody(admitted, builder.BuildSubscriptions(names, ModeKeep, m.getTime())[0])
			}
			initialHeapSize := measureHeapSize()
			var local *Catalog
			for b.Loop() {
				local = m.newEmptyCatalog(m.founder)
				for single := range slices.Chunk(m.claims, 1) {
					local.Apply(single)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(m.claims)), "ns/claim")
			b.ReportMetric((measureHeapSize()-initialHeapSize)/float64(deviceCount), "B/device")
			runtime.KeepAlive(local)
			runtime.KeepAlive(m)
		})
	}
}

func measureHeapSize() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

package catalog

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

func TestLatestSubscriptionWinsWhileClockRunsBackward(t *testing.T) {
	m := newTestMesh(t, testChunkSize)
	self := m.admitDevice(m.founder, "self", "bob", false)
	local := m.newSyncedCatalog(self)
	applyBody := func(author actor, body claim.Body) { local.Apply([]*claim.Claim{m.signBody(author, body)}) }
	applyBody(self, local.BuildSubscriptions([]string{"a", "b", "c"}, ModeFollow, time.Unix(900, 0))[0])
	applyBody(self, local.BuildKeepAll(time.Unix(800, 0)))
	applyBody(self, local.BuildSubscriptions([]string{"b"}, ModeFollow, time.Unix(700, 0))[0])
	applyBody(self, local.BuildSubscriptions([]string{"c"}, ModeNone, time.Unix(600, 0))[0])

	wiped, err := New(self.Device, local.GetCredentials())
	if err != nil {
		t.Fatal(err)
	}
	if expected, actual := local.ListSubscriptions(), wiped.ListSubscriptions(); !maps.Equal(expected, actual) {
		t.Fatalf("after a wipe: expected %v, actual %v", expected, actual)
	}
	applyBody(m.founder, local.BuildSubscriptions([]string{"future"}, ModeFollow, time.Unix(2000, 0))[0])
	for name, expected := range map[string]Mode{"": ModeKeep, "a": ModeKeep, "b": ModeFollow, "c": ModeNone, "future": ModeKeep, "absent": ModeNone} {
		if actual := local.GetMode(self.Device, claim.ComputeProjectID(m.mesh.ID(), name)); actual != expected {
			t.Errorf("project %q: expected %v, actual %v", name, expected, actual)
		}
	}
	m.revokeDevice(m.founder, self)
	local.Apply(m.claims)
	for _, name := range []string{"", "future"} {
		if actual := local.ListSubscribers(claim.ComputeProjectID(m.mesh.ID(), name)); len(actual) != 1 || actual[0].Device != m.founder.Device {
			t.Errorf("project %q after the revocation: expected only the founder, actual %v", name, actual)
		}
	}
}

func TestSubscriptionsAreSplitOnlyAtClaimSizeLimit(t *testing.T) {
	for nameSize, expectedClaimCount := range map[int]int{20: 1, MaxNameSize: 3} {
		m := newTestMesh(t, testChunkSize)
		names := make([]string, 2000)
		for index := range names {
			names[index] = fmt.Sprintf("%0*d", nameSize, index)
		}
		for _, body := range m.newEmptyCatalog(m.founder).BuildSubscriptions(names, ModeKeep, m.getTime()) {
			m.signBody(m.founder, body)
		}
		if actual := m.newSyncedCatalog(m.founder).ListProjects(); len(actual) != len(names) || len(m.claims) != expectedClaimCount {
			t.Errorf("expected %d projects in %d claims, actual %d in %d", len(names), expectedClaimCount, len(actual), len(m.claims))
		}
	}
}

func TestNormalizeName(t *testing.T) {
	if actual, err := NormalizeName("project name", " Cafe\u0301 2\r\n"); err != nil || actual != "Caf\u00e9 2" {
		t.Errorf("expected the trimmed NFC form, actual %q, error %v", actual, err)
	}
	for text, expected := range map[string]error{
		" ": errcode.Invalid, "..": errcode.Invalid, "a/b": errcode.Invalid, "a\x1b[2J": errcode.Invalid, "\xff": errcode.Invalid,
		strings.Repeat("a", MaxNameSize+1): errcode.TooLarge,
	} {
		if _, actual := NormalizeName("project name", text); !errors.Is(actual, expected) || !strings.HasPrefix(actual.Error(), "project name ") {
			t.Errorf("%.20q: expected %v, actual %v", text, expected, actual)
		}
	}
}

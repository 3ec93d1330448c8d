package check

import (
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// theftListings are the answers of a history in which "day/a" is an original file and "day/b" was then saved twice.
type theftListings struct{ inspection, audit, members *history.Action }

func recordTheft() (*actionRecorder, theftListings) {
	r := &actionRecorder{feature: schedule.FeatureTheft}
	r.Peers = make([]schedule.Peer, 1)
	r.addAction(history.ActionKeep, 0, "")
	r.addAction(history.ActionPut, 0, "day/a").Tags = map[string][]string{"day/a": {"original"}}
	r.startPhase(history.PhaseLoad)
	r.addAction(history.ActionPut, 0, "day/b").SHA256 = "earlier"
	r.addAction(history.ActionPut, 0, "day/b")
	r.startPhase(history.PhaseAudit)
	addListing := func(kind history.ActionKind) *history.Action {
		listing := r.addAction(kind, 0, "")
		listing.Files = map[string]string{"day/a": "day/a", "day/b": "day/b"}
		listing.Tags = map[string][]string{"day": nil, "day/a": {"original"}, "day/b": nil}
		return listing
	}
	return r, theftListings{addListing(history.ActionInspect), addListing(history.ActionList), r.addAction(history.ActionListMembers, 0, "", 0)}
}

func requireOnlyViolations(t *testing.T, r *actionRecorder, expected ...Promise) {
	t.Helper()
	var actual []Promise
	violations := FindActionViolations(&r.History)
	for _, violation := range violations {
		actual = append(actual, violation.Promise)
	}
	if !slices.Equal(expected, slices.Compact(actual)) {
		t.Errorf("expected violations of %q, actual %+v", expected, violations)
	}
}

func TestTheftDamageMustBeUndoneOrReported(t *testing.T) {
	removeFile := func(listing *history.Action) {
		delete(listing.Files, "day/a")
		delete(listing.Tags, "day/a")
	}
	for _, testCase := range []struct {
		name, conflictPath string
		damage             func(*history.Action)
	}{
		{"overwritten", "day/a", func(listing *history.Action) { listing.Files["day/a"] = "thief" }},
		{"deleted", "day/a", removeFile},
		{"later edit lost", "day/b", func(listing *history.Action) { listing.Files["day/b"] = "earlier" }},
		{"untagged", "day/a", func(listing *history.Action) { listing.Tags["day/a"] = nil }},
		{"tagged", "day/b", func(listing *history.Action) { listing.Tags["day/b"] = []string{"thief"} }},
		{"file added", "c", func(listing *history.Action) { listing.Files["c"], listing.Tags["c"] = "thief", nil }},
		{"directory added", "c", func(listing *history.Action) { listing.Tags["c"] = nil }},
		{"moved", "c", func(listing *history.Action) {
			removeFile(listing)
			listing.Files["c/a"], listing.Tags["c/a"], listing.Tags["c"] = "day/a", []string{"original"}, nil
		}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			r, listings := recordTheft()
			testCase.damage(listings.inspection)
			listings.inspection.ConflictPaths = []string{"day/other"}
			requireOnlyViolations(t, r, Theft)
			listings.inspection.ConflictPaths = []string{testCase.conflictPath}
			requireOnlyViolations(t, r)
			testCase.damage(listings.audit)
			requireOnlyViolations(t, r, Theft)
		})
	}
}

func TestTheftEndsWithExactlyTheHonestMembers(t *testing.T) {
	for _, members := range [][]int{nil, {0, 1}} {
		r, listings := recordTheft()
		listings.members.Devices = members
		requireOnlyViolations(t, r, Theft)
	}
}

func TestOnlyDamageMayFailDuringATheft(t *testing.T) {
	r, _ := recordTheft()
	r.addAction(history.ActionDamage, 1, "day/a").Outcome = history.OutcomeRefused
	requireOnlyViolations(t, r)
	r.addAction(history.ActionTheftStep, 0, "revert").Outcome = history.OutcomeRefused
	requireOnlyViolations(t, r, Availability)
}

package peer

import (
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// createCandidates returns count devices with the properties of template.
func createCandidates(count int, template probeCandidate) (candidates []probeCandidate) {
	for range count {
		template.device = claim.GetDeviceID(generateKey())
		candidates = append(candidates, template)
	}
	return candidates
}

func TestEveryProbeRoundDialsTheRevokedRelay(t *testing.T) {
	server, history := createCandidates(1, probeCandidate{isPublic: true, isRelay: true}), probeHistory{}
	candidates := slices.Concat(server, createCandidates(500, probeCandidate{isMember: true}), createCandidates(100, probeCandidate{isPublic: true}))
	for range 10 {
		targets := history.startRound(candidates).selectRevokedDevices()
		testutil.RequireIdentical(t, "the server is a target", true, slices.Contains(targets, server[0]))
		testutil.RequireIdentical(t, "target count", 4, len(targets))
	}
}

func TestProbesPreferAnotherMembersServerAndReachEveryMember(t *testing.T) {
	office, history := createCandidates(1, probeCandidate{isMember: true, isPublic: true}), probeHistory{}
	candidates := slices.Concat(office, createCandidates(20, probeCandidate{isMember: true}),
		createCandidates(5, probeCandidate{isMember: true, isPublic: true, isOfNeighborMember: true}))
	testutil.RequireEqual(t, office, history.startRound(candidates).selectFirstTargets())
	for range 4 * len(candidates) {
		testutil.RequireIdentical(t, "target count", 1, len(history.startRound(candidates).selectFirstTargets()))
	}
	testutil.RequireIdentical(t, "dialed devices", len(candidates), len(history))
}

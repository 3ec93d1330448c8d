package replication

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// claimStream is a series of equally spaced claims by authorCount authors in turn.
type claimStream struct {
	firstAuthor, authorCount int
	interval                 time.Duration
	isUpdate                 bool
}

// countLowRateClaims runs streams for 6 s. It returns the number of low-rate claims of each in the last 2 s.
func countLowRateClaims(classifier *lowRateClassifier, now *time.Time, streams [2]claimStream) (counts [2]int) {
	for elapsed := time.Duration(0); elapsed < 6*time.Second; elapsed += time.Millisecond {
		*now = now.Add(time.Millisecond)
		for index, stream := range streams {
			if elapsed%stream.interval != 0 {
				continue
			}
			author := stream.firstAuthor + int(elapsed/stream.interval)%stream.authorCount
			received := &claim.Claim{Author: claim.DeviceID{byte(author), byte(author >> 8)}}
			if !stream.isUpdate {
				received.Permanodes = []claim.Nonce{{}}
			}
			if classifier.recordClaim(received, *now) && elapsed >= 4*time.Second {
				counts[index]++
			}
		}
	}
	return counts
}

func TestClassifierSelectsRareClaimsWithinItsBudget(t *testing.T) {
	const rare, frequent = 100 * time.Millisecond, 2 * time.Millisecond
	// The phases share a classifier, so each also checks the recovery from the previous one.
	classifier, now := &lowRateClassifier{}, time.Unix(0, 0)
	for _, phase := range []struct {
		name     string
		streams  [2]claimStream
		expected [2]int
	}{
		{"updates beside new files of the same 50 authors", [2]claimStream{{0, 50, rare, true}, {0, 50, frequent, false}}, [2]int{20, 0}},
		{"updates beside the same author's import", [2]claimStream{{0, 1, rare, true}, {0, 1, frequent, false}}, [2]int{20, 0}},
		{"new files beside another author's import", [2]claimStream{{0, 1, rare, false}, {1, 1, frequent, false}}, [2]int{20, 0}},
		{"updates beside another author's frequent updates", [2]claimStream{{0, 1, rare, true}, {1, 1, frequent, true}}, [2]int{20, 0}},
		{"new files beside updates of 300 authors", [2]claimStream{{0, 300, rare, false}, {0, 300, frequent, true}}, [2]int{0, 0}},
		{"only rare claims", [2]claimStream{{0, 1, rare, true}, {1, 1, rare, false}}, [2]int{20, 20}},
	} {
		if actual := countLowRateClaims(classifier, &now, phase.streams); actual != phase.expected {
			t.Errorf("%s: expected %v low-rate claims, actual %v", phase.name, phase.expected, actual)
		}
	}
	if expected, actual := 2, len(classifier.flows); actual != expected {
		t.Errorf("expected the meters of %d active flows, actual %d", expected, actual)
	}
}

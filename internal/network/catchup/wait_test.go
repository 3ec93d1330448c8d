package catchup

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// runWait checks a wait whenever it is due, except during a suspension that begins after 500 ms.
// It returns OutcomePending after an hour.
func runWait(observed Observation, hasReadyExchange bool, suspension time.Duration) (Outcome, time.Duration) {
	start := time.Unix(1e9, 0)
	wait := NewWait(start)
	wait.RecordExchange(claim.DeviceID{1}, hasReadyExchange, start)
	for now := start; now.Sub(start) < time.Hour; now = wait.CheckTime() {
		if now.Sub(start) == 500*time.Millisecond {
			now = now.Add(suspension)
		}
		if outcome := wait.Check(now, observed); outcome != OutcomePending {
			return outcome, now.Sub(start)
		}
	}
	return OutcomePending, 0
}

func TestWaitOutcomes(t *testing.T) {
	for name, test := range map[string]struct {
		observed                            Observation
		isAlone, lacksCatalog, hasReadyPeer bool
		suspension                          time.Duration
		expected                            Outcome
		expectedDuration                    time.Duration
	}{
		"restart without neighbors":       {expected: OutcomeOffline, expectedDuration: OfflineDelay},
		"suspended restart":               {suspension: 3 * time.Second, expected: OutcomeOffline, expectedDuration: 3500*time.Millisecond + OfflineDelay},
		"restart with a pending catalog":  {observed: Observation{IsCatalogPending: true}, lacksCatalog: true},
		"restart with a ready neighbor":   {hasReadyPeer: true, expected: OutcomeReconciled},
		"further neighbor never answers":  {observed: Observation{IsDialing: true}, hasReadyPeer: true, expected: OutcomeReconciled, expectedDuration: neighborDelay},
		"further neighbor sends claims":   {observed: Observation{IsExchanging: true, IsProgressing: true}, hasReadyPeer: true},
		"loss without a ready neighbor":   {observed: Observation{IsCatchingUp: true}},
		"loss without the catalog":        {observed: Observation{IsCatchingUp: true}, lacksCatalog: true, isAlone: true, hasReadyPeer: true},
		"loss with a ready neighbor":      {observed: Observation{IsCatchingUp: true}, hasReadyPeer: true, expected: OutcomeReconciled},
		"loss that no subscriber repairs": {observed: Observation{IsCatchingUp: true, HasMissingClaims: true}, isAlone: true, expected: OutcomeReconciled},
		"loss with a silent neighbor": {
			observed: Observation{IsCatchingUp: true, IsExchanging: true}, hasReadyPeer: true, expected: OutcomeReconciled, expectedDuration: gapDelay,
		},
		"missing claims": {
			observed: Observation{IsCatchingUp: true, HasMissingClaims: true}, hasReadyPeer: true, expected: OutcomeReconciled, expectedDuration: gapDelay,
		},
		"missing claims and a suspension": {
			observed: Observation{IsCatchingUp: true, HasMissingClaims: true}, hasReadyPeer: true, suspension: 5 * time.Minute,
			expected: OutcomeReconciled, expectedDuration: 5*time.Minute + gapDelay,
		},
	} {
		t.Run(name, func(t *testing.T) {
			if test.observed.IsCatalogReady = !test.lacksCatalog; !test.isAlone {
				test.observed.RemainingCount = 1
			}
			actual, actualDuration := runWait(test.observed, test.hasReadyPeer, test.suspension)
			testutil.RequireEqual(t, test.expected, actual)
			testutil.RequireEqual(t, test.expectedDuration, actualDuration)
		})
	}
}

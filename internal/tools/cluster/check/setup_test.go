package check

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

func TestOnlyWritesOfTheSetupAreRequiredEverywhereAtTheStart(t *testing.T) {
	for _, isSetupWrite := range []bool{true, false} {
		r := newRecorder()
		r.RunnerCount = 2
		put := r.putFile(0, "a")
		r.applyClaims(1, put)
		if isSetupWrite {
			r.Milestones[0].Time = r.advanceTime()
		} else { // The clock of peer 1 is behind.
			r.Events[0].Base = r.GetPhaseStart(history.PhaseLoad).Add(-time.Microsecond)
		}
		r.refuseRead(2, "a", apitype.CodeNotFound)
		if violations := FindViolations(&r.History); (len(violations) > 0) != isSetupWrite {
			t.Errorf("isSetupWrite is %t: actual violations %v", isSetupWrite, violations)
		}
	}
}

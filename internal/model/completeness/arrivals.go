package completeness

import (
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// maxArrivalGap ends a transfer in a project that always has missing trees, as a follower's has.
const maxArrivalGap = 10 * time.Minute

// arrivalTally sums the sizes of the versions that have stopped being missing during a project's current transfer.
type arrivalTally struct {
	mutex     sync.Mutex
	byteCount int64
	lastTime  time.Time
}

// addBytes returns the new sum.
func (a *arrivalTally) addBytes(byteCount int64) int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	if now.Sub(a.lastTime) > maxArrivalGap {
		a.byteCount = 0
	}
	if byteCount > 0 {
		a.byteCount, a.lastTime = a.byteCount+byteCount, now
	}
	return a.byteCount
}

func (a *arrivalTally) startTransfer() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.byteCount = 0
}

// CountArrivedBytes returns the size of the versions that have become complete since the project last lacked none,
// since the start, or since the last pause of maxArrivalGap.
func (t *Tracker) CountArrivedBytes(project claim.ProjectID) (int64, error) {
	state, err := t.loadProject(project)
	if err != nil {
		return 0, err
	}
	return state.arrivals.addBytes(0), nil
}

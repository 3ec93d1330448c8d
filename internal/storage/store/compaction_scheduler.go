package store

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler grants as many compactions as the options allow. Unlike Pebble's default it has no ticker, which
// would wake an idle peer ten times a second. It refuses compactions until it is enabled, because pebble.Open waits
// for those that it starts. It is also the handle of each of its grants.
type compactionScheduler struct {
	db           pebble.DBForCompaction
	isEnabled    atomic.Bool
	runningCount atomic.Int64
	// grantMutex precedes Pebble's mutexes, so TrySchedule, which Pebble calls under them, must not take it.
	grantMutex sync.Mutex
}

func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

// enable also starts the compactions that were refused.
func (s *compactionScheduler) enable() {
	s.isEnabled.Store(true)
	s.grantWaiting()
}

func (s *compactionScheduler) Unregister() {
	s.grantMutex.Lock()
	defer s.grantMutex.Unlock()
	s.isEnabled.Store(false)
}

func (s *compactionScheduler) hasCapacity() bool {
	return s.isEnabled.Load() && s.runningCount.Load() < int64(s.db.GetAllowedWithoutPermission())
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.hasCapacity() {
		return false, nil
	}
	s.runningCount.Add(1)
	return true, s
}

// grantWaiting starts refused compactions, for which Pebble does not ask again.
func (s *compactionScheduler) grantWaiting() {
	s.grantMutex.Lock()
	defer s.grantMutex.Unlock()
	for s.hasCapacity() {
		if isWaiting, _ := s.db.GetWaitingCompaction(); !isWaiting || !s.db.Schedule(s) {
			return
		}
		s.runningCount.Add(1)
	}
}

func (s *compactionScheduler) Done() {
	s.runningCount.Add(-1)
	s.grantWaiting()
}

// A raised limit takes effect when a running compaction ends, and the limit does not depend on a compaction's cost.
func (*compactionScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}

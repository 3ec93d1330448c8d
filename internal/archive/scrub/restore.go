package scrub

import "time"

// The records in the store's quarantine are read again after delays that double within these bounds.
const (
	minRestoreDelay = 5 * time.Second
	maxRestoreDelay = time.Hour
)

// scheduleRestoreLocked needs mutex. It replaces the attempt that is scheduled.
func (s *Scrubber) scheduleRestoreLocked(delay time.Duration) {
	s.restoreGeneration++
	generation := s.restoreGeneration
	s.tasks.RunAfter(delay, func() {
		s.mutex.Lock()
		isCurrent := generation == s.restoreGeneration
		s.mutex.Unlock()
		if !isCurrent {
			return
		}
		s.restoreMutex.Lock()
		defer s.restoreMutex.Unlock()
		hasRemaining, err := s.options.Store.RestoreQuarantined(s.tasks.Context())
		s.logFailure("read the quarantined records again", err)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if hasRemaining && generation == s.restoreGeneration {
			s.scheduleRestoreLocked(min(max(2*delay, minRestoreDelay), maxRestoreDelay))
		}
	})
}

package store

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Writes are failing after minWriteFailureCount errors, until none has occurred for writeFailureLifetime.
	minWriteFailureCount = 3
	writeFailureLifetime = 30 * time.Second
	// driveOutageTimeout is how long a drive may not respond before the store fails.
	driveOutageTimeout = 30 * time.Second
	driveProbeInterval = time.Second
)

// driveFaults records the errors that concern the drive and no particular blob.
type driveFaults struct {
	isProbeScheduled atomic.Bool

	mutex             sync.Mutex
	writeFailureCount int
	writeFailureTime  time.Time
}

func (d *driveFaults) recordWriteFailure() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.writeFailureTime) >= writeFailureLifetime {
		d.writeFailureCount = 0
	}
	d.writeFailureCount, d.writeFailureTime = d.writeFailureCount+1, time.Now()
}

// AreWritesFailing reports whether several recent appends to packs have failed for another cause than a full disk.
func (s *Store) AreWritesFailing() bool {
	d := &s.driveFaults
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.writeFailureCount >= minWriteFailureCount && time.Since(d.writeFailureTime) < writeFailureLifetime
}

// probeDrive is isDriveResponding. A brief outage drops no blob, so the index goes on listing them all. If the drive fails
// every probe for driveOutageTimeout, the store therefore fails.
func (s *Store) probeDrive(pack packName) (isResponding bool) {
	if holder := s.getDisk(pack); holder != s.home {
		return !holder.isOffline() // The failed call has probed it.
	}
	if isResponding = s.directory.isDriveResponding(pack); isResponding || s.driveFaults.isProbeScheduled.Swap(true) {
		return isResponding
	}
	s.scheduleDriveProbe(pack, time.Now().Add(driveOutageTimeout))
	return false
}

// scheduleDriveProbe repeats the probe until one succeeds, the store closes, or one fails after deadline.
func (s *Store) scheduleDriveProbe(pack packName, deadline time.Time) {
	time.AfterFunc(driveProbeInterval, func() {
		if s.operations.begin() != nil {
			return
		}
		defer s.operations.end()
		switch isLastProbe := !time.Now().Before(deadline); {
		case s.directory.isDriveResponding(pack):
			s.driveFaults.isProbeScheduled.Store(false)
		case isLastProbe:
			s.index.setFailure(fmt.Errorf("the drive of %s has not responded for %s", s.directory.path, driveOutageTimeout))
		default:
			s.scheduleDriveProbe(pack, deadline)
		}
	})
}

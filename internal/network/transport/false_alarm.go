package transport

import (
	"maps"
	"sync"
	"time"
)

const (
	// A timeout was a false alarm if the same process has a link again within falseAlarmDelay.
	falseAlarmDelay = 5 * time.Second
	// Each adds sweepsPerFalseAlarm to the timeout of all links, up to maxFalseAlarmSweeps. The sum halves in each falseAlarmHalfLife.
	sweepsPerFalseAlarm, maxFalseAlarmSweeps = 4, 16
	falseAlarmHalfLife                       = 20 * time.Second
)

// falseAlarms lengthens the timeout for silence while it closes links to processes that are only slow. Under overload, each
// such link costs a handshake, its exchanges and its unfinished transfers again. The zero value is ready for use.
type falseAlarms struct {
	mutex sync.Mutex
	// timeoutTimes has the recent ones by the remote's instance id.
	timeoutTimes map[uint64]time.Time
	// sweepCount is as of alarmTime.
	sweepCount int
	alarmTime  time.Time
}

func (a *falseAlarms) recordTimeout(link *Link) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.timeoutTimes == nil {
		a.timeoutTimes = map[uint64]time.Time{}
	}
	maps.DeleteFunc(a.timeoutTimes, func(_ uint64, timeoutTime time.Time) bool { return time.Since(timeoutTime) > falseAlarmDelay })
	a.timeoutTimes[link.remoteInstance] = time.Now()
}

func (a *falseAlarms) recordNewLink(link *Link) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if time.Since(a.timeoutTimes[link.remoteInstance]) <= falseAlarmDelay {
		a.sweepCount, a.alarmTime = min(a.countExtraSweepsLocked()+sweepsPerFalseAlarm, maxFalseAlarmSweeps), time.Now()
	}
	delete(a.timeoutTimes, link.remoteInstance)
}

func (a *falseAlarms) countExtraSweeps() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.countExtraSweepsLocked()
}

func (a *falseAlarms) countExtraSweepsLocked() int {
	return a.sweepCount >> min(time.Since(a.alarmTime)/falseAlarmHalfLife, 62)
}

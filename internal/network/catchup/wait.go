package catchup

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// OfflineDelay is how long a project that has its claims waits for a first neighbor.
	OfflineDelay = 2 * time.Second
	// neighborDelay is how long any project waits for dials to its further neighbors.
	neighborDelay = 1500 * time.Millisecond
	// gapDelay is how long missing claims are awaited after the first exchange with a ready subscriber.
	gapDelay = time.Minute
	// A wait is checked at a tenth of its age, within these bounds.
	minCheckInterval = 250 * time.Millisecond
	maxCheckInterval = 15 * time.Second
	// suspensionThreshold is the lateness of a check from which the process counts as having been suspended.
	suspensionThreshold = 500 * time.Millisecond
)

// Outcome is the result of a check of a Wait.
type Outcome uint8

const (
	// OutcomePending means that the project may not answer yet.
	OutcomePending Outcome = iota
	// OutcomeOffline means that it may answer from the claims that it had.
	OutcomeOffline
	// OutcomeReconciled means that it has caught up. Claims that are still missing are a gap.
	OutcomeReconciled
)

// Observation is the state of a waiting project and its links.
type Observation struct {
	IsCatchingUp, HasMissingClaims bool
	// IsCatalogReady is set if the list of subscribers can be relied on. IsCatalogPending is set if it
	// will be soon. CatalogSyncTime is when it last became so through a neighbor.
	IsCatalogReady, IsCatalogPending bool
	CatalogSyncTime                  time.Time
	// RemainingCount is the number of other subscribers without a clean exchange.
	RemainingCount int
	// MayHaveUnlistedSubscribers is set if the catalog answers although it may lack subscriptions.
	MayHaveUnlistedSubscribers bool
	// IsDialing is set while a neighbor without a clean exchange is being selected or dialed for the first time.
	IsDialing bool
	// IsExchanging is set while such a neighbor has an exchange open or due, and IsProgressing if that is not silent.
	IsExchanging, IsProgressing bool
}

// Wait decides when a project may answer after a start, a subscription or a loss of claims. It reads no
// clock, and is not safe for concurrent use.
//
// A project is reconciled after a clean exchange with every other subscriber. It also is after one with a
// ready subscriber, once it has had one with each neighbor in reach, and has its missing claims or has
// awaited them for gapDelay. A project that is not catching up answers as offline if it finds no neighbor.
type Wait struct {
	startTime time.Time
	// resumeTime is startTime, or the end of the last suspension. The dials and exchanges from before a
	// suspension have timed out without having had their time, so the short delays start again.
	resumeTime time.Time
	checkTime  time.Time
	// readyExchangeTime is zero until an exchange with a ready subscriber. A suspension moves it.
	readyExchangeTime time.Time
	reconciledDevices map[claim.DeviceID]bool
	// awaitedDevices is the last argument of UpdateAwaited.
	awaitedDevices []claim.DeviceID
}

// NewWait starts a wait at now.
func NewWait(now time.Time) *Wait {
	return &Wait{startTime: now, resumeTime: now, checkTime: now, reconciledDevices: map[claim.DeviceID]bool{}}
}

// RecordExchange counts a clean exchange with device that began during the wait and ended at now.
func (w *Wait) RecordExchange(device claim.DeviceID, wasRemoteReady bool, now time.Time) {
	w.skipSuspension(now)
	if w.reconciledDevices[device] = true; wasRemoteReady && w.readyExchangeTime.IsZero() {
		w.readyExchangeTime = now
	}
}

// UpdateAwaited takes the subscribers without an exchange, and reports whether one of the previous ones has left while
// none was ready. Its claims may have moved to the others, so the exchanges so far prove nothing.
func (w *Wait) UpdateAwaited(devices []claim.DeviceID) (isOutdated bool) {
	isAwaited := make(map[claim.DeviceID]bool, len(devices))
	for _, device := range devices {
		isAwaited[device] = true
	}
	hasLeft := slices.ContainsFunc(w.awaitedDevices, func(device claim.DeviceID) bool { return !isAwaited[device] && !w.HasExchanged(device) })
	w.awaitedDevices = slices.Clone(devices)
	return hasLeft && len(w.reconciledDevices) > 0 && !w.HasReadyExchange()
}

// HasExchanged reports whether an exchange with device has counted.
func (w *Wait) HasExchanged(device claim.DeviceID) bool { return w.reconciledDevices[device] }

// HasAnyExchange reports whether an exchange has counted.
func (w *Wait) HasAnyExchange() bool { return len(w.reconciledDevices) > 0 }

// HasReadyExchange reports whether an exchange with a ready subscriber has counted.
func (w *Wait) HasReadyExchange() bool { return !w.readyExchangeTime.IsZero() }

// StartTime returns when the wait began.
func (w *Wait) StartTime() time.Time { return w.startTime }

// CheckTime returns when Check is due again. A call much later than that means that the process was suspended.
func (w *Wait) CheckTime() time.Time { return w.checkTime }

func (w *Wait) skipSuspension(now time.Time) {
	if lateness := now.Sub(w.checkTime); lateness > suspensionThreshold {
		if w.resumeTime, w.checkTime = now, now; w.HasReadyExchange() {
			w.readyExchangeTime = w.readyExchangeTime.Add(lateness)
		}
	}
}

// Check returns the outcome at now, which the caller reads before it makes the observation.
func (w *Wait) Check(now time.Time, observed Observation) Outcome {
	w.skipSuspension(now)
	interval := min(max(now.Sub(w.resumeTime)/10, minCheckInterval), maxCheckInterval)
	if w.HasReadyExchange() {
		interval = minCheckInterval
	}
	w.checkTime = now.Add(interval)

	// A catalog that has just been reconciled may name new subscribers.
	sinceResume, sinceCatalog := now.Sub(w.resumeTime), now.Sub(observed.CatalogSyncTime)
	awaitsNeighbor := observed.IsProgressing || ((observed.IsDialing || observed.IsExchanging) && min(sinceResume, sinceCatalog) < neighborDelay)
	switch {
	case observed.IsCatalogReady && observed.RemainingCount == 0 && !observed.MayHaveUnlistedSubscribers:
		return OutcomeReconciled
	case awaitsNeighbor:
		return OutcomePending
	case observed.IsCatchingUp:
		isComplete := !observed.HasMissingClaims && !observed.IsExchanging
		if observed.IsCatalogReady && w.HasReadyExchange() && (isComplete || now.Sub(w.readyExchangeTime) >= gapDelay) {
			return OutcomeReconciled
		}
	case w.HasReadyExchange():
		return OutcomeReconciled
	case sinceResume >= OfflineDelay && sinceCatalog >= OfflineDelay/2 && !observed.IsCatalogPending:
		return OutcomeOffline
	}
	return OutcomePending
}

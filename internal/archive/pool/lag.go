package pool

import "time"

const (
	// A host is behind once a claim has waited maxIngestLag for its rows. That is checked every lagCheckInterval.
	maxIngestLag     = 20 * time.Second
	lagCheckInterval = time.Second
)

// lagMeter measures how long the ingester takes to reach the claims that were queued at startTime.
type lagMeter struct {
	isIngested           func() bool
	startTime, checkTime time.Time
	// isBehind stays set until the claims of a later start are ingested in time.
	isBehind bool
}

// update takes a function that returns the test for the claims that are queued now.
func (m *lagMeter) update(now time.Time, newIngestTest func() func() bool) {
	if now.Sub(m.checkTime) < lagCheckInterval {
		return
	}
	isLate := now.Sub(m.startTime) > maxIngestLag
	if m.checkTime = now; m.isIngested != nil && !m.isIngested() {
		m.isBehind = m.isBehind || isLate
		return
	}
	m.isBehind = m.isBehind && isLate
	m.isIngested, m.startTime = newIngestTest(), now
}

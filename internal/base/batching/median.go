package batching

import "time"

const (
	// medianStep is the factor by which one sample moves a Median.
	medianStep = 1.25
	// minMedian keeps a Median from zero, which no factor would raise.
	minMedian = time.Microsecond
)

// Median follows the median of recent durations. One outlier, such as a sample during which the process was suspended,
// moves it no further than any other sample. It is not safe for concurrent use.
type Median struct {
	value time.Duration
}

// NewMedian returns a median that starts at initial, so that a slow first sample is an outlier too.
func NewMedian(initial time.Duration) Median { return Median{value: initial} }

// Record adds a sample.
func (m *Median) Record(sample time.Duration) {
	current := float64(max(m.value, minMedian))
	m.value = min(max(sample, time.Duration(current/medianStep)), time.Duration(current*medianStep))
}

// Value returns the estimate.
func (m *Median) Value() time.Duration { return m.value }

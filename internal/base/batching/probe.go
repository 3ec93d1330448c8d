package batching

import (
	"sync"
	"time"
)

const (
	// probeInterval is both the delay of a probe's timer and the least time between two probes.
	probeInterval = 100 * time.Millisecond
	// timerResolution is how late a timer can be on an idle machine.
	timerResolution = 2 * time.Millisecond
)

// ProcessorProbe measures how long this process waits for a processor, by how late its timers run. Work that is short
// enough to finish in one time slice does not show that wait in its own duration. It is safe for concurrent use.
type ProcessorProbe struct {
	mutex     sync.Mutex
	isRunning bool
	lateness  Median
}

// NewProcessorProbe returns a probe that assumes an idle machine.
func NewProcessorProbe() *ProcessorProbe {
	return &ProcessorProbe{lateness: NewMedian(timerResolution)}
}

// GetWait returns the typical wait for a processor.
func (p *ProcessorProbe) GetWait() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lateness.Value() - timerResolution
}

// StartSample takes a sample in the background, unless one is being taken.
func (p *ProcessorProbe) StartSample() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRunning {
		return
	}
	p.isRunning = true
	dueTime := time.Now().Add(probeInterval)
	time.AfterFunc(probeInterval, func() { p.finishSample(time.Since(dueTime)) })
}

func (p *ProcessorProbe) finishSample(lateness time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRunning = false
	p.lateness.Record(max(lateness, timerResolution))
}

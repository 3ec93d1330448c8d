package transport

import (
	"encoding/binary"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
)

func (l *Link) getProbeTime() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.probeTime
}

// hasAnsweredPingAfter reports whether the remote process has answered a ping that was sent after start.
func (l *Link) hasAnsweredPingAfter(start time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.answeredPingTime.After(start)
}

// Ping probes the link, unless a ping is unanswered.
func (l *Link) Ping() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pingTime.IsZero() {
		l.pingTime = time.Now()
		l.sendProbe(framePing)
		l.transport.sweeper.requestSweep()
	}
}

// sendProbe sends the clock and the last round trip, so one ping and pong inform both sides.
func (l *Link) sendProbe(kind frameKind) {
	payload := appendClock(nil, l.transport.options.Now())
	l.sendFrame(kind, binary.AppendUvarint(payload, uint64(min(l.RoundTrip(), time.Hour).Microseconds())))
}

func (l *Link) handleProbe(probe frame) error {
	decoder := codec.NewDecoder(probe.payload)
	clock := readClock(decoder)
	roundTrip := time.Duration(decoder.ReadBounded(time.Hour.Microseconds())) * time.Microsecond
	if err := decoder.Finish(); err != nil {
		return err
	}
	l.mutex.Lock()
	l.probeTime = time.Now()
	if probe.kind == framePing {
		l.sendProbe(framePong)
	} else if !l.pingTime.IsZero() {
		roundTrip = l.probeTime.Sub(l.pingTime)
		l.answeredPingTime, l.pingTime = l.pingTime, time.Time{}
	}
	l.mutex.Unlock()
	l.transport.clones.checkLink(l)
	if roundTrip > wakeThreshold {
		return l.CheckControlBacklog() // One side was paused, so the sample says nothing about the path.
	}
	l.roundTrip.Store(int64(roundTrip))
	l.minRoundTrip.Store(min(l.minRoundTrip.Load(), int64(roundTrip)))
	l.clockOffset.Store(int64(l.transport.estimateClockOffset(clock, time.Duration(l.minRoundTrip.Load()))))
	return l.CheckControlBacklog()
}

func (t *Transport) estimateClockOffset(remoteClock time.Time, roundTrip time.Duration) time.Duration {
	return remoteClock.Add(roundTrip / 2).Sub(t.options.Now())
}

package transport

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/network/transport/uplink"
)

// On a slow link, an edit pauses the bulk data of its whole household, in the edit's direction. The queue delay alone
// would make bulk data yield too late for a short buffer, and only as far as TCP lets the edit push.

// pauseKind is the first byte of a framePause.
type pauseKind uint8

const (
	// The first two go to the devices on the LAN, which pause their uploads or have their sources pause.
	pauseUplink pauseKind = iota
	pauseDownlink
	// pauseLink asks a source to pause the bulk data of this link.
	pauseLink
)

const (
	// A block extends a pause by at most pauseGain times its own time on the link, so an edit that trickles pauses little.
	pauseGain = 6
	// A late edit shows that this was not enough. It pauses both directions, because its acknowledgments need the
	// uplink, with latePauseGain and for up to latePause, since more edits wait behind it.
	latePauseGain, latePause = 20, 120 * time.Millisecond
	// An extension is passed on once it reaches minPauseStep. That also ends its flood among the devices of a LAN.
	minPauseStep = 15 * time.Millisecond
	maxPause     = 250 * time.Millisecond
	// A link counts as a source for sourceLifetime after its last bulk block.
	sourceLifetime = 2 * time.Second
)

// pauseState is the pause of one direction. The zero value has ended.
type pauseState struct {
	mutex            sync.Mutex
	end, reportedEnd time.Time
}

// extend moves the end by up to step, to at most limit from now. It returns the pause from now if that is worth a report, or 0.
func (p *pauseState) extend(step, limit time.Duration, now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	remaining := max(p.end.Sub(now), 0)
	remaining = max(remaining, min(remaining+step, limit, maxPause))
	p.end = now.Add(remaining)
	if remaining-max(p.reportedEnd.Sub(now), 0) < minPauseStep {
		return 0
	}
	p.reportedEnd = p.end
	return remaining
}

// recordEditBlock takes a block of blockSize bytes that l has sent or received, after which its edit has remainingSize more.
func (l *Link) recordEditBlock(direction pauseKind, blockSize, remainingSize int, isLate bool) {
	t := l.transport
	if (remainingSize == 0 && !isLate) || !l.IsSlow() {
		return
	}
	profile := t.GetProfile(t.self)
	rate := profile.UploadRate
	if direction == pauseDownlink {
		rate = profile.DownloadRate
	}
	if rate == 0 || rate >= uplink.FastRate {
		return
	}
	getDuration := func(size int) time.Duration { return time.Duration(size) * time.Second / time.Duration(rate) }
	t.pauseBulk(direction, pauseGain*getDuration(blockSize), getDuration(remainingSize), nil)
	if isLate {
		t.pauseBulk(pauseDownlink, latePauseGain*getDuration(blockSize), latePause, nil)
		t.pauseBulk(pauseUplink, latePauseGain*getDuration(blockSize), latePause, nil)
	}
}

// pauseBulk extends the pause of direction, and tells the devices that it concerns, except origin.
func (t *Transport) pauseBulk(direction pauseKind, step, limit time.Duration, origin *Link) {
	duration := t.pauses[direction].extend(step, limit, time.Now())
	if duration == 0 {
		return
	}
	if direction == pauseUplink {
		t.scheduler.PauseBulk(duration)
	}
	for _, link := range t.ListLinks() {
		switch {
		case link == origin:
		case link.IsLAN():
			link.sendPause(direction, duration)
		case direction == pauseDownlink && link.IsSlow() && link.isBulkSource():
			// What the source sends after this pause arrives as the edit ends.
			link.sendPause(pauseLink, duration-link.MinRoundTrip())
		}
	}
}

func (l *Link) isBulkSource() bool {
	return l.lastReceived[ClassBulk].Load() > 0 && time.Since(l.LastReceived(ClassBulk)) < sourceLifetime
}

func (l *Link) sendPause(kind pauseKind, duration time.Duration) {
	if duration > 0 {
		l.sendFrame(framePause, binary.AppendUvarint([]byte{byte(kind)}, uint64(duration.Microseconds())))
	}
}

func (l *Link) handlePause(payload []byte) error {
	decoder := codec.NewDecoder(payload)
	kind := pauseKind(decoder.ReadBounded(int64(pauseLink)))
	duration := time.Duration(decoder.ReadBounded(maxPause.Microseconds())) * time.Microsecond
	if err := decoder.Finish(); err != nil {
		return err
	}
	if kind == pauseLink {
		l.contentSenders[ClassBulk].queue.Pause(duration)
	} else if l.IsLAN() {
		l.transport.pauseBulk(kind, duration, duration, l)
	}
	return nil
}

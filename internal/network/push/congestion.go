package push

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// A downlink that edits overload drops the packets of all senders, so each of them falls silent for seconds at a time.
// A new parent or a pull is then one more sender, and wastes what the last one had under way. That alone kept
// a downlink full after its overload had ended; see journal/push-tree.md.
const (
	// A downlink counts as the cause of late blocks for fullDownlinkMemory after it was full. Its losses and pauses leave it idle at times.
	fullDownlinkMemory = 5 * time.Second
	// It is congested once it has made two fast senders late within congestionMemory, and until none was for that long.
	congestionMemory = 10 * time.Second
	// Meanwhile a sender may be silent for congestedSilenceTimeout, and a push may pause for congestedBlockTimeout.
	congestedSilenceTimeout, congestedBlockTimeout = 8 * time.Second, time.Minute
)

// downlinkState is what the arriving blocks show about this household's downlink. Pusher.mutex guards it.
type downlinkState struct {
	// fullTime is when a block last arrived through a full downlink.
	fullTime time.Time
	// lateSender was late at lateTime. hasSeveralSenders is set if another one was before, without a gap of congestionMemory.
	lateSender        claim.DeviceID
	lateTime          time.Time
	hasSeveralSenders bool
}

func (d *downlinkState) recordLateSender(sender claim.DeviceID) {
	d.hasSeveralSenders = time.Since(d.lateTime) < congestionMemory && (d.hasSeveralSenders || sender != d.lateSender)
	d.lateSender, d.lateTime = sender, time.Now()
}

func (d *downlinkState) wasRecentlyFull() bool { return time.Since(d.fullTime) < fullDownlinkMemory }

func (d *downlinkState) isCongested() bool {
	return d.hasSeveralSenders && time.Since(d.lateTime) < congestionMemory
}

package fetch

import (
	"slices"
	"time"
)

const (
	// senderTimeout is how long the senders have for their links and offers.
	senderTimeout = time.Second
	// A holder exceeds its share while it is measured to deliver minOvertakeRatio times as fast as the sender.
	minOvertakeRatio = 2
)

// leavesToSender reports whether a part belongs to the share of another of Request.Senders, which is able to send it.
func (h *holder) leavesToSender(pending *unit) bool {
	d, remote := h.download, h.source.link.Remote()
	if len(d.senders) == 0 || pending.partIndex == noPart || !h.source.link.IsSlow() || d.getPriority() < priorityHostCopy {
		return false
	}
	sender := d.senders[pending.partIndex%len(d.senders)]
	if remote == sender || !slices.Contains(d.likelyHolders, remote) {
		return false
	}
	index := slices.IndexFunc(d.holders, func(other *holder) bool { return other.source.link.Remote() == sender && other.canSupply(pending) })
	if index < 0 {
		return time.Since(d.startTime) < senderTimeout
	}
	return d.holders[index].getTier(pending) != tierStalled && !h.source.overtakes(d.holders[index].source)
}

// overtakes reports whether s has a far faster uplink than other, or far less else to send.
func (s *source) overtakes(other *source) bool {
	if s.isMeasured() && other.isMeasured() {
		return s.getRate() >= minOvertakeRatio*other.getRate()
	}
	q := s.downloader
	return q.getUploadRate(s.link.Remote()) >= fasterRatio*q.getUploadRate(other.link.Remote())
}

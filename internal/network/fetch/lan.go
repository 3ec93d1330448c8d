package fetch

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// The devices of one LAN share an uplink, which each part should cross once.
//
// Inbound, a device reserves a part with its LAN neighbors before it requests the part from outside, and they
// fetch it from that device. Outbound, the devices tell each other and their outside watchers which parts are
// external, that is, were sent out of the LAN. A watcher then waits for its other neighbors to get those parts.
// Both waits have a timeout, so neither can prevent a download. journal/lan-rings.md has the alternatives.
const (
	// reservationDelay plus two LAN round trips is how long a device waits for a conflicting reservation.
	reservationDelay = 5 * time.Millisecond
	// reservationTimeout is how long a neighbor's reservation is honored.
	reservationTimeout = time.Minute
	// A transfer without progress waits for external parts to reach other neighbors for as long as its tree takes at
	// minSpreadRate bytes per second, within these bounds. That rate is one link's share of a busy home uplink.
	minSpreadRate                          = 128 << 10
	minExternalTimeout, maxExternalTimeout = 2 * time.Second, 45 * time.Second
	// A source that delivers fastUplinkRate bytes per second is also asked for external parts, because other
	// neighbors' home uplinks would be slower.
	fastUplinkRate = 5 << 20
	// exportForwardDelay is the age from which a part that was sent completely is assumed to have been passed on.
	exportForwardDelay = 10 * time.Second
)

// lanState is what a holder has said about its LAN's uplink.
type lanState struct {
	// reservationTimes holds when a LAN neighbor reserved each part that it is still fetching.
	reservationTimes map[int]time.Time
	// externalParts are those that an outside neighbor prefers not to send. externalTime is when the set last grew.
	externalParts partSet
	externalTime  time.Time
	// timedOutParts are the external parts for which the transfer no longer waits.
	timedOutParts partSet
}

// export is a part that was not external when recipient, which is outside the LAN, requested it.
type export struct {
	recipient     *Source
	requestID     uint64
	partIndex     int
	requestTime   time.Time
	isInSendQueue bool
}

func (h *holder) hasReserved(unit *unit) bool {
	reservationTime, isReserved := h.lan.reservationTimes[unit.partIndex]
	return isReserved && time.Since(reservationTime) < reservationTimeout
}

// recordLANOfferLocked applies an offer of any kind to h.lan.
func (h *holder) recordLANOfferLocked(received offer) {
	switch {
	case received.kind == offerExternal:
		h.lan.externalParts.addParts(received.partIndexes)
		h.lan.externalTime = time.Now()
	case received.kind == offerReserved && h.source.link.IsLAN():
		if h.lan.reservationTimes == nil {
			h.lan.reservationTimes = map[int]time.Time{}
		}
		for _, partIndex := range received.partIndexes {
			h.lan.reservationTimes[partIndex] = time.Now()
		}
	case received.kind == offerComplete:
		h.lan.reservationTimes = nil
	case received.kind == offerParts || received.kind == offerReleased:
		for _, partIndex := range received.partIndexes {
			if delete(h.lan.reservationTimes, partIndex); received.kind == offerReleased {
				h.lan.externalParts.removePart(partIndex)
			}
		}
	}
}

// avoidsUplinkLocked reports whether unit should not be requested from owner now, because it would cross an uplink twice.
func (t *transfer) avoidsUplinkLocked(owner *holder, unit *unit) bool {
	if unit.partIndex == noPart || !owner.source.link.IsSlow() {
		return false
	}
	return (owner.lan.externalParts.contains(unit.partIndex) && t.mayDeferLocked(owner, unit)) || t.avoidsRelayLocked(owner, unit) ||
		slices.ContainsFunc(t.lanHolders, func(neighbor *holder) bool { return neighbor.hasReserved(unit) || neighbor.canSupply(unit) })
}

// avoidsRelayLocked reports whether the link to owner is relayed, and a direct source that is not known to be slower has unit.
func (t *transfer) avoidsRelayLocked(owner *holder, unit *unit) bool {
	if owner.source.link.Relay() == (claim.DeviceID{}) || t.download.priority <= priorityReader {
		return false
	}
	return slices.ContainsFunc(t.download.holders, func(other *holder) bool {
		return other.source.link.Relay() == (claim.DeviceID{}) && other.canSupply(unit) && !other.lan.externalParts.contains(unit.partIndex) &&
			other.source.getRateLocked() >= owner.source.getRateLocked()
	})
}

// canSupply reports whether the holder has unit and has not been asked for it.
func (h *holder) canSupply(unit *unit) bool {
	return h.hasUnit(unit) && !slices.Contains(unit.refusingSources, h.source) &&
		!slices.ContainsFunc(unit.attempts, func(a *attempt) bool { return a.source == h.source })
}

// mayDeferLocked reports whether the transfer can wait until a neighbor outside the LAN of owner has unit. Only
// keepers do, because their rings connect all devices that fetch the tree.
func (t *transfer) mayDeferLocked(owner *holder, unit *unit) bool {
	if t.download.priority <= priorityReader || !t.fetcher.getProjectLocked(t.download.key.project).isKept || owner.lan.timedOutParts.contains(unit.partIndex) ||
		owner.source.deliveredBytes >= fastUplinkRate*owner.source.deliverySeconds {
		return false
	}
	return slices.ContainsFunc(t.download.holders, func(other *holder) bool {
		return other != owner && other.source.link.IsSlow() && !other.lan.externalParts.contains(unit.partIndex) &&
			!slices.Contains(unit.refusingSources, other.source) && (other.hasRoot || t.fetcher.isWatchedByLocked(t.download.key, other.source))
	})
}

// updateLANStateLocked lists the holders on this LAN, and ends the wait for external parts after its timeout.
func (t *transfer) updateLANStateLocked() {
	timeout := min(max(time.Duration(t.download.key.root.Size/minSpreadRate)*time.Second, minExternalTimeout), maxExternalTimeout)
	t.lanHolders = t.lanHolders[:0]
	for _, other := range t.download.holders {
		if other.source.link.IsLAN() {
			t.lanHolders = append(t.lanHolders, other)
		} else if state := &other.lan; state.externalParts != nil && min(time.Since(state.externalTime), time.Since(t.progressTime)) > timeout {
			state.timedOutParts = append(state.timedOutParts[:0], state.externalParts...)
		}
	}
}

// prepareUplinkRequestLocked reserves the part of a new attempt whose source is outside the LAN.
func (t *transfer) prepareUplinkRequestLocked(started *attempt) {
	unit, owner := started.unit, started.source.holders[started.watchID]
	if unit.partIndex == noPart || owner == nil || !started.source.link.IsSlow() {
		return
	}
	started.mayDefer = t.mayDeferLocked(owner, unit)
	if len(t.lanHolders) == 0 || slices.Contains(t.download.reservedParts, unit.partIndex) {
		return
	}
	for _, neighbor := range t.lanHolders {
		started.reservationDelay = max(started.reservationDelay, reservationDelay+2*neighbor.source.link.MinRoundTrip())
	}
	t.download.reservedParts = append(t.download.reservedParts, unit.partIndex)
	t.fetcher.sendPartOfferLocked(t.download.key, offerReserved, unit.partIndex, Link.IsLAN)
}

// releaseReservationLocked ends the reservation of a unit after its last attempt. The offer of a stored part implies that.
func (t *transfer) releaseReservationLocked(finished *attempt) {
	index := slices.Index(t.download.reservedParts, finished.unit.partIndex)
	if index < 0 || (finished.err != nil && len(finished.unit.attempts) > 0) {
		return
	}
	if t.download.reservedParts = slices.Delete(t.download.reservedParts, index, index+1); finished.err != nil {
		t.fetcher.sendPartOfferLocked(t.download.key, offerReleased, finished.unit.partIndex, Link.IsLAN)
	}
}

// confirmReservation reports whether the request may be sent. Of two simultaneous reservations, the lower device id wins.
func (a *attempt) confirmReservation(ctx context.Context) bool {
	if a.reservationDelay == 0 {
		return true
	}
	if timing.Sleep(ctx, a.reservationDelay) != nil {
		return false
	}
	f := a.fetcher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !slices.ContainsFunc(a.download.holders, func(other *holder) bool {
		link := other.source.link
		return link.IsLAN() && (other.canSupply(a.unit) || (other.hasReserved(a.unit) && link.Remote().Compare(f.options.Self) < 0))
	})
}

// wasDeferredLocked reports whether the source may have refused the request because its part is external.
func (a *attempt) wasDeferredLocked() bool {
	owner := a.source.holders[a.watchID]
	return a.mayDefer && owner != nil && owner.lan.externalParts.contains(a.unit.partIndex)
}

// admitUploadLocked reports whether a request for a part of a watched tree is served.
func (s *Source) admitUploadLocked(key treeKey, id uint64, request blobRequest) bool {
	f := s.fetcher
	if !s.link.IsSlow() {
		return true
	}
	if request.mayDefer && f.isUplinkFullLocked() && f.wasReceivedLocked(key) { // The tree's other holders can send the part.
		f.setExternalLocked(key, request.partIndex, true)
		return false
	}
	isSentOnce := f.updateOverloadLocked(key) || len(f.listLANSourcesLocked(key)) > 0
	if isSentOnce && f.externalParts[key].contains(request.partIndex) {
		return !request.mayDefer
	}
	if isSentOnce || len(f.exports[key]) < maxEarlyExportCount {
		f.exports[key] = append(f.exports[key], &export{recipient: s, requestID: id, partIndex: request.partIndex, requestTime: time.Now()})
	}
	if isSentOnce {
		f.announceExternalLocked(key, request.partIndex, true)
	}
	return true
}

func (f *Fetcher) listLANSourcesLocked(key treeKey) (sources []*Source) {
	if state := f.projects[key.project]; state != nil {
		for _, source := range state.sources {
			if source.link.IsLAN() {
				sources = append(sources, source)
			}
		}
	}
	return sources
}

// setExternalLocked records whether a part is external, and tells the outside watchers. The record lasts while the tree has watchers.
func (f *Fetcher) setExternalLocked(key treeKey, partIndex int, isExternal bool) {
	parts, kind := f.externalParts[key], offerExternal
	if parts.contains(partIndex) == isExternal || len(f.watchers[key]) == 0 {
		return
	}
	if parts.addParts([]int{partIndex}); !isExternal {
		parts.removePart(partIndex)
		kind = offerReleased
	}
	f.externalParts[key] = parts
	f.sendPartOfferLocked(key, kind, partIndex, Link.IsSlow)
}

// announceExternalLocked is setExternalLocked on this device and its LAN neighbors.
func (f *Fetcher) announceExternalLocked(key treeKey, partIndex int, isExternal bool) {
	for _, source := range f.listLANSourcesLocked(key) {
		message := appendTreeKey(startMessage(typeExternalPart, 0, maxTreeKeySize+binary.MaxVarintLen32+1), key)
		source.link.Send(transport.ClassControl, codec.AppendBool(binary.AppendUvarint(message, uint64(partIndex)), isExternal))
	}
	f.setExternalLocked(key, partIndex, isExternal)
}

// releaseExportsLocked follows the end of the link. The parts that first left the LAN through it may not have arrived,
// or may not have been passed on, unless the link was idle.
func (s *Source) releaseExportsLocked() {
	wasSending := len(s.remoteCalls) > 0 || s.link.QueuedBytes(transport.ClassBulk) > 0
	for key, exports := range s.fetcher.exports {
		s.fetcher.exports[key] = slices.DeleteFunc(exports, func(sent *export) bool {
			if sent.recipient == s && (wasSending || time.Since(sent.requestTime) < exportForwardDelay) {
				s.fetcher.announceExternalLocked(key, sent.partIndex, false)
			}
			return sent.recipient == s
		})
	}
}

func (s *Source) handleExternalPart(decoder *codec.Decoder) error {
	key, partIndex, isExternal := readTreeKey(decoder), int(decoder.ReadBounded(maxPartCount-1)), decoder.ReadBool()
	if err := decoder.Finish(); err != nil || !s.link.IsLAN() {
		return err
	}
	s.fetcher.mutex.Lock()
	defer s.fetcher.mutex.Unlock()
	s.fetcher.setExternalLocked(key, partIndex, isExternal)
	return nil
}

// sendLANStateLocked tells a new watcher about the reserved parts if it is on the LAN, and otherwise about the external ones.
func (s *Source) sendLANStateLocked(key treeKey, watchID uint64) {
	var state offer
	if download := s.fetcher.downloads[key]; download != nil && s.link.IsLAN() {
		state = offer{kind: offerReserved, partIndexes: download.reservedParts}
	} else if s.link.IsSlow() {
		state = offer{kind: offerExternal, partIndexes: s.fetcher.externalParts[key].listParts()}
	}
	if len(state.partIndexes) > 0 {
		s.link.Send(transport.ClassControl, state.encode(watchID))
	}
}

func (f *Fetcher) sendPartOfferLocked(key treeKey, kind offerKind, partIndex int, isRecipient func(Link) bool) {
	for _, watcher := range f.watchers[key] {
		if link := watcher.source.link; isRecipient(link) {
			link.Send(transport.ClassControl, offer{kind: kind, partIndexes: []int{partIndex}}.encode(watcher.watchID))
		}
	}
}

package fetch

import (
	"container/list"
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// maxWatchBurst is the number of background watches that a slow link sends in one round trip. Thousands at once
// would fill the uplink ahead of urgent messages.
const maxWatchBurst = 32

// holder is one of our watches, with what the source has offered.
type holder struct {
	download            *download
	source              *Source
	watchID             uint64
	hasRoot, isComplete bool
	isHinted            bool
	parts               partSet
	waiter              waiter
	// isQueued is set while the watch is in Source.unsentWatches. sendTime is zero until it was sent.
	isQueued bool
	sendTime time.Time
	// excessElement is set while the watch is in Source.excessWatches.
	excessElement *list.Element
	lan           lanState
}

// watcher is a watch of a remote peer.
type watcher struct {
	source  *Source
	watchID uint64
}

func (h *holder) hasUnit(unit *unit) bool {
	return h.isComplete || (h.hasRoot && unit.partIndex == noPart) || h.parts.contains(unit.partIndex)
}

// startWatchesLocked watches the tree of download on all present and future sources. A repeated call does nothing.
func (f *Fetcher) startWatchesLocked(download *download) {
	if download.isWatching {
		return
	}
	download.isWatching = true
	for _, source := range f.getProjectLocked(download.key.project).sources {
		source.startWatchLocked(download)
	}
}

func (s *Source) startWatchLocked(download *download) {
	s.lastID++
	watch := &holder{download: download, source: s, watchID: s.lastID}
	s.holders[watch.watchID], download.holders = watch, append(download.holders, watch)
	watch.sendWatchLocked()
}

// sendWatchLocked can be repeated, which makes the source read its store again.
func (h *holder) sendWatchLocked() {
	s := h.source
	if h.excessElement != nil {
		return
	} else if h.sendTime.IsZero() && s.sentWatchCount >= maxOwnCallCount {
		h.excessElement = s.excessWatches.PushBack(h)
		return
	}
	if s.link.IsSlow() && h.download.priority > priorityReader {
		if s.recentWatchCount == maxWatchBurst {
			if !h.isQueued {
				h.isQueued, s.unsentWatches = true, append(s.unsentWatches, h)
			}
			return
		}
		if s.recentWatchCount++; s.recentWatchCount == 1 {
			s.fetcher.runLockedAfter(min(s.link.MinRoundTrip(), liveHedgeDelay), s.sendQueuedWatchesLocked)
		}
	}
	if h.sendTime.IsZero() {
		s.sentWatchCount++
	}
	h.sendTime = time.Now()
	s.link.Send(transport.ClassControl, appendTreeKey(startMessage(typeWatch, h.watchID, maxTreeKeySize), h.download.key))
}

func (s *Source) sendQueuedWatchesLocked() {
	for s.recentWatchCount = 0; len(s.unsentWatches) > 0 && s.recentWatchCount < maxWatchBurst; {
		next := s.unsentWatches[0]
		next.isQueued, s.unsentWatches[0], s.unsentWatches = false, nil, s.unsentWatches[1:]
		if s.holders[next.watchID] == next {
			next.sendWatchLocked()
		}
	}
}

// hasUnsentWatch reports whether the first watch for a source is about to be sent.
func (d *download) hasUnsentWatch() bool {
	return slices.ContainsFunc(d.holders, func(watch *holder) bool { return watch.isQueued && watch.sendTime.IsZero() })
}

// repeatWatchesLocked finds a tree that a source has stored without a claim or a download, and so without an offer,
// or has lost since its offer. A watch without an offer yields to those that exceed the limit of its link.
func (d *download) repeatWatchesLocked() {
	for _, watch := range slices.Clone(d.holders) {
		if watch.source.excessWatches.Len() > 0 && !watch.sendTime.IsZero() && !watch.hasRoot {
			watch.removeLocked()
			watch.source.startWatchLocked(d)
		} else {
			watch.sendWatchLocked()
		}
	}
}

func (h *holder) removeLocked() {
	s := h.source
	delete(s.holders, h.watchID)
	h.stopWaitingLocked()
	h.download.holders = slices.DeleteFunc(h.download.holders, func(other *holder) bool { return other == h })
	if h.excessElement != nil {
		s.excessWatches.Remove(h.excessElement)
	} else if !h.sendTime.IsZero() {
		s.sentWatchCount--
		s.link.Send(transport.ClassControl, startMessage(typeUnwatch, h.watchID, 0))
	}
	for s.excessWatches.Len() > 0 && s.sentWatchCount < maxOwnCallCount && !s.isClosed {
		next := s.excessWatches.Remove(s.excessWatches.Front()).(*holder)
		next.excessElement = nil
		next.sendWatchLocked()
	}
}

func (s *Source) handleOffer(watchID uint64, decoder *codec.Decoder) error {
	received := readOffer(decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.fetcher.mutex.Lock()
	defer s.fetcher.mutex.Unlock()
	watch := s.holders[watchID]
	if watch == nil {
		return nil // The offer crossed our unwatch message.
	}
	watch.recordLANOfferLocked(received)
	switch received.kind {
	case offerReserved:
	case offerIncomplete:
		watch.isComplete = false
	case offerReleased:
		s.fetcher.wakeDownloadLocked(watch.download)
	case offerUploaded, offerExternal:
		watch.download.uploadedParts.addParts(received.partIndexes)
	default:
		watch.hasRoot, watch.isComplete = true, watch.isComplete || received.kind == offerComplete
		watch.parts.addParts(received.partIndexes)
		if watch.isNewCopy() {
			s.fetcher.promoteDownloadLocked(watch.download)
		}
		s.fetcher.wakeDownloadLocked(watch.download)
	}
	return nil
}

// handleWatch registers the watch before it reads the store, so no progress goes unreported.
func (s *Source) handleWatch(watchID uint64, decoder *codec.Decoder) error {
	key := readTreeKey(decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	f := s.fetcher
	f.mutex.Lock()
	_, isRepeated := s.remoteWatches[watchID]
	s.removeRemoteWatchLocked(watchID)
	// One watch of a tree for each source keeps the lists of watchers short.
	if index := slices.IndexFunc(f.watchers[key], func(other watcher) bool { return other.source == s }); index >= 0 {
		s.removeRemoteWatchLocked(f.watchers[key][index].watchID)
	}
	s.remoteWatches[watchID], f.watchers[key] = key, append(f.watchers[key], watcher{s, watchID})
	if partIndexes := f.uploadedParts[key]; len(partIndexes) > 0 {
		s.link.Send(transport.ClassControl, offer{kind: offerUploaded, partIndexes: partIndexes}.encode(watchID))
	}
	s.sendLANStateLocked(key, watchID)
	watchCount, isKnownProject := len(s.remoteWatches), f.projects[key.project] != nil
	f.mutex.Unlock()
	queuedCount := s.watchQueue.Submit(0, func() {
		if !isKnownProject {
			return // An offer would create state for the project.
		}
		current, isHeld := f.computeOffer(key)
		if isRepeated && current.kind != offerComplete {
			s.link.Send(transport.ClassControl, offer{kind: offerIncomplete}.encode(watchID))
		}
		if isHeld {
			s.link.Send(transport.ClassControl, current.encode(watchID))
		}
	})
	if max(watchCount, queuedCount) > maxOpenCallCount {
		return fmt.Errorf("the remote exceeded the limit of %d watches", maxOpenCallCount)
	}
	return nil
}

func (f *Fetcher) isWatchedByLocked(key treeKey, source *Source) bool {
	return slices.ContainsFunc(f.watchers[key], func(other watcher) bool { return other.source == source })
}

func (s *Source) removeRemoteWatchLocked(watchID uint64) {
	key, ok := s.remoteWatches[watchID]
	if !ok {
		return
	}
	delete(s.remoteWatches, watchID)
	watchers := s.fetcher.watchers
	if watchers[key] = slices.DeleteFunc(watchers[key], func(other watcher) bool { return other == watcher{s, watchID} }); len(watchers[key]) == 0 {
		delete(watchers, key)
		delete(s.fetcher.uploadedParts, key)
		delete(s.fetcher.externalParts, key)
		delete(s.fetcher.exports, key)
		delete(s.fetcher.overloadTimes, key)
	}
}

// announceUploadLocked tells the other watchers of a tree, and later ones, that requester is getting a part of it.
func (f *Fetcher) announceUploadLocked(key treeKey, partIndex int, requester *Source) {
	const maxRememberedCount = 64
	if uploaded := f.uploadedParts[key]; !slices.Contains(uploaded, partIndex) {
		f.uploadedParts[key] = append(uploaded[max(0, len(uploaded)+1-maxRememberedCount):], partIndex)
		f.notifyWatchersLocked(key, offer{kind: offerUploaded, partIndexes: []int{partIndex}}, requester)
	}
}

func (f *Fetcher) notifyWatchersLocked(key treeKey, update offer, excluded *Source) {
	for _, watcher := range f.watchers[key] {
		if watcher.source != excluded {
			watcher.source.link.Send(transport.ClassControl, update.encode(watcher.watchID))
		}
	}
}

// OfferTree is OfferStoredTrees for a tree that was stored without a new claim.
func (f *Fetcher) OfferTree(project claim.ProjectID, root tree.Root) {
	key := treeKey{project, root}
	f.mutex.Lock()
	if download := f.downloads[key]; download != nil {
		f.wakeDownloadLocked(download)
	}
	f.mutex.Unlock()
	f.offerUntrackedTree(key)
}

// offerUntrackedTree tells the watchers of a tree that became complete without a download.
func (f *Fetcher) offerUntrackedTree(key treeKey) {
	f.mutex.Lock()
	isUntracked := f.downloads[key] == nil && len(f.watchers[key]) > 0
	f.mutex.Unlock()
	if isUntracked && f.isComplete(key) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.notifyWatchersLocked(key, offer{kind: offerComplete}, nil)
	}
}

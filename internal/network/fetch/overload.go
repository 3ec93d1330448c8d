package fetch

import (
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// All stalled keepers link to the author of a file. They then share its uplink, so one part can take longer than they
// wait for an external part, and their requests for duplicates would slow the first copies further.
const (
	// A complete tree with more watchers than maxServedWatcherCount is overloaded until it has none. Each of its parts
	// is sent once even without LAN neighbors.
	maxServedWatcherCount = 16
	// maxEarlyExportCount bounds the exports that are recorded in case their tree becomes overloaded.
	maxEarlyExportCount = 64
	// overloadCheckInterval is less than minExternalTimeout.
	overloadCheckInterval = 1500 * time.Millisecond
	// maxReceivedTreeCount bounds Fetcher.receivedTrees.
	maxReceivedTreeCount = 1024
)

// updateOverloadLocked reports whether a tree is overloaded. If it has just become so, the parts sent so far become external.
func (f *Fetcher) updateOverloadLocked(key treeKey) bool {
	if _, isOverloaded := f.overloadTimes[key]; isOverloaded || len(f.watchers[key]) <= maxServedWatcherCount || f.downloads[key] != nil {
		return isOverloaded
	}
	f.overloadTimes[key] = time.Now()
	for _, sent := range f.exports[key] {
		f.setExternalLocked(key, sent.partIndex, true)
	}
	if !f.wasReceivedLocked(key) {
		f.scheduleOverloadCheck(key, f.overloadTimes[key])
	}
	return true
}

// scheduleOverloadCheck repeats the announcement of an external part while the tree fills the uplink. That restarts
// the watchers' timeout for all its external parts. Relayed traffic, which has other paths, yields until the last first copy has left.
func (f *Fetcher) scheduleOverloadCheck(key treeKey, overloadTime time.Time) {
	f.runLockedAfter(overloadCheckInterval, func() {
		if !f.overloadTimes[key].Equal(overloadTime) {
			return
		}
		waitingCount, recipientCount := f.countWaitingRecipientsLocked(key)
		if waitingCount > 0 {
			f.exports[key][0].recipient.link.LimitRelaying(2 * overloadCheckInterval)
		}
		if waitingCount > recipientCount/2 { // If only a few wait, a second copy may arrive sooner.
			f.uplinkFullTime = time.Now()
			f.sendPartOfferLocked(key, offerExternal, f.exports[key][0].partIndex, Link.IsSlow)
		}
		f.scheduleOverloadCheck(key, overloadTime)
	})
}

// countWaitingRecipientsLocked counts the recipients of a tree's exports, and those that wait for one. waitingCount is 0
// if they have waited for longer than their number explains, because their own links are then slow.
func (f *Fetcher) countWaitingRecipientsLocked(key treeKey) (waitingCount, recipientCount int) {
	recipients, waiting := map[*Source]bool{}, map[*Source]bool{}
	var maxAge time.Duration
	for _, sent := range f.exports[key] {
		recipients[sent.recipient] = true
		if age := time.Since(sent.requestTime); sent.isPendingLocked() && age >= overloadCheckInterval {
			waiting[sent.recipient], maxAge = true, max(maxAge, age)
		}
	}
	if maxAge >= time.Duration(len(waiting))*maxExternalTimeout {
		return 0, len(recipients)
	}
	return len(waiting), len(recipients)
}

// isUplinkFullLocked reports whether the only copy of an overloaded tree is filling the uplink.
func (f *Fetcher) isUplinkFullLocked() bool {
	return time.Since(f.uplinkFullTime) < 2*overloadCheckInterval
}

func (f *Fetcher) wasReceivedLocked(key treeKey) bool {
	_, wasReceived := f.receivedTrees.Get(key)
	return wasReceived
}

func (e *export) isPendingLocked() bool {
	_, isOpen := e.recipient.remoteCalls[e.requestID]
	return isOpen || e.isInSendQueue
}

// trackExportLocked follows the reply to a request. If that is an export, it stays pending until the link has sent it.
func (s *Source) trackExportLocked(requestID, watchID uint64) {
	f := s.fetcher
	exports := f.exports[s.remoteWatches[watchID]]
	index := slices.IndexFunc(exports, func(sent *export) bool { return sent.recipient == s && sent.requestID == requestID })
	if index < 0 {
		return
	}
	sent := exports[index]
	sent.isInSendQueue = true
	f.group.Go(func() {
		_ = s.link.WaitForCapacity(f.group.Context(), transport.ClassBulk) // A closed link has dropped the reply.
		f.mutex.Lock()
		defer f.mutex.Unlock()
		sent.isInSendQueue = false
	})
}

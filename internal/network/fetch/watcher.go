package fetch

import (
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// watchedTree is the server's state of a tree while it has watchers.
type watchedTree struct {
	key       treeKey
	startTime time.Time
	watchers  []*watcher
	// exports holds the parts that this device has seeded, by index. exportedBytes is their size.
	exports       map[int]*export
	exportedBytes int64
}

// watcher is a watch of a remote peer.
type watcher struct {
	watch
	client *client
	id     uint64
	tree   *watchedTree
}

// handleWatch registers the watch before it reads the store, so no progress goes unreported.
func (c *client) handleWatch(id uint64, received watch) error {
	s := c.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := c.watchers[id]
	isRepeated := current != nil && current.key == received.key
	if !isRepeated {
		if current != nil {
			current.removeLocked()
		}
		current = c.addWatcherLocked(id, received.key)
	}
	current.watch = received
	current.sendExportsLocked()
	if queuedCount := current.queueOfferLocked(isRepeated); max(len(c.watchers), queuedCount) > maxOpenCallCount {
		return fmt.Errorf("the remote exceeded the limit of %d watches", maxOpenCallCount)
	}
	return nil
}

// addWatcherLocked replaces any other watch of the client for the tree, which keeps the lists of watchers short.
func (c *client) addWatcherLocked(id uint64, key treeKey) *watcher {
	s := c.server
	if watched := s.trees[key]; watched != nil {
		if index := slices.IndexFunc(watched.watchers, func(other *watcher) bool { return other.client == c }); index >= 0 {
			watched.watchers[index].removeLocked()
		}
	}
	if s.trees[key] == nil {
		s.trees[key] = &watchedTree{key: key, startTime: time.Now()}
	}
	added := &watcher{client: c, id: id, tree: s.trees[key]}
	c.watchers[id], added.tree.watchers = added, append(added.tree.watchers, added)
	return added
}

// handleUnwatch returns the tree that was watched, if any.
func (c *client) handleUnwatch(id uint64) []treeKey {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	removed := c.watchers[id]
	if removed == nil {
		return nil
	}
	removed.removeLocked()
	return []treeKey{removed.key}
}

func (w *watcher) removeLocked() {
	delete(w.client.watchers, w.id)
	if w.tree.watchers = slices.DeleteFunc(w.tree.watchers, func(other *watcher) bool { return other == w }); len(w.tree.watchers) == 0 {
		delete(w.client.server.trees, w.tree.key)
	}
}

// queueOfferLocked reads the store and tells the watcher what it holds. It returns the length of the client's queue.
func (w *watcher) queueOfferLocked(isRepeated bool) (queuedCount int) {
	s, key := w.client.server, w.key
	if !w.mayReceiveOffersLocked() {
		return 0
	}
	queuePriority := 1
	if w.priority.isUrgent() {
		queuePriority = 0
	}
	return w.client.offerQueue.Submit(queuePriority, func() {
		current, isHeld := s.blobs.computeOffer(key)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if isRepeated && current.kind != offerComplete {
			w.sendOfferLocked(offer{kind: offerIncomplete})
		}
		if delay := time.Until(s.pushEndTimes[key]); delay > 0 && w.client.link.IsSlow() {
			w.sendOfferLocked(offer{kind: offerDelayed, delay: delay})
		}
		if isHeld {
			w.sendOfferLocked(current)
		}
	})
}

func (w *watcher) mayReceiveOffersLocked() bool {
	return w.client.watchers[w.id] == w && w.client.mayAccessLocked(w.key.project) && !w.isLeftToAuthorLocked()
}

func (w *watcher) sendOfferLocked(sent offer) {
	if w.mayReceiveOffersLocked() {
		w.client.link.Send(transport.ClassControl, sent.encode(w.id))
	}
}

// announce sends an offer to all watchers of a tree. isFromLAN is set for a part that came over the LAN.
func (s *server) announce(key treeKey, sent offer, isFromLAN bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if watched := s.trees[key]; watched != nil {
		for _, other := range watched.watchers {
			if !isFromLAN || !other.isLeftToLANFetcherLocked() {
				other.sendOfferLocked(sent)
			}
		}
	}
}

// isLeftToLANFetcherLocked reports whether only the device that brought a part into the household offers it to the watcher.
// Among equal links, each further one would attract as many requests as a whole household.
func (w *watcher) isLeftToLANFetcherLocked() bool {
	s := w.client.server
	if w.author == (claim.DeviceID{}) || w.priority.isUrgent() {
		return false
	}
	ownRate := s.getUploadRate(s.Self)
	return ownRate < fasterRatio*s.getUploadRate(w.author) && s.getUploadRate(w.client.link.Remote()) < fasterRatio*ownRate
}

func (s *server) isWatched(key treeKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.trees[key] != nil
}

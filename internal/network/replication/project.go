package replication

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/batching"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// project is the replication state of one subscription.
type project struct {
	id claim.ProjectID
	// mode is catalog.ModeNone once the subscription has ended.
	mode     catalog.Mode
	channels []*channel
	// contentSessions are the neighbors of the fetcher: those with a channel, and those that only content needs.
	contentSessions []*session
	readiness
	// isSuspended is set while the project needs a feature that this device lacks. It is guarded like readiness.
	isSuspended bool
	// isHostOnly says which subscribers, this device included, follow the project only as its hosts, and isKeeper
	// which keep it. Both are immutable, and empty for a project without hosts.
	isHostOnly, isKeeper map[claim.DeviceID]bool
	hostBatch            hostBatch
	// withholdingTimes holds when each neighbor last asked for a claim that this device may not pass on.
	withholdingTimes map[claim.DeviceID]time.Time
	// storeFailure is nil unless received claims wait to be stored again.
	storeFailure *storeFailure
	// keeperLinkExpiry is until when a follower also links to keepers. It is zero once that has ended.
	keeperLinkExpiry time.Time
	// expediteTime is when local activity last expedited the dials of the project.
	expediteTime time.Time

	// inbound holds the claims that neighbors have announced or sent and that are not yet durable.
	inbound          map[blob.Ref]*inboundClaim
	requests         []*claimRequest
	isSweepScheduled bool
	// inboundBytes is the project's part of Engine.inboundBytes.
	inboundBytes int
	// throttledSessions are owed credit for requested claims, which they get once the project has room.
	throttledSessions map[*session]bool
	// pushedQueues and requestedQueue hold the received claims that wait for verification. They are immutable.
	pushedQueues   pushQueues[*inboundClaim]
	requestedQueue *batching.Queue[*inboundClaim]
	// deferred holds the received claims whose author the catalog does not list yet.
	deferred      []*inboundClaim
	deferredBytes int
}

// getProject returns a subscribed project, also if the subscription is only just in the catalog.
func (e *Engine) getProject(id claim.ProjectID) (*project, error) {
	mode := e.options.Catalog.GetMode(e.options.Self, id)
	e.mutex.Lock()
	subscribed := e.projects[id]
	isCurrent := subscribed != nil && subscribed.mode == mode
	e.mutex.Unlock()
	if isCurrent {
		return subscribed, nil
	}
	if err := e.applySubscriptions(); err != nil {
		e.options.Logger.Warn("recording the subscriptions failed", "error", err)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if subscribed = e.projects[id]; subscribed == nil {
		known, _ := e.options.Catalog.GetProject(id)
		return nil, errcode.NotSubscribed.Errorf("this device neither keeps nor follows project %q", known.Name)
	}
	return subscribed, nil
}

// applySubscriptions makes the set of projects equal to this device's subscriptions in the catalog.
func (e *Engine) applySubscriptions() error {
	e.subscriptionMutex.Lock()
	defer e.subscriptionMutex.Unlock()
	modes := e.options.Catalog.ListSubscriptions()
	modes[e.options.Catalog.ProjectID()] = catalog.ModeKeep
	var changed []claim.ProjectID
	e.mutex.Lock()
	for id, subscribed := range e.projects {
		if subscribed.mode != modes[id] {
			subscribed.mode, changed = modes[id], append(changed, id)
			e.topology.invalidateProject(id)
		}
		if subscribed.mode == catalog.ModeNone {
			delete(e.projects, id)
			for session := range e.iterateSessionsLocked {
				session.updateChannelLocked(id, true)
			}
		} else {
			e.updateSuspensionLocked(subscribed)
		}
	}
	for id, mode := range modes {
		if e.projects[id] == nil && mode != catalog.ModeNone {
			e.addProjectLocked(id, mode)
			changed = append(changed, id)
		}
	}
	e.publishReadinessLocked()
	e.mutex.Unlock()
	if len(changed) == 0 {
		return nil
	}
	for _, id := range changed {
		e.fetcher.SetKept(id, e.options.Retention.FetchesAll(id, modes[id]))
		if modes[id] == catalog.ModeNone {
			e.fetcher.AbortProject(id)
		}
	}
	e.readinessChanged.Notify()
	return e.forgetUnsubscribed()
}

func (e *Engine) addProjectLocked(id claim.ProjectID, mode catalog.Mode) {
	added := &project{
		id: id, mode: mode, keeperLinkExpiry: time.Now().Add(keeperLinkDuration),
		inbound: map[blob.Ref]*inboundClaim{}, throttledSessions: map[*session]bool{},
	}
	processBatch := func(batch []*inboundClaim) { e.processBatch(added, batch) }
	added.pushedQueues, added.requestedQueue = newPushQueues(e, forwardPolicy, processBatch), newClaimQueue(e, forwardPolicy, processBatch)
	if e.catalog != nil { // Otherwise the engine is starting.
		e.options.CatchUp.MarkSubscribed(id)
	}
	e.resetReadinessLocked(added)
	e.updateSuspensionLocked(added)
	e.projects[id] = added
	e.topology.invalidateProject(id)
	e.recent = recentClaims{} // A drop may have removed some of them.
	for session := range e.iterateSessionsLocked {
		session.updateChannelLocked(id, true)
	}
}

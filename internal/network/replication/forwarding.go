package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// AddSupport records the claims that a forwarded answer rests on, so that the project does not become ready without them.
// It fails if the project has become ready meanwhile, and the answer must then be discarded.
func (e *Engine) AddSupport(id claim.ProjectID, refs []blob.Ref) error {
	e.subscriptionMutex.Lock()
	defer e.subscriptionMutex.Unlock()
	subscribed := e.projects[id]
	if subscribed == nil || !e.options.CatchUp.IsNewSubscription(id) {
		return errors.New("the subscription is no longer new")
	}
	added, err := e.options.CatchUp.AddSupport(id, refs)
	subscribed.awaitedSupport = append(subscribed.awaitedSupport, added...)
	return err
}

// updateAwaitedSupport needs subscriptionMutex. It stops at the first claim that is absent.
func (e *Engine) updateAwaitedSupport(subscribed *project) error {
	for len(subscribed.awaitedSupport) > 0 {
		if isStored, err := e.options.Replica.HasClaimWithRef(subscribed.id, subscribed.awaitedSupport[0]); !isStored || err != nil {
			return err
		}
		subscribed.awaitedSupport = subscribed.awaitedSupport[1:]
	}
	return nil
}

// ListNeighbors returns the devices that have a channel of a project, and so get its local claims at once.
func (e *Engine) ListNeighbors(id claim.ProjectID) (devices []claim.DeviceID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if subscribed := e.projects[id]; subscribed != nil {
		for _, c := range subscribed.channels {
			devices = append(devices, c.session.link.Remote())
		}
	}
	return devices
}

// ReceiveClaims treats encoded claims as if device had pushed them, so they overtake the requested ones of a catch-up.
func (e *Engine) ReceiveClaims(id claim.ProjectID, device claim.DeviceID, encoded [][]byte) error {
	announced := make([]announcedClaim, len(encoded))
	for index, data := range encoded {
		project, rank, err := claim.PeekRank(data)
		if err != nil || project != id {
			return fmt.Errorf("item %d is not a claim of project %s", index, id)
		}
		announced[index] = announcedClaim{rank: rank, data: data}
	}
	e.mutex.Lock()
	sessions := slices.Clone(e.sessions[device])
	e.mutex.Unlock()
	if len(sessions) == 0 {
		return errSessionClosed
	}
	return sessions[len(sessions)-1].receiveClaims(id, announced, true)
}

package replication

import (
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/batching"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Each flow of claims may take 1.2% of a processor unbatched. That is little, because every device of the project
// pays as much. An author's pause may be longer than a forwarder's: it is paid once, and spares all the others theirs.
var (
	forwardPolicy = batching.Policy{FreeLoad: 0.012, CostFactor: 150, MaxInterval: 250 * time.Millisecond}
	authorPolicy  = batching.Policy{FreeLoad: 0.012, CostFactor: 600, MaxInterval: 250 * time.Millisecond}
)

const (
	// messagesCost is the processor time of one message to each of six neighbors, and of receiving as many.
	messagesCost = 250 * time.Microsecond
	// fullBatchBytes is the memory of the claims that are worth processing without a pause.
	fullBatchBytes = 1 << 20
)

// pushQueues holds the pushed claims of one project. Updates, which create no permanode, are a flow of their own,
// so an import does not delay them: a device that lacks an update can write a conflicting version.
type pushQueues[T any] struct {
	updates, creations *batching.Queue[T]
}

func newClaimQueue[T any](e *Engine, policy batching.Policy, process func([]T)) *batching.Queue[T] {
	return batching.NewQueue(batching.QueueOptions{
		Policy: policy, HiddenCost: messagesCost, FullSize: fullBatchBytes, Group: e.group, Probe: e.processorProbe,
	}, process)
}

func newPushQueues[T any](e *Engine, policy batching.Policy, process func([]T)) pushQueues[T] {
	return pushQueues[T]{updates: newClaimQueue(e, policy, process), creations: newClaimQueue(e, policy, process)}
}

// selectFlows returns the queues for the claims of one arrival. While updates are paced too, a second flow would only
// double the batches.
func (q pushQueues[T]) selectFlows() pushQueues[T] {
	if q.updates.IsPausing() {
		q.creations = q.updates
	}
	return q
}

func (q pushQueues[T]) selectQueue(pushed *claim.Claim) *batching.Queue[T] {
	if len(pushed.Permanodes) == 0 {
		return q.updates
	}
	return q.creations
}

// estimateMemory returns the size of a decoded claim whose encoding and inline content have the given sizes.
func estimateMemory(claimSize, contentSize int) int {
	return claimSize + contentSize + claimOverheadBytes
}

// outbox holds the local claims that wait to be pushed. It has its own lock, because a save must not wait for the
// engine's or the fetcher's.
type outbox struct {
	mutex  sync.Mutex
	queues map[claim.ProjectID]pushQueues[*claim.Claim]
}

// queueLocalClaims runs on the goroutine of a save, once its claims are durable.
func (e *Engine) queueLocalClaims(claims []*claim.Claim) {
	e.recordStoredClaims(claims, true)
	if claims[0].Project == e.options.Catalog.ProjectID() {
		e.pushLocalClaims(claims) // A revocation must be on its way before the command closes links.
		return
	}
	e.outbox.mutex.Lock()
	defer e.outbox.mutex.Unlock()
	dueQueues := map[*batching.Queue[*claim.Claim]]bool{}
	for index, local := range claims {
		queues, isPresent := e.outbox.queues[local.Project]
		if !isPresent {
			queues = newPushQueues(e, authorPolicy, e.pushLocalClaims)
			e.outbox.queues[local.Project] = queues
		}
		queue := queues.selectQueue(local)
		if queue.Add(claims[index:index+1], batching.Arrival{Size: estimateMemory(len(local.Data), 0)}) {
			dueQueues[queue] = true
		}
	}
	for queue := range dueQueues {
		e.group.Go(queue.Run)
	}
}

// queueReceivedLocked adds the new claims of one message to the queues of their project. It returns the queues of
// pushed claims that the caller has to run, which saves a goroutine switch on the path of a live edit.
func (e *Engine) queueReceivedLocked(subscribed *project, entries []*inboundClaim) (dueQueues []*batching.Queue[*inboundClaim]) {
	type arrival struct {
		batching.Arrival
		entries []*inboundClaim
	}
	arrivals, flows := map[*batching.Queue[*inboundClaim]]arrival{}, subscribed.pushedQueues.selectFlows()
	for _, entry := range entries {
		queue := subscribed.requestedQueue
		if entry.isLive {
			queue = flows.selectQueue(entry.claim)
		}
		next := arrivals[queue]
		next.entries, next.Size, next.IsLast = append(next.entries, entry), next.Size+entry.memorySize, entry.endsCatchUp()
		arrivals[queue] = next
	}
	for queue, next := range arrivals {
		if subscribed.isHostOnly[e.options.Self] {
			next.MinDelay = minHostPause
		}
		switch {
		case !queue.Add(next.entries, next.Arrival):
		case queue == subscribed.requestedQueue:
			e.group.Go(queue.Run)
		default:
			dueQueues = append(dueQueues, queue)
		}
	}
	return dueQueues
}

// endsCatchUp reports whether the claim is in the last reply that an exchange awaits. A pause would add nothing to its batch.
func (i *inboundClaim) endsCatchUp() bool {
	return !i.isLive && len(i.exchanges) > 0 && i.sender.session.requestedCount == 0
}

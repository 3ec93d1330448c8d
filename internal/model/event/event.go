// Package event delivers notifications of local state changes to the subscribers in one process.
package event

import (
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Type is the kind of an event, and its name in the HTTP event stream.
type Type string

const (
	// Applied means that Claim is durable and visible. It sets Author, IsLocal and Permanodes,
	// which are those of its operations and the cycle cycle roots that it moves.
	Applied Type = "applied"
	// Readable means that every tree that Claim references is complete. It follows Applied.
	Readable Type = "readable"
	// TreeComplete means that Root, which was missing, is complete. Permanodes are those it is assigned to.
	TreeComplete Type = "tree_complete"
	// MergeEnded means that a merge of Permanodes may have ceased to be pending. The HTTP event stream omits it.
	MergeEnded Type = "merge_ended"
	// RetentionChanged means that a wait for the content of Permanodes, or without them of any file, may get no
	// TreeComplete, because of an eviction or a canceled purge. The HTTP event stream omits it.
	RetentionChanged Type = "retention_changed"
)

// Event is one state change of Project.
type Event struct {
	Type       Type
	Project    claim.ProjectID
	Claim      blob.Ref
	Author     claim.DeviceID
	IsLocal    bool
	Permanodes []blob.Ref
	Root       tree.Root
	// Time is set by Publish, from the operating system's clock.
	Time time.Time
}

// Bus fans events out to subscriptions. The zero value is ready to use.
type Bus struct {
	mutex         sync.RWMutex
	subscriptions map[*Subscription]struct{}
}

// Publish queues events on every subscription. It never waits for a subscriber.
func (b *Bus) Publish(events ...Event) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	if len(events) == 0 {
		return
	}
	for subscription := range b.subscriptions {
		subscription.enqueueEvents(events, time.Now())
	}
}

// Filter selects events. Its zero fields select all.
type Filter struct {
	Project claim.ProjectID
	Types   []Type
}

func (f *Filter) matchEvent(event *Event) bool {
	return (f.Types == nil || slices.Contains(f.Types, event.Type)) && (f.Project == claim.ProjectID{} || f.Project == event.Project)
}

// Subscribe returns a subscription that buffers up to capacity of the events that match filter. The caller closes it.
func (b *Bus) Subscribe(filter Filter, capacity int) *Subscription {
	subscription := &Subscription{bus: b, filter: filter, capacity: capacity, ready: workqueue.NewSignal()}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.subscriptions == nil {
		b.subscriptions = map[*Subscription]struct{}{}
	}
	b.subscriptions[subscription] = struct{}{}
	return subscription
}

// Subscription is a bounded queue of events.
type Subscription struct {
	bus      *Bus
	filter   Filter
	capacity int
	ready    workqueue.Signal

	mutex         sync.Mutex
	events        []Event
	hasOverflowed bool
}

// Ready receives a value when TakeEvents may have something to return.
func (s *Subscription) Ready() <-chan struct{} { return s.ready }

// TakeEvents empties the queue. hasOverflowed reports that events were dropped since the last call.
func (s *Subscription) TakeEvents() (events []Event, hasOverflowed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	events, hasOverflowed = s.events, s.hasOverflowed
	s.events, s.hasOverflowed = nil, false
	return events, hasOverflowed
}

// Close ends the subscription.
func (s *Subscription) Close() {
	s.bus.mutex.Lock()
	defer s.bus.mutex.Unlock()
	delete(s.bus.subscriptions, s)
}

func (s *Subscription) enqueueEvents(events []Event, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, event := range events {
		if !s.filter.matchEvent(&event) {
			continue
		}
		if len(s.events) == s.capacity {
			s.hasOverflowed = true
			break
		}
		event.Time = now
		s.events = append(slices.Grow(s.events, min(len(events)-index, s.capacity-len(s.events))), event)
	}
	if len(s.events) > 0 {
		s.ready.Notify()
	}
}

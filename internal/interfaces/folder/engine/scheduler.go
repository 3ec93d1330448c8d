package engine

import (
	"container/heap"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
)

type nodeSet map[*plan.Node]struct{}

func (s nodeSet) listNodes() []*plan.Node { return plan.SortNodes(slices.Collect(maps.Keys(s))) }

// priority selects a queue. Rounds alternate between the priorities, so an edit waits for at most one round of an import.
type priority uint8

const (
	priorityBulk priority = iota
	priorityUrgent
	priorityCount
)

// work is what the engine holds for a node whose sides differ.
type work struct {
	priority priority
	isQueued bool
	// wait is nil unless the node's last plan was to wait.
	wait       *plan.Wait
	dependents nodeSet
	// lastLocal is the local side before it became absent.
	lastLocal *plan.Local
	job       *job
	// pin keeps the content of the last read in the store.
	pin *pin
}

type timer struct {
	deadline time.Time
	node     *plan.Node
}

type timerHeap []timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(a, b int) bool { return h[a].deadline.Before(h[b].deadline) }
func (h timerHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *timerHeap) Push(added any)    { *h = append(*h, added.(timer)) }

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// scheduler decides which nodes are planned next. A node that waits is in no queue, and costs nothing
// until what it waits for happens.
type scheduler struct {
	works map[*plan.Node]*work
	// queues and timers can have entries that no longer apply.
	queues       [priorityCount][]*plan.Node
	queuedCount  int
	lastPriority priority
	timers       timerHeap
	conditions   [plan.ConditionCount]nodeSet
	// idleNodes were found to need nothing.
	idleNodes []*plan.Node

	// mutex guards the fields that GetStatus reads.
	mutex    sync.Mutex
	status   Status
	problems map[*plan.Node]Problem
	// firstProblems caches the result of listProblems. It is nil after a change.
	firstProblems []Problem
}

func newScheduler() *scheduler {
	return &scheduler{works: map[*plan.Node]*work{}, problems: map[*plan.Node]Problem{}}
}

func (s *scheduler) openWork(node *plan.Node) *work {
	w := s.works[node]
	if w == nil {
		w = &work{}
		s.works[node] = w
	}
	return w
}

func (s *scheduler) isPending(node *plan.Node) bool {
	w := s.works[node]
	return w != nil && (w.isQueued || w.wait != nil)
}

func (s *scheduler) isUrgent(node *plan.Node) bool {
	w := s.works[node]
	return w != nil && w.priority == priorityUrgent
}

func (s *scheduler) hasQueuedNodes() bool { return s.queuedCount > 0 }

// enqueueNode makes a round plan node.
func (s *scheduler) enqueueNode(node *plan.Node) {
	if w := s.openWork(node); !w.isQueued {
		w.isQueued, s.queues[w.priority] = true, append(s.queues[w.priority], node)
		s.queuedCount++
	}
}

// makeUrgent puts node ahead of the bulk work, together with the directories that it needs first.
func (s *scheduler) makeUrgent(node *plan.Node) {
	for ; node != nil && !node.IsRoot(); node = node.GetLocation().Parent {
		w := s.works[node]
		if w == nil || w.priority == priorityUrgent {
			return
		}
		if w.priority = priorityUrgent; w.isQueued {
			s.queues[priorityUrgent] = append(s.queues[priorityUrgent], node)
		}
	}
}

// notifyChange enqueues node and the nodes that wait for it.
func (s *scheduler) notifyChange(node *plan.Node) {
	s.enqueueNode(node)
	s.wakeDependents(node)
}

func (s *scheduler) wakeDependents(node *plan.Node) {
	if w := s.works[node]; w != nil {
		s.wakeNodes(&w.dependents)
	}
}

func (s *scheduler) wakeCondition(condition plan.Condition) { s.wakeNodes(&s.conditions[condition]) }

func (s *scheduler) isAwaited(condition plan.Condition) bool { return len(s.conditions[condition]) > 0 }

func (s *scheduler) wakeNodes(set *nodeSet) {
	if len(*set) == 0 {
		return
	}
	for _, node := range set.listNodes() {
		s.enqueueNode(node)
	}
	*set = nil
}

func (s *scheduler) selectPriority() priority {
	if s.lastPriority = priorityUrgent - s.lastPriority; s.peekNode(s.lastPriority) == nil {
		s.lastPriority = priorityUrgent - s.lastPriority
	}
	return s.lastPriority
}

func (s *scheduler) peekNode(priority priority) *plan.Node {
	for queue := &s.queues[priority]; len(*queue) > 0; *queue = (*queue)[1:] {
		if w := s.works[(*queue)[0]]; w != nil && w.isQueued && w.priority == priority {
			return (*queue)[0]
		}
	}
	s.queues[priority] = nil
	return nil
}

// takeNode returns nil if the priority is empty.
func (s *scheduler) takeNode(priority priority) *plan.Node {
	node := s.peekNode(priority)
	if node != nil {
		s.works[node].isQueued, s.queues[priority] = false, s.queues[priority][1:]
		s.queuedCount--
	}
	return node
}

// setWait replaces what node waits for. wait may be nil.
func (s *scheduler) setWait(node *plan.Node, wait *plan.Wait) {
	w := s.openWork(node)
	previous := w.wait
	if previous == nil && wait == nil {
		return
	}
	if w.wait = wait; previous != nil {
		delete(s.conditions[previous.Condition], node)
		if blocker := s.works[previous.Blocker]; blocker != nil {
			delete(blocker.dependents, node)
		}
	}
	s.reportWait(node, previous, wait)
	if wait == nil {
		return
	}
	if !wait.Deadline.IsZero() && (previous == nil || !previous.Deadline.Equal(wait.Deadline)) {
		heap.Push(&s.timers, timer{deadline: wait.Deadline, node: node})
	}
	if wait.Blocker != nil {
		addToSet(&s.openWork(wait.Blocker).dependents, node)
	}
	if wait.Condition != plan.ConditionNone {
		addToSet(&s.conditions[wait.Condition], node)
	}
}

func addToSet(set *nodeSet, node *plan.Node) {
	if *set == nil {
		*set = nodeSet{}
	}
	(*set)[node] = struct{}{}
}

// getNextDeadline returns the zero time if no node has one.
func (s *scheduler) getNextDeadline() time.Time {
	for ; len(s.timers) > 0; heap.Pop(&s.timers) {
		if w := s.works[s.timers[0].node]; w != nil && w.wait != nil && w.wait.Deadline.Equal(s.timers[0].deadline) {
			return s.timers[0].deadline
		}
	}
	return time.Time{}
}

// takeDueNode returns a node whose deadline has passed, or nil.
func (s *scheduler) takeDueNode(now time.Time) *plan.Node {
	if deadline := s.getNextDeadline(); deadline.IsZero() || now.Before(deadline) {
		return nil
	}
	node := heap.Pop(&s.timers).(timer).node
	s.works[node].wait.Deadline = time.Time{}
	return node
}

// markIdle notes that the sides of node are equal.
func (s *scheduler) markIdle(node *plan.Node) {
	s.setWait(node, nil)
	if s.idleNodes = append(s.idleNodes, node); !s.works[node].isQueued {
		s.works[node].priority = priorityBulk
	}
}

func (s *scheduler) takeIdleNodes() (nodes []*plan.Node) {
	nodes, s.idleNodes = s.idleNodes, nil
	return nodes
}

func (s *scheduler) removeNode(node *plan.Node) {
	if w := s.works[node]; w != nil {
		s.setWait(node, nil)
		if s.wakeDependents(node); w.isQueued {
			s.queuedCount--
		}
		delete(s.works, node)
	}
}

// listWaiting returns the nodes that wait with one of causes.
func (s *scheduler) listWaiting(causes ...plan.Cause) (nodes []*plan.Node) {
	for node, w := range s.works {
		if w.wait != nil && slices.Contains(causes, w.wait.Cause) {
			nodes = append(nodes, node)
		}
	}
	return plan.SortNodes(nodes)
}

// returnNodes puts taken nodes back at the front of their priority.
func (s *scheduler) returnNodes(priority priority, nodes []*plan.Node) {
	rest := s.queues[priority]
	s.queues[priority] = nil
	for _, node := range nodes {
		s.enqueueNode(node)
	}
	s.queues[priority] = append(s.queues[priority], rest...)
}

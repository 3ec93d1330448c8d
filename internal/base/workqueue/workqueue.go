// Package workqueue runs background work on goroutines that exist only while there is work, so an
// idle peer keeps no stacks for it.
package workqueue

import (
	"context"
	"sync"
	"time"
)

// Group owns goroutines and timers. After Close it starts no more.
type Group struct {
	ctx     context.Context
	cancel  context.CancelFunc
	mutex   sync.RWMutex
	running sync.WaitGroup
}

// NewGroup returns an open group.
func NewGroup() *Group {
	ctx, cancel := context.WithCancel(context.Background())
	return &Group{ctx: ctx, cancel: cancel}
}

// Context is canceled by Close.
func (g *Group) Context() context.Context { return g.ctx }

// Go runs task on a new goroutine and reports whether the group was still open.
func (g *Group) Go(task func()) bool {
	if !g.addTask() {
		return false
	}
	go func() {
		defer g.running.Done()
		growStack()
		task()
	}()
	return true
}

// RunAfter runs task after delay, unless the group is closed or the timer stopped by then.
func (g *Group) RunAfter(delay time.Duration, task func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		if g.addTask() {
			defer g.running.Done()
			growStack()
			task()
		}
	})
}

func (g *Group) addTask() bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	isOpen := g.ctx.Err() == nil
	if isOpen {
		g.running.Add(1)
	}
	return isOpen
}

// Close cancels the context and waits for the running tasks.
func (g *Group) Close() {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	g.running.Wait()
}

// Queue runs tasks one at a time: by ascending priority value, then in order of submission.
type Queue struct {
	group     *Group
	mutex     sync.Mutex
	tasks     PriorityList[func()]
	isRunning bool
}

// NewQueue returns a queue whose goroutine belongs to the group.
func (g *Group) NewQueue() *Queue { return &Queue{group: g} }

// Submit adds task and returns the number of waiting tasks, which the caller bounds.
func (q *Queue) Submit(priority int, task func()) (taskCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks.Push(priority, task)
	if !q.isRunning {
		q.isRunning = q.group.Go(q.runTasks)
	}
	return q.tasks.Len()
}

func (q *Queue) runTasks() {
	for q.group.ctx.Err() == nil {
		q.mutex.Lock()
		task, ok := q.tasks.Pop()
		q.isRunning = ok
		q.mutex.Unlock()
		if !ok {
			return
		}
		task()
	}
}

// PriorityList is one first-in, first-out list for each of a few priorities, which start at 0.
// The zero value is empty. It is not safe for concurrent use.
type PriorityList[T any] struct {
	lists  [][]T
	length int
}

// Len returns the number of items.
func (p *PriorityList[T]) Len() int { return p.length }

// Push appends item to the list of priority.
func (p *PriorityList[T]) Push(priority int, item T) {
	for len(p.lists) <= priority {
		p.lists = append(p.lists, nil)
	}
	p.lists[priority] = append(p.lists[priority], item)
	p.length++
}

// Pop removes the oldest item with the lowest priority value.
func (p *PriorityList[T]) Pop() (item T, ok bool) {
	for priority, list := range p.lists {
		if len(list) > 0 {
			item, list[0] = list[0], item
			p.lists[priority] = list[1:]
			p.length--
			return item, true
		}
	}
	return item, false
}

// Signal wakes one goroutine. Notifications that arrive before it wakes are merged.
type Signal chan struct{}

// NewSignal returns a signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify makes the next receive succeed. It never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Reset discards the pending notification and reports whether there was one.
func (s Signal) Reset() bool {
	select {
	case <-s:
		return true
	default:
		return false
	}
}

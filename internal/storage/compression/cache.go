package compression

import (
	"sync"
	"time"
)

const (
	maxCachedCoderCount = 16
	// idleTimeout is how long an unused coder stays in memory at least, and half of how long it stays at most.
	idleTimeout = 5 * time.Second
)

// coderCache is a stack of idle coders. Unlike sync.Pool it creates no coder for each processor, returns the
// one whose tables are in the CPU's cache, and does not wait for the garbage collections of an idle process.
type coderCache[T any] struct {
	mutex  sync.Mutex
	coders []*T
	// unusedCount is the number of coders at the bottom that nobody has taken since the timer was set.
	unusedCount int
	hasTimer    bool
}

// takeCoder returns nil if the cache is empty.
func (c *coderCache[T]) takeCoder() (coder *T) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if last := len(c.coders) - 1; last >= 0 {
		coder, c.coders[last] = c.coders[last], nil
		c.coders, c.unusedCount = c.coders[:last], min(c.unusedCount, last)
	}
	return coder
}

func (c *coderCache[T]) putCoder(coder *T) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.coders) < maxCachedCoderCount {
		c.coders = append(c.coders, coder)
	}
	c.startTimerLocked()
}

func (c *coderCache[T]) startTimerLocked() {
	if c.hasTimer || len(c.coders) == 0 {
		return
	}
	c.hasTimer, c.unusedCount = true, len(c.coders)
	time.AfterFunc(idleTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.coders, c.hasTimer = append([]*T(nil), c.coders[c.unusedCount:]...), false
		c.startTimerLocked()
	})
}

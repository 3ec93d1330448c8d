package replication

// HoldMutex acquires the lock of the received claims until release is called.
func (e *Engine) HoldMutex() (release func()) {
	e.mutex.Lock()
	return e.mutex.Unlock
}

// IsThrottling reports whether some project withholds credit, and the memory of all received claims.
func (e *Engine) IsThrottling() (isThrottling bool, inboundBytes int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, subscribed := range e.projects {
		isThrottling = isThrottling || len(subscribed.throttledSessions) > 0
	}
	return isThrottling, e.inboundBytes
}

// MaxInboundBytes is the memory at which links are no longer read.
const MaxInboundBytes = maxInboundBytes

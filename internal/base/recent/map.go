// Package recent has a map that forgets its older entries, without the list node that an LRU cache needs for each.
package recent

// Map holds two generations of entries. The zero value is empty.
// It is not safe for concurrent writes.
type Map[Key comparable, Value any] struct {
	current, previous map[Key]Value
}

// Get returns the value that key was last given, if that was after the last Rotate but one.
func (m *Map[Key, Value]) Get(key Key) (value Value, isFound bool) {
	if value, isFound = m.current[key]; !isFound {
		value, isFound = m.previous[key]
	}
	return value, isFound
}

// GetCurrent is Get for the current generation alone.
func (m *Map[Key, Value]) GetCurrent(key Key) (value Value, isFound bool) {
	value, isFound = m.current[key]
	return value, isFound
}

// Put sets key in the current generation. It first rotates if that has generationSize entries.
func (m *Map[Key, Value]) Put(key Key, value Value, generationSize int) {
	if len(m.current) >= generationSize {
		m.Rotate()
	}
	if m.current == nil {
		m.current = make(map[Key]Value, len(m.previous))
	}
	m.current[key] = value
}

// Delete removes key from both generations.
func (m *Map[Key, Value]) Delete(key Key) {
	delete(m.current, key)
	delete(m.previous, key)
}

// Rotate forgets the previous generation and starts a new one.
func (m *Map[Key, Value]) Rotate() { m.current, m.previous = nil, m.current }

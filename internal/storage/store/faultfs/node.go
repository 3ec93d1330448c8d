package faultfs

import (
	"bytes"
	"maps"
)

// node is a file or a directory, with its current state, its durable state and the changes between them.
type node struct {
	data, durableData []byte
	// Until hasSeparateCopy is set, durableData is a prefix of data, and the unsynced writes are the rest.
	hasSeparateCopy bool
	unsyncedWrites  []dataWrite

	children, durableChildren map[string]*node // nil for a file
	unsyncedChanges           []entryChange
}

type dataWrite struct {
	offset int64
	data   []byte // immutable
}

// entryChange atomically removes one name and adds another. Either may be empty.
type entryChange struct {
	removedName, addedName string
	added                  *node
}

func newDirectory() *node {
	return &node{children: map[string]*node{}, durableChildren: map[string]*node{}}
}

// separateDurableData precedes any change after which a sync would not make all of data durable, and any overwrite.
func (n *node) separateDurableData() {
	if !n.hasSeparateCopy {
		n.durableData, n.hasSeparateCopy = bytes.Clone(n.durableData), true
	}
}

func (n *node) isDirectory() bool { return n.children != nil }

func (w dataWrite) applyTo(data []byte) []byte {
	data = extendWithZeros(data, w.offset+int64(len(w.data)))
	copy(data[w.offset:], w.data)
	return data
}

func extendWithZeros(data []byte, length int64) []byte {
	if length > int64(cap(data)) { // Doubling copies a growing pack twice, and append five times.
		data = append(make([]byte, 0, max(length, 2*int64(len(data)))), data...)
	}
	return append(data, make([]byte, max(length-int64(len(data)), 0))...)
}

func (c entryChange) applyTo(children map[string]*node) {
	delete(children, c.removedName)
	if c.added != nil {
		children[c.addedName] = c.added
	}
}

func (n *node) writeData(write dataWrite) {
	if len(write.data) > 0 {
		if write.offset < int64(len(n.durableData)) {
			n.separateDurableData()
		}
		n.data = write.applyTo(n.data)
		n.unsyncedWrites = append(n.unsyncedWrites, write)
	}
}

func (n *node) changeEntries(change entryChange) {
	change.applyTo(n.children)
	n.unsyncedChanges = append(n.unsyncedChanges, change)
}

func (n *node) makeDurable() {
	for _, write := range n.unsyncedWrites {
		if n.hasSeparateCopy {
			n.durableData = write.applyTo(n.durableData)
		} else {
			n.durableData = n.data
		}
	}
	n.durableChildren, n.unsyncedWrites, n.unsyncedChanges = maps.Clone(n.children), nil, nil
}

func (n *node) countBytes(isCounted map[*node]bool) int64 {
	if isCounted[n] {
		return 0
	}
	isCounted[n] = true
	byteCount := int64(len(n.data))
	for _, child := range n.children {
		byteCount += child.countBytes(isCounted)
	}
	return byteCount
}

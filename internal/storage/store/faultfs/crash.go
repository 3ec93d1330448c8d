package faultfs

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
)

const sectorSize = 512

// CrashMode says what becomes of the changes that were not fsynced.
type CrashMode string

// The crash modes. All but CrashProcess are power losses.
const (
	// CrashProcess keeps every change, still unsynced.
	CrashProcess CrashMode = "process"
	// CrashDrop loses every change.
	CrashDrop CrashMode = "drop"
	// CrashTear keeps a random prefix of the changes to each file and directory, which may end inside a write.
	CrashTear CrashMode = "tear"
	// CrashReorder keeps a random subset of the written sectors and of the directory changes.
	CrashReorder CrashMode = "reorder"
)

// ListCrashModes returns all crash modes.
func ListCrashModes() []CrashMode {
	return []CrashMode{CrashProcess, CrashDrop, CrashTear, CrashReorder}
}

// CloneAfterCrash returns the file system that a crash at this moment would leave, without injector,
// locks or open files. The original continues unchanged.
func (f *FS) CloneAfterCrash(mode CrashMode, seed uint64) *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	crash := crash{mode: mode, random: rand.New(rand.NewPCG(seed, 0)), clones: map[*node]*node{nil: nil}}
	return newFS(crash.cloneNode(f.root), f.capacity)
}

type crash struct {
	mode   CrashMode
	random *rand.Rand
	clones map[*node]*node
}

func (c *crash) cloneNode(original *node) *node {
	if clone, isCloned := c.clones[original]; isCloned {
		return clone
	}
	clone := &node{}
	c.clones[original] = clone
	if c.mode != CrashProcess {
		clone.data = c.selectData(original)
		clone.children = c.cloneChildren(c.selectChildren(original))
		clone.durableData, clone.durableChildren = clone.data, maps.Clone(clone.children)
		return clone
	}
	clone.data, clone.durableData = bytes.Clone(original.data), bytes.Clone(original.durableData)
	clone.unsyncedWrites, clone.hasSeparateCopy = slices.Clone(original.unsyncedWrites), true
	clone.children, clone.durableChildren = c.cloneChildren(original.children), c.cloneChildren(original.durableChildren)
	for _, change := range original.unsyncedChanges {
		change.added = c.cloneNode(change.added)
		clone.unsyncedChanges = append(clone.unsyncedChanges, change)
	}
	return clone
}

func (c *crash) cloneChildren(children map[string]*node) map[string]*node {
	clones := maps.Clone(children)
	for _, name := range slices.Sorted(maps.Keys(children)) { // sorted, so that the seed determines the result
		clones[name] = c.cloneNode(children[name])
	}
	return clones
}

func (c *crash) selectChildren(original *node) map[string]*node {
	children := maps.Clone(original.durableChildren)
	prefixLength := c.random.IntN(len(original.unsyncedChanges) + 1)
	for i, change := range original.unsyncedChanges {
		if (c.mode == CrashTear && i < prefixLength) || (c.mode == CrashReorder && c.random.IntN(2) == 0) {
			change.applyTo(children)
		}
	}
	return children
}

func (c *crash) selectData(original *node) []byte {
	data, writes := bytes.Clone(original.durableData), original.unsyncedWrites
	if c.mode == CrashDrop || len(writes) == 0 {
		return data
	}
	if c.random.IntN(2) == 0 { // the new file size reached the disk before the data
		data = extendWithZeros(data, int64(len(original.data)))
	}
	if c.mode == CrashTear {
		writes = slices.Clone(writes[:1+c.random.IntN(len(writes))])
		last := &writes[len(writes)-1]
		last.data = last.data[:c.random.IntN(len(last.data)+1)]
	} else {
		writes = c.selectSectors(writes)
	}
	for _, write := range writes {
		data = write.applyTo(data)
	}
	return data
}

func (c *crash) selectSectors(writes []dataWrite) (selected []dataWrite) {
	for _, write := range writes {
		for len(write.data) > 0 {
			length := min(int64(len(write.data)), sectorSize-write.offset%sectorSize)
			if c.random.IntN(4) != 0 {
				selected = append(selected, dataWrite{write.offset, write.data[:length]})
			}
			write = dataWrite{write.offset + length, write.data[length:]}
		}
	}
	return selected
}

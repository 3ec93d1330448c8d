package store

import (
	"io"
	"sync"
)

// maxOpenPacks bounds the cached read handles. Only handles in use can exceed it.
const maxOpenPacks = 64

// packFile is a pack that is open for reading.
type packFile interface {
	io.ReaderAt
	io.Closer
}

type packHandle struct {
	// ready is closed once file or err is set. Both stay nil in the placeholder of runWhileClosed.
	ready     chan struct{}
	file      packFile
	err       error
	userCount int
	lastUse   uint64
}

// handleCache keeps the most recently read packs open. No call waits for a disk under its mutex.
type handleCache struct {
	openPack func(packName) (packFile, error)
	mutex    sync.Mutex
	released sync.Cond
	handles  map[packName]*packHandle
	useCount uint64
}

func newHandleCache(openPack func(packName) (packFile, error)) *handleCache {
	cache := &handleCache{openPack: openPack, handles: map[packName]*packHandle{}}
	cache.released.L = &cache.mutex
	return cache
}

// packReader is an io.ReaderAt that holds a handle only during each read.
type packReader struct {
	cache *handleCache
	pack  packName
}

func (r packReader) ReadAt(buffer []byte, offset int64) (int, error) {
	handle, err := r.cache.acquire(r.pack)
	if err != nil {
		return 0, err
	}
	defer r.cache.release(handle)
	return handle.file.ReadAt(buffer, offset)
}

func (c *handleCache) acquire(pack packName) (*packHandle, error) {
	for {
		handle, isNew := c.reserve(pack)
		if isNew {
			file, err := c.openPack(pack)
			c.finishOpening(pack, handle, file, err)
		}
		if <-handle.ready; handle.file != nil {
			return handle, nil
		}
		if c.release(handle); handle.err != nil {
			return nil, handle.err
		}
	}
}

// reserve counts a user of the handle of pack. If that is new, the caller calls finishOpening.
func (c *handleCache) reserve(pack packName) (handle *packHandle, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if handle = c.handles[pack]; handle == nil {
		c.evictIdleHandles()
		handle, isNew = &packHandle{ready: make(chan struct{})}, true
		c.handles[pack] = handle
	}
	c.useCount++
	handle.lastUse = c.useCount
	handle.userCount++
	return handle, isNew
}

func (c *handleCache) finishOpening(pack packName, handle *packHandle, file packFile, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if handle.err = err; err == nil && file != nil {
		handle.file = file
	} else {
		delete(c.handles, pack)
	}
	close(handle.ready)
}

func (c *handleCache) release(handle *packHandle) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	handle.userCount--
	c.released.Broadcast()
}

func (c *handleCache) evictIdleHandles() {
	for len(c.handles) >= maxOpenPacks {
		var oldestPack packName
		var oldest *packHandle
		for pack, handle := range c.handles {
			if handle.userCount == 0 && (oldest == nil || handle.lastUse < oldest.lastUse) {
				oldestPack, oldest = pack, handle
			}
		}
		if oldest == nil {
			return
		}
		c.closeLocked(oldestPack)
	}
}

// closeLocked waits for the readers of pack and closes its handle, if it has one.
func (c *handleCache) closeLocked(pack packName) {
	for handle := c.handles[pack]; handle != nil; handle = c.handles[pack] {
		if handle.userCount > 0 {
			c.released.Wait()
			continue
		}
		_ = handle.file.Close() // read-only, so a failure loses nothing
		delete(c.handles, pack)
	}
}

func (c *handleCache) closePack(pack packName) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(pack)
}

// runWhileClosed calls operation while pack has no handle and no reader can open one.
func (c *handleCache) runWhileClosed(pack packName, operation func() error) error {
	placeholder := &packHandle{ready: make(chan struct{}), userCount: 1}
	c.mutex.Lock()
	c.closeLocked(pack)
	c.handles[pack] = placeholder
	c.mutex.Unlock()
	defer c.release(placeholder)
	defer c.finishOpening(pack, placeholder, nil, nil)
	return operation()
}

// removePack closes the handles of a pack and deletes it. Windows cannot delete an open file, and
// elsewhere a handle would keep the space allocated.
func (s *Store) removePack(pack packName) error {
	holder := s.getDisk(pack)
	holder.tables.mutex.Lock()
	defer holder.tables.mutex.Unlock()
	delete(holder.tables.isErased, pack)
	err := s.mediumHandles.runWhileClosed(pack, func() error {
		return s.handles.runWhileClosed(pack, func() error { return holder.directory.unlinkPack(pack) })
	})
	if err != nil {
		return err
	}
	s.disks.assignPack(pack, nil)
	return holder.directory.sync()
}

func (c *handleCache) closeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for pack := range c.handles {
		c.closeLocked(pack)
	}
}

// closeHandles makes the next read of pack open the file that has its name now.
func (s *Store) closeHandles(pack packName) {
	s.handles.closePack(pack)
	s.mediumHandles.closePack(pack)
}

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
	file      packFile
	userCount int
	lastUse   uint64
}

// handleCache keeps the most recently read packs open.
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
	c.mutex.Lock()
	defer c.mutex.Unlock()
	handle := c.handles[pack]
	if handle == nil {
		c.evictIdleHandles()
		file, err := c.openPack(pack)
		if err != nil {
			return nil, err
		}
		handle = &packHandle{file: file}
		c.handles[pack] = handle
	}
	c.useCount++
	handle.lastUse = c.useCount
	handle.userCount++
	return handle, nil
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
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(pack)
	return operation()
}

// removePack closes the handles of a pack and deletes it. Windows cannot delete an open file, and
// elsewhere a handle would keep the space allocated.
func (s *Store) removePack(pack packName) error {
	s.tables.mutex.Lock()
	defer s.tables.mutex.Unlock()
	delete(s.tables.isErased, pack)
	err := s.mediumHandles.runWhileClosed(pack, func() error {
		return s.handles.runWhileClosed(pack, func() error { return s.directory.unlinkPack(pack) })
	})
	if err != nil {
		return err
	}
	return s.directory.sync()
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

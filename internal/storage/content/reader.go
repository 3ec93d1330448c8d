package content

import (
	"io"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// cachedChunkCount is the number of chunks that a reader keeps for reads shorter than a chunk.
const cachedChunkCount = 4

// Reader reads a tree's bytes, and verifies every blob before it returns any byte of it. A blob
// that turns out absent or damaged gives errcode.Incomplete. Only ReadAt is safe for concurrent use.
type Reader struct {
	manager *Manager
	root    tree.Root
	offset  int64
	// onClose may be called more than once.
	onClose func()

	mutex sync.Mutex
	// path[d-1] is the node of depth d that was used last.
	path []decodedNode
	// chunks is ordered from the oldest to the newest.
	chunks []*cachedChunk
}

type decodedNode struct {
	root     tree.Root
	children []tree.Root
}

type cachedChunk struct {
	root tree.Root
	load func() ([]byte, error)
}

// OpenPartialTree returns a reader of the stored ranges of root, which need not be complete.
func (m *Manager) OpenPartialTree(root tree.Root) *Reader { return m.OpenReader(root, func() {}) }

// OpenReader is OpenPartialTree with a function that each call of Close calls.
func (m *Manager) OpenReader(root tree.Root, onClose func()) *Reader {
	return &Reader{manager: m, root: root, onClose: onClose, path: make([]decodedNode, root.Depth)}
}

// Size returns the length of the file in bytes.
func (r *Reader) Size() int64 { return r.root.Size }

// AddCloseHandler makes each Close also call handler. It must precede any concurrent use of the reader.
func (r *Reader) AddCloseHandler(handler func()) {
	previous := r.onClose
	r.onClose = func() {
		previous()
		handler()
	}
}

// Close releases the cached chunks.
func (r *Reader) Close() error {
	r.discardChunks()
	r.onClose()
	return nil
}

func (r *Reader) discardChunks() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.chunks = nil
}

// Seek implements io.Seeker.
func (r *Reader) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += r.offset
	case io.SeekEnd:
		offset += r.root.Size
	}
	if offset < 0 || whence < io.SeekStart || whence > io.SeekEnd {
		return 0, errcode.Invalid.Errorf("cannot seek to offset %d with whence %d", offset, whence)
	}
	r.offset = offset
	return offset, nil
}

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	if r.offset >= r.root.Size {
		return 0, io.EOF
	}
	length, err := r.ReadAt(buffer[:min(int64(len(buffer)), r.root.Size-r.offset)], r.offset)
	r.offset += int64(length)
	return length, err
}

// ReadAt implements io.ReaderAt.
func (r *Reader) ReadAt(buffer []byte, offset int64) (length int, err error) {
	if offset < 0 {
		return 0, errcode.Invalid.Errorf("read offset %d is negative", offset)
	}
	for length < len(buffer) {
		if offset+int64(length) >= r.root.Size {
			return length, io.EOF
		}
		chunk, offsetInChunk, err := r.findChunk(offset + int64(length))
		if err != nil {
			return length, err
		}
		data, err := r.getCachedChunk(chunk).load()
		if err != nil {
			r.discardChunks() // The next read retries, possibly after a repair.
			return length, err
		}
		length += copy(buffer[length:], data[offsetInChunk:])
	}
	return length, nil
}

// WriteTo implements io.WriterTo. It reads and verifies ahead of destination, in parallel.
func (r *Reader) WriteTo(destination io.Writer) (int64, error) {
	return r.WriteRange(destination, r.root.Size-r.offset)
}

// WriteRange is WriteTo for at most the next length bytes.
func (r *Reader) WriteRange(destination io.Writer, length int64) (int64, error) {
	start, end := r.offset, r.offset+min(length, r.root.Size-r.offset)
	if start >= end {
		return 0, nil
	}
	writeRange := r.streamRange
	if m := r.manager; r.root.Size > minSegmentSize {
		if release := m.reserveStreamMemory(min(end-start+2*int64(m.chunker.MaxChunkSize()), m.getPipelineSize())); release != nil {
			defer release()
		} else {
			writeRange = r.writeRangeInSteps
		}
	}
	err := writeRange(destination, end)
	return r.offset - start, err
}

// streamRange writes the bytes from the reader's offset to end, which is greater.
func (r *Reader) streamRange(destination io.Writer, end int64) error {
	_, skipLength, err := r.findChunk(r.offset)
	if err != nil {
		return err
	}
	position := r.offset - skipLength
	chunks := r.manager.newChunkLoader(func(buffer *segment) error {
		data := buffer.data[skipLength:]
		writtenLength, err := destination.Write(data[:min(int64(len(data)), end-r.offset)])
		r.offset, skipLength = r.offset+int64(writtenLength), 0
		return err
	})
	for position < end && err == nil {
		var chunk tree.Root
		if chunk, _, err = r.findChunk(position); err == nil {
			position += chunk.Size
			err = chunks.addChunk(chunk)
		}
	}
	return chunks.finish(chunks.current, err)
}

// findChunk returns the chunk that holds the byte at offset, which is below the file's size.
func (r *Reader) findChunk(offset int64) (chunk tree.Root, offsetInChunk int64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	subtree := r.root
	for subtree.Depth > 0 {
		node := &r.path[subtree.Depth-1]
		if node.root != subtree {
			children, err := r.manager.ReadChildren(subtree)
			if err != nil {
				return tree.Root{}, 0, err
			}
			if children == nil {
				return tree.Root{}, 0, newIncompleteError(subtree)
			}
			*node = decodedNode{root: subtree, children: children}
		}
		for _, subtree = range node.children {
			if offset < subtree.Size {
				break
			}
			offset -= subtree.Size
		}
	}
	return subtree, offset, nil
}

func (r *Reader) getCachedChunk(chunk tree.Root) *cachedChunk {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, cached := range r.chunks {
		if cached.root == chunk {
			return cached
		}
	}
	if len(r.chunks) == cachedChunkCount {
		r.chunks = slices.Delete(r.chunks, 0, 1)
	}
	cached := &cachedChunk{root: chunk, load: sync.OnceValues(func() ([]byte, error) { return r.manager.appendChunk(nil, chunk) })}
	r.chunks = append(r.chunks, cached)
	return cached
}

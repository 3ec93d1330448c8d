package content

import (
	"errors"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

func newIncompleteError(subtree tree.Root) error {
	return errcode.Incomplete.Errorf("blob %s is missing or damaged on this device", subtree.Ref)
}

// appendChunk appends the verified bytes of chunk. The store removes a damaged blob and raises its
// removal epoch, which invalidates the completeness marks and starts a reindex.
func (m *Manager) appendChunk(buffer []byte, chunk tree.Root) ([]byte, error) {
	extended, err := m.appendBlob(buffer, chunk)
	if err != nil {
		return buffer, err
	}
	return extended, tree.ValidateChunk(chunk, extended[len(buffer):])
}

// appendBlob appends the top blob of subtree.
func (m *Manager) appendBlob(buffer []byte, subtree tree.Root) ([]byte, error) {
	extended, err := m.store.AppendBlob(buffer, subtree.Ref)
	if errors.Is(err, errcode.NotFound) {
		return buffer, newIncompleteError(subtree)
	}
	return extended, err
}

// longReadSegmentSize is the segment size once a read is this long. It saves goroutine wake-ups.
const longReadSegmentSize = 1 << 20

// chunkLoader is a pipeline that groups chunks into segments and reads them.
type chunkLoader struct {
	pipeline
	current     *segment
	currentSize int
	totalSize   int64
}

func (m *Manager) newChunkLoader(consume func(*segment) error) *chunkLoader {
	return &chunkLoader{pipeline: pipeline{manager: m, process: m.readSegment, consume: consume}}
}

func (m *Manager) readSegment(buffer *segment) (err error) {
	refs := make([]blob.Ref, len(buffer.chunks))
	for index, chunk := range buffer.chunks {
		refs[index] = chunk.Ref
	}
	var sizes []int
	buffer.data, sizes = m.store.AppendBlobs(buffer.data, refs)
	for index, chunk := range buffer.chunks {
		if index < len(sizes) {
			err = tree.ValidateChunkSize(chunk, sizes[index])
		} else {
			buffer.data, err = m.appendChunk(buffer.data, chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *chunkLoader) addChunk(chunk tree.Root) (err error) {
	size := int(min(chunk.Size, blob.MaxSize))
	if l.current != nil && l.currentSize+size > cap(l.current.data) {
		l.current, err = nil, l.addSegment(l.current)
	}
	if l.current == nil {
		capacity := size
		if l.totalSize >= longReadSegmentSize {
			capacity = max(size, longReadSegmentSize)
		}
		l.current, l.currentSize = l.manager.acquireSegment(capacity), 0
	}
	l.current.chunks = append(l.current.chunks, chunk)
	l.currentSize, l.totalSize = l.currentSize+size, l.totalSize+int64(size)
	return err
}

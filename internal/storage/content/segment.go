package content

import (
	"sync/atomic"

	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// minSegmentSize exceeds SmallFileSize, so one segment shows whether a file is small.
const minSegmentSize = 2 * SmallFileSize

// pipelineDepth is the number of segments of one file that are hashed or read at the same time.
const pipelineDepth = 4

// segment is a pooled buffer of consecutive chunks, the unit of parallel hashing and reading.
type segment struct {
	data           []byte
	chunks         []tree.Root
	referenceCount atomic.Int32
	// done receives the result of the segment's background work.
	done chan error
}

// acquireSegment returns an empty segment with one reference and a capacity of at least size bytes.
// Only peers that handle large chunks allocate segments for them.
func (m *Manager) acquireSegment(size int) *segment {
	buffer, isPooled := m.segments.Get().(*segment)
	if !isPooled {
		buffer = &segment{done: make(chan error, 1)}
	}
	if cap(buffer.data) < size {
		capacity := minSegmentSize
		if size > capacity {
			capacity = max(size, m.chunker.MaxChunkSize())
		}
		buffer.data = make([]byte, 0, capacity)
	}
	buffer.referenceCount.Store(1)
	return buffer
}

func (m *Manager) releaseSegment(buffer *segment) {
	if buffer.referenceCount.Add(-1) == 0 {
		buffer.data, buffer.chunks = buffer.data[:0], buffer.chunks[:0]
		m.segments.Put(buffer)
	}
}

// pipeline runs process on up to pipelineDepth segments in parallel, and consume on each in order,
// in the caller's goroutine. After the first error it consumes nothing more.
type pipeline struct {
	manager          *Manager
	process, consume func(*segment) error
	queue            []*segment
	err              error
}

// addSegment takes over the caller's reference to buffer.
func (p *pipeline) addSegment(buffer *segment) error {
	go func() { buffer.done <- p.process(buffer) }()
	if p.queue = append(p.queue, buffer); len(p.queue) == pipelineDepth {
		p.consumeSegment()
	}
	return p.err
}

// finish processes last, which may be nil, without a goroutine, and waits for all segments.
// A non-nil err aborts the pipeline.
func (p *pipeline) finish(last *segment, err error) error {
	if p.err == nil {
		p.err = err
	}
	if last != nil {
		last.done <- p.process(last)
		p.queue = append(p.queue, last)
	}
	for len(p.queue) > 0 {
		p.consumeSegment()
	}
	return p.err
}

func (p *pipeline) consumeSegment() {
	buffer := p.queue[0]
	p.queue = p.queue[1:]
	if err := <-buffer.done; p.err == nil {
		p.err = err
	}
	if p.err == nil {
		p.err = p.consume(buffer)
	}
	p.manager.releaseSegment(buffer)
}

package tree

import (
	"bufio"
	"bytes"
	"io"
	"sync"

	cdc "github.com/buildbarn/go-cdc"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// The range and the default of a mesh's mean chunk size, in bytes.
const (
	MinMeanChunkSize     = 64
	MaxMeanChunkSize     = 4 << 20
	DefaultMeanChunkSize = 2 << 20
)

// These values determine chunk boundaries, so they are part of the stored format.
const (
	gearTableSeed = "pmesh chunker 1"
	// horizonFactor is RepMaxCDC's look-ahead, in minimum chunk sizes.
	horizonFactor = 4
	// gearWindowSize is the length of the rolling hash's window, and the library's lowest minimum size.
	gearWindowSize = 64
)

// readSize is the capacity that the read buffer has beyond the chunker's look-ahead.
const readSize = 64 << 10

// Chunker cuts streams with RepMaxCDC. It is safe for concurrent use.
//
// With a minimum size m, chunks have m to 2m bytes and average 1.33m, so m is 3/4 of the mean.
// Where m would be less than gearWindowSize, the boundaries are those of the stream with every
// byte repeated, cut at twice the size.
type Chunker struct {
	algorithm cdc.ContentDefinedChunker
	minSize   int
	isDoubled bool
	buffers   sync.Pool // of *bufio.Reader
	cutters   sync.Pool // of *parallelCutter
}

// NewChunker returns a chunker whose chunks average meanSize bytes. It allocates no buffer yet.
func NewChunker(meanSize int) (*Chunker, error) {
	if meanSize < MinMeanChunkSize || meanSize > MaxMeanChunkSize {
		return nil, errcode.Invalid.Errorf("chunk size %d is not between %d and %d bytes", meanSize, MinMeanChunkSize, MaxMeanChunkSize)
	}
	minSize := meanSize * 3 / 4
	chunker := &Chunker{minSize: minSize, isDoubled: minSize < gearWindowSize}
	if chunker.isDoubled {
		minSize *= 2
	}
	chunker.algorithm = cdc.NewRepMaxContentDefinedChunker(cdc.NewSeededGearTable([]byte(gearTableSeed)), minSize, horizonFactor*minSize)
	return chunker, nil
}

// MaxChunkSize returns the upper bound of a chunk's length in bytes.
func (c *Chunker) MaxChunkSize() int { return 2 * c.minSize }

// LookAheadSize returns the number of bytes from the start of a chunk that determine its end.
func (c *Chunker) LookAheadSize() int { return c.algorithm.GetMaximumPeekSizeBytes() }

// CanResume reports whether the rest of a stream after any chunk gives the same chunks by itself. That fails only
// for the smallest chunk sizes, where a cut may lie between the two copies of a byte.
func (c *Chunker) CanResume() bool { return !c.isDoubled }

// SplitBytes is SplitStream for data in memory. Data of one chunk is neither copied nor scanned.
func (c *Chunker) SplitBytes(data []byte, visit func(chunk []byte) error) error {
	switch {
	case len(data) == 0:
		return nil
	case len(data) < c.MaxChunkSize():
		return visit(data)
	}
	return c.SplitStream(bytes.NewReader(data), visit)
}

// SplitStream calls visit with each chunk of source, in order. A chunk is valid only during the
// call, which may run in another goroutine while source is read. The result is nil only if source
// ended with io.EOF and visit returned no error.
func (c *Chunker) SplitStream(source io.Reader, visit func(chunk []byte) error) error {
	if c.minSize < minParallelChunkSize {
		return c.splitSerially(source, visit)
	}
	cutter, isPooled := c.cutters.Get().(*parallelCutter)
	if !isPooled {
		cutter = newParallelCutter(c.minSize)
	}
	defer c.cutters.Put(cutter)
	return cutter.splitStream(source, visit)
}

func isEndOfStream(err error) bool {
	return err == io.EOF //nolint:errorlint // An error that wraps io.EOF is a failure, not the end of the stream.
}

func (c *Chunker) splitSerially(source io.Reader, visit func(chunk []byte) error) error {
	if c.isDoubled {
		source, visit = doublingReader{source}, halveChunks(visit)
	}
	buffer, isPooled := c.buffers.Get().(*bufio.Reader)
	if !isPooled {
		buffer = bufio.NewReaderSize(nil, c.algorithm.GetMaximumPeekSizeBytes()+readSize)
	}
	buffer.Reset(&stickyErrorReader{source: source})
	defer func() {
		buffer.Reset(nil)
		c.buffers.Put(buffer)
	}()
	for chunks := c.algorithm.NewChunkReader(buffer); ; {
		chunk, err := chunks.ReadNextChunk()
		if isEndOfStream(err) {
			return nil
		}
		if err == nil {
			err = visit(chunk)
		}
		if err != nil {
			return err
		}
	}
}

// stickyErrorReader repeats its source's first error. bufio.Reader reads again after io.EOF, and a
// file that has grown by then would get boundaries that its bytes alone do not give.
type stickyErrorReader struct {
	source io.Reader
	err    error
}

func (r *stickyErrorReader) Read(buffer []byte) (length int, err error) {
	if r.err == nil {
		length, r.err = r.source.Read(buffer)
	}
	return length, r.err
}

// doublingReader yields each byte of its source twice. It needs buffers of at least two bytes.
type doublingReader struct{ source io.Reader }

func (r doublingReader) Read(buffer []byte) (int, error) {
	length, err := r.source.Read(buffer[:len(buffer)/2])
	for index := length - 1; index >= 0; index-- {
		buffer[2*index], buffer[2*index+1] = buffer[index], buffer[index]
	}
	return 2 * length, err
}

// halveChunks undoes doublingReader: it passes on the bytes at the even offsets of the stream.
func halveChunks(visit func(chunk []byte) error) func(doubled []byte) error {
	var chunk []byte
	index := 0
	return func(doubled []byte) error {
		for chunk = chunk[:0]; index < len(doubled); index += 2 {
			chunk = append(chunk, doubled[index])
		}
		index -= len(doubled)
		return visit(chunk)
	}
}

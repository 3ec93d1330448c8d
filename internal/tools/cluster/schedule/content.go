package schedule

import (
	"crypto/sha3"
	"encoding/json"
	"io"
	"runtime"
	"strconv"

	"golang.org/x/sync/errgroup"
)

const (
	blockSize = 4096
	// parallelPartSize is the share of one goroutine in a large read.
	parallelPartSize = 1 << 20
)

// Seed names an endless byte stream. It is an integer of any size, in decimal.
type Seed = json.Number

// NewSeed returns the seed with the given value.
func NewSeed(value int64) Seed { return Seed(strconv.FormatInt(value, 10)) }

// Content defines a file: the first Size bytes of the stream Seed, with an optional replaced range.
// Block i of a stream is the first 4,096 bytes of SHAKE-256 of the text "seed:i".
type Content struct {
	Size   int64   `json:"size,omitempty"`
	Seed   Seed    `json:"content_seed,omitempty"`
	Shared *Extent `json:"shared,omitempty"`
}

// Extent says that the Length bytes at Offset of a file are those at SourceOffset of the stream Seed.
type Extent struct {
	Seed         Seed  `json:"seed"`
	SourceOffset int64 `json:"source_offset"`
	Offset       int64 `json:"offset"`
	Length       int64 `json:"length"`
}

// ListExtents returns the consecutive extents that make up the file. Some may be empty.
func (c Content) ListExtents() []Extent {
	if c.Shared == nil {
		return []Extent{{Seed: c.Seed, Length: c.Size}}
	}
	end := c.Shared.Offset + c.Shared.Length
	return []Extent{
		{Seed: c.Seed, Length: c.Shared.Offset},
		*c.Shared,
		{Seed: c.Seed, SourceOffset: end, Offset: end, Length: c.Size - end},
	}
}

// ReadAt implements io.ReaderAt. It fills a large buffer on several cores.
func (c Content) ReadAt(buffer []byte, offset int64) (int, error) {
	count := max(0, min(int64(len(buffer)), c.Size-offset))
	// The other cores stay free for the requests and packets that are due meanwhile.
	var workers errgroup.Group
	workers.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for _, extent := range c.ListExtents() {
		end := min(extent.Offset+extent.Length, offset+count)
		for start := max(extent.Offset, offset); start < end; start += parallelPartSize {
			part := buffer[start-offset : min(start+parallelPartSize, end)-offset]
			workers.Go(func() error {
				readStream(part, extent.Seed, extent.SourceOffset+start-extent.Offset)
				return nil
			})
		}
	}
	_ = workers.Wait() // No worker fails.
	if count < int64(len(buffer)) {
		return int(count), io.EOF
	}
	return int(count), nil
}

// NewReader returns a reader of the whole file.
func (c Content) NewReader() io.Reader { return io.NewSectionReader(c, 0, c.Size) }

func readStream(buffer []byte, seed Seed, offset int64) {
	for len(buffer) > 0 {
		input := strconv.AppendInt([]byte(seed+":"), offset/blockSize, 10)
		skipped := int(offset % blockSize)
		count := copy(buffer, sha3.SumSHAKE256(input, min(blockSize, skipped+len(buffer)))[skipped:])
		buffer, offset = buffer[count:], offset+int64(count)
	}
}

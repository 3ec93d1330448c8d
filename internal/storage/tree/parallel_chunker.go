package tree

import (
	"cmp"
	"crypto/sha3"
	"encoding/binary"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// minParallelChunkSize is the minimum chunk size from which a stream is scanned in parallel.
	minParallelChunkSize = 256 << 10
	// scanBlockSize is the number of positions that share one stored maximum.
	scanBlockSize = 8 << 10
	// scanUnitSize is the number of bytes that one goroutine scans.
	scanUnitSize = 256 << 10
	// scanAheadCount is the number of units that are scanned beyond those that the next cut needs.
	scanAheadCount = 8
)

// gearTable maps a byte to its term of the rolling hash.
type gearTable struct {
	terms [256]uint64
}

// newGearTable returns the values of cdc.NewSeededGearTable, which does not export them.
func newGearTable() *gearTable {
	const libraryCustomization = "c647d5de-0fff-40e6-963c-814bc404a64d"
	var table gearTable
	stream, encoded := sha3.NewCSHAKE128(nil, []byte(libraryCustomization)), make([]byte, 8*len(table.terms))
	_, _ = stream.Write([]byte(gearTableSeed)) // Neither call can fail.
	_, _ = stream.Read(encoded)
	for index := range table.terms {
		table.terms[index] = binary.LittleEndian.Uint64(encoded[8*index:])
	}
	return &table
}

// cutCandidate is a stream position with the hash of the gearWindowSize bytes before it.
type cutCandidate struct {
	position int64
	hash     uint64
}

func (g *gearTable) extendHash(hash uint64, data []byte) uint64 {
	for _, value := range data[max(0, len(data)-gearWindowSize):] {
		hash = hash<<1 + g.terms[value]
	}
	return hash
}

// findMaximum returns the first candidate with the greatest hash among the positions after each byte
// of data, which follows start.
func (g *gearTable) findMaximum(start cutCandidate, data []byte) cutCandidate {
	hash, bestHash, bestIndex := start.hash, uint64(0), 0
	for index := 0; index < len(data); index++ {
		// A new maximum is rare, so this loop skips nearly all bytes.
		for ; index+4 < len(data); index += 4 {
			values := data[index : index+4 : index+4]
			first := hash<<1 + g.terms[values[0]]
			second := first<<1 + g.terms[values[1]]
			third := second<<1 + g.terms[values[2]]
			fourth := third<<1 + g.terms[values[3]]
			if first > bestHash || second > bestHash || third > bestHash || fourth > bestHash {
				break
			}
			hash = fourth
		}
		if hash = hash<<1 + g.terms[data[index]]; hash > bestHash {
			bestHash, bestIndex = hash, index
		}
	}
	return cutCandidate{start.position + int64(bestIndex) + 1, bestHash}
}

// scanBlockInLanes returns the greatest hash after any byte of block. Each step of a rolling hash waits
// for the previous one, so it hashes the four quarters side by side.
func (g *gearTable) scanBlockInLanes(startHash uint64, block *[scanBlockSize]byte) uint64 {
	const laneSize = scanBlockSize / 4
	first, second := startHash, g.extendHash(0, block[:laneSize])
	third, fourth := g.extendHash(0, block[:2*laneSize]), g.extendHash(0, block[:3*laneSize])
	var frontMaximum, backMaximum uint64
	for index := range laneSize {
		first = first<<1 + g.terms[block[index]]
		second = second<<1 + g.terms[block[index+laneSize]]
		third = third<<1 + g.terms[block[index+2*laneSize]]
		fourth = fourth<<1 + g.terms[block[index+3*laneSize]]
		frontMaximum, backMaximum = max(frontMaximum, max(first, second)), max(backMaximum, max(third, fourth))
	}
	return max(frontMaximum, backMaximum)
}

// computeMaximumHash returns the hash of findMaximum, faster if data is a whole block.
func (g *gearTable) computeMaximumHash(startHash uint64, data []byte) uint64 {
	if len(data) != scanBlockSize {
		return g.findMaximum(cutCandidate{hash: startHash}, data).hash
	}
	return g.scanBlockInLanes(startHash, (*[scanBlockSize]byte)(data))
}

// scanBlock holds the hash before scanBlockSize bytes, and the greatest hash after any of them.
type scanBlock struct{ startHash, maximumHash uint64 }

// scanUnit holds the scan results of scanUnitSize bytes of the ring.
type scanUnit struct {
	scanner sync.WaitGroup
	blocks  [scanUnitSize / scanBlockSize]scanBlock
}

// parallelCutter cuts a stream exactly where the library's RepMaxCDC does, but hashes it on several cores.
//
// That algorithm needs only the first position with the greatest hash in a range. The hash at a
// position depends on nothing but the gearWindowSize bytes before it, so the maxima of all blocks can
// be computed independently. A range query combines them and rescans only the best block and its two partial ones.
// journal/large-file-transfer.md has the measurements.
type parallelCutter struct {
	gear    *gearTable
	minSize int64
	units   []scanUnit
	// ring holds stream position p at p modulo its length. Its spare capacity makes a chunk contiguous.
	ring []byte

	// end is the position after the last byte read.
	end   cutCandidate
	isEOF bool
}

func newParallelCutter(minSize int) *parallelCutter {
	c := &parallelCutter{gear: newGearTable(), minSize: int64(minSize)}
	// The ring also holds the chunk that is being visited. Its start, the end of the look-ahead and the
	// division each round by up to one unit.
	c.units = make([]scanUnit, (2*c.minSize+c.getLookAhead())/scanUnitSize+scanAheadCount+3)
	c.ring = make([]byte, len(c.units)*scanUnitSize, len(c.units)*scanUnitSize+2*minSize)
	return c
}

func (c *parallelCutter) getLookAhead() int64 { return (2 + horizonFactor) * c.minSize }

// splitStream reads the bytes for the next cut while another goroutine visits a chunk.
func (c *parallelCutter) splitStream(source io.Reader, visit func(chunk []byte) error) (err error) {
	c.end, c.isEOF = cutCandidate{}, false
	var visitor errgroup.Group
	defer func() {
		err = cmp.Or(visitor.Wait(), err)
		for index := range c.units {
			c.units[index].scanner.Wait()
		}
	}()
	for start := int64(0); ; {
		for !c.isEOF && c.end.position < start+c.getLookAhead()+scanAheadCount*scanUnitSize {
			if err := c.readUnit(source); err != nil {
				return err
			}
		}
		if start == c.end.position {
			return nil
		}
		end := c.findCut(start)
		if err := visitor.Wait(); err != nil {
			return err
		}
		chunk := c.sliceRing(start, end)
		visitor.Go(func() error { return visit(chunk) })
		start = end
	}
}

// sliceRing returns the bytes from start to end, which are at most one chunk.
func (c *parallelCutter) sliceRing(start, end int64) []byte {
	offset := int(start % int64(len(c.ring)))
	endOffset := offset + int(end-start)
	if endOffset > len(c.ring) {
		copy(c.ring[len(c.ring):endOffset], c.ring)
	}
	return c.ring[offset:endOffset:endOffset]
}

func (c *parallelCutter) getUnit(position int64) *scanUnit {
	return &c.units[position/scanUnitSize%int64(len(c.units))]
}

// readUnit reads the next unit and starts its scan. Only the last unit of a stream is short.
func (c *parallelCutter) readUnit(source io.Reader) error {
	start, unit := c.end, c.getUnit(c.end.position)
	unit.scanner.Wait()
	buffer, length := c.sliceRing(start.position, start.position+scanUnitSize), 0
	// io.ReadFull would not tell a short unit from a source that fails with io.ErrUnexpectedEOF.
	for length < len(buffer) && !c.isEOF {
		count, err := source.Read(buffer[length:])
		length += count
		if c.isEOF = isEndOfStream(err); err != nil && !c.isEOF {
			return err
		}
	}
	c.end = cutCandidate{start.position + int64(length), c.gear.extendHash(start.hash, buffer[:length])}
	if c.end.position < c.minSize {
		return nil // No cut can be in this unit, so a short file is not scanned at all.
	}
	unit.scanner.Go(func() {
		for offset := 0; offset < length; offset += scanBlockSize {
			data, block := buffer[offset:min(offset+scanBlockSize, length)], &unit.blocks[offset/scanBlockSize]
			block.startHash = c.gear.extendHash(start.hash, buffer[:offset])
			block.maximumHash = c.gear.computeMaximumHash(block.startHash, data)
		}
	})
	return nil
}

// findCut returns the end of the chunk that begins at start. While the best position gives too long
// a chunk, it repeats the search up to minSize before that position, which thus stays available.
func (c *parallelCutter) findCut(start int64) int64 {
	cut := min(c.end.position, start+c.getLookAhead())
	for cut >= start+2*c.minSize {
		cut = c.findRangeMaximum(start+c.minSize, cut-c.minSize)
	}
	return cut
}

// findRangeMaximum returns the first position with the greatest hash from first to last inclusive.
func (c *parallelCutter) findRangeMaximum(first, last int64) int64 {
	bestHash, bestStart := uint64(0), (first-1)/scanBlockSize*scanBlockSize
	for blockStart := bestStart; blockStart < last; blockStart += scanBlockSize {
		hash := c.waitForBlock(blockStart).maximumHash
		if hash > bestHash && (blockStart+1 < first || blockStart+scanBlockSize > last) {
			hash = c.rescanBlock(blockStart, first, last).hash
		}
		if hash > bestHash {
			bestHash, bestStart = hash, blockStart
		}
	}
	return c.rescanBlock(bestStart, first, last).position
}

func (c *parallelCutter) waitForBlock(blockStart int64) *scanBlock {
	unit := c.getUnit(blockStart)
	unit.scanner.Wait()
	return &unit.blocks[blockStart%scanUnitSize/scanBlockSize]
}

// rescanBlock returns the best candidate of a block among the positions from first to last inclusive.
func (c *parallelCutter) rescanBlock(blockStart, first, last int64) cutCandidate {
	from := max(blockStart, first-1)
	start := cutCandidate{from, c.gear.extendHash(c.waitForBlock(blockStart).startHash, c.sliceRing(blockStart, from))}
	return c.gear.findMaximum(start, c.sliceRing(from, min(blockStart+scanBlockSize, last)))
}

package tree

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"
)

type splitFunc func(io.Reader, func([]byte) error) error

// listChunkLengths also checks that the chunks are the bytes of data.
func listChunkLengths(t *testing.T, split splitFunc, data []byte) (lengths []int) {
	t.Helper()
	err := split(iotest.HalfReader(bytes.NewReader(data)), func(chunk []byte) error {
		if !bytes.HasPrefix(data, chunk) {
			return fmt.Errorf("chunk %d has wrong bytes", len(lengths))
		}
		data, lengths = data[len(chunk):], append(lengths, len(chunk))
		return nil
	})
	if err != nil || len(data) > 0 {
		t.Fatalf("%d bytes remain after error %v", len(data), err)
	}
	return lengths
}

// generateMixedStream alternates random runs with periodic ones, whose hashes tie.
func generateMixedStream(random *rand.Rand, size, maxRunSize int) []byte {
	source := rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32())})
	var data []byte
	for len(data) < size {
		runSize := 1 + random.IntN(maxRunSize)
		pattern := make([]byte, []int{1, 3, 1000, runSize, runSize, runSize}[random.IntN(6)])
		_, _ = source.Read(pattern)
		data = append(data, bytes.Repeat(pattern, 1+runSize/len(pattern))...)
	}
	return data[:size]
}

func TestParallelCutterMatchesTheLibrary(t *testing.T) {
	for _, meanSize := range []int{4096, 20_001, 350_000, DefaultMeanChunkSize} {
		chunker, err := NewChunker(meanSize)
		if err != nil {
			t.Fatal(err)
		}
		cutter, random := newParallelCutter(chunker.minSize), rand.New(rand.NewPCG(uint64(meanSize), 0))
		sizes := []int{0, 1, 3 * len(cutter.ring)}
		for _, boundary := range []int{chunker.minSize, chunker.MaxChunkSize(), int(cutter.getLookAhead()), scanUnitSize, len(cutter.ring)} {
			sizes = append(sizes, boundary-1, boundary, boundary+1)
		}
		for _, size := range sizes {
			data := generateMixedStream(random, size, 3*meanSize)
			expected, actual := listChunkLengths(t, chunker.splitSerially, data), listChunkLengths(t, cutter.splitStream, data)
			if !slices.Equal(expected, actual) {
				t.Fatalf("%d bytes at mean size %d: expected lengths %v, actual %v", size, meanSize, expected, actual)
			}
		}
	}
}

func TestMaximumHashOfABlockMatchesTheScalarSearch(t *testing.T) {
	gear, random := newGearTable(), rand.New(rand.NewPCG(1, 0))
	for index := range 5000 {
		data, startHash := generateMixedStream(random, scanBlockSize, scanBlockSize), random.Uint64()
		expected := gear.findMaximum(cutCandidate{hash: startHash}, data).hash
		for _, actual := range []uint64{gear.computeMaximumHash(startHash, data), gear.scanBlockInLanes(startHash, (*[scanBlockSize]byte)(data))} {
			if expected != actual {
				t.Fatalf("block %d: expected hash %#x, actual %#x", index, expected, actual)
			}
		}
	}
}

func TestParallelCutterReportsErrors(t *testing.T) {
	cutter, data := newParallelCutter(minParallelChunkSize), make([]byte, 10<<20+1)
	for _, expected := range []error{io.ErrUnexpectedEOF, fmt.Errorf("wrapped: %w", io.EOF)} {
		source := io.MultiReader(bytes.NewReader(data), iotest.ErrReader(expected))
		if actual := cutter.splitStream(source, func([]byte) error { return nil }); !errors.Is(actual, expected) {
			t.Errorf("expected the source's error %v, actual %v", expected, actual)
		}
		if actual := cutter.splitStream(bytes.NewReader(data), func([]byte) error { return expected }); !errors.Is(actual, expected) {
			t.Errorf("expected the error %v of visit, actual %v", expected, actual)
		}
	}
}

func BenchmarkLargeChunks(b *testing.B) {
	chunker, err := NewChunker(DefaultMeanChunkSize)
	if err != nil {
		b.Fatal(err)
	}
	data := make([]byte, 256<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for name, split := range map[string]splitFunc{"serial": chunker.splitSerially, "parallel": chunker.SplitStream} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				if err := split(bytes.NewReader(data), func([]byte) error { return nil }); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkScanBlock(b *testing.B) {
	gear, data := newGearTable(), make([]byte, scanUnitSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for name, scan := range map[string]func(uint64, *[scanBlockSize]byte) uint64{
		"serial": func(_ uint64, block *[scanBlockSize]byte) uint64 {
			return gear.findMaximum(cutCandidate{}, block[:]).hash
		},
		"lanes": gear.scanBlockInLanes,
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(scanUnitSize)
			for b.Loop() {
				for block := range slices.Chunk(data, scanBlockSize) {
					scan(0, (*[scanBlockSize]byte)(block))
				}
			}
		})
	}
}

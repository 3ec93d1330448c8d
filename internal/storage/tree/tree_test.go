package tree

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// buildTree returns the tree of source and all of its blobs.
func buildTree(t testing.TB, meanSize int, source io.Reader) (Root, map[Root][]byte) {
	t.Helper()
	chunker, err := NewChunker(meanSize)
	if err != nil {
		t.Fatal(err)
	}
	blobs := map[Root][]byte{}
	builder := NewBuilder(func(node Root, data []byte) error { blobs[node] = data; return nil })
	splitErr := chunker.SplitStream(source, func(chunk []byte) error {
		if len(chunk) == 0 || len(chunk) > chunker.MaxChunkSize() {
			t.Fatalf("chunk size %d is not in 1 to %d", len(chunk), chunker.MaxChunkSize())
		}
		root := ComputeChunkRoot(chunk)
		blobs[root] = bytes.Clone(chunk)
		return builder.AddChunk(root)
	})
	root, err := builder.Finish()
	if err := errors.Join(splitErr, err); err != nil {
		t.Fatal(err)
	}
	return root, blobs
}

func appendTree(t *testing.T, output []byte, root Root, blobs map[Root][]byte) []byte {
	if root.Depth == 0 {
		return append(output, blobs[root]...)
	}
	children, err := DecodeNode(root, blobs[root])
	if err != nil {
		t.Fatal(err)
	}
	for _, child := range children {
		output = appendTree(t, output, child, blobs)
	}
	return output
}

// A failure means that the stored format changed and new files no longer deduplicate with old ones.
func TestFormatVectors(t *testing.T) {
	for _, vector := range []struct {
		meanSize, fileSize int
		expected           string
	}{
		{64, 1 << 20, "7405618b9faeb32d0b99b8737542ea6f32a7af346d9e38080c60e23986cc77ea"},
		{100, 1 << 20, "03cb155d97e40e0d9c366f186178dff9175a4e47a9bd42345a866a178f2b8b6e"},
		{4096, 4 << 20, "bfb6cd843681f801ee07457f30ed225172a36e22f3f3f2b920523a8fefdb9f18"},
		{2 << 20, 24 << 20, "767637790ec0bbc42a929b1a75fe90b832338aedfe96cc3f0d12e7588f10f429"},
		{4 << 20, 40 << 20, "d03ac35fc427e9132efba13a4491bc079e33af55810b748b51ed76e43f592802"},
	} {
		root, _ := buildTree(t, vector.meanSize, bytes.NewReader(testutil.GenerateBytes(1, vector.fileSize)))
		if actual := root.Ref.String(); actual != vector.expected {
			t.Errorf("mean size %d: expected %s actual %s", vector.meanSize, vector.expected, actual)
		}
	}
}

func TestMeanChunkSize(t *testing.T) {
	for _, expected := range []int{64, 85, 86, 4096, 64 << 10, 2 << 20} {
		chunker, _ := NewChunker(expected)
		size, chunkCount := max(150*expected, 8<<20), 0
		err := chunker.SplitStream(io.LimitReader(rand.NewChaCha8([32]byte{2}), int64(size)), func([]byte) error { chunkCount++; return nil })
		actual := float64(size) / float64(chunkCount)
		t.Logf("mean size %d: actual %.1f", expected, actual)
		if err != nil || math.Abs(actual/float64(expected)-1) > 0.04 {
			t.Errorf("expected mean %d, actual %.1f, error %v", expected, actual, err)
		}
	}
}

func TestTreeIsIndependentOfReadSizes(t *testing.T) {
	for _, meanSize := range []int{64, 256} {
		chunker, _ := NewChunker(meanSize)
		for size := 0; size < 300_000; size += 1 + size/400*size/4%50_000 {
			data := testutil.GenerateBytes(1, size)
			expected, blobs := buildTree(t, meanSize, iotest.OneByteReader(bytes.NewReader(data)))
			builder := NewBuilder(func(Root, []byte) error { return nil })
			_ = chunker.SplitBytes(data, func(chunk []byte) error { return builder.AddChunk(ComputeChunkRoot(chunk)) })
			if actual, _ := builder.Finish(); actual != expected || !bytes.Equal(appendTree(t, nil, actual, blobs), data) {
				t.Fatalf("mean size %d, file size %d: expected %v, actual %v, or the bytes differ", meanSize, size, expected, actual)
			}
		}
	}
}

func TestInsertionChangesFewBlobs(t *testing.T) {
	for _, meanSize := range []int{64, 256} {
		data := testutil.GenerateBytes(1, 8000*meanSize)
		root, original := buildTree(t, meanSize, bytes.NewReader(data))
		const insertionCount = 20
		var newChunkCount, newNodeCount int
		for index := range insertionCount {
			_, edited := buildTree(t, meanSize, bytes.NewReader(slices.Insert(slices.Clone(data), index*len(data)/insertionCount, 7)))
			for subtree := range edited {
				if original[subtree] == nil && subtree.Depth == 0 {
					newChunkCount++
				} else if original[subtree] == nil {
					newNodeCount++
				}
			}
		}
		t.Logf("mean size %d, depth %d: %d new chunks, %d new nodes", meanSize, root.Depth, newChunkCount, newNodeCount)
		if newChunkCount > 3*insertionCount || newNodeCount > 2*int(root.Depth)*insertionCount {
			t.Errorf("%d insertions changed more than 3 chunks or 2 nodes a level each", insertionCount)
		}
	}
}

func TestEqualChunksGiveBoundedNodesAndDepth(t *testing.T) {
	for name, ref := range map[string]blob.Ref{"always a boundary": {}, "never a boundary": {3: 1}} {
		builder := NewBuilder(func(node Root, data []byte) error { _, err := DecodeNode(node, data); return err })
		for range 1 << 18 {
			if err := builder.AddChunk(Root{Ref: ref, Size: 48}); err != nil {
				t.Fatal(err)
			}
		}
		if root, err := builder.Finish(); err != nil || root.Depth > 6 || root.Size != 48<<18 {
			t.Errorf("%s: root %v, error %v", name, root, err)
		}
	}
}

func TestLimitsAreEnforced(t *testing.T) {
	for _, meanSize := range []int{-1, 63, 4<<20 + 1} {
		if _, err := NewChunker(meanSize); !errors.Is(err, errcode.Invalid) {
			t.Errorf("mean size %d: expected invalid, actual %v", meanSize, err)
		}
	}
	builder := NewBuilder(func(Root, []byte) error { return nil })
	if err := builder.AddChunk(Root{Size: MaxFileSize}); err != nil {
		t.Fatal(err)
	}
	if err := builder.AddChunk(Root{Size: 1}); !errors.Is(err, errcode.TooLarge) {
		t.Errorf("expected too_large, actual %v", err)
	}
}

func TestStreamErrorIsReturned(t *testing.T) {
	chunker, _ := NewChunker(256)
	for _, expected := range []error{io.ErrUnexpectedEOF, fmt.Errorf("connection lost: %w", io.EOF)} {
		source := io.MultiReader(bytes.NewReader(testutil.GenerateBytes(1, 5000)), iotest.ErrReader(expected))
		if actual := chunker.SplitStream(source, func([]byte) error { return nil }); !errors.Is(actual, expected) {
			t.Errorf("expected %v, actual %v", expected, actual)
		}
	}
}

func TestMalformedNodesAreRefused(t *testing.T) {
	expectInvalid := func(parent Root, data []byte) {
		t.Helper()
		if _, err := DecodeNode(parent, data); !errors.Is(err, errcode.Invalid) {
			t.Errorf("expected invalid, actual %v", err)
		}
	}
	parent, data := EncodeNode([]Root{{Size: 5}, {Size: 6}})
	expectInvalid(Root{Depth: 1, Size: 12}, data)
	expectInvalid(Root{Depth: 2, Size: 11}, data)
	expectInvalid(Root{Depth: 1}, data[:5])
	expectInvalid(parent, data[:len(data)-1])
	expectInvalid(parent, data[1:])
	expectInvalid(EncodeNode([]Root{{Size: 5}, {}}))
	expectInvalid(EncodeNode([]Root{{Size: blob.MaxSize + 1}}))
	expectInvalid(EncodeNode([]Root{{Depth: MaxDepth, Size: 1}}))
	expectInvalid(EncodeNode(slices.Repeat([]Root{{Size: 1}}, MaxFanOut+1)))
	expectInvalid(EncodeNode(slices.Repeat([]Root{{Depth: 5, Size: MaxFileSize}}, 2)))
}

func FuzzDecodeNode(f *testing.F) {
	for _, children := range [][]Root{{{Size: 1}}, {{Depth: 2, Size: 1 << 30}, {Depth: 2, Size: 9}}} {
		parent, data := EncodeNode(children)
		f.Add(AppendRoot(nil, parent), data)
	}
	f.Fuzz(func(t *testing.T, encodedParent, data []byte) {
		expected := ReadRoot(codec.NewDecoder(encodedParent))
		expected.Ref = blob.ComputeRef(data)
		if children, err := DecodeNode(expected, data); err == nil {
			if actual, _ := EncodeNode(children); actual != expected {
				t.Errorf("expected %v, actual %v", expected, actual)
			}
		}
	})
}

func BenchmarkSplitBytes(b *testing.B) {
	data := testutil.GenerateBytes(1, 64<<20)
	for _, meanSize := range []int{64, 4096, 2 << 20} {
		b.Run(fmt.Sprint(meanSize), func(b *testing.B) {
			chunker, _ := NewChunker(meanSize)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				_ = chunker.SplitBytes(data, func([]byte) error { return nil })
			}
		})
	}
}

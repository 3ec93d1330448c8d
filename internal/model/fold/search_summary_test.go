package fold

import (
	"encoding/binary"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func encodeFileRow(name string, size, modTime int64, author byte) []byte {
	row := binary.AppendUvarint(codec.AppendBytes([]byte{searchIsFile}, name), uint64(size))
	return append(binary.BigEndian.AppendUint64(row, uint64(modTime)), author, 0, 0, 0)
}

func TestSummaryRulesOutOnlyBlocksWithoutAMatch(t *testing.T) {
	rows := append(encodeFileRow("take.wav", 10, -5, 1), encodeFileRow("clip.mov", 20, 5, 2)...)
	for index, testCase := range []struct {
		bounds   SearchBounds
		expected bool
	}{
		{SearchBounds{NamePart: []byte("ip.mov")}, true},
		{SearchBounds{NamePart: []byte("xy")}, true},
		{SearchBounds{NamePart: []byte("clip.wav")}, false},
		{SearchBounds{File: &FileBounds{20, 30, 5, 9, 1 << 2}}, true},
		{SearchBounds{File: &FileBounds{0, 10, -9, -5, 1 << 1}}, true},
		{SearchBounds{File: &FileBounds{21, 30, -9, 9, 1 << 1}}, false},
		{SearchBounds{File: &FileBounds{0, 9, -9, 9, 1 << 1}}, false},
		{SearchBounds{File: &FileBounds{0, 30, 6, 9, 1 << 1}}, false},
		{SearchBounds{File: &FileBounds{0, 30, -9, -6, 1 << 1}}, false},
		{SearchBounds{File: &FileBounds{0, 30, -9, 9, 1 << 3}}, false},
	} {
		if actual := testCase.bounds.mayMatchSummary(summarizeBlock(rows)); actual != testCase.expected {
			t.Errorf("case %d: expected %t, actual %t", index, testCase.expected, actual)
		}
		testutil.RequireEqual(t, true, testCase.bounds.mayMatchSummary(summarizeBlock(append(rows, searchIsInexact, 0))))
	}
}

func FuzzSummarizeBlock(f *testing.F) {
	f.Add(encodeFileRow("take.wav", 10, -5, 1), "clip.mov")
	f.Fuzz(func(t *testing.T, otherRows []byte, name string) {
		bounds := SearchBounds{NamePart: []byte(name), File: &FileBounds{7, 7, 3, 3, 1}}
		testutil.RequireEqual(t, true, bounds.mayMatchSummary(summarizeBlock(append(encodeFileRow(name, 7, 3, 0), otherRows...))))
		bounds.mayMatchSummary(otherRows)
	})
}

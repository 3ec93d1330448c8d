package mergegraph

import (
	"errors"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/textmerge"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// textContents has the readable versions, by the first byte of their claim.
type textContents map[byte]string

func (c textContents) ReadVersion(version fold.Head) ([]byte, error) {
	text, exists := c[version.Claim[0]]
	if !exists {
		return nil, errors.New("the content is unavailable")
	}
	return []byte(text), nil
}

func (textContents) MergeTexts(base, first, second []byte) ([]byte, error) {
	return textmerge.Merge(textmerge.FormatLines, base, first, second)
}

// Claims 2 to 5 are concurrent edits of claim 1, in rank order. Record 9 merges 2 and 3.
func TestLargerMergeKeepsEveryEditOfAListedMerge(t *testing.T) {
	createHead := func(number byte) fold.Head {
		return fold.Head{Claim: blob.Ref{number}, Rank: claim.Rank{Timestamp: int64(number), Ref: blob.Ref{number}}}
	}
	operations, heads := []fold.Operation{{Head: createHead(1)}}, []blob.Ref{{2}, {3}, {4}, {5}}
	for _, head := range heads {
		operations = append(operations, fold.Operation{Head: createHead(head[0]), Supersedes: []blob.Ref{{1}}})
	}
	graph := newGraph(operations, []fold.Head{{Claim: blob.Ref{9}, Rank: createHead(3).Rank, Inputs: heads[:2]}})
	contents := textContents{1: "a\nb\nc\nd\n", 3: "a\nB\nc\nd\n", 4: "a\nb\nC\nd\n", 5: "a\nb\nc\nD\n", 9: "A\nB\nc\nd\n"}
	checkMerge := func(expectedText string, expectedInputs ...blob.Ref) {
		t.Helper()
		result := graph.Merge(heads, contents)
		testutil.RequireEqual(t, expectedText, string(result.Data))
		testutil.RequireEqual(t, expectedInputs, fold.ListClaims(result.Inputs...))
		testutil.RequireEqual(t, len(expectedInputs) == len(heads), result.Err == nil)
	}
	checkMerge("A\nB\nC\nD\n", blob.Ref{5}, blob.Ref{4}, blob.Ref{3}, blob.Ref{2})

	contents[2], contents[4] = "A\nb\nc\nd\n", "overlap\nb\nc\nd\n"
	checkMerge("overlap\nb\nc\nD\n", blob.Ref{5}, blob.Ref{4})
}

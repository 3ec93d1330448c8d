package completeness

import (
	"bytes"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

func FuzzDecodeRows(f *testing.F) {
	f.Add(append(tree.AppendRoot(nil, tree.Root{Depth: 1, Size: 5000}), make([]byte, 2*blob.RefSize)...), make([]byte, blob.RefSize+2))
	f.Add(bytes.Repeat([]byte{0xff}, 100), []byte{})
	f.Fuzz(func(t *testing.T, keySuffix, value []byte) {
		row := decodeMissingRow(append(claim.ProjectID{}.AppendIndexPrefix(nil, tableMissing), keySuffix...), value)
		if row.Root.Size < 0 || row.Root.Size > tree.MaxFileSize || row.Root.Depth > tree.MaxDepth {
			t.Fatalf("the root %+v exceeds the limits of a tree", row.Root)
		}
		if id, _ := decodeProjectRow(value); len(value) >= len(id) && !bytes.HasPrefix(value, id[:]) {
			t.Fatalf("the project id %s is not the start of the row %x", id, value)
		}
	})
}

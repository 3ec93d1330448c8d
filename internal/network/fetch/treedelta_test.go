package fetch

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func openStore(t testing.TB) *store.Store {
	packs, err := store.Open(store.Options{FS: faultfs.New(), Directory: "/peer", Logger: slog.New(slog.DiscardHandler)})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, packs.Close()) })
	_, err = packs.Recover(func(*pebble.Batch, []store.Record) (func(error), error) { return func(error) {}, nil })
	testutil.RequireNoError(t, err)
	return packs
}

// FuzzDecodeTreeDelta checks that an accepted delta yields only blobs of its tree.
func FuzzDecodeTreeDelta(f *testing.F) {
	packs := openStore(f)
	storeTree := func(chunks ...[]byte) (root tree.Root, records []store.Record) {
		var children []tree.Root
		for _, chunk := range chunks {
			children = append(children, tree.ComputeChunkRoot(chunk))
			records = append(records, store.Record{Kind: store.KindContent, Ref: children[len(children)-1].Ref, Data: chunk})
		}
		root, node := tree.EncodeNode(children)
		records = append(records, store.Record{Kind: store.KindContent, Ref: root.Ref, Data: node})
		testutil.RequireNoError(f, packs.Write(f.Context(), store.WriteRequest{Records: records}))
		return root, records
	}
	first, second := testutil.GenerateBytes(1, 500), testutil.GenerateBytes(2, 500)
	base, _ := storeTree(first, second)
	root, expected := storeTree(first, slices.Concat([]byte("start"), second, []byte("end")))
	blobs, key := newBlobStore(packs, nil), treeKey{root: root}
	seed := blobs.getDelta(key, base)
	if records, err := blobs.decodeTreeDelta(key, seed); len(records) != 2 || err != nil {
		f.Fatalf("expected a node and a chunk, actual %d records with error %v", len(records), err)
	}
	f.Add(seed[len(deltaMarker):])
	f.Fuzz(func(t *testing.T, body []byte) {
		records, _ := blobs.decodeTreeDelta(key, slices.Concat(deltaMarker, body))
		for _, actual := range records {
			if !slices.ContainsFunc(expected, func(record store.Record) bool {
				return record.Ref == actual.Ref && bytes.Equal(record.Data, actual.Data)
			}) {
				t.Fatalf("blob %s is not part of the tree", actual.Ref)
			}
		}
	})
}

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

func TestReceivedDeltasAreServedAgainAndStoredIntact(t *testing.T) {
	author, keeper := newBlobStore(openStore(t), nil), newBlobStore(openStore(t), nil)
	storeChunk := func(blobs *blobStore, chunk []byte) tree.Root {
		root := tree.ComputeChunkRoot(chunk)
		records := []store.Record{{Kind: store.KindContent, Ref: root.Ref, Data: chunk}}
		testutil.RequireNoError(t, blobs.store.Write(t.Context(), store.WriteRequest{Records: records}))
		return root
	}
	text := testutil.GenerateText(1, 300_000)
	storeChunk(author, text)
	base := storeChunk(keeper, text)
	for offset := 0; offset < len(text); offset += 70_000 {
		edited := slices.Concat(text[:offset], []byte("inserted"), text[offset:])
		key := treeKey{root: storeChunk(author, edited)}
		body := author.getDelta(key, base)
		records, err := keeper.decodeTreeDelta(key, body)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, body, keeper.getDelta(key, base)) // The keeper could not encode it yet.

		testutil.RequireNoError(t, keeper.writeRecords(key.project, store.WriteRequest{Records: records}))
		actual, err := keeper.store.Read(key.root.Ref)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, true, bytes.Equal(edited, actual))
	}
}

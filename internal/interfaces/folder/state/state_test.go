package state

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func openStore(t *testing.T, path string) *Store {
	store, err := Open(path, Options{})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { store.database.Close() })
	t.Cleanup(func() { _ = store.releaseSnapshot() })
	return store
}

func listNames(records []*Record) (names []string) {
	for _, record := range records {
		names = append(names, record.Name)
	}
	return names
}

func TestIndexesFollowMovesAndDeletes(t *testing.T) {
	store := openStore(t, filepath.Join(t.TempDir(), "state"))
	setRecord := func(id, parent ID, name string, kind localfs.Kind) {
		store.SetRecord(id, &Record{ID: id, Parent: parent, Name: name, Version: Version{Permanode: blob.Ref{byte(id)}}, StatSignature: localfs.StatSignature{Kind: kind, Inode: uint64(id)}})
	}
	setRecord(1, RootID, "day", localfs.KindDirectory)
	setRecord(2, 1, "cut.txt", localfs.KindFile)
	setRecord(3, 1, "cut.txt2", localfs.KindFile)
	setRecord(4, 1, "deleted", localfs.KindFile)
	testutil.RequireNoError(t, store.Commit())
	setRecord(1, RootID, "renamed", localfs.KindDirectory)
	setRecord(5, 1, "CUT.conflict-0123456789ab.txt", localfs.KindFile)
	store.SetRecord(4, nil)
	testutil.RequireNoError(t, store.Commit())

	testutil.RequireEqual(t, []string{"renamed"}, listNames(store.ListChildren(RootID, 10)))
	testutil.RequireEqual(t, []string{"renamed"}, listNames(store.ListDirectories()))
	testutil.RequireEqual(t, []string{"cut.txt", "CUT.conflict-0123456789ab.txt"}, listNames(store.ListGroup(1, GetGroup("Cut.txt"))))
	testutil.RequireEqual(t, []string{"cut.txt2"}, listNames(store.FindByIdentity(localfs.StatSignature{Inode: 3})))
	testutil.RequireEqual(t, []string{"renamed"}, listNames(store.FindByPermanode(blob.Ref{1})))
	testutil.RequireEqual(t, 0, len(store.FindByPermanode(blob.Ref{4}))+len(store.FindByIdentity(localfs.StatSignature{Inode: 4})))
	testutil.RequireNoError(t, store.Err())
}

func TestUnidentifiedRecordIsFoundOnceItHasAnInode(t *testing.T) {
	store := openStore(t, filepath.Join(t.TempDir(), "state"))
	signature := localfs.StatSignature{Size: 5, ModTime: 7}
	for id, name := range []string{1: "installed", 2: "abandoned"} {
		if name != "" {
			store.SetUnidentifiedRecord(&Record{ID: ID(id), Name: name, Version: Version{Permanode: blob.Ref{byte(id)}}, StatSignature: signature})
		}
	}
	testutil.RequireNoError(t, store.Commit())
	testutil.RequireEqual(t, 0, len(store.FindByIdentity(signature)))
	testutil.RequireEqual(t, []string{"installed"}, listNames(store.FindByPermanode(blob.Ref{1})))

	signature.Inode = 9
	store.SetRecord(1, &Record{ID: 1, Name: "installed", StatSignature: signature})
	store.SetRecord(2, nil)
	testutil.RequireNoError(t, store.Commit())
	testutil.RequireEqual(t, []string{"installed"}, listNames(store.FindByIdentity(signature)))
	testutil.RequireNoError(t, store.Err())
}

func TestPermanodesAreFoundThroughFlushesAndReopenings(t *testing.T) {
	const permanodeCount, roundCount, changeCount = maxDeferredCount, 10, maxDeferredCount / 2
	path, random := filepath.Join(t.TempDir(), "state"), rand.New(rand.NewPCG(1, 2))
	getPermanode := func(index int) blob.Ref { return blob.ComputeRef(fmt.Append(nil, index)) }
	store, records := openStore(t, path), map[ID]*Record{}
	for round := range roundCount {
		for range changeCount {
			id := store.NewID()
			if random.IntN(4) == 0 {
				id = 1 + ID(random.Uint64N(uint64(id)))
			}
			records[id] = &Record{ID: id, Name: fmt.Sprint(id), LocalName: fmt.Sprint(id), IsIgnored: random.IntN(8) == 0}
			if records[id].Permanode = getPermanode(random.IntN(permanodeCount)); random.IntN(8) == 0 {
				delete(records, id)
			}
			store.SetRecord(id, records[id])
		}
		if testutil.RequireNoError(t, store.Commit()); round%3 == 1 {
			testutil.RequireNoError(t, store.Close())
			store = openStore(t, path)
		}
		expected, ignoredCount := map[blob.Ref][]string{}, 0
		for _, id := range slices.Sorted(maps.Keys(records)) {
			if expected[records[id].Permanode] = append(expected[records[id].Permanode], records[id].Name); records[id].IsIgnored {
				ignoredCount++
			}
		}
		for index := range permanodeCount {
			permanode := getPermanode(index)
			testutil.RequireEqual(t, expected[permanode], listNames(store.FindByPermanode(permanode)))
		}
		ignored, err := store.FindIgnored(slices.Collect(maps.Keys(expected)))
		testutil.RequireNoError(t, errors.Join(err, store.Err()))
		testutil.RequireEqual(t, ignoredCount, len(ignored))
	}
	testutil.RequireEqual(t, true, store.deferred.firstID > 2*maxDeferredCount)
}

func TestIntentsLastUntilTheNextCommit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	store := openStore(t, path)
	version := Version{Permanode: blob.Ref{1}, Content: claim.Content{Root: tree.ComputeChunkRoot([]byte("v1")), ModTime: 5}}
	expected := []Intent{{Record: Record{ID: 1, Name: "x", LocalName: "X", Version: version, Intended: &version}, Permanode: blob.Ref{1}, WriteTime: 7}}
	testutil.RequireNoError(t, store.Commit(expected...))
	testutil.RequireNoError(t, store.Close())
	store = openStore(t, path)
	testutil.RequireEqual(t, expected, store.ListIntents())
	testutil.RequireNoError(t, store.Commit())
	testutil.RequireEqual(t, 0, len(store.ListIntents()))
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(appendRecord(nil, &Record{Name: "x", LocalName: "X", Version: Version{Timestamp: -1, IsOwn: true}, StatSignature: localfs.StatSignature{Size: 5, Inode: 1 << 40}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var record, decoded Record
		decoder := codec.NewDecoder(data)
		if readRecord(decoder, &record); decoder.Finish() != nil || record.Content.IsUnsupported || (record.Intended != nil && record.Intended.Content.IsUnsupported) {
			return
		}
		expected := appendRecord(nil, &record)
		if readRecord(codec.NewDecoder(expected), &decoded); !bytes.Equal(expected, appendRecord(nil, &decoded)) {
			t.Fatalf("expected %x, actual %x", expected, appendRecord(nil, &decoded))
		}
	})
}

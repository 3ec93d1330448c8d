package addressbook

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

func createKey(index int) ed25519.PrivateKey {
	seed := blob.ComputeRef(fmt.Append(nil, index))
	return ed25519.NewKeyFromSeed(seed[:])
}

func createLocation(port int) Location {
	return Location{
		Addresses: []netip.AddrPort{netip.MustParseAddrPort(fmt.Sprint("192.0.2.1:", port)), netip.MustParseAddrPort("[2001:db8::1]:7")},
		Relays:    []claim.DeviceID{{1}},
	}
}

// createList returns one record whose port equals its sequence number.
func createList(keyIndex, sequence int) []byte {
	return codec.AppendBytes(nil, signRecord(createKey(keyIndex), uint64(sequence), createLocation(sequence)))
}

func openBook(t testing.TB, directory string, lists ...[]byte) *Book {
	t.Helper()
	book, err := Open(directory, AcceptAll)
	if err == nil {
		_, err = book.Merge(slices.Concat(lists...))
	}
	if err == nil {
		err = book.Save()
	}
	if err != nil {
		t.Fatal(err)
	}
	return book
}

func requireLocation(t *testing.T, book *Book, keyIndex int, expected Location) {
	t.Helper()
	if actual := book.Lookup(claim.GetDeviceID(createKey(keyIndex))); !expected.Equal(actual) {
		t.Fatalf("device %d: expected %v, actual %v", keyIndex, expected, actual)
	}
}

func TestNewestValidRecordWinsInAnyOrder(t *testing.T) {
	forged := createList(0, 9)
	forged[len(forged)-1] ^= 1
	requireLocation(t, openBook(t, t.TempDir(), forged), 0, Location{})
	lists, random := [][]byte{createList(0, 1), createList(0, 2), forged}, rand.New(rand.NewPCG(1, 1))
	for range 20 {
		random.Shuffle(len(lists), func(i, j int) { lists[i], lists[j] = lists[j], lists[i] })
		requireLocation(t, openBook(t, t.TempDir(), lists...), 0, createLocation(2))
	}
}

func runExchange(t *testing.T, sender, receiver *Book) (byteCount int) {
	for message := sender.StartExchange(); message != nil; sender, receiver = receiver, sender {
		list, reply, err := receiver.StepExchange(message)
		if err == nil {
			_, err = sender.Merge(list)
		}
		if err != nil {
			t.Fatal(err)
		}
		byteCount, message = byteCount+len(message)+len(list), reply
	}
	return byteCount
}

func TestExchangeCostsByDifference(t *testing.T) {
	var shared []byte
	for index := range 1000 {
		shared = append(shared, createList(index, 1)...)
	}
	a := openBook(t, t.TempDir(), shared, createList(1000, 1), createList(0, 2))
	b := openBook(t, t.TempDir(), shared, createList(1, 3))
	if byteCount := runExchange(t, a, b); byteCount > len(shared)/50 {
		t.Errorf("3 differences among %d bytes cost %d bytes", len(shared), byteCount)
	}
	requireLocation(t, a, 1, createLocation(3))
	requireLocation(t, b, 0, createLocation(2))
	requireLocation(t, b, 1000, createLocation(1))
	if expected, actual := 1+hashSize, runExchange(t, b, a); expected != actual {
		t.Errorf("bytes for equal books: expected %d, actual %d", expected, actual)
	}
}

func TestCacheSurvivesATornAppend(t *testing.T) {
	directory := t.TempDir()
	openBook(t, directory, createList(0, 1))
	openBook(t, directory, createList(0, 2), createList(1, 1))
	if err := os.Truncate(filepath.Join(directory, CacheFileName), int64(3*len(createList(0, 1))-10)); err != nil {
		t.Fatal(err)
	}
	openBook(t, directory, createList(2, 1))
	book := openBook(t, directory)
	requireLocation(t, book, 0, createLocation(2))
	requireLocation(t, book, 1, Location{})
	requireLocation(t, book, 2, createLocation(1))
}

func TestCacheIsCompacted(t *testing.T) {
	directory := t.TempDir()
	book := openBook(t, directory)
	const updateCount = 3000
	for sequence := 1; sequence <= updateCount; sequence++ {
		if _, err := book.Merge(createList(0, sequence)); err != nil || book.Save() != nil {
			t.Fatalf("update %d failed: %v", sequence, err)
		}
	}
	if data, err := os.ReadFile(filepath.Join(directory, CacheFileName)); err != nil || len(data) > minCompactionSize+1000 {
		t.Fatalf("cache has %d bytes, error %v", len(data), err)
	}
	requireLocation(t, openBook(t, directory), 0, createLocation(updateCount))
}

func FuzzMessages(f *testing.F) {
	valid := createList(0, 1)
	f.Add(valid)
	f.Add(append([]byte{stepDigests}, make([]byte, bucketCount*hashSize)...))
	f.Add(appendHashes(append([]byte{stepOffer}, bytes.Repeat([]byte{0xff}, 8)...), []uint64{1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		book := &Book{isMember: AcceptAll, records: map[claim.DeviceID]*entry{}}
		_, _ = book.Merge(slices.Concat(valid, data))
		_, _, _ = book.StepExchange(data)
		requireLocation(t, book, 0, createLocation(1))
	})
}

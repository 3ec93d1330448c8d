package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	testDirectory = "peer"
	testIndexPath = "peer/index"
	testReserve   = 256 << 10
	// tableIndexerLog holds the refs that the fixture's Indexer has received, in order.
	tableIndexerLog = 0x80
)

// fixture is a recovered store that records its callbacks.
type fixture struct {
	*Store
	report         RecoveryReport
	claimLossCount atomic.Int64
	logLength      uint64
	otherOwnerRefs []blob.Ref // what the Indexer has received only for other owners than the log
	// indexerHook, if set, runs at the start of the Indexer.
	indexerHook func() error

	mutex   sync.Mutex
	damaged []Damage
}

func buildTestOptions(fs *faultfs.FS) Options {
	return Options{FS: fs, Directory: testDirectory, ReserveBytes: testReserve, packSize: minPackSize, minSealedSize: 1}
}

// buildOptionsWithoutTables gives packs that have only the records of the test.
func buildOptionsWithoutTables(fs *faultfs.FS) Options {
	options := buildTestOptions(fs)
	options.minSealedSize = math.MaxInt64
	return options
}

func tryOpenFixture(original Options) (_ *fixture, err error) {
	f, options := &fixture{}, original
	if options.OnClaimLoss == nil {
		options.OnClaimLoss = func() error {
			f.claimLossCount.Add(1)
			return nil
		}
	}
	if options.Owners == nil {
		options.Owners = []IndexOwner{{Name: "log", Version: 1, Tables: []byte{tableIndexerLog}}}
	}
	if f.Store, err = Open(options); err != nil {
		return nil, err
	}
	f.SetDamageHandler(func(damage Damage) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.damaged = append(f.damaged, damage)
	})
	log, err := f.readIndexerLog()
	if f.logLength = uint64(len(log)); err == nil {
		f.report, err = f.Recover(f.appendToIndexerLog)
	}
	if err == nil {
		return f, nil
	}
	if err = errors.Join(err, f.Close()); f.Err() != nil {
		return tryOpenFixture(original) // as Store.Failed asks of the owner
	}
	return nil, err
}

func openFixture(t testing.TB, options Options) *fixture {
	t.Helper()
	f, err := tryOpenFixture(options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, f.Close()) })
	return f
}

func openTestStore(t testing.TB, fs *faultfs.FS) *fixture {
	t.Helper()
	return openFixture(t, buildTestOptions(fs))
}

func (f *fixture) appendToIndexerLog(batch *pebble.Batch, records []Record) (func(error), error) {
	if f.indexerHook != nil {
		if err := f.indexerHook(); err != nil {
			return nil, err
		}
	}
	if !f.IsIndexing(IndexOwner{Name: "log"}) {
		f.otherOwnerRefs = append(f.otherOwnerRefs, listRefs(records)...)
		return nil, nil
	}
	for i, record := range records {
		ref := blob.ComputeRef(record.Data)
		if err := batch.Set(binary.BigEndian.AppendUint64([]byte{tableIndexerLog}, f.logLength+uint64(i)), ref[:], nil); err != nil {
			return nil, err
		}
	}
	return func(commitErr error) {
		if commitErr == nil {
			f.logLength += uint64(len(records))
		}
	}, nil
}

func (f *fixture) readIndexerLog() (refs []blob.Ref, err error) {
	err = f.locations.scanRows(context.Background(), tableIndexerLog, func(_, value []byte) error {
		refs = append(refs, blob.Ref(value))
		return nil
	})
	return refs, err
}

// requireIndexed checks that the Indexer has committed exactly these records, in order.
func (f *fixture) requireIndexed(t testing.TB, expected ...Record) {
	t.Helper()
	actual, err := f.readIndexerLog()
	testutil.RequireNoError(t, err)
	requireEqual(t, "records given to the Indexer", listRefs(expected), actual)
}

func (f *fixture) writeLocal(packClass PackClass, records ...Record) error {
	return f.Write(context.Background(), WriteRequest{PackClass: packClass, Records: records, IsLocal: true})
}

// writeEach writes each record in a group of its own.
func (f *fixture) writeEach(t testing.TB, packClass PackClass, records ...Record) {
	t.Helper()
	for _, record := range records {
		testutil.RequireNoError(t, f.writeLocal(packClass, record))
	}
}

func (f *fixture) requireStored(t testing.TB, records ...Record) {
	t.Helper()
	for _, record := range records {
		if record.Kind == KindDecision {
			continue
		}
		if actual, err := f.InScope(record.Scope).Read(record.Ref); err != nil || !bytes.Equal(actual, record.Data) {
			t.Fatalf("blob %s: expected its %d bytes, actual %d bytes and error %v", record.Ref, len(record.Data), len(actual), err)
		}
	}
}

func (f *fixture) requireAbsent(t testing.TB, records ...Record) {
	t.Helper()
	for _, record := range records {
		_, err := f.InScope(record.Scope).Read(record.Ref)
		testutil.RequireErrorIs(t, errcode.NotFound, err)
	}
}

// requireConsistentIndex checks that each location is that of an intact record and that Stats matches them.
func (f *fixture) requireConsistentIndex(t testing.TB) {
	t.Helper()
	var expected Stats
	testutil.RequireNoError(t, f.locations.scanLocations(t.Context(), func(ref blob.Ref, stored location) error {
		expected.BlobCount++
		expected.StoredBytes += stored.getCountedSize()
		return f.verifyStoredRecord(ref, stored)
	}))
	requireEqual(t, "Stats", expected, f.Stats())
}

// locateRecord returns the path of the pack that has record and the offset of its header.
func (f *fixture) locateRecord(t testing.TB, record Record) (path string, offset int64) {
	t.Helper()
	stored, err := f.locations.findLocation(record.getKey())
	testutil.RequireNoError(t, err)
	row, isPresent := f.locations.getPack(stored.pack)
	requireEqual(t, "presence of the record", true, isPresent)
	return f.directory.getPackPath(row.name), stored.offset
}

// flipRecordBit damages the byte at recordOffset from the start of the header of record.
func (f *fixture) flipRecordBit(t testing.TB, fs *faultfs.FS, record Record, recordOffset int64) {
	t.Helper()
	path, offset := f.locateRecord(t, record)
	testutil.RequireNoError(t, fs.FlipBit(path, offset+recordOffset))
}

func (f *fixture) dropRecords(t testing.TB, records ...Record) {
	t.Helper()
	testutil.RequireNoError(t, f.DropBlobs(KindContent, selectAll(listRefs(records))))
}

func selectAll(refs []blob.Ref) func(*pebble.Batch) ([]blob.Ref, error) {
	return selectUnless(refs, func(blob.Ref) bool { return false })
}

func selectUnless(refs []blob.Ref, isLive func(blob.Ref) bool) func(*pebble.Batch) ([]blob.Ref, error) {
	return func(*pebble.Batch) ([]blob.Ref, error) { return slices.DeleteFunc(refs, isLive), nil }
}

func makeRecord(kind Kind, seed, size int) Record {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], uint64(seed)<<8|uint64(kind))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return wrapData(kind, data)
}

func wrapData(kind Kind, data []byte) Record {
	return Record{Kind: kind, Ref: blob.ComputeRef(data), Data: data}
}

func makeRecords(kind Kind, firstSeed, count, size int) (records []Record) {
	for i := range count {
		records = append(records, makeRecord(kind, firstSeed+i, size))
	}
	return records
}

func listRefs(records []Record) (refs []blob.Ref) {
	for _, record := range records {
		refs = append(refs, record.Ref)
	}
	return refs
}

func omitRecord(records []Record, i int) []Record { return slices.Concat(records[:i], records[i+1:]) }

func requireEqual[T any](t testing.TB, name string, expected, actual T) {
	t.Helper()
	if !reflect.DeepEqual(expected, actual) {
		t.Fatalf("%s: expected %v, actual %v", name, expected, actual)
	}
}

package store

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// syncBlocker blocks the fsyncs of one pack class until release is called, and counts them.
type syncBlocker struct {
	blocked   chan struct{}
	release   func()
	syncCount atomic.Int64
}

func blockSyncs(t *testing.T, fs *faultfs.FS, pathPart string) *syncBlocker {
	released := make(chan struct{})
	blocker := &syncBlocker{blocked: make(chan struct{}), release: sync.OnceFunc(func() { close(released) })}
	t.Cleanup(blocker.release)
	fs.SetInjector(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.OperationSync && strings.Contains(operation.Path, pathPart) {
			if blocker.syncCount.Add(1) == 1 {
				close(blocker.blocked)
			}
			<-released
		}
		return nil
	})
	return blocker
}

func (f *fixture) submitRequest(request WriteRequest) <-chan error {
	result := make(chan error, 1)
	f.Submit(request, func(err error) { result <- err })
	return result
}

func (f *fixture) countPackBytes(t *testing.T) (total int64) {
	packs, err := f.directory.listPacks()
	testutil.RequireNoError(t, err)
	for _, pack := range packs {
		size, err := f.directory.getPackSize(pack)
		testutil.RequireNoError(t, err)
		total += size
	}
	return total
}

func TestRoundTripOnRealDisk(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	f := openFixture(t, options)
	requireEqual(t, "report", RecoveryReport{IsEmpty: true}, f.report)
	requireEqual(t, "OnClaimLoss calls", 1, f.claimLossCount.Load())
	var records []Record
	for _, size := range []int{0, 1, 4096, minUnbufferedSize - 1, minUnbufferedSize, maxWriteBufferSize, 2 << 20, blob.MaxSize} {
		records = append(records, makeRecord(KindContent, size, size))
	}
	claims := makeRecords(KindClaim, 0, 3, 300)
	testutil.RequireNoError(t, errors.Join(f.writeLocal(PackClassBulk, records...), f.writeLocal(PackClassSmall, claims...)))
	if _, err := Open(options); err == nil {
		t.Fatal("a second Open of the directory succeeded")
	}
	testutil.RequireNoError(t, f.Close())
	_, err := f.Read(records[0].Ref)
	testutil.RequireErrorIs(t, ErrClosed, err)
	testutil.RequireErrorIs(t, ErrClosed, f.writeLocal(PackClassSmall, claims...))

	f = openFixture(t, options)
	requireEqual(t, "report", RecoveryReport{}, f.report)
	f.requireStored(t, slices.Concat(records, claims)...)
	f.requireIndexed(t, claims...)
	f.requireConsistentIndex(t)
	actual, err := f.AppendBlob([]byte("prefix"), claims[0].Ref)
	testutil.RequireNoError(t, err)
	requireEqual(t, "AppendBlob", append([]byte("prefix"), claims[0].Data...), actual)
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	f := openTestStore(t, faultfs.New())
	testutil.RequireErrorIs(t, errcode.TooLarge, f.writeLocal(PackClassBulk, Record{Data: make([]byte, blob.MaxSize+1)}))
	testutil.RequireErrorIs(t, errcode.TooLarge, f.writeLocal(PackClassBulk, slices.Repeat([]Record{{Data: make([]byte, 1<<20)}}, 1024)...))
	testutil.RequireErrorIs(t, errcode.Invalid, f.writeLocal(PackClassBulk, makeRecord(KindClaim, 0, 10)))
	testutil.RequireErrorIs(t, errcode.Invalid, f.writeLocal(packClassCount))
	testutil.RequireErrorIs(t, errDamaged, f.writeLocal(PackClassSmall, Record{Ref: blob.Ref{1}, Data: []byte("other bytes")}))
	requireEqual(t, "Stats", Stats{}, f.Stats())
}

func TestQueuedRequestsShareOneSyncAndDeduplicate(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	claims := makeRecords(KindClaim, 0, 20, 100)
	blocker := blockSyncs(t, fs, "small")
	results := []<-chan error{f.submitRequest(WriteRequest{Records: claims[:1]})}
	<-blocker.blocked
	for i := range claims {
		results = append(results, f.submitRequest(WriteRequest{Records: claims[:i+1]}))
	}
	requireEqual(t, "results for the duplicate of an unsynced claim", 0, len(results[1]))
	f.requireAbsent(t, claims...)
	blocker.release()
	for _, result := range results {
		testutil.RequireNoError(t, <-result)
	}
	requireEqual(t, "fsync count", 2, blocker.syncCount.Load())
	requireEqual(t, "pack bytes", packHeaderSize+20*getEncodedSize(claims[0]), f.countPackBytes(t))
	f.requireIndexed(t, claims...)
}

func TestSmallPackClassOvertakesBulkWriteOfSameBlob(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassBulk, makeRecord(KindContent, 0, 10))
	claim, content := makeRecord(KindClaim, 1, 100), makeRecord(KindContent, 2, 100)
	blocker := blockSyncs(t, fs, "bulk")
	result := f.submitRequest(WriteRequest{PackClass: PackClassBulk, Records: []Record{content, wrapData(KindContent, claim.Data)}})
	<-blocker.blocked
	f.writeEach(t, PackClassSmall, content, claim)
	blocker.release()
	testutil.RequireNoError(t, <-result)
	f.writeEach(t, PackClassSmall, claim)
	f.requireIndexed(t, claim)
	f.requireConsistentIndex(t)
}

func TestContentWithSameBytesDoesNotHideClaim(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	claims, decision := makeRecords(KindClaim, 0, 3, 100), makeRecord(KindDecision, 0, 10)
	f.writeEach(t, PackClassBulk, wrapData(KindContent, claims[0].Data))
	testutil.RequireNoError(t, f.writeLocal(PackClassSmall, wrapData(KindContent, claims[1].Data), claims[0], decision, claims[1], decision, claims[2], wrapData(KindContent, claims[2].Data)))
	for range 2 {
		f.writeEach(t, PackClassSmall, claims...)
		f.dropRecords(t, claims...)
		f.requireIndexed(t, claims[0], decision, claims[1], decision, claims[2])
		requireEqual(t, "Stats", Stats{BlobCount: 3, StoredBytes: 300}, f.Stats())
		f = f.reopenWithoutIndex(t, fs)
	}
}

func TestMaxDelay(t *testing.T) {
	f := openTestStore(t, faultfs.New())
	claims := makeRecords(KindClaim, 0, 5, 100)
	testutil.RequireNoError(t, f.Write(t.Context(), WriteRequest{Records: claims[:1], MaxDelay: time.Millisecond}))
	delayed := f.submitRequest(WriteRequest{Records: claims[1:2], MaxDelay: time.Hour})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	testutil.RequireErrorIs(t, context.DeadlineExceeded, f.Write(ctx, WriteRequest{Records: claims[4:], MaxDelay: time.Hour}))
	f.requireIndexed(t, claims[0])
	f.writeEach(t, PackClassSmall, claims[2])
	testutil.RequireNoError(t, <-delayed)
	f.requireIndexed(t, claims[:3]...)
	delayed = f.submitRequest(WriteRequest{Records: claims[3:4], MaxDelay: time.Hour})
	testutil.RequireNoError(t, errors.Join(f.Close(), <-delayed))
}

func TestContentOfGroupIsVisibleInFinish(t *testing.T) {
	s, err := Open(buildTestOptions(faultfs.New()))
	testutil.RequireNoError(t, err)
	defer s.Close()
	content, actualSize := makeRecord(KindContent, 0, 10), 0
	_, err = s.Recover(func(*pebble.Batch, []Record) (func(error), error) {
		return func(error) { actualSize, _, _ = s.Stat(content.Ref) }, nil
	})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, s.Write(t.Context(), WriteRequest{Records: []Record{makeRecord(KindClaim, 0, 10), content}}))
	requireEqual(t, "size", len(content.Data), actualSize)
}

func TestConcurrentWritersStoreEachClaimOnce(t *testing.T) {
	f := openTestStore(t, faultfs.New())
	claims, chunks := makeRecords(KindClaim, 0, 200, 500), makeRecords(KindContent, 0, 200, 1000)
	var writers errgroup.Group
	for writer := range 8 {
		writers.Go(func() (err error) {
			for i := range claims {
				err = errors.Join(err, f.writeLocal(PackClass(writer%2), chunks[i]), f.writeLocal(PackClassSmall, claims[i]))
			}
			return err
		})
	}
	testutil.RequireNoError(t, writers.Wait())
	f.requireStored(t, chunks...)
	f.requireIndexed(t, claims...)
	f.requireConsistentIndex(t)

	expected := listRefs(claims)
	var actual []blob.Ref
	requested := append(slices.SortedFunc(slices.Values(expected), blob.Ref.Compare), blob.Ref{1})
	testutil.RequireNoError(t, f.ReadByArrival(requested, func(_ blob.Ref, data []byte) bool {
		actual = append(actual, blob.ComputeRef(data))
		return true
	}))
	requireEqual(t, "arrival order", expected, actual)
}

func TestOpenPackHandlesAreBounded(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	records := makeRecords(KindContent, 0, 2*maxOpenPacks, minPackSize)
	f.writeEach(t, PackClassBulk, records...)
	f.requireStored(t, records...)
	requireEqual(t, "open packs", maxOpenPacks+int(packClassCount), fs.CountOpenFiles(".pack"))
	testutil.RequireNoError(t, f.Close())
	requireEqual(t, "open files after Close", 0, fs.CountOpenFiles(""))
}

func TestAppendedBytesStartIndexFlush(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	f.index.replayCost.Store(maxReplayCost - 1<<20)
	blocker := blockSyncs(t, fs, ".sst")
	f.writeEach(t, PackClassBulk, makeRecord(KindContent, 0, 1<<20))
	select {
	case <-blocker.blocked:
	case <-time.After(time.Minute):
		t.Fatal("the index was not flushed after maxReplayCost bytes")
	}
}

func TestSmallPackEndsAtItsRecordCountAlsoAcrossARestart(t *testing.T) {
	options := Options{FS: faultfs.New(), Directory: testDirectory, packSize: 1 << 30}
	f, records := openFixture(t, options), makeRecords(KindContent, 0, maxSmallPackRecordCount+1, 16)
	testutil.RequireNoError(t, f.writeLocal(PackClassSmall, records[2:]...))
	testutil.RequireNoError(t, f.Close())
	f = openFixture(t, options)
	for i, expected := range []int{1, 2} {
		f.writeEach(t, PackClassSmall, records[i])
		requireEqual(t, "pack count", expected, len(f.locations.listPacks()))
	}
}

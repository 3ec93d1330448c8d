package store

import (
	"cmp"
	"encoding/binary"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

var (
	benchmarkChunkCount = flag.Int("chunks", 1_000_000, "number of 64-byte chunks that BenchmarkManyChunks stores")
	benchmarkDirectory  = flag.String("directory", "", "store that BenchmarkManyChunks extends and keeps; empty for a temporary one")
)

// readMemoryMiB returns a field of /proc/self/status, such as VmHWM.
func readMemoryMiB(b *testing.B, field string) float64 {
	status, err := os.ReadFile("/proc/self/status")
	testutil.RequireNoError(b, err)
	fields := strings.Fields(string(status))
	kibibytes, err := strconv.ParseFloat(fields[slices.Index(fields, field+":")+1], 64)
	testutil.RequireNoError(b, err)
	return kibibytes / 1024
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func makeNumberedChunk(number int) Record {
	data := binary.BigEndian.AppendUint64(make([]byte, 56, 64), uint64(number))
	return Record{Ref: blob.ComputeRef(data), Data: data}
}

// ingestChunks writes the chunks from start to end as a local import does, and returns the rate per second.
func ingestChunks(b *testing.B, s *Store, start, end, requestLength int) float64 {
	startTime := time.Now()
	var writers errgroup.Group
	writers.SetLimit(4)
	for first := start; first < end; first += requestLength {
		writers.Go(func() error {
			records := make([]Record, min(requestLength, end-first))
			for i := range records {
				records[i] = makeNumberedChunk(first + i)
			}
			return s.Write(b.Context(), WriteRequest{PackClass: PackClassBulk, IsLocal: true, Records: records})
		})
	}
	testutil.RequireNoError(b, writers.Wait())
	return float64(end-start) / time.Since(startTime).Seconds()
}

// BenchmarkManyChunks measures the store's part of T9. Run it with -benchtime 1x -chunks 70000000.
func BenchmarkManyChunks(b *testing.B) {
	tableErrors := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			return errorfs.ErrInjected
		}
		return nil
	})}
	options := Options{FS: errorfs.Wrap(vfs.Default, tableErrors), Directory: cmp.Or(*benchmarkDirectory, b.TempDir())}
	startTime := time.Now()
	s := openFixture(b, options)
	b.Logf("opened %d blobs in %v, with %d bytes replayed", s.Stats().BlobCount, time.Since(startTime), s.report.ReplayedBytes)
	total := *benchmarkChunkCount
	measuredStart := total - min(total/2, 2_000_000)
	fillStart := max(int(s.Stats().BlobCount)-4*8192, 0) // an interrupted run has gaps among its last four requests
	if int(s.Stats().BlobCount) > measuredStart {
		b.Fatalf("the store has over %d blobs, so the measured writes would be duplicates", measuredStart)
	}
	b.ReportMetric(ingestChunks(b, s.Store, fillStart, measuredStart, 8192), "fill-chunks/s")
	b.ReportMetric(ingestChunks(b, s.Store, measuredStart, total, 512), "final-chunks/s")
	var slowestRecovery time.Duration
	for round := range 3 {
		// The worst case is a crash while one flush is running and the next is almost due.
		const unflushedCount = 2 * maxReplayCost / recordReplayCost
		testutil.RequireNoError(b, s.index.flush())
		tableErrors.On()
		ingestChunks(b, s.Store, total+round*unflushedCount, total+(round+1)*unflushedCount, 8192)
		s.abandon(b)
		tableErrors.Off()
		startTime := time.Now()
		s = openFixture(b, options)
		s.requireStored(b, makeNumberedChunk(round))
		slowestRecovery = max(slowestRecovery, time.Since(startTime))
		requireEqual(b, "ReplayedBytes", unflushedCount*getEncodedSize(makeNumberedChunk(0)), s.report.ReplayedBytes)
	}
	b.ReportMetric(float64(slowestRecovery.Milliseconds()), "recovery-ms")
	const readCount = 50_000
	startTime = time.Now()
	for i := range readCount {
		s.requireStored(b, makeNumberedChunk(i*(total/readCount)))
	}
	b.ReportMetric(float64(time.Since(startTime).Microseconds())/readCount, "µs/read")
	b.ReportMetric(readMemoryMiB(b, "VmHWM"), "peak-RSS-MiB")
}

// BenchmarkLargeChunks measures the store's part of T6, beside a plain file with an fsync every 32 MiB.
func BenchmarkLargeChunks(b *testing.B) {
	const chunkSize = 2 << 20
	records := make([]Record, 256)
	for i := range records {
		records[i] = makeRecord(KindContent, i, chunkSize)
	}
	b.Run("store", func(b *testing.B) {
		b.SetBytes(int64(len(records)) * chunkSize)
		for b.Loop() {
			s := openFixture(b, Options{Directory: b.TempDir()})
			var writers errgroup.Group
			writers.SetLimit(16)
			for i := range records {
				writers.Go(func() error { return s.writeLocal(PackClassBulk, records[i]) })
			}
			testutil.RequireNoError(b, writers.Wait())
		}
	})
	b.Run("recovery", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			options := Options{Directory: b.TempDir()}
			s := openFixture(b, options)
			testutil.RequireNoError(b, s.writeLocal(PackClassBulk, records[:maxReplayCost/chunkSize-1]...)) // the most that starts no flush
			s.abandon(b)
			b.StartTimer()
			openFixture(b, options).requireStored(b, records[0])
		}
	})
	b.Run("file", func(b *testing.B) {
		b.SetBytes(int64(len(records)) * chunkSize)
		for b.Loop() {
			file, err := os.Create(filepath.Join(b.TempDir(), "file"))
			testutil.RequireNoError(b, err)
			for part := range slices.Chunk(records, 16) {
				for _, record := range part {
					_, err := file.Write(record.Data)
					testutil.RequireNoError(b, err)
				}
				testutil.RequireNoError(b, file.Sync())
			}
			testutil.RequireNoError(b, file.Close())
		}
	})
}

// BenchmarkClaimCommit measures one received claim with its own fsync.
func BenchmarkClaimCommit(b *testing.B) {
	s := openFixture(b, Options{Directory: b.TempDir()})
	records := make([]Record, b.N)
	for i := range records {
		records[i] = makeRecord(KindClaim, i, 300)
	}
	b.ReportAllocs()
	b.ResetTimer()
	startCPUTime := readCPUTime(b)
	for i := range records {
		testutil.RequireNoError(b, s.Write(b.Context(), WriteRequest{Records: records[i : i+1]}))
	}
	b.ReportMetric(float64((readCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "CPU-µs/op")
}

// BenchmarkIdleStores measures the memory and CPU time of idle stores with 1,000 claims each. Run it with -benchtime 1x.
func BenchmarkIdleStores(b *testing.B) {
	const storeCount, idleSeconds = 100, 3
	records := make([]Record, 1000)
	for i := range records {
		records[i] = makeRecord(KindClaim, i, 300)
	}
	debug.FreeOSMemory()
	startMemory, startGoroutines := readMemoryMiB(b, "RssAnon"), runtime.NumGoroutine()
	for range storeCount {
		testutil.RequireNoError(b, openFixture(b, Options{Directory: b.TempDir()}).writeLocal(PackClassSmall, records...))
	}
	debug.FreeOSMemory()
	startCPUTime := readCPUTime(b)
	time.Sleep(idleSeconds * time.Second)
	b.ReportMetric(float64((readCPUTime(b)-startCPUTime).Microseconds())/storeCount/idleSeconds, "CPU-µs/s/store")
	b.ReportMetric((readMemoryMiB(b, "RssAnon")-startMemory)/storeCount, "MiB/store")
	b.ReportMetric(float64(runtime.NumGoroutine()-startGoroutines)/storeCount, "goroutines/store")
}

// abandon releases the files as the exit of a process does, without flushing the index or the manifest.
func (f *fixture) abandon(t testing.TB) {
	f.writes.refuseNew()
	testutil.RequireNoError(t, f.closeFiles())
	f.index, f.locations = nil, nil
}

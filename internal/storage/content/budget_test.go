package content_test

import (
	"bytes"
	"io"
	"runtime"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness/completenesstest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// stalledStream blocks each read and write until released is closed, and then fails it.
type stalledStream struct{ stalled, released chan struct{} }

func (s stalledStream) Write(data []byte) (int, error) { return s.Read(data) }

func (s stalledStream) Read([]byte) (int, error) {
	s.stalled <- struct{}{}
	<-s.released
	return 0, io.ErrClosedPipe
}

func measureHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // A sync.Pool survives one collection.
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func TestStalledStreamsTakeBoundedMemoryAndStopNoOthers(t *testing.T) {
	for _, test := range []struct{ chunkSize, stallOffset, fileSize int }{{tree.DefaultMeanChunkSize, 1 << 20, 70 << 20}, {4096, 1 << 20, 3 << 20}} {
		f, project, data := completenesstest.New(t, test.chunkSize, nil), claim.ProjectID{1}, testutil.GenerateBytes(1, test.fileSize)
		expected := f.PutFile(project, data)
		var streams sync.WaitGroup
		stream, heapBefore := stalledStream{make(chan struct{}), make(chan struct{})}, measureHeap()
		for range 40 {
			streams.Go(func() { _, _ = f.GetTrees(f.Project).OpenPartialTree(expected).WriteTo(stream) })
			streams.Go(func() {
				writer := f.NewWriter(project)
				defer writer.Close()
				_, _ = writer.WriteFile(t.Context(), io.MultiReader(bytes.NewReader(data[:test.stallOffset]), stream))
			})
			<-stream.stalled
			<-stream.stalled
		}
		if heap := measureHeap(); heap > heapBefore+256<<20 {
			t.Errorf("80 stalled streams take %d MiB, expected at most 256", (heap-heapBefore)>>20)
		}
		testutil.RequireEqual(t, expected, f.PutFile(project, data))
		var actual bytes.Buffer
		_, err := f.GetTrees(f.Project).OpenPartialTree(expected).WriteTo(&actual)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, true, bytes.Equal(data, actual.Bytes()))
		close(stream.released)
		streams.Wait()
	}
}

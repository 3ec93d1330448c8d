package completeness_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/completeness/completenesstest"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFilesOfOneWriterReadBack(t *testing.T) {
	for _, chunkSize := range []int{64, 4096, 256 << 10} {
		f := completenesstest.New(t, chunkSize, nil)
		files := [][]byte{make([]byte, 1<<20)}
		for index, size := range []int{0, 1, 200, content.SmallFileSize, content.SmallFileSize + 1, min(5000*chunkSize, 20<<20)} {
			files = append(files, testutil.GenerateBytes(index, size))
		}
		writer, roots, errs := f.NewWriter(f.Project), make([]tree.Root, len(files)), make([]error, len(files))
		var writes sync.WaitGroup
		for index, data := range files {
			writes.Go(func() {
				roots[index], errs[index] = writer.WriteFile(t.Context(), iotest.HalfReader(bytes.NewReader(data)))
			})
		}
		writes.Wait()
		testutil.RequireErrorIs(t, nil, errors.Join(append(errs, writer.Flush(t.Context()))...))
		testutil.RequireEqual(t, 0, f.CountContent(f.Project))
		f.WriteRecords(f.SignClaim(f.Project, roots...))
		writer.Close()
		testutil.RequireEqual(t, 0, f.CountMissing(f.Project))
		testutil.RequireEqual(t, 1, f.CountReadableEvents())
		for index, data := range files {
			expected, _ := f.BuildTree(data)
			testutil.RequireEqual(t, expected, roots[index])
			f.ExpectFile(f.Project, expected, data)
		}
	}
}

func TestReaderInterfaces(t *testing.T) {
	f := completenesstest.New(t, 64, nil)
	for _, size := range []int{0, 10, 20_000} {
		data := testutil.GenerateBytes(1, size)
		reader, err := f.OpenTree(f.Project, f.PutFile(f.Project, data))
		testutil.RequireErrorIs(t, nil, errors.Join(err, iotest.TestReader(reader, data)))
		_, err = reader.Seek(int64(size/3), io.SeekStart)
		testutil.RequireErrorIs(t, nil, err)
		var actual bytes.Buffer
		length, err := reader.WriteTo(&actual)
		testutil.RequireErrorIs(t, nil, err)
		testutil.RequireEqual(t, true, bytes.Equal(data[size/3:], actual.Bytes()) && int(length) == actual.Len())
	}
}

func TestFailedStreamYieldsNoRoot(t *testing.T) {
	f := completenesstest.New(t, 4096, nil)
	writer := f.NewWriter(f.Project)
	defer writer.Close()
	for _, size := range []int{0, 100, content.SmallFileSize, content.SmallFileSize + 1, 2 << 20} {
		source := iotest.DataErrReader(io.MultiReader(bytes.NewReader(testutil.GenerateBytes(1, size)), iotest.ErrReader(io.ErrUnexpectedEOF)))
		root, err := writer.WriteFile(t.Context(), &failOnceReader{source: source})
		testutil.RequireErrorIs(t, io.ErrUnexpectedEOF, err)
		testutil.RequireEqual(t, tree.Root{}, root)
	}
}

// failOnceReader returns io.EOF after its first error, as the body of an interrupted HTTP request does.
type failOnceReader struct {
	source    io.Reader
	hasFailed bool
}

func (r *failOnceReader) Read(buffer []byte) (int, error) {
	if r.hasFailed {
		return 0, io.EOF
	}
	length, err := r.source.Read(buffer)
	r.hasFailed = err != nil
	return length, err
}

func TestAdoptTreeVerifiesBlobs(t *testing.T) {
	f := completenesstest.New(t, 4096, nil)
	data := testutil.GenerateBytes(1, 100_000)
	root := f.PutFile(f.Project, data)
	writer := f.NewWriter(f.OtherProject)
	defer writer.Close()
	testutil.RequireErrorIs(t, nil, writer.AdoptTree(t.Context(), root))
	f.DamageBlob(data[len(data)-100:])
	testutil.RequireErrorIs(t, errcode.Incomplete, writer.AdoptTree(t.Context(), root))
}

func BenchmarkWriteAndRead(b *testing.B) {
	for _, shape := range []struct{ chunkSize, fileSize, fileCount int }{{2 << 20, 1 << 30, 1}, {4096, 256 << 20, 1}, {2 << 20, 4096, 20_000}} {
		b.Run(fmt.Sprintf("%+v", shape), func(b *testing.B) {
			f := completenesstest.New(b, shape.chunkSize, nil)
			data, random := make([]byte, shape.fileSize*shape.fileCount), rand.NewChaCha8([32]byte{})
			var writeSeconds float64
			for b.Loop() {
				b.StopTimer()
				_, _ = random.Read(data)
				b.StartTimer()
				start, writer, roots := b.Elapsed(), f.NewWriter(f.Project), make([]tree.Root, shape.fileCount)
				for index := range roots {
					var err error
					roots[index], err = writer.WriteFile(b.Context(), bytes.NewReader(data[index*shape.fileSize:][:shape.fileSize]))
					testutil.RequireErrorIs(b, nil, err)
				}
				testutil.RequireErrorIs(b, nil, writer.Flush(b.Context()))
				writer.Close()
				writeSeconds += (b.Elapsed() - start).Seconds()
				for _, root := range roots {
					reader, err := f.OpenTree(f.Project, root)
					testutil.RequireErrorIs(b, nil, err)
					_, err = reader.WriteTo(io.Discard)
					testutil.RequireErrorIs(b, nil, err)
				}
			}
			megabytes := float64(b.N*len(data)) / 1e6
			b.ReportMetric(megabytes/writeSeconds, "write-MB/s")
			b.ReportMetric(megabytes/(b.Elapsed().Seconds()-writeSeconds), "read-MB/s")
		})
	}
}

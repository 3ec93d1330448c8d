package localfs

import (
	"errors"
	"io"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// syncObserver calls onSync before each fsync of a file that it has created.
type syncObserver struct {
	Directory
	onSync func()
}

type observedFile struct {
	File
	onSync func()
}

func (d syncObserver) CreateFile(name string, isExecutable bool) (File, error) {
	file, err := d.Directory.CreateFile(name, isExecutable)
	return observedFile{file, d.onSync}, err
}

func (f observedFile) Sync() error {
	f.onSync()
	return f.File.Sync()
}

func TestBatchSyncsEachWrittenFileAfterAllWrites(t *testing.T) {
	const fileCount, workerCount, failingIndex = 12, 2, 5
	opened, err := Open(t.TempDir())
	testutil.RequireNoError(t, err)
	defer opened.Close()
	var writeCount, syncCount atomic.Int32
	directory := syncObserver{opened, func() {
		if syncCount.Add(1); writeCount.Load() != fileCount {
			t.Errorf("an fsync started before all %d writes", fileCount)
		}
	}}
	RunBatch(fileCount, workerCount, func(index int, waitForBatch func()) {
		err := WriteFile(directory, strconv.Itoa(index), WriteOptions{Size: 1, WaitForBatch: waitForBatch}, func(output io.Writer) error {
			defer writeCount.Add(1)
			if index == failingIndex {
				return io.ErrUnexpectedEOF
			}
			_, err := output.Write([]byte{1})
			return err
		})
		var expected error
		if index == failingIndex {
			expected = io.ErrUnexpectedEOF
		}
		if !errors.Is(err, expected) {
			t.Errorf("file %d: expected error %v, actual %v", index, expected, err)
		}
	})
	if actual := syncCount.Load(); actual != fileCount-1 {
		t.Errorf("expected %d fsyncs, actual %d", fileCount-1, actual)
	}
}

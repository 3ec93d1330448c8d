package uncached

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func openRandomFile(t *testing.T, size int) (*File, []byte) {
	t.Helper()
	data, path := make([]byte, size), filepath.Join(t.TempDir(), "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
	file, err := Open(path)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, file.Close()) })
	return file, data
}

func TestFileImplementsReaderAndReaderAt(t *testing.T) {
	for _, size := range []int{0, 1, alignment, alignment + 1} {
		file, data := openRandomFile(t, size)
		testutil.RequireNoError(t, iotest.TestReader(file, data))
	}
}

func TestUnalignedReadSpansSeveralSystemCalls(t *testing.T) {
	file, data := openRandomFile(t, 2*maxReadSize+77)
	for _, offset := range []int{0, 1, alignment - 1, maxReadSize + 5, len(data)} {
		buffer := make([]byte, len(data)+1)
		count, err := file.ReadAt(buffer, int64(offset))
		testutil.RequireErrorIs(t, io.EOF, err)
		testutil.RequireEqual(t, true, bytes.Equal(data[offset:], buffer[:count]))
	}
}

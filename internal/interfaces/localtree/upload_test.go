package localtree

import (
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// uploadLargeFile uploads data from a file that is resized to newSize after it has been opened. The
// server's checksum is 0 unless it received a complete body.
func uploadLargeFile(t *testing.T, data []byte, newSize int64) (checksum uint32, progress int64, err error) {
	t.Helper()
	checksums := make(chan uint32, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer close(checksums)
		hash := crc32.NewIEEE()
		if _, err := io.Copy(hash, request.Body); err == nil {
			checksums <- hash.Sum32()
			_, _ = io.WriteString(writer, "{}")
		}
	}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "clip")
	testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
	testutil.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour))) // A recent file is not sent by sendfile.
	member, err := OpenFile(path, "clip")
	testutil.RequireNoError(t, err)
	defer member.Content.Close()
	if newSize != member.Size {
		testutil.RequireNoError(t, os.Truncate(path, newSize))
	}
	var sentBytes atomic.Int64
	upload := Upload{Content: member.Content, AddProgress: func(byteCount int64) { sentBytes.Add(byteCount) }}
	_, err = client.New(server.Listener.Addr().String(), "").PutFile(t.Context(), "film/clip", upload, client.PutOptions{Size: member.Size})
	return <-checksums, sentBytes.Load(), err
}

func TestLargeUploadIsCompleteOnlyIfTheFileIsUnchanged(t *testing.T) {
	const size = copiedTailSize + progressStepSize + 12345
	data := testutil.GenerateBytes(1, size)
	expected := crc32.ChecksumIEEE(data)
	if actual, progress, err := uploadLargeFile(t, data, size); actual != expected || progress != size || err != nil {
		t.Fatalf("expected checksum %#x and progress %d, actual %#x and %d with error %v", expected, size, actual, progress, err)
	}
	for _, newSize := range []int64{progressStepSize / 2, size + 1} {
		if actual, _, err := uploadLargeFile(t, data, newSize); actual != 0 || err == nil || !strings.Contains(err.Error(), "changed while it was read") {
			t.Errorf("new size %d: expected an aborted upload, actual checksum %#x and error %v", newSize, actual, err)
		}
	}
}

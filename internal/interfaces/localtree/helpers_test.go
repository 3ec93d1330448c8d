package localtree

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func ignoreProgress(int64) {}

func requireContent(t *testing.T, expected, path string) {
	t.Helper()
	if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
		t.Fatalf("%s: expected %.40q, actual %.40q, %v", path, expected, actual, err)
	}
}

// buildStream takes members of the forms "directory/", "symlink>target" and "file=content".
func buildStream(t testing.TB, members ...string) *bytes.Buffer {
	var stream bytes.Buffer
	testutil.RequireNoError(t, tarstream.Write(t.Context(), &stream, ignoreProgress, func(submit func(tarstream.Opener) error) (err error) {
		for _, text := range members {
			name, content, hasContent := strings.Cut(text, "=")
			isSymlink := strings.Contains(name, ">")
			if isSymlink {
				name, content, hasContent = strings.Cut(text, ">")
			}
			err = errors.Join(err, submit(func() (tarstream.Member, error) {
				return tarstream.Member{
					Name: strings.TrimSuffix(name, "/"), IsDirectory: !hasContent, IsSymlink: isSymlink,
					Content: io.NopCloser(strings.NewReader(content)), Size: int64(len(content)),
				}, nil
			}))
		}
		return err
	}))
	return &stream
}

func extractTo(t *testing.T, destination string, stream io.Reader) error {
	return ExtractArchive(t.Context(), stream, destination, WriteOptions{AddProgress: ignoreProgress})
}

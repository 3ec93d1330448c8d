//go:build unix

package localtree

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func requireChildCount(t *testing.T, expected int, directory string) {
	t.Helper()
	if actual, err := os.ReadDir(directory); err != nil || len(actual) != expected {
		t.Fatalf("expected %d children in %s, actual %v, %v", expected, directory, actual, err)
	}
}

func TestExtractionFollowsNoSymlinkAndStaysInside(t *testing.T) {
	for _, testCase := range []struct {
		expectedMessage string
		members         []string
	}{
		{"..", []string{"../outside/a=x"}},
		{"does not follow", []string{"existing/a=x"}},
		{"symlink of that name", []string{"existing/", "existing/a=x"}},
		{"does not follow", []string{"link>../outside", "link/a=x"}},
		{"link", []string{"link>../outside", "link/", "link/a=x"}},
	} {
		parent := t.TempDir()
		destination, outside := filepath.Join(parent, "destination"), filepath.Join(parent, "outside")
		testutil.RequireNoError(t, errors.Join(os.Mkdir(outside, 0o755), extractTo(t, destination, buildStream(t, "existing>../outside", "file>../outside/file"))))
		testutil.RequireErrorText(t, testCase.expectedMessage, extractTo(t, destination, buildStream(t, testCase.members...)))
		testutil.RequireNoError(t, extractTo(t, destination, buildStream(t, "file=replaces the symlink")))
		requireChildCount(t, 0, outside)
	}
}

func TestTruncatedStreamKeepsTheOldFile(t *testing.T) {
	for _, size := range []int{10_000, 2 * tarstream.SmallFileSize} {
		destination := t.TempDir()
		testutil.RequireNoError(t, extractTo(t, destination, buildStream(t, "a=old")))
		testutil.RequireErrorText(t, "unexpected EOF", extractTo(t, destination, io.LimitReader(buildStream(t, "a="+strings.Repeat("x", size)), int64(size))))
		requireChildCount(t, 1, destination)
		if actual, err := os.ReadFile(filepath.Join(destination, "a")); string(actual) != "old" {
			t.Fatalf("expected the old content, actual %.20q, %v", actual, err)
		}
	}
}

func TestNamesThatWouldReplaceEachOtherAreRefused(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	testutil.RequireNoError(t, err)
	defer root.Close()
	caseInsensitive := extractor{options: WriteOptions{AddProgress: ignoreProgress}, probeRules: func(*os.Root) (nameRules, error) { return nameRules{ignoresCase: true}, nil }}
	testutil.RequireErrorText(t, "letter case", caseInsensitive.extractStream(t.Context(), buildStream(t, "Reel=a", "reel=b"), root))
	testutil.RequireErrorText(t, "letter case", caseInsensitive.extractStream(t.Context(), buildStream(t, "ΦΩΣ=a", "φως=b"), root))

	testutil.RequireNoError(t, errors.Join(root.WriteFile("\u00e9", nil, 0o644), root.WriteFile("e\u0301", nil, 0o644)))
	if entries, _ := os.ReadDir(root.Name()); len(entries) < 2 {
		t.Skip("the file system normalizes names")
	}
	testutil.RequireErrorText(t, "NFC", WriteArchive(t.Context(), io.Discard, root.Name(), ArchiveOptions{AddProgress: ignoreProgress}))
}

func TestFileThatChangesIsNeverReadWhole(t *testing.T) {
	const size = 1000
	path := filepath.Join(t.TempDir(), "a")
	for _, newSize := range []int64{size - 1, size + 1} {
		testutil.RequireNoError(t, os.WriteFile(path, make([]byte, size), 0o644))
		member, err := OpenFile(path, "a")
		testutil.RequireNoError(t, errors.Join(err, os.Truncate(path, newSize)))
		_, err = io.ReadFull(member.Content, make([]byte, size))
		testutil.RequireErrorText(t, "changed while it was read", errors.Join(err, member.Content.Close()))
	}
}

func FuzzExtractArchive(f *testing.F) {
	f.Add(buildStream(f, "a/", "a/b=content", "c>..", "c/d=content").Bytes())
	f.Add(buildStream(f, "../a=content").Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		parent := t.TempDir()
		_ = extractTo(t, filepath.Join(parent, "destination"), bytes.NewReader(data)) // Most inputs are invalid.
		requireChildCount(t, 1, parent)
	})
}

func TestNewModTimeDoesNotReachAHardLink(t *testing.T) {
	directory, expected := t.TempDir(), time.Unix(1_000_000, 0)
	path, linkPath := filepath.Join(directory, "clip"), filepath.Join(directory, "link")
	testutil.RequireNoError(t, errors.Join(os.WriteFile(path, []byte("equal"), 0o644), os.Chtimes(path, expected, expected), os.Link(path, linkPath)))
	member := tarstream.Member{Content: io.NopCloser(strings.NewReader("equal")), Size: 5, ModTime: expected.Add(time.Hour)}
	testutil.RequireNoError(t, ReplaceFile(path, member, WriteOptions{AddProgress: ignoreProgress}))
	info, err := os.Stat(linkPath)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, expected.Unix(), info.ModTime().Unix())
}

//go:build unix

package localtree

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// extractLibrary replaces the bundle at path by members, and returns the path of the previous directory if that is kept.
func extractLibrary(t *testing.T, path string, members ...string) (keptPath string, err error) {
	err = ExtractBundle(t.Context(), buildStream(t, members...), path, WriteOptions{AddProgress: ignoreProgress, ReportReplaced: func(path, _ string) { keptPath = path }})
	return keptPath, err
}

func createLibrary(t *testing.T, members ...string) string {
	library := filepath.Join(t.TempDir(), "Cut.fcpbundle")
	_, err := extractLibrary(t, library, members...)
	testutil.RequireNoError(t, err)
	return library
}

func TestPreviousBundleIsKeptForAFileThatNoMemberReplaces(t *testing.T) {
	for _, members := range [][]string{{"Original>Proxy", "Proxy/", "Proxy/clip=proxy"}, {"Original/", "Original/clip/"}} {
		keptPath, err := extractLibrary(t, createLibrary(t, "Original/", "Original/clip=only copy"), members...)
		testutil.RequireNoError(t, err)
		requireContent(t, "only copy", filepath.Join(keptPath, "Original/clip"))
	}
}

func TestKeptBundleSharesNoFileWithTheNewOne(t *testing.T) {
	clip := strings.Repeat("x", tarstream.SmallFileSize+1)
	library := createLibrary(t, "clip="+clip, "extra=1")
	keptPath, err := extractLibrary(t, library, "clip="+clip)
	testutil.RequireNoError(t, errors.Join(err, os.Truncate(filepath.Join(keptPath, "clip"), 0)))
	requireContent(t, clip, filepath.Join(library, "clip"))
}

func TestBundleWithAnOpenDatabaseIsNotReplaced(t *testing.T) {
	library := createLibrary(t, "timeline=old")
	sqlitetest.Open(t, filepath.Join(library, "takes.db")).Execute("PRAGMA journal_mode=WAL;" + sqlitetest.Schema)
	_, err := extractLibrary(t, library, "takes.db=", "timeline=new")
	testutil.RequireErrorIs(t, sqlitefile.ErrInUse, err)
	requireContent(t, "old", filepath.Join(library, "timeline"))
	requireChildCount(t, 1, filepath.Dir(library))
}

func TestBundleWithAWriteProtectedDirectoryIsReplaced(t *testing.T) {
	testutil.RunUnprivileged(t, func() {
		library := createLibrary(t, "media/", "media/clip=old")
		testutil.RequireNoError(t, os.Chmod(filepath.Join(library, "media"), 0o555))
		_, err := extractLibrary(t, library, "media/", "media/clip=new")
		testutil.RequireNoError(t, errors.Join(err, os.Chmod(filepath.Join(library, "media"), 0o755)))
		requireContent(t, "new", filepath.Join(library, "media/clip"))
		requireChildCount(t, 1, filepath.Dir(library))
	})
}

func TestBundleReplacesTheTargetOfAFollowedSymlink(t *testing.T) {
	library, link := createLibrary(t, "event=old"), filepath.Join(t.TempDir(), "Cut.fcpbundle")
	testutil.RequireNoError(t, os.Symlink(library, link))
	_, err := extractLibrary(t, link+"/", "event=new")
	testutil.RequireNoError(t, err)
	requireContent(t, "new", filepath.Join(library, "event"))
}

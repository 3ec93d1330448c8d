package localtree

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestArchiveFailsIfABundleChangesAfterItsMemberWasRead(t *testing.T) {
	library := filepath.Join(t.TempDir(), "Cut.fcpbundle")
	testutil.RequireNoError(t, os.Mkdir(library, 0o755))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(library, "event"), []byte("1"), 0o644))
	err := WriteArchive(t.Context(), io.Discard, filepath.Dir(library), ArchiveOptions{
		Patterns: bundle.NewPatterns(nil),
		AddProgress: func(int64) {
			if err := os.WriteFile(filepath.Join(library, "event"), []byte("22"), 0o644); err != nil {
				t.Error(err)
			}
		},
	})
	testutil.RequireErrorText(t, "changed while it was read", err)
}

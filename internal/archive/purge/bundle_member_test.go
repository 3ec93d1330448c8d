package purge_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRetentionCommandsRefuseABundleMember(t *testing.T) {
	_, devices := startMesh(t, 1)
	d, path := devices[0], "film/cut.fcpbundle/clip"
	d.ImportFiles("film/cut.fcpbundle", "clip", generateClip(1))
	_, countErr := d.CountCopies(t.Context(), path, client.CopiesOptions{})
	_, fetchErr := d.FetchPath(t.Context(), path)
	_, evictErr := d.EvictPath(t.Context(), path)
	_, unpinErr := d.UnpinPath(t.Context(), path)
	for _, err := range []error{countErr, fetchErr, evictErr, unpinErr} {
		testutil.RequireErrorText(t, "only as a whole", err)
	}
}

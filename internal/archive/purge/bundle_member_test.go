package purge_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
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

func TestRevertKeepsABundleWhosePlainFilesArePruned(t *testing.T) {
	_, devices := startMesh(t, 2)
	d, path := devices[0], "film/cut.fcpbundle/clip"
	d.WriteFile(path, generateClip(1))
	syncAll(devices...)
	devices[1].ImportBundle("film/cut.fcpbundle", "clip", generateClip(1), "timeline", "second")
	syncAll(devices...)
	d.pruneAll()
	_, err := d.RevertDevice(t.Context(), apitype.RevertRequest{Device: "peer1", Since: "1h"})
	testutil.RequireNoError(t, err)
	_, err = d.Client.ReadFile(t.Context(), path, client.ReadOptions{})
	testutil.ExpectFailure(t, err)
}

package namespace

import (
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// fetchTimeout suffices for the fixture's FetchTree, which returns at once or never.
const fetchTimeout = 200 * time.Millisecond

func (p *testPeer) tryResolve(path string, resolution apitype.Resolution) error {
	return getError(p.ResolveConflict(p.ctx, p.project, path, ResolveOptions{Resolution: resolution, Wait: fetchTimeout}))
}

func (p *testPeer) tryRestore(path string, options RestoreOptions) error {
	options.Wait = fetchTimeout
	return getError(p.Restore(p.ctx, p.project, path, options))
}

func (p *testPeer) tryTransfer(source string, project claim.ProjectID, destination string) error {
	return getError(p.Move(p.ctx, p.project, source, project, destination, MoveOptions{}))
}

// putTree saves files as the API saves a tar stream.
func (p *testPeer) putTree(files fileMap, directories ...string) {
	testutil.RequireNoError(p.t, getError(p.runBatch(p.ctx, p.project, BatchOptions{ConfirmUnchanged: true}, func(batch *Batch) error {
		for _, path := range directories {
			testutil.RequireNoError(p.t, batch.AddDirectory(p.ctx, path))
		}
		for path, data := range files {
			testutil.RequireNoError(p.t, batch.AddFile(p.ctx, path, strings.NewReader(data), PutOptions{}))
		}
		return nil
	})))
}

func (p *testPeer) revertDevice(device *testPeer) {
	p.t.Helper()
	testutil.RequireNoError(p.t, getError(p.RevertDevice(p.ctx, p.project, device.device, time.Date(1678, 1, 1, 0, 0, 0, 0, time.UTC))))
}

func getVersionID(version Version) blob.Ref { return version.ID }

func getWriteTime(version Version) int64 { return version.WriteTime }

package namespace

import (
	"bytes"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestSmallPutTakesOneFsync(t *testing.T) {
	disk, expected := faultfs.New(), testutil.GenerateText(1, 12<<10)
	p := openPeer(t, 1, store.Options{FS: disk, Directory: "peer"})
	var syncCount atomic.Int64
	disk.SetInjector(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.OperationSync && strings.HasSuffix(operation.Path, ".pack") {
			syncCount.Add(1)
		}
		return nil
	})
	entry, err := p.PutFile(p.ctx, p.project, "directory/file", bytes.NewReader(expected), PutOptions{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, int64(1), syncCount.Load())
	testutil.RequireEqual(t, true, entry.IsComplete)
	testutil.RequireEqual(t, 0, int(p.options.Content.CountMissing(p.project)))

	recovered := openPeer(t, 1, store.Options{FS: disk.CloneAfterCrash(faultfs.CrashDrop, 0), Directory: "peer"})
	file, err := recovered.OpenFile(p.ctx, p.project, "directory/file", OpenOptions{})
	testutil.RequireNoError(t, err)
	defer file.Close()
	actual, err := io.ReadAll(file)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, expected, actual)
}

func TestSmallPutFailsTogetherWithItsContent(t *testing.T) {
	for name, injector := range map[string]faultfs.Injector{
		"fsync":       faultfs.FailOnce(faultfs.OperationSync, ".pack", syscall.EIO),
		"write":       faultfs.FailOnce(faultfs.OperationWrite, ".pack", syscall.EIO),
		"wrong bytes": faultfs.FailOnce(faultfs.OperationWrite, ".pack", faultfs.ErrWrongBytes),
	} {
		t.Run(name, func(t *testing.T) {
			disk := faultfs.New()
			p := openPeer(t, 1, store.Options{FS: disk, Directory: "peer"})
			disk.SetInjector(injector)
			if _, err := p.PutFile(p.ctx, p.project, "file", bytes.NewReader(testutil.GenerateBytes(1, 12<<10)), PutOptions{}); err == nil {
				t.Fatal("expected the put to fail")
			}
			for _, peer := range []*testPeer{p, openPeer(t, 1, store.Options{FS: disk.CloneAfterCrash(faultfs.CrashProcess, 0), Directory: "peer"})} {
				_, err := peer.GetEntry(p.ctx, p.project, "file")
				testutil.RequireErrorIs(t, errcode.NotFound, err)
			}
		})
	}
}

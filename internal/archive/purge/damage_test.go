package purge_test

import (
	"bytes"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPurgeErasesTheChunksBelowANodeWhoseDamageItIsTheFirstToFind(t *testing.T) {
	mesh, devices := startMesh(t, 1)
	d := devices[0]
	node, err := d.Node.Store().Read(d.Node.PutFile(mesh.project, "secret", []byte(generateClip(1))).Content.Root.Ref)
	testutil.RequireNoError(t, err)
	id := d.purgePath("film/secret").ID
	d.Stop()
	d.Node.FlipStoredBit(node, 0)
	finishPurge(id, d)
	requireErased(generateClip(1), d)
}

func TestPurgeErasesTheRestOfAChunkWithABadSector(t *testing.T) {
	_, devices := startMesh(t, 2)
	const sectorSize = 4096
	d, disk, secret := devices[1], faultfs.New(), generateClip(1)[:900]
	sample := []byte(secret[:16])
	d.Stop()
	d.Node.WipeStore()
	d.Node.Options.FS = disk
	d.restart()
	request := store.WriteRequest{PackClass: store.PackClassBulk} // No claim shares a sector with the chunk.
	for _, data := range []string{generateClip(2)[:2*sectorSize-600], secret, generateClip(3)[:2*sectorSize]} {
		request.Records = append(request.Records, store.Record{Kind: store.KindContent, Ref: blob.ComputeRef([]byte(data)), Data: []byte(data)})
	}
	testutil.RequireNoError(t, d.Node.Store().Write(t.Context(), request))
	devices[0].WriteFile("film/secret", secret)
	syncAll(devices...)
	id := devices[0].purgePath("film/secret").ID
	syncAll(devices...)
	findSample := func() (path string, offset int64) {
		directory := filepath.Join(d.Node.Options.Directory, "store")
		names, err := disk.List(directory)
		testutil.RequireNoError(t, err)
		for _, name := range names {
			data, _ := disk.ReadFile(filepath.Join(directory, name)) // A compaction may have just removed it.
			if index := bytes.Index(data, sample); index >= 0 {
				return filepath.Join(directory, name), int64(index)
			}
		}
		return "", 0
	}
	badPath, badOffset := findSample()
	badOffset += sectorSize - badOffset%sectorSize // That sector has the second half of the chunk.
	disk.SetInjector(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.OperationRead && operation.Path == badPath && operation.Offset < badOffset+sectorSize && badOffset < operation.Offset+operation.Length {
			return syscall.EIO
		}
		return nil
	})
	devices[0].Stop()
	report, err := d.Node.Scrubber().Verify(t.Context(), time.Millisecond)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 1, len(report.Files))
	finishPurge(id, d)
	path, _ := findSample()
	testutil.RequireEqual(t, "", path)
}

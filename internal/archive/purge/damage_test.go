package purge_test

import (
	"bytes"
	"fmt"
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
		return findStoredBytes(t, disk, filepath.Join(d.Node.Options.Directory, "store"), sample)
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

func TestPurgeErasesTheRestOfAnUnreadableChunkBelowAnUnreadableNode(t *testing.T) {
	mesh, devices := startMesh(t, 2)
	d, disk, secret := devices[1], faultfs.New(), testutil.GenerateBytes(1, 500_000) // No claim is in its bulk pack.
	d.Stop()
	d.Node.WipeStore()
	d.Node.Options.FS = disk
	d.restart()
	devices[0].Node.PutFile(mesh.project, "secret", secret)
	syncAll(devices...)
	id := devices[0].purgePath("film/secret").ID
	syncAll(devices...)
	devices[0].Stop()
	// The last bytes of the first chunk and of each tree node are unreadable.
	directory, sample := filepath.Join(d.Node.Options.Directory, "store"), secret[:16]
	badOffsets := map[string][]int64{}
	testutil.RequireNoError(t, d.Node.Store().ScanContent(t.Context(), func(ref blob.Ref, _ int) error {
		data, err := d.Node.Store().Read(ref)
		if bytes.HasPrefix(data, sample) || !bytes.Contains(secret, data) {
			path, offset := findStoredBytes(t, disk, directory, data)
			badOffsets[path] = append(badOffsets[path], offset+int64(len(data))-1)
		}
		return err
	}))
	disk.SetInjector(func(operation faultfs.Operation) error {
		for _, offset := range badOffsets[operation.Path] {
			if operation.Kind == faultfs.OperationRead && operation.Offset <= offset && offset < operation.Offset+operation.Length {
				return syscall.EIO
			}
		}
		return nil
	})
	report, err := d.Node.Scrubber().Verify(t.Context(), time.Millisecond)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 1, len(report.Files))
	finishPurge(id, d)
	if path, _ := findStoredBytes(t, disk, directory, sample); path != "" {
		err = fmt.Errorf("pack %s has the start of the purged file", path)
	}
	testutil.ExpectFailure(t, err)
}

// findStoredBytes returns the first file of directory that contains sample, or "".
func findStoredBytes(t *testing.T, disk *faultfs.FS, directory string, sample []byte) (path string, offset int64) {
	t.Helper()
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

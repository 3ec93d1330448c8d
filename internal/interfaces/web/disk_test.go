package web_test

import (
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// minMeteredReadSize lets claims and tree nodes pass.
const minMeteredReadSize = 32 << 10

// meteredDisk stops a peer's transfers at a chosen point: its reads of chunks wait until they are within a quota.
// Rate limits cannot do that, because they do not apply on loopback.
type meteredDisk struct {
	vfs.FS
	// changed guards quota, which is in bytes.
	changed *sync.Cond
	quota   int64
}

type meteredFile struct {
	vfs.File
	disk *meteredDisk
}

func (d *meteredDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil || !strings.Contains(filepath.ToSlash(name), "/store/") {
		return file, err
	}
	return meteredFile{file, d}, nil
}

func (f meteredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if disk := f.disk; len(buffer) >= minMeteredReadSize {
		disk.changed.L.Lock()
		for disk.quota <= 0 {
			disk.changed.Wait()
		}
		disk.quota -= int64(len(buffer))
		disk.changed.L.Unlock()
	}
	return f.File.ReadAt(buffer, offset)
}

func (d *meteredDisk) setQuota(byteCount int64) {
	d.changed.L.Lock()
	defer d.changed.L.Unlock()
	d.quota = byteCount
	d.changed.Broadcast()
}

func setPaused(t *testing.T, server *apitest.Server, isPaused bool) {
	t.Helper()
	_, err := server.UpdateNetworkSettings(t.Context(), apitype.NetworkUpdate{Paused: &isPaused})
	testutil.RequireNoError(t, err)
}

// offerFiles saves fileCount files of fileSize bytes on servers[1], which then sends no more than quota bytes of them.
func offerFiles(t *testing.T, servers []*apitest.Server, fileCount, fileSize int, quota int64) *meteredDisk {
	disk := &meteredDisk{FS: vfs.Default, changed: sync.NewCond(&sync.Mutex{}), quota: math.MaxInt64}
	servers[1].Node.Options.FS = disk
	servers[1] = servers[1].Restart()
	t.Cleanup(func() { disk.setQuota(math.MaxInt64) })
	servers[1].SyncProjects()
	setPaused(t, servers[1], true)
	for index := range fileCount {
		servers[1].WriteFile(fmt.Sprintf("film/clip %d.bin", index), apitest.GenerateContent(byte(index), fileSize))
	}
	disk.setQuota(quota)
	setPaused(t, servers[1], false)
	return disk
}

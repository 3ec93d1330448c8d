package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// A failed fsync leaves the same state: clean pages whose bytes the medium lacks.
func TestReplayIndexesNoRecordThatOnlyThePageCacheHas(t *testing.T) {
	disk := testutil.MountDisk(t, 32<<20, "rw")
	options, record := Options{Directory: disk.Directory}, makeRecord(KindContent, 0, 300_000)
	f := openFixture(t, options)
	f.writeEach(t, PackClassBulk, record)
	testutil.RequireNoError(t, errors.Join(f.Close(), os.RemoveAll(filepath.Join(disk.Directory, "index"))))
	disk.ZeroOnMedium(t, record.Data[100_000:][:16])
	f = openFixture(t, options)
	f.writeEach(t, PackClassBulk, record)
	f.requireFailedVerification(t, []Record{record})
}

// fullFS is the system's file system, which reports no free space and takes no index table while isFull is set.
type fullFS struct {
	vfs.FS
	isFull atomic.Bool
}

func (f *fullFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.isFull.Load() && strings.HasSuffix(name, ".sst") {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

func (f *fullFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if f.isFull.Load() {
		usage.AvailBytes = 0
	}
	return usage, err
}

func TestPunchedBlobsStayAbsentWithoutAFlush(t *testing.T) {
	fs, records := &fullFS{FS: vfs.Default}, append(makeRecords(KindContent, 0, 3, 4*sectorSize), makeRecords(KindContent, 10, 30, 1000)...)
	options := Options{FS: fs, Directory: t.TempDir()}
	f := openFixture(t, options)
	f.writeEach(t, PackClassSmall, records...)
	testutil.RequireNoError(t, f.index.flush())
	fs.isFull.Store(true)
	f.dropRecords(t, records[1])
	f.dropRecords(t, records[3:]...)
	report, err := f.Compact(t.Context())
	testutil.RequireNoError(t, err)
	requireEqual(t, "holes for large and small records", true, report.FreedBytes > 6*sectorSize)
	testutil.RequireErrorIs(t, errcode.DiskFull, f.Close())
	fs.isFull.Store(false)
	f = openFixture(t, options)
	f.requireConsistentIndex(t)
	f.compactAll(t)
	f.requireStored(t, records[0], records[2])
}

// corruptInodeFS fails each access to path, as ext4 does after a wrong checksum of its inode.
type corruptInodeFS struct {
	*faultfs.FS
	path string
}

func (f corruptInodeFS) Stat(name string) (vfs.FileInfo, error) {
	if name == f.path {
		return nil, syscall.EBADMSG
	}
	return f.FS.Stat(name)
}

func TestCorruptInodeCostsOnlyItsPack(t *testing.T) {
	fs, records := faultfs.New(), makeRecords(KindContent, 0, 2, minPackSize)
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassBulk, records...)
	path, _ := f.locateRecord(t, records[0])
	testutil.RequireNoError(t, f.Close())
	options := buildTestOptions(fs)
	options.FS = corruptInodeFS{fs, path}
	fs.SetInjector(faultfs.FailAlways(faultfs.OperationOpen, path, syscall.EBADMSG))
	f = openFixture(t, options)
	f.requireConsistentIndex(t)
	f.requireStored(t, records[1])
	testutil.RequireNoError(t, f.CheckPacks())
	fs.SetInjector(nil)
	f.requireDurablyStored(t, fs, records...)
}

func TestCheckPacksFindsWhatOpenHandlesHide(t *testing.T) {
	for name, applyFault := range map[string]func(path string) error{
		"deleted pack":   os.Remove,
		"truncated pack": func(path string) error { return os.Truncate(path, 100) },
		"deleted store":  func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			options, record := Options{Directory: t.TempDir()}, makeRecord(KindContent, 0, 100)
			f := openFixture(t, options)
			f.writeEach(t, PackClassBulk, record)
			path, _ := f.locateRecord(t, record)
			testutil.RequireNoError(t, errors.Join(f.CheckPacks(), applyFault(path)))
			requireEqual(t, "failure of the check and the store", true, f.CheckPacks() != nil && f.Err() != nil)
			_ = f.Close() // It cannot save the manifest of a deleted store.
			requireEqual(t, "Stats", Stats{}, openFixture(t, options).Stats())
		})
	}
}

func TestStoreWritesNothingIntoADirectoryThatReplacedItsOwn(t *testing.T) {
	f := openFixture(t, Options{Directory: t.TempDir()})
	testutil.RequireNoError(t, errors.Join(os.Rename(f.directory.path, f.directory.path+".moved"), os.Mkdir(f.directory.path, 0o700)))
	requireEqual(t, "failure of the write and the store", true, f.writeLocal(PackClassBulk, makeRecord(KindContent, 0, 100)) != nil && f.Err() != nil)
	_ = f.Close() // It may fail to save the manifest.
	entries, err := os.ReadDir(f.directory.path)
	testutil.RequireNoError(t, err)
	requireEqual(t, "file count", 0, len(entries))
}

package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	// testDiskTimeout is never reached by a call that is not blocked.
	testDiskTimeout = time.Minute
	testDiskBytes   = 8 << 20
)

// mountedFS gives each directory in /mnt a capacity of its own.
type mountedFS struct {
	*faultfs.FS
	// fullPath has the mount point of a disk that reports no free space.
	fullPath atomic.Pointer[string]
}

func (m *mountedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if !strings.HasPrefix(path, "/mnt/") {
		return m.FS.GetDiskUsage(path)
	}
	usage := vfs.DiskUsage{TotalBytes: testDiskBytes, AvailBytes: testDiskBytes}
	names, err := m.List(path)
	for _, name := range names {
		if info, err := m.Stat(m.PathJoin(path, name)); err == nil {
			usage.AvailBytes -= min(usage.AvailBytes, uint64(info.Size()))
		}
	}
	if full := m.fullPath.Load(); full != nil && strings.HasPrefix(path, *full) {
		usage.AvailBytes = 0
	}
	return usage, err
}

// diskFixture is a store with added disks, each of which has the records of one Placement.
type diskFixture struct {
	*fixture
	t       *testing.T
	fs      *mountedFS
	options Options
	paths   []string
	records map[string][]Record
}

func openWithDisks(t *testing.T, diskCount int) *diskFixture {
	t.Helper()
	d := newDiskFixture(t, faultfs.New())
	for index := range diskCount {
		path := fmt.Sprint("/mnt/", index)
		testutil.RequireNoError(t, createDirectory(d.fs, path))
		_, err := d.AddDisk(path)
		testutil.RequireNoError(t, err)
		d.paths, d.records[path] = append(d.paths, path), makeRecords(KindContent, 100*index, 6, 30_000)
		placement := &Placement{}
		for _, record := range d.records[path] {
			testutil.RequireNoError(t, d.Write(t.Context(), WriteRequest{PackClass: PackClassBulk, Records: []Record{record}, IsLocal: true, Placement: placement}))
		}
		requireEqual(t, "disks of one placement", []string{path}, d.listMountPaths(d.records[path]))
	}
	return d
}

func newDiskFixture(t *testing.T, fs *faultfs.FS) *diskFixture {
	d := &diskFixture{t: t, fs: &mountedFS{FS: fs}, options: buildTestOptions(fs), records: map[string][]Record{}}
	d.options.FS, d.options.Owner, d.options.RepairDelay = d.fs, []byte("owner"), time.Hour
	d.options.DiskTimeout, d.options.probeInterval = testDiskTimeout, 5*time.Millisecond
	d.fixture = openFixture(t, d.options)
	return d
}

func (d *diskFixture) restart() {
	d.t.Helper()
	testutil.RequireNoError(d.t, d.Close())
	d.fixture = openFixture(d.t, d.options)
}

func (d *diskFixture) listMountPaths(records []Record) (paths []string) {
	for _, record := range records {
		stored, err := d.findLocation(record.Ref)
		testutil.RequireNoError(d.t, err)
		row, _ := d.locations.getPack(stored.pack)
		paths = append(paths, d.getDisk(row.name).mountPath)
	}
	return slices.Compact(slices.Sorted(slices.Values(paths)))
}

// unmount leaves an empty mount point.
func (d *diskFixture) unmount(path string) {
	testutil.RequireNoError(d.t, errors.Join(d.fs.Rename(path, path+".unmounted"), d.fs.MkdirAll(path, 0o700)))
}

// mount puts the disk that was unmounted from source at path.
func (d *diskFixture) mount(source, path string) {
	d.t.Helper()
	names, err := d.fs.List(path)
	testutil.RequireNoError(d.t, err)
	requireEqual(d.t, "files below the empty mount point", 0, len(names))
	testutil.RequireNoError(d.t, errors.Join(d.fs.Remove(path), d.fs.Rename(source+".unmounted", path)))
}

func (d *diskFixture) waitForOffline(expected ...string) {
	d.t.Helper()
	testutil.WaitUntil(d.t, func() error {
		var actual []string
		for _, status := range d.ListDisks() {
			if !status.IsOnline {
				actual = append(actual, status.Path)
			}
		}
		if err := d.CheckPacks(); !slices.Equal(expected, actual) || err != nil {
			return errors.Join(fmt.Errorf("offline disks: expected %q, actual %q", expected, actual), err)
		}
		return nil
	})
}

func (d *diskFixture) waitForDiskCount(expected int) {
	d.t.Helper()
	testutil.WaitUntil(d.t, func() error {
		if len(d.disks.listAdded()) != expected {
			return fmt.Errorf("expected %d disks, actual %+v", expected, d.ListDisks())
		}
		return nil
	})
}

// requireAllBut checks that exactly the records of the disk at absentPath are absent.
func (d *diskFixture) requireAllBut(absentPath string) {
	d.t.Helper()
	for path, records := range d.records {
		if path == absentPath {
			d.requireAbsent(d.t, records...)
		} else {
			d.requireStored(d.t, records...)
		}
	}
}

func (d *diskFixture) isAwaited(record Record) bool {
	located, err := d.LocateBlobs(listRefs([]Record{record}))
	testutil.RequireNoError(d.t, err)
	return located[0].IsAwaited()
}

func failDisk(path string, err error, kinds ...faultfs.OperationKind) faultfs.Injector {
	return func(operation faultfs.Operation) error {
		if strings.HasPrefix(operation.Path, path+"/") && (len(kinds) == 0 || slices.Contains(kinds, operation.Kind)) {
			return err
		}
		return nil
	}
}

func TestFailedDiskCostsOnlyItsOwnPacksUntilItReturns(t *testing.T) {
	faults := map[string]func(*diskFixture, string) (repair func()){
		"unmounted": func(d *diskFixture, path string) func() {
			d.unmount(path)
			return func() { d.mount(path, path) }
		},
		"errors": func(d *diskFixture, path string) func() {
			d.fs.SetInjector(failDisk(path, syscall.EIO))
			return func() { d.fs.SetInjector(nil) }
		},
	}
	for name, injectFault := range faults {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " restarts=", restarts), func(t *testing.T) {
				t.Parallel()
				d := openWithDisks(t, 3)
				for round, path := range d.paths {
					epoch, checkDisks, repair := d.LossEpoch(), d.WatchDisks(), injectFault(d, path)
					if restarts {
						d.restart()
					}
					testutil.RequireNoError(t, d.CheckPacks())
					requireEqual(t, "the epoch has changed", true, d.LossEpoch() > epoch)
					d.requireAllBut(path)
					requireEqual(t, "awaited", true, d.isAwaited(d.records[path][0]))
					d.records[name] = append(d.records[name], makeRecords(KindContent, 1000+10*round, 3, 30_000)...)
					d.writeEach(t, PackClassBulk, d.records[name][3*round:]...)
					_, err := d.CompactAll(t.Context())
					testutil.RequireErrorIs(t, ErrDiskOffline, err)
					report, err := d.Scrub(t.Context(), ScrubOptions{})
					testutil.RequireNoError(t, errors.Join(err, report.PackErr))

					epoch = d.LossEpoch()
					repair()
					d.waitForOffline()
					requireEqual(t, "the epoch has changed", true, d.LossEpoch() > epoch)
					testutil.RequireErrorIs(t, ErrDiskOffline, checkDisks())
					d.requireAllBut("")
					requireEqual(t, "damaged blobs", 0, len(d.damaged))
					d.requireConsistentIndex(t)
					d.dropRecords(t, d.records[name]...)
					d.records[name] = makeRecords(KindContent, 2000, 3*(round+1), 10)
					d.writeEach(t, PackClassSmall, d.records[name]...)
				}
			})
		}
	}
}

func TestHungDiskBlocksNoOtherAndStaysOfflineUntilItsCallsReturn(t *testing.T) {
	d := openWithDisks(t, 2)
	d.restart() // It closes the cached handles.
	hung, release := d.paths[0], make(chan struct{})
	isBlocked := make(chan struct{})
	reportBlock := sync.OnceFunc(func() { close(isBlocked) })
	d.fs.SetInjector(func(operation faultfs.Operation) error {
		if strings.HasPrefix(operation.Path, hung+"/") {
			reportBlock()
			<-release
		}
		return nil
	})
	readErr := make(chan error)
	go func() {
		_, err := d.Read(d.records[hung][0].Ref)
		readErr <- err
	}()
	<-isBlocked
	d.requireStored(t, d.records[d.paths[1]]...)
	d.writeEach(t, PackClassSmall, makeRecord(KindClaim, 0, 100))
	requireEqual(t, "free space is known", true, d.HasSpace(1))
	requireEqual(t, "listed disks", 2, len(d.ListDisks()))

	added := d.disks.listAdded()[0]
	added.current.Load().timed.Fail(errors.New("timeout"))
	testutil.RequireErrorIs(t, errcode.NotFound, <-readErr)
	d.fs.SetInjector(nil)
	testutil.RequireErrorText(t, "timeout", d.attachDisk(added))
	close(release)
	d.waitForOffline()
	d.requireAllBut("")
}

func TestStartDoesNotWaitForAHungDisk(t *testing.T) {
	d, release := openWithDisks(t, 1), make(chan struct{})
	testutil.RequireNoError(t, d.Close())
	d.fs.SetInjector(func(operation faultfs.Operation) error {
		if strings.HasPrefix(operation.Path, "/mnt/") {
			<-release
		}
		return nil
	})
	defer close(release)
	d.options.DiskTimeout = 30 * time.Millisecond
	d.restart()
	testutil.RequireErrorText(t, "has not responded", d.ListDisks()[0].Problem)
	d.requireAllBut(d.paths[0])
	record := makeRecord(KindContent, 1000, 30_000)
	d.writeEach(t, PackClassBulk, record)
	d.requireStored(t, record)
}

func TestSwappedDisksAreFoundByTheirDirectories(t *testing.T) {
	d := openWithDisks(t, 2)
	for _, restarts := range []bool{false, true} {
		d.unmount(d.paths[0])
		d.unmount(d.paths[1])
		d.waitForOffline(d.paths...)
		d.mount(d.paths[0], d.paths[1])
		d.mount(d.paths[1], d.paths[0])
		if restarts {
			d.restart()
		}
		d.waitForOffline()
		d.requireAllBut("")
	}
}

func TestWriteDoesNotDeduplicateAgainstAnOfflineDisk(t *testing.T) {
	for _, isLocal := range []bool{false, true} {
		d := openWithDisks(t, 2)
		path := d.paths[0]
		d.unmount(path)
		d.waitForOffline(path)
		testutil.RequireNoError(t, d.Write(t.Context(), WriteRequest{PackClass: PackClassBulk, Records: d.records[path], IsLocal: isLocal}))
		d.requireAllBut("")
		d.mount(path, path)
		d.waitForOffline()
		_, err := d.CompactAll(t.Context())
		testutil.RequireNoError(t, err)
		requireEqual(t, "packs of the returned disk", int64(0), d.ListDisks()[0].PackCount)
		d.requireAllBut("")
		d.requireConsistentIndex(t)
	}
}

func TestWriteMovesToAnotherDiskIfOneRefusesIt(t *testing.T) {
	for name, cause := range map[string]error{"full": syscall.ENOSPC, "read-only": syscall.EROFS, "failing": syscall.EIO, "reserve": nil} {
		t.Run(name, func(t *testing.T) {
			d := openWithDisks(t, 2)
			refusing, records := d.paths[0], makeRecords(KindContent, 1000, 4, 30_000)
			if cause == nil {
				d.fs.fullPath.Store(&refusing)
			}
			d.fs.SetInjector(failDisk(refusing, cause, faultfs.OperationWrite, faultfs.OperationCreate))
			for _, record := range records {
				testutil.RequireNoError(t, d.Write(t.Context(), WriteRequest{PackClass: PackClassBulk, Records: []Record{record}, Root: d.records[refusing][0].Ref}))
			}
			requireEqual(t, "disks of the new records", d.paths[1:], d.listMountPaths(records))
			d.requireAllBut("")
			testutil.RequireNoError(t, d.Err())
			d.fs.SetInjector(nil)
			d.restart()
			d.requireAllBut("")
			d.requireStored(t, records...)
		})
	}
}

func TestFileStaysOnTheDiskOfItsRootAndFailsWithIt(t *testing.T) {
	d, placement := openWithDisks(t, 3), &Placement{}
	for index, path := range d.paths {
		records := makeRecords(KindContent, 1000+10*index, 5, 30_000)
		for _, record := range records {
			testutil.RequireNoError(t, d.Write(t.Context(), WriteRequest{PackClass: PackClassBulk, Records: []Record{record}, Root: d.records[path][0].Ref}))
		}
		requireEqual(t, "disks of the file", []string{path}, d.listMountPaths(records))
	}
	record := makeRecord(KindContent, 2000, 30_000)
	testutil.RequireNoError(t, d.Write(t.Context(), WriteRequest{PackClass: PackClassBulk, Records: []Record{record}, Placement: placement}))
	testutil.RequireNoError(t, placement.Err())
	path := d.listMountPaths([]Record{record})[0]
	d.unmount(path)
	d.waitForOffline(path)
	testutil.RequireErrorIs(t, ErrDiskOffline, placement.Err())
}

func TestFreeBytesCountOneReserve(t *testing.T) {
	d := openWithDisks(t, 2)
	disks := d.ListDisks()
	requireEqual(t, "free bytes", disks[0].FreeBytes+disks[1].FreeBytes-testReserve, d.FreeBytes())
	d.fs.SetCapacity(d.fs.CountUsedBytes() + testReserve/2)
	requireEqual(t, "space while the peer directory is within its reserve", false, d.HasSpace(1))
}

func TestReturnOfPacksThatTheIndexLacksReopensTheStore(t *testing.T) {
	d := openWithDisks(t, 2)
	path := d.paths[1]
	testutil.RequireNoError(t, errors.Join(d.Close(), d.fs.RemoveAll(testIndexPath)))
	d.unmount(path)
	d.restart()
	d.requireAllBut(path)
	d.records["later"] = makeRecords(KindContent, 1000, 6, 30_000)
	d.writeEach(t, PackClassBulk, d.records["later"]...)
	d.mount(path, path)
	<-d.Failed()
	testutil.RequireErrorIs(t, ErrRebuildRequested, d.Err())
	d.restart()
	d.waitForOffline()
	d.requireAllBut("")
	d.requireConsistentIndex(t)
}

func TestContentOfAnOfflineDiskIsAwaitedForTheRepairDelayAcrossRestarts(t *testing.T) {
	d := openWithDisks(t, 1)
	path := d.paths[0]
	d.unmount(path)
	d.waitForOffline(path)
	offlineTime := d.ListDisks()[0].OfflineTime
	d.restart()
	requireEqual(t, "offline time", offlineTime, d.ListDisks()[0].OfflineTime)
	requireEqual(t, "awaited", true, d.isAwaited(d.records[path][0]))
	d.options.RepairDelay = time.Nanosecond
	d.restart()
	requireEqual(t, "awaited", false, d.isAwaited(d.records[path][0]) || d.AwaitsDisk())
}

func TestLostDiskIsGivenUpAndCanBeAddedAgain(t *testing.T) {
	d := openWithDisks(t, 2)
	path := d.paths[0]
	d.unmount(path)
	d.waitForOffline(path)
	_, err := d.RemoveDisk(path, false)
	testutil.RequireErrorIs(t, errcode.Conflict, err)
	_, err = d.RemoveDisk(path, true)
	testutil.RequireNoError(t, err)
	for range 2 {
		d.requireAllBut(path)
		requireEqual(t, "disks and awaited blobs", []any{1, false}, []any{len(d.ListDisks()), d.isAwaited(d.records[path][0])})
		_, err = d.CompactAll(t.Context())
		testutil.RequireNoError(t, err)
		d.requireConsistentIndex(t)
		d.restart()
	}
	d.mount(path, path)
	_, err = d.AddDisk(path)
	testutil.RequireNoError(t, err)
	testutil.RequireErrorIs(t, ErrRebuildRequested, d.Err())
	d.restart()
	d.requireAllBut("")
	requireEqual(t, "rebuilt owners, which repeat their purges", []string{"log"}, d.report.RebuiltOwners)
}

func TestDiskOfAnotherStoreIsNotAdopted(t *testing.T) {
	d := openWithDisks(t, 1)
	options := d.options
	options.Directory, options.Owner = "other", []byte("other")
	other := openFixture(t, options)
	status, err := other.AddDisk(d.paths[0])
	testutil.RequireNoError(t, errors.Join(err, other.Err()))
	requireEqual(t, "equal ids", false, status.ID == d.ListDisks()[0].ID)
	other.requireAbsent(t, d.records[d.paths[0]]...)
	_, err = d.AddDisk("/mnt/absent")
	testutil.RequireErrorIs(t, errcode.NotFound, err)
}

func TestListOfDisksSurvivesDamageAndTheLossOfTheStore(t *testing.T) {
	d := openWithDisks(t, 2)
	testutil.RequireNoError(t, d.fs.FlipBit("peer/"+diskListFileName, 10))
	d.restart()
	d.requireAllBut("")
	testutil.RequireNoError(t, errors.Join(d.Close(), d.fs.RemoveAll("peer/store"), d.fs.RemoveAll(testIndexPath)))
	d.restart()
	d.requireAllBut("")
	requireEqual(t, "a loss of claims is reported", true, d.claimLossCount.Load() > 0)
}

func TestDiskServesOnlyItsOwnerUntilItIsTakenOver(t *testing.T) {
	d := openWithDisks(t, 1)
	path, originalOwner := d.paths[0], d.options.Owner
	d.options.Owner = []byte("renewed")
	d.restart()
	testutil.RequireErrorIs(t, errForeignDisk, d.ListDisks()[0].Problem)
	d.requireAllBut(path)
	_, err := d.AddDisk(path)
	testutil.RequireNoError(t, err)
	d.waitForOffline()
	d.requireAllBut("")
	d.options.Owner = originalOwner
	d.restart()
	testutil.RequireErrorIs(t, errForeignDisk, d.ListDisks()[0].Problem)
}

func TestRemovalMovesPacksWhileWritesContinue(t *testing.T) {
	d := openWithDisks(t, 3)
	for index, path := range d.paths {
		name := fmt.Sprint("during ", index)
		d.records[name] = makeRecords(KindContent, 1000+100*index, 12, 30_000)
		var writers sync.WaitGroup
		for _, record := range d.records[name] {
			request := WriteRequest{PackClass: PackClassBulk, Records: []Record{record}, Root: d.records[path][0].Ref}
			writers.Go(func() { testutil.RequireNoError(t, d.Write(t.Context(), request)) })
		}
		_, err := d.RemoveDisk(path, false)
		testutil.RequireNoError(t, err)
		writers.Wait()
		d.waitForDiskCount(len(d.paths) - index - 1)
		names, err := d.fs.List(path)
		testutil.RequireNoError(t, err)
		requireEqual(t, "files and handles on the removed disk", 0, len(names)+d.fs.CountOpenFiles(path))
		d.requireAllBut("")
		d.requireConsistentIndex(t)
	}
	testutil.RequireNoError(t, errors.Join(d.Close(), d.fs.RemoveAll(testIndexPath)))
	d.restart()
	d.requireAllBut("")
}

func TestRemovalIsRefusedWithoutRoomAndEndedByAddDisk(t *testing.T) {
	d := openWithDisks(t, 2)
	d.fs.fullPath.Store(&d.paths[1])
	_, err := d.RemoveDisk(d.paths[0], false)
	testutil.RequireErrorIs(t, errcode.DiskFull, err)
	d.fs.fullPath.Store(nil)
	d.fs.SetInjector(failDisk(d.paths[1], syscall.ENOSPC, faultfs.OperationWrite))
	_, err = d.RemoveDisk(d.paths[0], false)
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, func() error {
		if d.ListDisks()[0].Problem == nil {
			return errors.New("the removal has reported no problem")
		}
		return nil
	})
	_, err = d.AddDisk(d.paths[0])
	testutil.RequireNoError(t, err)
	d.fs.SetInjector(nil)
	d.restart()
	requireEqual(t, "removing", false, d.ListDisks()[0].IsRemoving)
	d.requireAllBut("")
}

func TestPowerCutAtEachStepOfARemovalLosesNothing(t *testing.T) {
	t.Parallel()
	d := openWithDisks(t, 2)
	var mutex sync.Mutex
	var crashed []*faultfs.FS
	d.fs.SetInjector(func(operation faultfs.Operation) error {
		if mutex.Lock(); operation.IsMutation() {
			modes := faultfs.ListCrashModes()
			crashed = append(crashed, d.fs.CloneAfterCrash(modes[len(crashed)%len(modes)], uint64(len(crashed))))
		}
		mutex.Unlock()
		return nil
	})
	_, err := d.RemoveDisk(d.paths[0], false)
	testutil.RequireNoError(t, err)
	d.waitForDiskCount(1)
	d.fs.SetInjector(nil)
	testutil.RequireNoError(t, d.Close())
	requireEqual(t, "at least 50 steps", true, len(crashed) >= 50)
	for step, fs := range crashed {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			// A disk may also be absent at the next start.
			absentPath := append(slices.Clone(d.paths), "")[step%3]
			if absentPath != "" {
				testutil.RequireNoError(t, fs.Rename(absentPath, absentPath+".unmounted"))
				first := newDiskFixture(t, fs)
				testutil.RequireNoError(t, errors.Join(first.Close(), fs.Rename(absentPath+".unmounted", absentPath)))
			}
			restarted := newDiskFixture(t, fs)
			restarted.records = d.records
			restarted.requireAllBut("")
			if _, err := restarted.RemoveDisk(d.paths[0], false); !errors.Is(err, errcode.NotFound) && len(restarted.ListDisks()) > 1 {
				testutil.RequireNoError(t, err)
			}
			restarted.waitForDiskCount(1)
			testutil.RequireNoError(t, errors.Join(restarted.Close(), fs.RemoveAll(d.paths[0])))
			restarted.restart()
			restarted.requireAllBut("")
			restarted.requireConsistentIndex(t)
		})
	}
}

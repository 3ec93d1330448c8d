package timedfs

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func createFile(t *testing.T, timed *FS, name string, size int) vfs.File {
	created, err := timed.Create(name, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	_, err = created.WriteAt(testutil.GenerateBytes(1, size), 0)
	testutil.RequireNoError(t, err)
	return created
}

func TestAbandonedReadLeavesTheBufferOfItsCallerAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner, release := faultfs.New(), make(chan struct{})
		timed := New(inner, time.Second, func() error { return nil })
		opened, buffer := createFile(t, timed, "pack", 100), make([]byte, 100)
		inner.SetInjector(func(faultfs.Operation) error {
			<-release
			return nil
		})
		_, err := opened.ReadAt(buffer, 0)
		testutil.RequireErrorIs(t, ErrOffline, err)
		_, err = timed.Stat("pack")
		testutil.RequireErrorText(t, "has not responded for 1s", err)
		testutil.RequireEqual(t, 1, inner.CountOpenFiles("pack"))
		close(release)
		<-timed.Released()
		testutil.RequireEqual(t, make([]byte, 100), buffer)
		testutil.RequireEqual(t, 0, inner.CountOpenFiles("pack"))
	})
}

func TestErrorIsPassedOnOnlyIfTheProbeSucceeds(t *testing.T) {
	var probeErr error
	timed := New(faultfs.New(), time.Hour, func() error { return probeErr })
	_, err := timed.Open("absent")
	testutil.RequireErrorIs(t, fs.ErrNotExist, err)
	probeErr = syscall.EIO
	_, err = timed.Open("absent")
	testutil.RequireErrorIs(t, ErrOffline, err)
	testutil.RequireEqual(t, false, errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO))
}

func TestSequentialQueueFinishesARunBeforeItSeeks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readSize = maxRunSize / 4
		inner, release := faultfs.New(), make(chan struct{})
		timed := New(inner, time.Hour, func() error { return nil })
		files := map[string]vfs.File{"a": createFile(t, timed, "a", 1), "b": createFile(t, timed, "b", 1)}
		timed.SerializeTransfers()
		var actual []string
		inner.SetInjector(func(operation faultfs.Operation) error {
			actual = append(actual, inner.PathBase(operation.Path)+string(rune('0'+operation.Offset/readSize)))
			<-release
			return nil
		})
		for _, name := range []string{"a0", "b0", "a2", "b1", "a1", "a4", "a3"} {
			go func() { _, _ = files[name[:1]].ReadAt(make([]byte, readSize), int64(name[1]-'0')*readSize) }()
			synctest.Wait()
		}
		testutil.RequireEqual(t, []string{"a0"}, actual)
		close(release)
		synctest.Wait()
		testutil.RequireEqual(t, []string{"a0", "a1", "a2", "a3", "b0", "b1", "a4"}, actual)
	})
}

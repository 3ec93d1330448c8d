package store

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestStoreFailsOnlyIfItsDriveStaysUnresponsive(t *testing.T) {
	for _, isPermanent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fs := faultfs.New()
			f := openTestStore(t, fs)
			records := makeRecords(KindContent, 0, 1, sectorSize)
			f.writeEach(t, PackClassBulk, records...)
			fs.SetInjector(failStoreReads)
			_, err := f.Scrub(t.Context(), ScrubOptions{})
			testutil.RequireErrorIs(t, syscall.EIO, err)
			if !isPermanent {
				fs.SetInjector(nil)
			}
			time.Sleep(time.Minute)
			requireEqual(t, "has failed", isPermanent, f.Err() != nil)
		})
	}
}

func TestStoreSurvivesTwoBriefOutagesOfItsDrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outageDuration = 5 * time.Second
		fs := faultfs.New()
		f := openTestStore(t, fs)
		f.writeEach(t, PackClassBulk, makeRecord(KindContent, 0, sectorSize))
		for range 2 {
			fs.SetInjector(failStoreReads)
			_, err := f.Scrub(t.Context(), ScrubOptions{})
			testutil.RequireErrorIs(t, syscall.EIO, err)
			time.Sleep(outageDuration)
			fs.SetInjector(nil)
			time.Sleep(driveOutageTimeout - outageDuration*3/2) // The timeout of the first outage falls into the second.
		}
		time.Sleep(time.Minute)
		testutil.RequireNoError(t, f.Err())
	})
}

func failStoreReads(operation faultfs.Operation) error {
	if operation.Kind == faultfs.OperationRead && strings.Contains(operation.Path, "store/") {
		return syscall.EIO
	}
	return nil
}

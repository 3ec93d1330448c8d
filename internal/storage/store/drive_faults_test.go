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
			fs.SetInjector(func(operation faultfs.Operation) error {
				if operation.Kind == faultfs.OperationRead && strings.Contains(operation.Path, "store/") {
					return syscall.EIO
				}
				return nil
			})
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

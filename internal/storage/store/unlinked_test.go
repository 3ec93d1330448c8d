package store

import (
	"errors"
	"os"
	"runtime"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestAcknowledgedWritesSurviveTheRemovalOfAnOpenPack(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot delete or replace an open pack")
	}
	replacePack := func(path string) error {
		data, err := os.ReadFile(path)
		return errors.Join(err, os.Remove(path), os.WriteFile(path, data, 0o600))
	}
	for name, removePack := range map[string]func(string) error{"deleted": os.Remove, "replaced": replacePack} {
		for _, packClass := range []PackClass{PackClassSmall, PackClassBulk} {
			t.Run(name+"/"+packClass.String(), func(t *testing.T) {
				options := Options{Directory: t.TempDir()}
				f, records := openFixture(t, options), makeRecords(KindContent, 1, 2, 100)
				f.writeEach(t, packClass, records[0])
				f.requireStored(t, records[0]) // This opens a read handle.
				path, _ := f.locateRecord(t, records[0])
				testutil.RequireNoError(t, removePack(path))
				if f.writeLocal(packClass, records[1]) == nil {
					t.Error("expected the write to the removed pack to fail")
				}
				f.writeEach(t, packClass, records...)
				testutil.RequireNoError(t, f.Close())
				openFixture(t, options).requireStored(t, records...)
			})
		}
	}
}

package uncached

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEvictionFailsForAUserWhoCannotOpenTheDevice(t *testing.T) {
	file, err := os.Create(filepath.Join(testutil.MountExFATDisk(t).Directory, "file"))
	testutil.RequireNoError(t, err)
	defer file.Close()
	testutil.RequireNoError(t, evictDeviceCache(file))
	testutil.RunUnprivileged(t, func() { err = evictDeviceCache(file) })
	testutil.RequireErrorIs(t, fs.ErrPermission, err)
	testutil.RequireErrorText(t, "/dev/", err)
}

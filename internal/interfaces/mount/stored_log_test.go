//go:build linux

package mount_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestReadOnlyMountRefusesTheLogOfAnotherVersion(t *testing.T) {
	film, _ := startMount(t, startDriveWithOutdatedLog(t).Server, mount.Options{IsStreaming: true, Timeout: longTimeout})
	_, err := os.ReadFile(film + "/takes.db-wal")
	testutil.RequireErrorIs(t, syscall.EIO, err)
	_, err = os.ReadFile(film + "/takes.db")
	testutil.RequireNoError(t, err)
}

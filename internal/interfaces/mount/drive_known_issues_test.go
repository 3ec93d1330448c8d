//go:build linux

package mount_test

import (
	"errors"
	"os"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestReadOnlyMountRefusesTheLogOfAnotherVersion(t *testing.T) {
	film, _ := startMount(t, startDriveWithOutdatedLog(t).Server, mount.Options{IsStreaming: true, Timeout: longTimeout})
	var violation error
	if _, err := os.ReadFile(film + "/takes.db-wal"); err == nil {
		violation = errors.New("expected an error, actual the bytes of the outdated log")
	}
	testutil.ExpectFailure(t, violation)
}

package testutil

import (
	"path/filepath"
	"testing"
)

// MountAfterPowerLoss mounts a copy of what has reached the medium, until the test ends.
func (d *Disk) MountAfterPowerLoss(t testing.TB) *Disk {
	t.Helper()
	imagePath := filepath.Join(t.TempDir(), "disk.img")
	RunProgram(t, "cp", d.imagePath, imagePath)
	return mountImage(t, imagePath, "defaults")
}

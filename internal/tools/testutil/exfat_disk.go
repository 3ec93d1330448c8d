package testutil

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// MountExFATDisk mounts a new exFAT disk of 32 MiB with the FUSE driver, until the test ends.
// A descriptor that is still open then fails the test.
func MountExFATDisk(t testing.TB) *Disk {
	t.Helper()
	disk := &Disk{Directory: t.TempDir(), imagePath: filepath.Join(t.TempDir(), "disk.img")}
	RequireNoError(t, errors.Join(os.WriteFile(disk.imagePath, nil, 0o600), os.Truncate(disk.imagePath, 32<<20)))
	FindProgram(t, "mount.exfat-fuse")
	RunProgram(t, "mkfs.exfat", disk.imagePath)
	RequirePrerequisite(t, runCommand("mount", "-t", "exfat-fuse", "-o", "loop", disk.imagePath, disk.Directory))
	t.Cleanup(func() { RequireNoError(t, runCommand("umount", disk.Directory)) })
	return disk
}

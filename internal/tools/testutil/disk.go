package testutil

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// Disk is a small ext4 file system on a loop device. It needs Linux and the right to mount.
type Disk struct {
	// Directory is the mount point.
	Directory   string
	imagePath   string
	isUnmounted bool
}

// MountDisk mounts a new disk of byteCount bytes with the given mount options, until the test ends.
func MountDisk(t testing.TB, byteCount int64, mountOptions string) *Disk {
	t.Helper()
	imagePath := filepath.Join(t.TempDir(), "disk.img")
	RunProgram(t, "mkfs.ext4", "-q", "-m", "0", "-b", "4096", imagePath, fmt.Sprintf("%dk", byteCount>>10))
	return mountImage(t, imagePath, mountOptions)
}

// MountCloningDisk mounts a new XFS disk of 400 MiB, on which files can share blocks, until the test ends.
func MountCloningDisk(t testing.TB) *Disk {
	t.Helper()
	imagePath := filepath.Join(t.TempDir(), "disk.img")
	RunProgram(t, "mkfs.xfs", "-q", "-m", "reflink=1", "-d", "file,size=400m,name="+imagePath)
	return mountImage(t, imagePath, "defaults")
}

func mountImage(t testing.TB, imagePath, mountOptions string) *Disk {
	t.Helper()
	disk := &Disk{Directory: t.TempDir(), imagePath: imagePath}
	RequirePrerequisite(t, runCommand("mount", "-o", "loop,"+mountOptions, disk.imagePath, disk.Directory))
	t.Cleanup(func() {
		if !disk.isUnmounted {
			disk.Unmount(t)
		}
	})
	return disk
}

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil { //nolint:noctx // Cleanups run after the test's context has ended.
		return fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return nil
}

// ZeroOnMedium overwrites each fsynced occurrence of pattern on the medium, and leaves the page cache as it is.
// A pattern is found only if it lies in adjacent blocks, so keep it short.
func (d *Disk) ZeroOnMedium(t testing.TB, pattern []byte) {
	t.Helper()
	image, err := os.ReadFile(d.imagePath)
	RequireNoError(t, err)
	if !bytes.Contains(image, pattern) {
		t.Fatalf("the disk image does not contain the pattern of %d bytes", len(pattern))
	}
	file, err := os.OpenFile(d.imagePath, os.O_WRONLY, 0)
	RequireNoError(t, err)
	defer file.Close()
	for offset := bytes.LastIndex(image, pattern); offset >= 0; offset = bytes.LastIndex(image[:offset], pattern) {
		_, err = file.WriteAt(make([]byte, len(pattern)), int64(offset))
		RequireNoError(t, err)
	}
}

// Remount changes the mount options, for example to "ro". No file may be open for writing.
func (d *Disk) Remount(t testing.TB, mountOptions string) {
	t.Helper()
	RequireNoError(t, runCommand("mount", "-o", "remount,"+mountOptions, d.Directory))
}

// Fill writes files until no block is free.
func (d *Disk) Fill(t testing.TB) {
	t.Helper()
	// ext4 releases reserved blocks after each fsync, so one pass does not take the last one.
	for writtenSize := -1; writtenSize != 0; {
		file, err := os.CreateTemp(d.Directory, "filler")
		if err != nil {
			return
		}
		writtenSize = 0
		for _, blockSize := range []int{1 << 20, 4096} {
			for count := blockSize; count == blockSize; writtenSize += count {
				count, _ = file.Write(make([]byte, blockSize))
			}
		}
		RequireNoError(t, file.Sync())
		RequireNoError(t, file.Close())
	}
}

// TriggerError makes the file system record an error, as after a failed write. With the mount option
// errors=remount-ro it then refuses all changes, also through open files.
func (d *Disk) TriggerError(t testing.TB) {
	t.Helper()
	deviceName := filepath.Base(strings.TrimSpace(RunProgram(t, "findmnt", "--noheadings", "--output", "SOURCE", "--mountpoint", d.Directory)))
	RequirePrerequisite(t, os.WriteFile(filepath.Join("/sys/fs/ext4", deviceName, "trigger_fs_error"), []byte("test"), 0))
}

// Unmount leaves an empty mount point, although files are open.
func (d *Disk) Unmount(t testing.TB) {
	t.Helper()
	RequireNoError(t, runCommand("umount", "--lazy", d.Directory))
	d.isUnmounted = true
}

// MountAt mounts an unmounted disk at directory, which becomes its Directory.
func (d *Disk) MountAt(t testing.TB, directory string) {
	t.Helper()
	d.Directory = directory
	WaitUntil(t, func() error { return runCommand("mount", "-o", "loop", d.imagePath, directory) })
	d.isUnmounted = false
}

// Freeze blocks every write until thaw is called, or the test ends.
func (d *Disk) Freeze(t testing.TB) (thaw func()) {
	t.Helper()
	RequirePrerequisite(t, runCommand("fsfreeze", "--freeze", d.Directory))
	thaw = sync.OnceFunc(func() { RequireNoError(t, runCommand("fsfreeze", "--unfreeze", d.Directory)) })
	t.Cleanup(thaw)
	return thaw
}

// ShutDown makes every read and write fail, and loses what is not synced. repair waits until no file is open.
func (d *Disk) ShutDown(t testing.TB) (repair func()) {
	t.Helper()
	RequirePrerequisite(t, runCommand(FindProgram(t, "xfs_io"), "-x", "-c", "shutdown", d.Directory))
	return func() {
		WaitUntil(t, func() error { return runCommand("umount", d.Directory) })
		// The mount namespace of another test may still hold the failed file system, which a mount of the same image would reuse.
		RunProgram(t, "cp", "--sparse=always", d.imagePath, d.imagePath+".copy")
		d.imagePath += ".copy"
		d.MountAt(t, d.Directory)
	}
}

//go:build linux

package folder_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// mountExFAT mounts a new exFAT image at mountPoint, and returns a function that mounts it again.
func mountExFAT(t *testing.T, mountPoint string) (remount func()) {
	testutil.FindProgram(t, "mount.exfat-fuse")
	imagePath := filepath.Join(t.TempDir(), "exfat.img")
	testutil.RequireNoError(t, errors.Join(os.WriteFile(imagePath, nil, 0o600), os.Truncate(imagePath, 128<<20)))
	testutil.RunProgram(t, "mkfs.exfat", imagePath)
	output, err := exec.CommandContext(t.Context(), "losetup", "--find", "--show", imagePath).Output()
	testutil.RequirePrerequisite(t, err)
	devicePath := strings.TrimSpace(string(output))
	runCommand := func(name string, arguments ...string) error {
		if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil { //nolint:noctx // Cleanups run after the test's context has ended.
			return fmt.Errorf("%s: %w: %s", name, err, output)
		}
		return nil
	}
	t.Cleanup(func() { testutil.RequireNoError(t, runCommand("losetup", "--detach", devicePath)) })
	testutil.RequirePrerequisite(t, runCommand("mount.exfat-fuse", devicePath, mountPoint))
	t.Cleanup(func() { testutil.RequireNoError(t, runCommand("umount", "--lazy", mountPoint)) })
	return func() {
		// A child process of another test can have inherited a descriptor, and the driver releases the device late.
		testutil.WaitUntil(t, func() error { return runCommand("umount", mountPoint) })
		testutil.WaitUntil(t, func() error { return runCommand("mount.exfat-fuse", devicePath, mountPoint) })
	}
}

// readBytes returns the files without their executable bits, which exFAT gives to all.
func (d *device) readBytes() snapshot {
	files := d.readFiles()
	for path, content := range files {
		files[path] = strings.TrimPrefix(content, foldertest.ExecutablePrefix)
	}
	return files
}

func TestExFATImageThatIsRemountedBetweenChanges(t *testing.T) {
	t.Parallel()
	const frameCount = 24
	mesh := peertest.NewMesh(t, 2)
	project, mountPoint := mesh.CreateProject(projectName), t.TempDir()
	remount := mountExFAT(t, mountPoint)
	a, b := newDevice(t, mesh.Nodes[0], project, linux), newDevice(t, mesh.Nodes[1], project, linux)
	a.Root = filepath.Join(mountPoint, "film")
	getFramePath := func(number int) string { return fmt.Sprintf("frames/%02d.dpx", number) }
	for number := range frameCount {
		a.WriteFile(getFramePath(number), apitest.GenerateContent(byte(number), 4096))
		a.requireNoError(os.Chtimes(a.GetPath(getFramePath(number)), time.Now(), time.Unix(1_700_000_000, 0)))
	}
	a.WriteFiles(snapshot{"day1/notes": "v1", "day1/clip": apitest.GenerateContent(99, largeSize)})
	a.addFolder("")
	b.addFolder("")
	runRemounted := func(change func()) {
		t.Helper()
		a.stopSync()
		remount()
		change()
		remount()
		expected := a.readBytes()
		a.startSync()
		syncDevices(a, b)
		testutil.RequireEqual(t, true, fmt.Sprint(expected) == fmt.Sprint(a.readBytes()) && fmt.Sprint(expected) == fmt.Sprint(b.readBytes()))
	}
	requireNoClaims := func() {
		t.Helper()
		syncDevices(a, b)
		expected := b.summarizeClaims()
		runRemounted(func() {})
		testutil.RequireEqual(t, expected, b.summarizeClaims())
	}
	requireNoClaims()
	runRemounted(func() {
		a.RemovePath(getFramePath(0))
		for number := 1; number < frameCount; number++ {
			a.RenamePath(getFramePath(number), getFramePath(number-1))
		}
	})
	requireNoClaims()

	directory, clip := b.getEntry("day1").Permanode, b.getEntry("day1/clip").Permanode
	runRemounted(func() { a.RenamePath("day1", "monday") })
	runRemounted(func() { a.RenamePath("monday/clip", "best") })
	testutil.RequireEqual(t, directory, b.getEntry("monday").Permanode)
	testutil.RequireEqual(t, clip, b.getEntry("best").Permanode)

	b.WriteFiles(snapshot{"monday/notes": "v2", "added": "v3"})
	b.requireNoError(os.Chtimes(b.GetPath("added"), time.Now(), time.Unix(1_600_000_000, 0)))
	b.RemovePath(getFramePath(3))
	b.RenamePath(getFramePath(4), "frames/a much longer name.dpx")
	expected := b.readBytes()
	syncDevices(b, a)
	testutil.RequireEqual(t, true, fmt.Sprint(expected) == fmt.Sprint(a.readBytes()))
	requireNoClaims()
	info, err := os.Stat(a.GetPath("added"))
	a.requireNoError(err)
	testutil.RequireEqual(t, int64(1_600_000_000), info.ModTime().Unix())
}

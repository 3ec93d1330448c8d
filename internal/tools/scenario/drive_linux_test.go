package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func requireFUSE(t *testing.T) {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	testutil.RequirePrerequisite(t, errors.Join(err, device.Close()))
}

func TestKilledMountPublishesAFileUnlessADescriptorOfItIsOpen(t *testing.T) {
	requireFUSE(t)
	mountPoint := filepath.Join(t.TempDir(), "mesh")
	cluster, devices := startDevices(t, 1, launcher.Options{})
	_, err := devices[0].SetMount(t.Context(), mountPoint)
	testutil.RequireNoError(t, err)
	mountID := findMountProcess(t, cluster.Peer(0))
	createFile := func(name string) *os.File {
		file, err := os.Create(filepath.Join(mountPoint, "film", name))
		testutil.RequireNoError(t, err)
		_, err = file.WriteString(name)
		testutil.RequireNoError(t, err)
		return file
	}
	duplicated, closed := createFile("duplicated"), createFile("closed")
	duplicate, err := unix.FcntlInt(duplicated.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	testutil.RequireNoError(t, err)
	defer unix.Close(duplicate)
	// A descriptor in the queue of a socket delays the kernel's release until after the kill.
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	testutil.RequireNoError(t, err)
	defer unix.Close(sockets[0])
	defer unix.Close(sockets[1])
	testutil.RequireNoError(t, unix.Sendmsg(sockets[0], []byte{0}, unix.UnixRights(int(closed.Fd())), nil, 0))
	testutil.RequireNoError(t, errors.Join(duplicated.Close(), closed.Close(), syscall.Kill(mountID, syscall.SIGKILL)))
	cluster.WaitUntil(func() error {
		_, err := devices[0].GetEntry(t.Context(), "film/closed", client.ListOptions{})
		return err
	})
	testutil.RequireEqual(t, "closed", string(cluster.ReadFile(0, "film/closed")))
	status, err := devices[0].GetStatus(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireContains(t, strings.Join(status.Warnings, "\n"), `"film/duplicated" was open`)
	cluster.WaitUntil(func() error {
		_, err := os.ReadFile(duplicated.Name()) // The peer mounts again, so that its stop leaves no mount.
		return err
	})
	testutil.RequireNoError(t, cluster.Peer(0).Stop())
}

func TestAPIStartsAndStopsTheDrive(t *testing.T) {
	requireFUSE(t)
	mountPoint := filepath.Join(t.TempDir(), "mesh")
	cluster, devices := startDevices(t, 1, launcher.Options{})
	device, peer := devices[0], cluster.Peer(0)
	requireState := func(expected apitype.Mount) {
		t.Helper()
		cluster.WaitUntil(func() error {
			if actual, err := device.GetMount(t.Context()); actual != expected || err != nil {
				return fmt.Errorf("expected %+v, actual %+v, error %w", expected, actual, err)
			}
			return nil
		})
	}
	_, err := device.SetMount(t.Context(), "relative")
	testutil.RequireErrorIs(t, apitype.CodeInvalid, err)
	_, err = device.SetMount(t.Context(), peer.Directory)
	testutil.RequireErrorText(t, "is not empty", err)
	requireState(apitype.Mount{})

	_, err = device.SetMount(t.Context(), mountPoint)
	testutil.RequireNoError(t, err)
	file, err := os.Create(filepath.Join(mountPoint, "film/render"))
	testutil.RequireNoError(t, err)
	_, err = device.SetMount(t.Context(), "")
	testutil.RequireErrorText(t, `"film/render"`, err)
	testutil.RequireNoError(t, file.Close())

	// The mount is no child of the next peer.
	peer.Kill()
	testutil.RequireNoError(t, peer.Start(t.Context()))
	requireState(apitype.Mount{MountPoint: mountPoint, Mounted: true})
	cluster.WaitUntil(func() error {
		_, err := device.SetMount(t.Context(), "")
		return err
	})
	cluster.WaitUntil(func() error { return os.Remove(mountPoint) })
	cluster.RestartPeer(0)
	requireState(apitype.Mount{})
}

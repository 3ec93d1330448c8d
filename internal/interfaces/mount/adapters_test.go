//go:build linux

package mount_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
)

// The tests of the writable mount are the conformance tests of every adapter. adapterVariable selects one.
const (
	adapterVariable = "PMESH_TEST_ADAPTER"
	adapterNFS      = "nfs"
	adapterWinFsp   = "winfsp"
)

type serveFunction func(ctx context.Context, t testing.TB, mountPoint string, options mount.Options, onMounted func()) error

// adapters gets adapterWinFsp from a file with the build tag cgofuse.
var adapters = map[string]serveFunction{
	"": func(ctx context.Context, _ testing.TB, mountPoint string, options mount.Options, onMounted func()) error {
		return mount.Serve(ctx, mountPoint, options, onMounted)
	},
	adapterNFS: serveNFS,
}

func isAdapter(names ...string) bool { return slices.Contains(names, os.Getenv(adapterVariable)) }

func requireReadOnlyMount(t testing.TB) {
	if !isAdapter("") {
		t.Skip("only go-fuse has the read-only mount")
	}
}

// serveNFS uses TCP, because the client of Linux has no Unix sockets.
func serveNFS(ctx context.Context, t testing.TB, mountPoint string, options mount.Options, onMounted func()) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	t.Cleanup(func() { listener.Close() })
	return mount.ServeNFS(ctx, mountPoint, options, listener, func() error {
		arguments := fmt.Sprintf("vers=4.0,addr=127.0.0.1,clientaddr=127.0.0.1,port=%d,actimeo=1,soft", listener.Addr().(*net.TCPAddr).Port)
		return errors.Join(os.MkdirAll(mountPoint, 0o755), unix.Mount("127.0.0.1:/", mountPoint, "nfs4", 0, arguments))
	}, onMounted)
}

// guestScript is the init program of a User-Mode Linux, whose root is that of this machine, read-only.
const guestScript = `#!/bin/sh
export PATH=%q CI=%q %s=%s %s=true GOMAXPROCS=4 HOME=/run TMPDIR=/run
mount -t proc proc /proc && mount -t tmpfs tmpfs /run && ip link set lo up &&
	mkdir /run/lib && ln -s /usr/lib/uml/modules /run/lib/modules && modprobe -d /run nfsv4 && %s
echo "%s $?"
echo o >/proc/sysrq-trigger
sleep 10
`

const guestVariable, exitCodeLabel = "PMESH_TEST_IN_GUEST", "exit code in the guest:"

// TestMain runs the tests of NFS in a kernel of their own, because that of a container or a virtual machine often has no client.
func TestMain(m *testing.M) {
	if !isAdapter(adapterNFS) || os.Getenv(guestVariable) != "" {
		clustertest.Main(m)
		return
	}
	if err := runInGuest(); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func runInGuest() error {
	directory, directoryErr := os.MkdirTemp("", "guest")
	executable, err := os.Executable()
	if err := errors.Join(directoryErr, err); err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	// The exec of a child flushes the files that another test has open, and waits for a peer which that has stopped.
	command := executable + " -test.parallel=1"
	for _, argument := range os.Args[1:] {
		if !strings.HasPrefix(argument, "-test.testlogfile") {
			command += " '" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
		}
	}
	script := fmt.Sprintf(guestScript, os.Getenv("PATH")+":/usr/sbin:/sbin", os.Getenv("CI"), adapterVariable, adapterNFS, guestVariable, command, exitCodeLabel)
	if err := errors.Join(os.WriteFile(filepath.Join(directory, "init"), []byte(script), 0o755), pinThread()); err != nil {
		return err
	}
	// The guest's own /dev would hide a temporary directory in /dev/shm.
	guest := exec.Command("linux.uml", "mem=2G", "rootfstype=hostfs", "rootflags=/", "ro", "quiet", "devtmpfs.mount=0", "con=null", "con0=null,fd:1",
		"init="+filepath.Join(directory, "init"), "uml_dir="+directory, "umid=guest")
	var output strings.Builder
	guest.Stdout, guest.SysProcAttr = io.MultiWriter(os.Stdout, &output), &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := guest.Run(); err != nil || !strings.Contains(output.String(), exitCodeLabel+" 0") {
		return errors.Join(errors.New("the tests in the guest have failed"), err)
	}
	return nil
}

// pinThread keeps this goroutine and its children on one core. Each system call of a guest switches between two processes.
func pinThread() error {
	runtime.LockOSThread()
	var allowed, selected unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	for selected.Count() == 0 {
		if core := rand.IntN(len(allowed) * 64); allowed.IsSet(core) {
			selected.Set(core)
		}
	}
	return unix.SchedSetaffinity(0, &selected)
}

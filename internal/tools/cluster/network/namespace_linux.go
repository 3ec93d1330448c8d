package network

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

const namespaceVariable = "PMESH_CLUSTER_NAMESPACE"

// IsInNamespace reports whether RunInNamespace started this process or one of its ancestors.
func IsInNamespace() bool { return os.Getenv(namespaceVariable) != "" }

// RunInNamespace runs command in a new network namespace, inside a new user namespace unless the
// caller is root. It returns ErrNoPartitions if the process could not be started that way.
func RunInNamespace(command *exec.Cmd) error {
	command.Env = append(command.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	// Pdeathsig fires when the forking thread exits, so no other goroutine may take over this one.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return fmt.Errorf("%w: create network namespace: %w", ErrNoPartitions, err)
	}
	return command.Wait()
}

// EnableLoopback brings up the interface lo, which is down in a new namespace.
func EnableLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open socket to configure interface lo: %w", err)
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK)
	if err := unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request); err != nil {
		return fmt.Errorf("%w: enable interface lo: %w", ErrNoPartitions, err)
	}
	return nil
}

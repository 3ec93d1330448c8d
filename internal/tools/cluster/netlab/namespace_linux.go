package netlab

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// runOnOwnThread runs task on a thread that ends with it, so task may change the thread's namespace.
func runOnOwnThread(task func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			// The main thread never ends, and it defines the namespace of /proc/self.
			defer runtime.UnlockOSThread()
			result <- runOnOwnThread(task)
			return
		}
		result <- task()
	}()
	return <-result
}

func createNamespace() (namespace *os.File, err error) {
	err = runOnOwnThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("create network namespace: %w", err)
		}
		namespace, err = os.Open("/proc/thread-self/ns/net")
		return err
	})
	return namespace, err
}

func runInNamespace(namespace *os.File, task func() error) error {
	file, err := namespace.SyscallConn() // Unlike Fd, it is safe during a concurrent Close.
	if err != nil {
		return err
	}
	return runOnOwnThread(func() error {
		var enterErr error
		controlErr := file.Control(func(descriptor uintptr) { enterErr = unix.Setns(int(descriptor), unix.CLONE_NEWNET) })
		if err := errors.Join(controlErr, enterErr); err != nil {
			return fmt.Errorf("enter network namespace: %w", err)
		}
		return task()
	})
}

// openTunnel creates a TUN interface in the calling thread's namespace.
func openTunnel(name string, options tunnelOptions) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if options.hasOffloadHeader {
		request.SetUint16(request.Uint16() | unix.IFF_VNET_HDR)
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	if err == nil && options.hasSegmentOffload {
		err = unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create TUN interface %s: %w", name, err), unix.Close(descriptor))
	}
	// NewFile adds only a non-blocking descriptor to the runtime's poller, which would wake a thread for each packet.
	err = unix.SetNonblock(descriptor, !options.isPolled)
	tunnel := os.NewFile(uintptr(descriptor), name)
	if err := errors.Join(err, unix.SetNonblock(descriptor, true)); err != nil {
		return nil, errors.Join(err, tunnel.Close())
	}
	return tunnel, nil
}

// readInterfaceBytes returns the counters of an interface in the calling thread's namespace.
func readInterfaceBytes(name string) (receivedBytes, sentBytes int64, err error) {
	thread, err := procfs.NewFS("/proc/thread-self")
	if err != nil {
		return 0, 0, err
	}
	interfaces, err := thread.NetDev()
	return int64(interfaces[name].RxBytes), int64(interfaces[name].TxBytes), err
}

// mountHostsFile replaces /etc/hosts for the calling thread, which must end afterwards, and for its child processes.
func mountHostsFile(path string) error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("create mount namespace: %w", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	return unix.Mount(path, "/etc/hosts", "", unix.MS_BIND, "")
}

//go:build unix

package launcher

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
)

const hasCleanShutdown = true

// ProcessGroup kills its members when this process ends, even by SIGKILL. The group's leader is a
// shell that blocks on a pipe from this process and kills the group at end of file. It ignores
// SIGHUP, which the kernel sends to an orphaned group that has a stopped member.
type ProcessGroup struct {
	watchdog *exec.Cmd
	pipe     io.Closer
}

// NewProcessGroup returns an empty group, which the caller closes.
func NewProcessGroup() (*ProcessGroup, error) {
	watchdog := exec.Command("/bin/sh", "-c", "trap '' HUP; read line; kill -s KILL 0")
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := watchdog.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := watchdog.Start(); err != nil {
		return nil, fmt.Errorf("start watchdog process: %w", err)
	}
	return &ProcessGroup{watchdog: watchdog, pipe: pipe}, nil
}

// startMember calls start, which must start command, and makes the process a member.
func (g *ProcessGroup) startMember(command *exec.Cmd, start func() error) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.watchdog.Process.Pid}
	return start()
}

// Close kills all members.
func (g *ProcessGroup) Close() error {
	err := g.pipe.Close()
	_ = g.watchdog.Wait() // The watchdog always ends by its own SIGKILL.
	return err
}

func pauseProcess(process *os.Process) error { return process.Signal(syscall.SIGSTOP) }

func resumeProcess(process *os.Process) error { return process.Signal(syscall.SIGCONT) }

// terminateProcess requests a clean shutdown, also of a paused process.
func terminateProcess(process *os.Process) error {
	if err := resumeProcess(process); err != nil {
		return err
	}
	return process.Signal(syscall.SIGTERM)
}

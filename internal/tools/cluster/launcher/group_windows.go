package launcher

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

// hasCleanShutdown is false because Windows has no SIGTERM.
const hasCleanShutdown = false

// ProcessGroup is a job object, which kills its members when this process's handle to it closes.
type ProcessGroup struct {
	job    windows.Handle
	limits windows.JOBOBJECT_EXTENDED_LIMIT_INFORMATION
}

// NewProcessGroup returns an empty group, which the caller closes.
func NewProcessGroup() (*ProcessGroup, error) {
	job, err := windows.CreateJobObject(nil, nil)
	if err != nil {
		return nil, fmt.Errorf("create job object: %w", err)
	}
	group := &ProcessGroup{job: job}
	group.limits.BasicLimitInformation.LimitFlags = windows.JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE
	_, err = windows.SetInformationJobObject(job, windows.JobObjectExtendedLimitInformation,
		uintptr(unsafe.Pointer(&group.limits)), uint32(unsafe.Sizeof(group.limits)))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("configure job object: %w", err), group.Close())
	}
	return group, nil
}

// startMember calls start, which must start command, and makes the process a member.
func (g *ProcessGroup) startMember(command *exec.Cmd, start func() error) error {
	command.SysProcAttr = &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
	if err := start(); err != nil {
		return err
	}
	var assignErr error
	err := command.Process.WithHandle(func(handle uintptr) {
		assignErr = windows.AssignProcessToJobObject(g.job, windows.Handle(handle))
	})
	if err := errors.Join(err, assignErr); err != nil {
		return errors.Join(fmt.Errorf("assign process to job object: %w", err), command.Process.Kill())
	}
	return nil
}

// Close kills all members.
func (g *ProcessGroup) Close() error { return windows.CloseHandle(g.job) }

func pauseProcess(*os.Process) error { return errors.ErrUnsupported }

func resumeProcess(*os.Process) error { return errors.ErrUnsupported }

func terminateProcess(process *os.Process) error { return process.Kill() }

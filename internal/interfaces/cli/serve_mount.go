package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/interfaces/service"
)

// The pause after a mount that has failed at once doubles from minRemountDelay to maxRemountDelay.
const minRemountDelay, maxRemountDelay = time.Second, time.Minute

// With the flag supervisedFlag, "pmesh mount" prints mountedLine on stdout, or else its error.
const supervisedFlag, mountedLine = "supervised", "mounted"

// mountSupervisor implements api.Mounter. It runs "pmesh mount --write" as a process of its own, so that open files
// outlast a kill of the peer. The next peer then leaves that running.
type mountSupervisor struct {
	// ctx ends the mount for good.
	ctx       context.Context
	directory string
	logger    *slog.Logger

	// startMutex guards stop, which ends the running keepMounted and waits for it.
	startMutex sync.Mutex
	stop       func()

	stateMutex sync.Mutex
	mountPoint string
	failure    error
}

func newMountSupervisor(ctx context.Context, directory string, logger *slog.Logger) *mountSupervisor {
	return &mountSupervisor{ctx: ctx, directory: directory, logger: logger, stop: func() {}}
}

// GetState implements api.Mounter.
func (s *mountSupervisor) GetState() (mountPoint string, failure error) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return s.mountPoint, s.failure
}

func (s *mountSupervisor) setState(mountPoint string, failure error) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	s.mountPoint, s.failure = mountPoint, failure
}

// SetMountPoint implements api.Mounter.
func (s *mountSupervisor) SetMountPoint(mountPoint string) <-chan error {
	s.startMutex.Lock()
	defer s.startMutex.Unlock()
	s.stop()
	s.setState(mountPoint, nil)
	firstResult := make(chan error, 1)
	if mountPoint == "" {
		firstResult <- nil
		return firstResult
	}
	ctx, cancel := context.WithCancel(s.ctx)
	var loop sync.WaitGroup
	var sendResult sync.Once
	loop.Go(func() {
		s.keepMounted(ctx, expandHome(mountPoint), func(err error) {
			s.setState(mountPoint, err)
			sendResult.Do(func() { firstResult <- err })
		})
		sendResult.Do(func() { firstResult <- ctx.Err() })
	})
	s.stop = func() {
		cancel()
		loop.Wait()
	}
	return firstResult
}

// keepMounted calls report with the result of each attempt, until ctx ends.
func (s *mountSupervisor) keepMounted(ctx context.Context, mountPoint string, report func(error)) {
	for delay := minRemountDelay; ctx.Err() == nil; _ = timing.Sleep(ctx, delay) {
		if mount.IsMounted(mountPoint) {
			report(fmt.Errorf("a file system is already mounted on %s", mountPoint))
			continue
		}
		if !service.WaitForPeer(ctx, s.directory) {
			continue
		}
		startTime := time.Now()
		if err := s.runMount(ctx, mountPoint, func() { report(nil) }); err != nil && ctx.Err() == nil {
			s.logger.Warn("the mount of mount_point has ended", "path", mountPoint, "error", err)
			report(err)
		}
		if delay = min(2*delay, maxRemountDelay); time.Since(startTime) > minRemountDelay {
			delay = minRemountDelay
		}
	}
}

func (s *mountSupervisor) runMount(ctx context.Context, mountPoint string, onMounted func()) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, "--dir", s.directory, "mount", "--write", "--"+supervisedFlag, "--", mountPoint)
	if runtime.GOOS != "windows" { // That has no such signal, and WinFsp unmounts after a kill.
		command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	}
	command.Stderr = os.Stderr // A pipe would end the mount with this process.
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	line, _ := bufio.NewReader(output).ReadString('\n') // Without a line, Wait has the error.
	if line = strings.TrimSpace(line); line == mountedLine {
		onMounted()
	} else if line != "" {
		err = errors.New(line)
	}
	return cmp.Or(err, command.Wait())
}

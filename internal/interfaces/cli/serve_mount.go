package cli

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/interfaces/service"
)

// The pause after a mount that has failed at once doubles from minRemountDelay to maxRemountDelay.
const minRemountDelay, maxRemountDelay = time.Second, time.Minute

// keepMounted runs "pmesh mount --write" until ctx ends. It is a process of its own, so that open files outlast a kill
// of the peer. The next peer then leaves it running.
func keepMounted(ctx context.Context, directory, mountPoint string, logger *slog.Logger) {
	executable, err := os.Executable()
	if err != nil {
		logger.Error("cannot mount the drive", "error", err)
		<-ctx.Done()
		return
	}
	for delay := minRemountDelay; ctx.Err() == nil; _ = timing.Sleep(ctx, delay) {
		if mount.IsMounted(mountPoint) || !service.WaitForPeer(ctx, directory) {
			continue
		}
		startTime := time.Now()
		command := exec.CommandContext(ctx, executable, "--dir", directory, "mount", "--write", "--", mountPoint)
		if runtime.GOOS != "windows" { // That has no such signal, and WinFsp unmounts after a kill.
			command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
		}
		command.Stderr = os.Stderr // A pipe would end the mount with this process.
		if err := command.Run(); err != nil && ctx.Err() == nil {
			logger.Warn("the mount of mount_point has ended", "path", mountPoint, "error", err)
		}
		if delay = min(2*delay, maxRemountDelay); time.Since(startTime) > minRemountDelay {
			delay = minRemountDelay
		}
	}
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder"
	"github.com/permanode-mesh/pmesh/internal/interfaces/service"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// reopenDelay bounds the rate of restarts on a disk that keeps failing.
const reopenDelay = time.Second

// directoryCheckInterval is shorter than the exchange of two drives takes.
const directoryCheckInterval = 2 * time.Second

// softMemoryLimit makes the garbage collector run early enough for an RSS below 512 MiB. Most of a
// large peer's heap is the index's block cache, which is cheap to mark and would otherwise count twice.
const softMemoryLimit = 420 << 20

// timerSlack lengthens the microsecond sleeps in which the Go runtime polls after every wake-up. That
// saves 7 to 19% of the CPU time of a peer that handles short messages; see journal/wake-up-cost.md.
const timerSlack = 500 * time.Microsecond

func newServeCommand(app *application) *cobra.Command {
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run the peer in the foreground until it is interrupted",
		Args:  requireNoArguments,
		RunE: app.runInDirectory(func(ctx context.Context, directory string, _ []string) error {
			return runPeer(ctx, directory, slog.New(slog.NewTextHandler(service.NewLogWriter(directory, app.Stderr), &slog.HandlerOptions{Level: logLevel})))
		}),
	}
	command.Flags().TextVar(&logLevel, "log-level", slog.LevelInfo, "the lowest `level` to log: debug, info, warn or error")
	return command
}

// runPeer serves until ctx ends. If the index fails, it opens the peer again, which rebuilds the index.
func runPeer(ctx context.Context, directory string, logger *slog.Logger) error {
	hasOwnDisk, err := parseDiskIdentity(os.Getenv(diskIdentityVariable))
	if err != nil {
		return err
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(softMemoryLimit)
	}
	if err := platform.SetTimerSlack(timerSlack); err != nil {
		logger.Debug("keeping the default timer slack", "error", err)
	}
	background := workqueue.NewGroup()
	defer background.Close()
	if os.Getenv("GOGC") == "" {
		keepHeapHeadroom(background.Context(), defaultGCPercent)
	}
	background.Go(func() { releaseMemoryWhenIdle(background.Context()) })
	// The mount outlasts a reopening of the peer. It ends first, so that the peer still learns of the last closes.
	mountContext, stopMount := context.WithCancel(ctx)
	defer stopMount()
	mounter := newMountSupervisor(mountContext, directory, logger)
	if settings, err := config.Load(directory); err == nil { // Opening the peer reports an error.
		mounter.SetMountPoint(settings.MountPoint)
	}
	ctx, stopPeer := context.WithCancel(context.WithoutCancel(ctx))
	background.Go(func() {
		defer stopPeer()
		<-mountContext.Done()
		mounter.SetMountPoint("")
	})
	for {
		node, err := peer.Open(peer.Options{Directory: directory, Logger: logger, Release: readBuildInfo().Version, HasOwnDisk: hasOwnDisk})
		if err != nil {
			return err
		}
		if err = serveUntilReplaced(ctx, node, mounter, logger); errors.Is(err, atomicfile.ErrDirectoryReplaced) {
			return err // The process exits as in a crash, because Close would write into the other directory.
		}
		indexErr := node.Store().Err()
		if closeErr := node.Close(); err != nil || indexErr == nil {
			return errors.Join(err, closeErr)
		}
		if errors.Is(indexErr, store.ErrRebuildRequested) {
			if logger.Info("reopening the peer", "reason", indexErr); ctx.Err() != nil {
				return nil
			}
			continue
		}
		logger.Error("the index failed; reopening the peer", "error", indexErr)
		if timing.Sleep(ctx, reopenDelay) != nil {
			return indexErr
		}
	}
}

// serveUntilReplaced is serveAPI, but abandons it as soon as the peer's directory is no longer at its path.
func serveUntilReplaced(ctx context.Context, node *peer.Peer, mounter api.Mounter, logger *slog.Logger) (err error) {
	result := make(chan error, 1)
	go func() { result <- serveAPI(ctx, node, mounter, logger) }()
	for isServing := true; isServing; {
		select {
		case err = <-result:
			isServing = false
		case <-time.After(directoryCheckInterval):
		}
		if err := node.CheckDirectory(); errors.Is(err, atomicfile.ErrDirectoryReplaced) {
			return err
		}
	}
	return err
}

// serveAPI returns when ctx ends or the peer's index fails.
func serveAPI(ctx context.Context, node *peer.Peer, mounter api.Mounter, logger *slog.Logger) error {
	token, err := config.ReadToken(node.Directory())
	if err != nil {
		return err
	}
	folders, err := folder.Open(folder.Options{Peer: node, Logger: logger})
	if err != nil {
		return err
	}
	defer folders.Close()
	listener, err := net.Listen("tcp", node.Config().API)
	if err != nil {
		return fmt.Errorf("bind the API address (api in %s): %w", config.FileName, err)
	}
	address := listener.Addr().String()
	if err := config.RecordAPIAddress(node.Directory(), address); err != nil {
		// A full disk must not stop the peer. Clients fall back to the configured address.
		logger.Warn("cannot record the API address", "error", err)
	}
	if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		logger.Warn("the API is reachable from other machines, and its token and data are not encrypted", "api", address)
	}
	logger.Info("serving", "device", node.DeviceName(), "api", address, "listen", node.Config().Listen)

	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		select {
		case <-node.Store().Failed():
			cancel()
		case <-ctx.Done():
		}
	})
	return api.Serve(ctx, listener, node, folders, mounter, token, logger)
}

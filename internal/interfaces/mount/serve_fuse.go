//go:build linux || darwin

package mount

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
)

// fileSystem is the state of one mount.
type fileSystem struct {
	*adapter.Peer
	options Options
	// startTime is the mtime of a directory that has never been listed.
	startTime      time.Time
	directoryTimes directoryTimes
	listed         *entryCache
	// staleOpens holds the opens that returned ESTALE and that the kernel has not repeated yet.
	staleOpens *lru.Cache[openKey, struct{}]
	// drive is nil unless the mount is writable.
	drive *adapter.Drive
	// pathMutex is write-locked by the rename of a directory of the drive, and read-locked by each request that names a path.
	pathMutex sync.RWMutex
	// directoryCount gives each directory of the drive a kernel inode of its own.
	directoryCount atomic.Uint64
	// mapsUncachedFiles is set if the kernel can map a file whose writes bypass its cache, as Linux can since 6.6.
	mapsUncachedFiles atomic.Bool
}

func serveFUSE(ctx context.Context, mountPoint string, options Options, onMounted func()) error {
	listed, listedErr := newEntryCache()
	observations, observationsErr := lru.New[string, adapter.Observation](maxDirectoryTimeCount)
	staleOpens, err := lru.New[openKey, struct{}](maxStaleOpenCount)
	if err := errors.Join(listedErr, observationsErr, err); err != nil {
		return err
	}
	system := &fileSystem{Peer: options.newPeer(), options: options, startTime: time.Now(), listed: listed, staleOpens: staleOpens}
	system.directoryTimes.observations = observations
	defer system.Close()
	root, err := system.newRoot()
	if err != nil {
		return err
	}
	server, err := fs.Mount(mountPoint, root, buildFUSEOptions(options))
	if err != nil {
		return fmt.Errorf("cannot mount on %s, which needs %s: %w", mountPoint, fuseRequirement, err)
	}
	system.mapsUncachedFiles.Store(server.KernelSettings().Flags64()&uncachedMapCapability != 0)
	onMounted()
	return system.waitForUnmount(ctx, server, mountPoint)
}

func (s *fileSystem) newRoot() (fs.InodeEmbedder, error) {
	if !s.options.IsWritable {
		s.Go(s.watchChanges)
		return &directoryNode{node{system: s, entry: apitype.Entry{Type: apitype.TypeDirectory}}}, nil
	}
	var err error
	s.drive, err = s.AttachDrive()
	return &driveDirectory{system: s}, err
}

func (s *fileSystem) waitForUnmount(ctx context.Context, server *fuse.Server, mountPoint string) error {
	mountContext, cancel := context.WithCancel(ctx)
	go func() { // After detachMount, this ends when the last open file is closed or the process exits.
		defer cancel()
		server.Wait()
	}()
	if <-mountContext.Done(); s.drive != nil {
		s.drive.WaitForReleases()
	}
	s.Close()
	if ctx.Err() == nil {
		return nil
	}
	// Server.Unmount would wait until each mount namespace that has copied the mount has ended.
	if err := detachMount(mountPoint); err != nil {
		return fmt.Errorf("unmount %s: %w", mountPoint, err)
	}
	return nil
}

func buildFUSEOptions(options Options) *fs.Options {
	built := &fs.Options{
		UID: uint32(os.Getuid()), GID: uint32(os.Getgid()),
		RootStableAttr: &fs.StableAttr{Ino: fuse.FUSE_ROOT_ID},
		MountOptions: fuse.MountOptions{
			FsName: "pmesh", Name: "pmesh", Options: []string{"ro"},
			MaxWrite:      adapter.BlockSize, // It also bounds the size of a read.
			MaxBackground: maxBackgroundRequestCount,
			DisableXAttrs: true, EnableSymlinkCaching: true, ExplicitDataCacheControl: true,
			Logger: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
		},
	}
	if options.IsWritable {
		built.Options, built.MaxWrite, built.ExtraCapabilities = nil, maxWriteSize, uncachedMapCapability|setIDCapability
	}
	return built
}

// maxBackgroundRequestCount bounds the reads that the kernel sends at once. It queues the others, and their timeouts start late.
const maxBackgroundRequestCount = 256

//go:build linux || darwin

package mount

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
)

// fileSystem is the state of one mount.
type fileSystem struct {
	options Options
	// startTime is the mtime of a directory that has never been listed.
	startTime      time.Time
	directoryTimes directoryTimes
	// tasks owns the transfers. Closing it also ends every request to the peer.
	tasks   *workqueue.Group
	blocks  *lru.Cache[blockKey, *block]
	listed  *entryCache
	buffers sync.Pool // of *[blockSize]byte
	// staleOpens holds the opens that returned ESTALE and that the kernel has not repeated yet.
	staleOpens *lru.Cache[openKey, struct{}]
	sequences  *lru.Cache[sequenceKey, *sequence]
	// drive is nil unless the mount is writable.
	drive *driveConnection

	clientMutex sync.Mutex
	// client is nil after a connection has failed.
	client *client.Client
}

// Serve mounts the file system on the empty directory mountPoint, which it creates if necessary, and
// calls onMounted. It returns once another program has unmounted it, or it has done so because ctx ended.
func Serve(ctx context.Context, mountPoint string, options Options, onMounted func()) error {
	mountPoint, err := prepareMountPoint(mountPoint)
	if err != nil {
		return err
	}
	blocks, blocksErr := lru.New[blockKey, *block](maxCachedBlockCount)
	listed, listedErr := newEntryCache()
	observations, observationsErr := lru.New[string, observation](maxDirectoryTimeCount)
	sequences, sequencesErr := lru.New[sequenceKey, *sequence](maxSequenceCount)
	staleOpens, err := lru.New[openKey, struct{}](maxStaleOpenCount)
	if err := errors.Join(blocksErr, listedErr, observationsErr, sequencesErr, err); err != nil {
		return err
	}
	system := &fileSystem{options: options, startTime: time.Now(), tasks: workqueue.NewGroup(), blocks: blocks, listed: listed, staleOpens: staleOpens, sequences: sequences}
	system.directoryTimes.observations = observations
	defer system.disconnectClient()
	root, err := system.newRoot()
	if err != nil {
		system.tasks.Close()
		return err
	}
	server, err := fs.Mount(mountPoint, root, buildFUSEOptions(options))
	if err != nil {
		system.tasks.Close()
		return fmt.Errorf("cannot mount on %s, which needs %s: %w", mountPoint, fuseRequirement, err)
	}
	onMounted()
	return system.waitForUnmount(ctx, server, mountPoint)
}

func (s *fileSystem) newRoot() (fs.InodeEmbedder, error) {
	if !s.options.IsWritable {
		s.tasks.Go(s.watchChanges)
		return &directoryNode{node{system: s, entry: apitype.Entry{Type: apitype.TypeDirectory}}}, nil
	}
	s.drive = newDriveConnection(s)
	if _, err := s.drive.attach(); err != nil {
		return nil, err
	}
	s.tasks.Go(s.drive.stayAttached)
	return &driveDirectory{connection: s.drive}, nil
}

func (s *fileSystem) waitForUnmount(ctx context.Context, server *fuse.Server, mountPoint string) error {
	mountContext, cancel := context.WithCancel(ctx)
	go func() { // After detachMount, this ends when the last open file is closed or the process exits.
		defer cancel()
		server.Wait()
	}()
	if <-mountContext.Done(); s.drive != nil {
		s.drive.waitForReleases()
	}
	s.tasks.Close()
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
			MaxWrite:      blockSize, // It also bounds the size of a read.
			MaxBackground: maxBackgroundRequestCount,
			DisableXAttrs: true, EnableSymlinkCaching: true, ExplicitDataCacheControl: true,
			Logger: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
		},
	}
	if options.IsWritable {
		built.Options, built.MaxWrite = nil, maxWriteSize
	}
	return built
}

// maxBackgroundRequestCount bounds the reads that the kernel sends at once. It queues the others, and their timeouts start late.
const maxBackgroundRequestCount = 256

// IsMounted reports whether a file system that answers is mounted at path.
func IsMounted(path string) bool {
	var own, parent syscall.Stat_t
	if syscall.Stat(path, &own) != nil || syscall.Stat(path+"/..", &parent) != nil || own.Dev == parent.Dev {
		return false
	}
	var usage syscall.Statfs_t // The kernel caches the result of a stat, but not this one.
	return !errors.Is(syscall.Statfs(path, &usage), syscall.ENOTCONN)
}

// prepareMountPoint returns the absolute path, without symlinks, of an empty directory.
func prepareMountPoint(path string) (string, error) {
	children, err := os.ReadDir(path)
	// A killed mount stays until it is detached.
	if errors.Is(err, syscall.ENOTCONN) && detachMount(path) == nil {
		children, err = os.ReadDir(path)
	}
	switch {
	case errors.Is(err, os.ErrNotExist):
		err = os.MkdirAll(path, 0o755)
	case errors.Is(err, syscall.ENOTCONN):
		err = fmt.Errorf(`%s is still mounted by a process that has ended; unmount it with "fusermount -u" or "umount"`, path)
	case len(children) > 0:
		err = fmt.Errorf("mount point %s is not empty, or is already mounted", path)
	}
	if err == nil {
		path, err = filepath.Abs(path)
	}
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

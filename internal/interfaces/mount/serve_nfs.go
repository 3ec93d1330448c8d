//go:build linux || darwin

package mount

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/nfs"
)

// unmountPollInterval separates the checks for an unmount by another program, of which NFS tells a server nothing.
const unmountPollInterval = time.Second

// serveNFS is Serve for the drive over NFS. mount connects the kernel to listener. Until the caller closes that, the
// server answers the files that are still open with errors.
func serveNFS(ctx context.Context, mountPoint string, options Options, listener net.Listener, mount func() error, onMounted func()) error {
	peer := options.newPeer()
	defer peer.Close()
	attached, err := peer.AttachDrive()
	if err != nil {
		return err
	}
	go nfs.NewServer(attached, options.Logger).Serve(listener)
	if err := mount(); err != nil {
		return fmt.Errorf("cannot mount on %s over NFS: %w", mountPoint, err)
	}
	onMounted()
	// A stat of the mount point would be a request to this process, which could then not be killed.
	for timing.Sleep(ctx, unmountPollInterval) == nil && isInMountTable(mountPoint) {
		continue
	}
	attached.WaitForReleases()
	// The unmount closes the open files, which the drive must take for interrupted ones.
	if peer.Close(); ctx.Err() == nil {
		return nil
	}
	if err := detachMount(mountPoint); err != nil {
		return fmt.Errorf("unmount %s: %w", mountPoint, err)
	}
	return nil
}

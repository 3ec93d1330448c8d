//go:build linux && cgofuse

package mount_test

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/winfsp"
)

func init() { adapters[adapterWinFsp] = serveWinFsp }

// serveWinFsp returns after a lazy unmount, while libfuse serves the files that are still open.
func serveWinFsp(ctx context.Context, _ testing.TB, mountPoint string, options mount.Options, onMounted func()) error {
	peer := mount.NewPeer(options)
	defer peer.Close()
	attached, err := peer.AttachDrive()
	if err := errors.Join(err, os.MkdirAll(mountPoint, 0o755)); err != nil {
		return err
	}
	results := make(chan error, 2)
	go func() {
		results <- winfsp.Serve(ctx, attached, mountPoint, winfsp.Options{
			MountArguments: []string{"-o", "use_ino,hard_remove,big_writes,attr_timeout=0,entry_timeout=0"},
			GetProgramName: mount.GetProgramName, OnMounted: onMounted,
			Unmount: func() {
				attached.WaitForReleases()
				peer.Close()
				results <- mount.DetachMount(mountPoint)
			},
		})
	}()
	return <-results
}

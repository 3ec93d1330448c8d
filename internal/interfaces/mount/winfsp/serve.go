//go:build windows || cgofuse

package winfsp

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/winfsp/cgofuse/fuse"

	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
)

// Options configures Serve.
type Options struct {
	// MountArguments are those of the system's FUSE library.
	MountArguments []string
	// GetProgramName returns the name of the executable of a process, or "".
	GetProgramName func(processID uint32) string
	// Unmount, if not nil, replaces the library's way to end the mount.
	Unmount func()
	// OnMounted is called once programs can use the mount.
	OnMounted func()
}

// Serve mounts attached, and returns once another program has unmounted it, or it has done so because ctx ended.
func Serve(ctx context.Context, attached *adapter.Drive, mountPoint string, options Options) (err error) {
	// cgofuse panics if it cannot load the library.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	system := &fileSystem{
		ctx: context.WithoutCancel(ctx), drive: attached, getProgramName: options.GetProgramName, startTime: time.Now(),
		names: map[string]*openName{}, files: map[uint64]*openFile{},
	}
	host := fuse.NewFileSystemHost(system)
	host.SetCapReaddirPlus(true)
	unmount := options.Unmount
	if unmount == nil {
		unmount = func() { host.Unmount() }
	}
	hasEnded := make(chan struct{})
	defer close(hasEnded)
	system.onMounted = func() {
		go func() {
			options.OnMounted()
			select {
			case <-ctx.Done():
				unmount()
			case <-hasEnded:
			}
		}()
	}
	if !host.Mount(mountPoint, options.MountArguments) && ctx.Err() == nil {
		return errors.New("the library has refused the mount point, and has printed its reason")
	}
	return nil
}

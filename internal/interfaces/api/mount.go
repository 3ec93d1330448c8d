package api

import (
	"context"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// mountTimeout bounds an unmount and the mount after it.
const mountTimeout = 30 * time.Second

// Mounter keeps the drive mounted.
type Mounter interface {
	// SetMountPoint ends its previous mount, and starts one unless mountPoint is empty. The channel gets the first result.
	SetMountPoint(mountPoint string) <-chan error
	// GetState returns the last mountPoint, and why the last mount on it has failed.
	GetState() (mountPoint string, failure error)
}

func (s *Server) getMount(*call) (apitype.Mount, error) {
	state := apitype.Mount{Mounted: s.drive.IsMounted()}
	if s.mounter == nil {
		return state, nil
	}
	var failure error
	if state.MountPoint, failure = s.mounter.GetState(); failure != nil && !state.Mounted {
		state.Error = failure.Error()
	}
	return state, nil
}

func (s *Server) setMount(call *call, request apitype.MountRequest) (apitype.Mount, error) {
	if s.mounter == nil {
		return apitype.Mount{}, errcode.Conflict.Errorf(`only a peer that runs as "pmesh serve" mounts the drive`)
	}
	settings := s.peer.Config()
	settings.MountPoint = request.MountPoint
	if err := settings.Validate(); err != nil {
		return apitype.Mount{}, err
	}
	s.mountMutex.Lock()
	defer s.mountMutex.Unlock()
	previous, _ := s.mounter.GetState()
	if isUnchanged := previous == request.MountPoint && s.drive.IsMounted() == (previous != ""); isUnchanged {
		return s.getMount(call)
	}
	ctx, cancel := context.WithTimeout(call.ctx, mountTimeout)
	defer cancel()
	if err := s.drive.CheckNoWriter(ctx); err != nil {
		return apitype.Mount{}, errcode.Conflict.Errorf("cannot unmount the drive: %w", err)
	}
	err := s.moveMount(ctx, request.MountPoint)
	if err == nil {
		err = s.peer.SaveSettings(func(settings *config.Config) { settings.MountPoint = request.MountPoint })
	}
	if err != nil {
		s.mounter.SetMountPoint(previous)
		return apitype.Mount{}, err
	}
	return s.getMount(call)
}

func (s *Server) moveMount(ctx context.Context, mountPoint string) error {
	s.mounter.SetMountPoint("")
	// A terminal or an earlier process of the peer may have started the mount.
	err := s.drive.RequestUnmount(ctx)
	if err == nil {
		select {
		case err = <-s.mounter.SetMountPoint(mountPoint):
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err != nil {
		return errcode.Conflict.Errorf("cannot change mount_point to %q: %s", mountPoint, err.Error())
	}
	return nil
}

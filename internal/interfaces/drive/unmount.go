package drive

import (
	"context"
	"fmt"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

func (d *Drive) getSession() *Session {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.session
}

// IsMounted reports whether a mount is attached.
func (d *Drive) IsMounted() bool { return d.getSession() != nil }

// CheckNoWriter names a file that a program has open for writing. It allows for the release of one that was just closed.
func (d *Drive) CheckNoWriter(ctx context.Context) (err error) {
	const pollInterval = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, ReleaseDelay)
	defer cancel()
	for err = d.findWriter(); err != nil && timing.Sleep(ctx, pollInterval) == nil; {
		err = d.findWriter()
	}
	return err
}

func (d *Drive) findWriter() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, open := range d.handles {
		if open.isWriter && open.file.slot != nil {
			return fmt.Errorf("%q is open for writing", d.getSlotPath(open.file.slot))
		}
	}
	return nil
}

// RequestUnmount returns once the attached mount, if there is one, has ended its session.
func (d *Drive) RequestUnmount(ctx context.Context) error {
	s := d.getSession()
	if s == nil {
		return nil
	}
	s.unmountRequested.Notify()
	select {
	case <-s.ended:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the mount has not ended: %w", ctx.Err())
	}
}

// WaitForUnmountRequest returns nil once the mount is to end.
func (s *Session) WaitForUnmountRequest(struct{}, *struct{}) error {
	select {
	case <-s.unmountRequested:
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

//go:build linux || darwin

package mount

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net/rpc"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
)

// releaseTimeout bounds waitForReleases.
const releaseTimeout = 5 * time.Second

var errnos = map[drive.Failure]syscall.Errno{
	drive.ErrNotFound: syscall.ENOENT, drive.ErrExists: syscall.EEXIST, drive.ErrNotDirectory: syscall.ENOTDIR, drive.ErrIsDirectory: syscall.EISDIR,
	drive.ErrNotEmpty: syscall.ENOTEMPTY, drive.ErrCrossDevice: syscall.EXDEV, drive.ErrNotPermitted: syscall.EPERM, drive.ErrInvalid: syscall.EINVAL,
	drive.ErrNameTooLong: syscall.ENAMETOOLONG, drive.ErrFileTooLarge: syscall.EFBIG, drive.ErrNoSpace: syscall.ENOSPC, drive.ErrLocked: syscall.EACCES,
	drive.ErrStale: syscall.ESTALE,
}

// driveConnection sends requests to the drive in the peer, and carries the open files over restarts of the peer.
type driveConnection struct {
	system      *fileSystem
	mountID     uint64
	handleCount atomic.Uint64
	// pathMutex is write-locked by the rename of a directory, and read-locked by each request that names a path.
	pathMutex sync.RWMutex
	// nameChangeCount counts the requests that have changed a name or attributes.
	nameChangeCount atomic.Uint64
	// releases counts the releases of writers that the peer has yet to answer.
	releases atomic.Int64

	// attachMutex is read-locked during each request, so that an attach sees the handles of all earlier ones.
	attachMutex sync.RWMutex
	// current is nil until the first attach.
	current *driveSession

	handlesMutex sync.Mutex
	handles      map[uint64]drive.Handle
}

// driveSession is one connection to the peer.
type driveSession struct {
	io.ReadWriteCloser
	client *rpc.Client
	// ended is closed once the connection has failed.
	ended   <-chan struct{}
	markEnd context.CancelFunc
}

func (s *driveSession) Read(buffer []byte) (int, error) {
	length, err := s.ReadWriteCloser.Read(buffer)
	if err != nil {
		s.markEnd()
	}
	return length, err
}

func (s *driveSession) isOpen() bool {
	select {
	case <-s.ended:
		return false
	default:
		return true
	}
}

func newDriveConnection(system *fileSystem) *driveConnection {
	return &driveConnection{system: system, mountID: rand.Uint64(), handles: map[uint64]drive.Handle{}}
}

// attach opens a session unless there is one, and returns it.
func (c *driveConnection) attach() (*driveSession, error) {
	c.attachMutex.Lock()
	defer c.attachMutex.Unlock()
	if c.current != nil && c.current.isOpen() {
		return c.current, nil
	}
	api, err := c.system.getClient()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(c.system.tasks.Context())
	timeout := time.AfterFunc(max(c.system.options.Timeout, minProbeTimeout), cancel)
	defer timeout.Stop()
	stream, err := api.OpenDrive(ctx)
	if err != nil {
		cancel()
		c.system.disconnectClient()
		return nil, err
	}
	session := &driveSession{ReadWriteCloser: stream, ended: ctx.Done(), markEnd: cancel}
	session.client = drive.NewClient(session)
	context.AfterFunc(ctx, func() { session.client.Close() })
	c.handlesMutex.Lock()
	request := drive.AttachRequest{Version: drive.ProtocolVersion, MountID: c.mountID, Handles: slices.Collect(maps.Values(c.handles)), IdleTimeout: c.system.options.Timeout}
	c.handlesMutex.Unlock()
	if err := session.client.Call(drive.ServiceName+".Attach", request, &struct{}{}); err != nil {
		cancel()
		return nil, err
	}
	c.current = session
	return session, nil
}

// stayAttached attaches again after each restart of the peer, which until then takes the open files for interrupted ones.
func (c *driveConnection) stayAttached() {
	for ctx := c.system.tasks.Context(); ctx.Err() == nil; _ = timing.Sleep(ctx, maxRetryDelay) {
		if session, err := c.attach(); err == nil { // The next request reports a failure.
			<-session.ended
		}
	}
}

// driveRequest is one call of a method of drive.Session.
type driveRequest[Argument, Result any] struct {
	method   string
	argument Argument
	// subject is the path for the log.
	subject string
	// interrupted, if not nil, ends the wait for a peer that is down or catching up.
	interrupted <-chan struct{}
	// repeat, if not nil, gives the argument of each attempt after one with an unknown outcome.
	repeat func(Argument) Argument
	// repeatedErrno is the errno that means success after such an attempt.
	repeatedErrno syscall.Errno
	// onSuccess, if not nil, runs before any later attach.
	onSuccess func(Result)
}

// send repeats the request for up to Options.Timeout while the peer is down or catching up.
func (r driveRequest[Argument, Result]) send(c *driveConnection) (result Result, errno syscall.Errno) {
	var failureTime time.Time
	ctx, mayHaveApplied := c.system.tasks.Context(), false
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		isSent, err := r.attempt(c, &result)
		if err == nil {
			return result, 0
		}
		_, isAnswered := errors.AsType[rpc.ServerError](err)
		if errno, isKnown := errnos[drive.GetFailure(err)]; isAnswered && isKnown {
			if errno == syscall.ENOSPC || errno == syscall.EACCES {
				c.system.options.Logger.Error("cannot write", "path", r.subject, "error", err)
			} else if mayHaveApplied && errno == r.repeatedErrno {
				return result, 0
			}
			return result, errno
		}
		if failureTime.IsZero() {
			failureTime = time.Now()
		}
		isFinal := (isAnswered && drive.GetFailure(err) != drive.ErrCatchingUp) || errors.Is(err, errPeerStalled)
		if isFinal || time.Since(failureTime) > c.system.options.Timeout || timing.Sleep(ctx, delay) != nil {
			return result, c.system.reportFailure(r.subject, err)
		}
		if isSent && !isAnswered {
			if mayHaveApplied = true; r.repeat != nil {
				r.argument = r.repeat(r.argument)
			}
		}
		select {
		case <-r.interrupted:
			if !mayHaveApplied && time.Since(failureTime) > interruptDelay {
				return result, syscall.EINTR
			}
		default:
		}
	}
}

func (r driveRequest[Argument, Result]) attempt(c *driveConnection, result *Result) (isSent bool, err error) {
	c.attachMutex.RLock()
	for !c.current.isOpen() {
		c.attachMutex.RUnlock()
		if _, err := c.attach(); err != nil {
			return false, err
		}
		c.attachMutex.RLock()
	}
	defer c.attachMutex.RUnlock()
	session := c.current
	// A request has no deadline of its own, because it may wait for as long as content arrives or space is freed.
	var isStalled atomic.Bool
	answered, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer time.AfterFunc(probeInterval, func() {
		for ; answered.Err() == nil; _ = timing.Sleep(answered, probeInterval) {
			if c.system.isPeerStalled(answered) {
				isStalled.Store(true)
				session.markEnd()
			}
		}
	}).Stop()
	err = session.client.Call(drive.ServiceName+"."+r.method, r.argument, result)
	switch _, isAnswered := errors.AsType[rpc.ServerError](err); {
	case err == nil && r.onSuccess != nil:
		r.onSuccess(*result)
	case err != nil && isStalled.Load():
		return true, errPeerStalled
	case err != nil && !isAnswered:
		session.markEnd()
	}
	return true, err
}

// openHandle opens a file, and keeps it open across restarts of the peer.
func (c *driveConnection) openHandle(request context.Context, open drive.OpenRequest) (handleID uint64, result drive.OpenResult, errno syscall.Errno) {
	open.HandleID = c.handleCount.Add(1)
	result, errno = driveRequest[drive.OpenRequest, drive.OpenResult]{
		method: "Open", argument: open, subject: open.Path, interrupted: request.Done(),
		repeat: func(open drive.OpenRequest) drive.OpenRequest {
			open.IsExclusive = false
			return open
		},
		onSuccess: func(result drive.OpenResult) {
			c.handlesMutex.Lock()
			defer c.handlesMutex.Unlock()
			c.handles[open.HandleID] = drive.Handle{ID: open.HandleID, FileID: result.FileID, IsWriter: open.IsWriter, Origin: result.Origin}
		},
	}.send(c)
	return open.HandleID, result, errno
}

// releaseHandle returns once the peer knows that the file is closed, however long it is down, or the mount ends.
func (c *driveConnection) releaseHandle(handleID uint64, subject string) {
	c.handlesMutex.Lock()
	isWriter := c.handles[handleID].IsWriter
	c.handlesMutex.Unlock()
	if isWriter {
		c.releases.Add(1)
		defer c.releases.Add(-1)
	}
	release := driveRequest[uint64, struct{}]{method: "Release", argument: handleID, subject: subject, onSuccess: func(struct{}) {
		c.handlesMutex.Lock()
		defer c.handlesMutex.Unlock()
		delete(c.handles, handleID)
	}}
	for ctx := c.system.tasks.Context(); ; {
		if _, errno := release.send(c); errno == 0 || timing.Sleep(ctx, maxRetryDelay) != nil {
			return
		}
	}
}

// waitForReleases gives the files that were closed just before an unmount the time to be published as closed.
func (c *driveConnection) waitForReleases() {
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	// The kernel sends a release after close has returned.
	for timing.Sleep(ctx, 10*minRetryDelay) == nil && c.releases.Load() > 0 {
		continue
	}
}

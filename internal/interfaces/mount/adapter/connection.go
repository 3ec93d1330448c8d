package adapter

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

// releaseTimeout bounds WaitForReleases.
const releaseTimeout = 5 * time.Second

var errnos = map[drive.Failure]syscall.Errno{
	drive.ErrNotFound: syscall.ENOENT, drive.ErrExists: syscall.EEXIST, drive.ErrNotDirectory: syscall.ENOTDIR, drive.ErrIsDirectory: syscall.EISDIR,
	drive.ErrNotEmpty: syscall.ENOTEMPTY, drive.ErrCrossDevice: syscall.EXDEV, drive.ErrNotPermitted: syscall.EPERM, drive.ErrInvalid: syscall.EINVAL,
	drive.ErrNameTooLong: syscall.ENAMETOOLONG, drive.ErrFileTooLarge: syscall.EFBIG, drive.ErrNoSpace: syscall.ENOSPC, drive.ErrLocked: syscall.EACCES,
	drive.ErrStale: syscall.ESTALE, drive.ErrReadOnly: syscall.EROFS,
}

// Drive sends requests to the drive in the peer, and carries the open files over restarts of the peer.
type Drive struct {
	peer        *Peer
	mountID     uint64
	handleCount atomic.Uint64
	// changeCount counts the requests that have changed a name, attributes or bytes.
	changeCount atomic.Uint64
	readers     *readerTable
	// releases counts the releases of writers that the peer has yet to answer.
	releases atomic.Int64

	// attachMutex is read-locked during each request, so that an attach sees the handles of all earlier ones.
	attachMutex sync.RWMutex
	// current is nil until the first attach.
	current *session

	handlesMutex sync.Mutex
	handles      map[uint64]drive.Handle
}

// session is one connection to the peer.
type session struct {
	io.ReadWriteCloser
	client *rpc.Client
	// ended is closed once the connection has failed.
	ended   <-chan struct{}
	markEnd context.CancelFunc
}

func (s *session) Read(buffer []byte) (int, error) {
	length, err := s.ReadWriteCloser.Read(buffer)
	if err != nil {
		s.markEnd()
	}
	return length, err
}

func (s *session) isOpen() bool {
	select {
	case <-s.ended:
		return false
	default:
		return true
	}
}

// AttachDrive makes this mount the only one of the peer's drive, until Close.
func (p *Peer) AttachDrive() (*Drive, error) {
	d := &Drive{peer: p, mountID: rand.Uint64(), handles: map[uint64]drive.Handle{}, readers: newReaderTable()}
	if _, err := d.attach(); err != nil {
		return nil, err
	}
	p.tasks.Go(d.stayAttached)
	return d, nil
}

// attach opens a session unless there is one, and returns it.
func (d *Drive) attach() (*session, error) {
	d.attachMutex.Lock()
	defer d.attachMutex.Unlock()
	if d.current != nil && d.current.isOpen() {
		return d.current, nil
	}
	api, err := d.peer.GetClient()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(d.peer.tasks.Context())
	timeout := time.AfterFunc(max(d.peer.options.Timeout, minProbeTimeout), cancel)
	defer timeout.Stop()
	stream, err := api.OpenDrive(ctx)
	if err != nil {
		cancel()
		d.peer.disconnectClient()
		return nil, err
	}
	opened := &session{ReadWriteCloser: stream, ended: ctx.Done(), markEnd: cancel}
	opened.client = drive.NewClient(opened)
	context.AfterFunc(ctx, func() { opened.client.Close() })
	d.handlesMutex.Lock()
	request := drive.AttachRequest{Version: drive.ProtocolVersion, MountID: d.mountID, Handles: slices.Collect(maps.Values(d.handles)), IdleTimeout: d.peer.options.Timeout}
	d.handlesMutex.Unlock()
	if err := opened.client.Call(drive.ServiceName+".Attach", request, &struct{}{}); err != nil {
		cancel()
		return nil, err
	}
	d.current = opened
	return opened, nil
}

// stayAttached attaches again after each restart of the peer, which until then takes the open files for interrupted ones.
func (d *Drive) stayAttached() {
	for ctx := d.peer.tasks.Context(); ctx.Err() == nil; _ = timing.Sleep(ctx, maxRetryDelay) {
		if opened, err := d.attach(); err == nil { // The next request reports a failure.
			if opened.client.Call(drive.ServiceName+".WaitForUnmountRequest", struct{}{}, &struct{}{}) == nil && d.peer.options.Unmount != nil {
				d.peer.options.Unmount()
			}
			<-opened.ended
		}
	}
}

// request is one call of a method of drive.Session.
type request[Argument, Result any] struct {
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
func (r request[Argument, Result]) send(d *Drive) (result Result, errno syscall.Errno) {
	var failureTime time.Time
	ctx, mayHaveApplied := d.peer.tasks.Context(), false
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		isSent, err := r.attempt(d, &result)
		if err == nil {
			return result, 0
		}
		_, isAnswered := errors.AsType[rpc.ServerError](err)
		if errno, isKnown := errnos[drive.GetFailure(err)]; isAnswered && isKnown {
			if errno == syscall.ENOSPC || errno == syscall.EACCES || errno == syscall.EROFS {
				d.peer.options.Logger.Error("cannot write", "path", r.subject, "error", err)
			} else if mayHaveApplied && errno == r.repeatedErrno {
				return result, 0
			}
			return result, errno
		}
		if failureTime.IsZero() {
			failureTime = time.Now()
		}
		isFinal := (isAnswered && drive.GetFailure(err) != drive.ErrCatchingUp) || errors.Is(err, errPeerStalled)
		if isFinal || time.Since(failureTime) > d.peer.options.Timeout || timing.Sleep(ctx, delay) != nil {
			return result, d.peer.reportFailure(r.subject, err)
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

func (r request[Argument, Result]) attempt(d *Drive, result *Result) (isSent bool, err error) {
	d.attachMutex.RLock()
	for !d.current.isOpen() {
		d.attachMutex.RUnlock()
		if _, err := d.attach(); err != nil {
			return false, err
		}
		d.attachMutex.RLock()
	}
	defer d.attachMutex.RUnlock()
	current := d.current
	// A request has no deadline of its own, because it may wait for as long as content arrives or space is freed.
	var isStalled atomic.Bool
	answered, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer time.AfterFunc(probeInterval, func() {
		for ; answered.Err() == nil; _ = timing.Sleep(answered, probeInterval) {
			if d.peer.isPeerStalled(answered) {
				isStalled.Store(true)
				current.markEnd()
			}
		}
	}).Stop()
	err = current.client.Call(drive.ServiceName+"."+r.method, r.argument, result)
	switch _, isAnswered := errors.AsType[rpc.ServerError](err); {
	case err == nil && r.onSuccess != nil:
		r.onSuccess(*result)
	case err != nil && isStalled.Load():
		return true, errPeerStalled
	case err != nil && !isAnswered:
		current.markEnd()
	}
	return true, err
}

func (d *Drive) openHandle(ctx context.Context, open drive.OpenRequest) (handleID uint64, result drive.OpenResult, errno syscall.Errno) {
	open.HandleID = d.handleCount.Add(1)
	result, errno = request[drive.OpenRequest, drive.OpenResult]{
		method: "Open", argument: open, subject: open.Path, interrupted: ctx.Done(),
		repeat: func(open drive.OpenRequest) drive.OpenRequest {
			open.IsExclusive = false
			return open
		},
		onSuccess: func(result drive.OpenResult) {
			d.handlesMutex.Lock()
			defer d.handlesMutex.Unlock()
			d.handles[open.HandleID] = drive.Handle{ID: open.HandleID, FileID: result.FileID, IsWriter: open.IsWriter, Origin: result.Origin}
		},
	}.send(d)
	return open.HandleID, result, errno
}

func (d *Drive) releaseHandle(handleID uint64, subject string) {
	d.handlesMutex.Lock()
	isWriter := d.handles[handleID].IsWriter
	d.handlesMutex.Unlock()
	if isWriter {
		d.releases.Add(1)
		defer d.releases.Add(-1)
	}
	release := request[uint64, struct{}]{method: "Release", argument: handleID, subject: subject, onSuccess: func(struct{}) {
		d.handlesMutex.Lock()
		defer d.handlesMutex.Unlock()
		delete(d.handles, handleID)
	}}
	for ctx := d.peer.tasks.Context(); ; {
		if _, errno := release.send(d); errno == 0 || timing.Sleep(ctx, maxRetryDelay) != nil {
			return
		}
	}
}

// WaitForReleases gives the files that were closed just before an unmount the time to be published as closed.
func (d *Drive) WaitForReleases() {
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	// The kernel sends a release after close has returned.
	for timing.Sleep(ctx, 10*minRetryDelay) == nil && d.releases.Load() > 0 {
		continue
	}
}

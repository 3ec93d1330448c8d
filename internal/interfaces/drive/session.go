package drive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

// ServiceName precedes the names of the methods of Session in a call of net/rpc.
const ServiceName = "Drive"

// detachTimeout is how long an attach waits for the end of another mount's connection, which may just have been killed.
const detachTimeout = time.Second

// Session is one connection of an adapter. Its methods have the form that net/rpc needs, and Attach must be the first.
type Session struct {
	drive  *Drive
	ctx    context.Context
	cancel context.CancelFunc
	// ended is closed once no request is running.
	ended            chan struct{}
	unmountRequested workqueue.Signal
	// attachment is nil until Attach has succeeded.
	attachment atomic.Pointer[AttachRequest]
}

// Serve answers the requests on connection, which it closes, until that ends or the drive is closed.
func (d *Drive) Serve(connection io.ReadWriteCloser) {
	if !d.tasks.Go(func() { d.runSession(connection) }) {
		connection.Close()
	}
}

func (d *Drive) runSession(connection io.ReadWriteCloser) {
	s := &Session{drive: d, ended: make(chan struct{}), unmountRequested: workqueue.NewSignal()}
	s.ctx, s.cancel = context.WithCancel(d.tasks.Context())
	context.AfterFunc(s.ctx, func() { connection.Close() })
	server := rpc.NewServer()
	_ = server.RegisterName(ServiceName, s) // It fails only for a type without methods.
	// This waits for the running requests, which the failed read cancels.
	serveRequests(server, newCodec(cancelingConnection{connection, s.cancel}))
	s.cancel()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	defer close(s.ended)
	if d.session != s {
		return
	}
	for _, open := range d.handles {
		open.file.handleCount, open.file.writerCount = 0, 0
	}
	clear(d.handles)
	d.awaitsAttach = true
	d.completeClosedFilesLocked()
	d.session = nil
}

// cancelingConnection calls cancel when a read fails.
type cancelingConnection struct {
	io.ReadWriteCloser
	cancel context.CancelFunc
}

func (c cancelingConnection) Read(buffer []byte) (int, error) {
	length, err := c.ReadWriteCloser.Read(buffer)
	if err != nil {
		c.cancel()
	}
	return length, err
}

// Attach makes this the drive's only session, and restores the handles of its previous connection.
func (s *Session) Attach(request AttachRequest, _ *struct{}) error {
	d := s.drive
	if request.Version != ProtocolVersion {
		return fmt.Errorf("%w: its drive protocol is %d and the peer's is %d; run the same release for both", ErrRefused, request.Version, ProtocolVersion)
	}
	if err := errors.Join(d.openErr, d.peer.Store().CheckWritable()); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	d.attachMutex.Lock()
	defer d.attachMutex.Unlock()
	if previous := d.getSession(); previous != nil {
		if previous != s && previous.attachment.Load().MountID == request.MountID {
			previous.cancel()
		}
		select {
		case <-previous.ctx.Done():
			<-previous.ended
		case <-time.After(detachTimeout):
			return fmt.Errorf("%w: it has one already; unmount that, or mount without --write", ErrRefused)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s.attachment.Store(&request)
	d.session, d.awaitsAttach = s, false
	d.startPublisherLocked()
	d.restoreHandlesLocked(request.Handles)
	_ = d.prepareSyncLocked() // Reads work on a full disk, and each change reports the failure again.
	return nil
}

// restoreHandlesLocked also forgets the files that were open only in an earlier mount, unless they have unpublished bytes.
func (d *Drive) restoreHandlesLocked(handles []Handle) {
	for _, open := range handles {
		f, origin := d.files[open.FileID], open.Origin
		if f == nil && !open.IsWriter && !origin.Source.isZero() {
			f = newPublishedFile(origin.Project, identity{ID: open.FileID, InodeNumber: origin.InodeNumber}, origin.Source)
		}
		if f != nil {
			d.addHandleLocked(open.ID, &handle{file: f, isWriter: open.IsWriter})
		}
	}
	for _, f := range d.files {
		if key := f.Source.getKey(f.Project); f.handleCount > 0 && f.isVersion(key) {
			if d.identities.Add(key, f.identity); f.InodeNumber != key.computeInodeNumber() {
				d.movedInodes.Add(f.InodeNumber, struct{}{})
			}
		}
		s := f.slot
		if f.IsUnclosed && f.writerCount == 0 && (!f.IsChanged || s == nil || isSidecar(s) || isTransient(s)) {
			f.IsUnclosed = false
			d.changes.addFile(f)
		}
		if !f.IsUnclosed {
			d.setLastCloseLocked(f, closeNone)
		}
		if s != nil && s.isDisplaced && f.isInterrupted() {
			d.unlinkSlotLocked(s)
			s.isDisplaced, s.name, s.base = false, s.getRecoveredName(), version{}
			d.linkSlotLocked(s, d.getPlainDirectoryLocked(s.directory.directoryKey, s.directory.path))
		}
	}
	for _, f := range d.files {
		if s := f.slot; s != nil {
			d.queueSlotLocked(s)
			d.settleSlotLocked(s)
		}
		d.releaseFileLocked(f)
	}
}

// runRequest calls request if the session is attached, and gives its error the text that GetFailure reads.
func (s *Session) runRequest(request func() error) error {
	if s.attachment.Load() == nil {
		return fmt.Errorf("%w: the first request must be Attach", ErrRefused)
	}
	err := request()
	if err == nil {
		return nil
	}
	failure := classifyError(err)
	if s.ctx.Err() != nil {
		failure = ErrCatchingUp // The peer is stopping, so the adapter repeats the request.
	}
	if GetFailure(err) == failure {
		return err
	}
	return fmt.Errorf("%w: %w", cmp.Or(failure, errUnclassified), err)
}

func (s *Session) runLocked(request func() error) error {
	return s.runRequest(func() error { return s.drive.runLocked(s.ctx, request) })
}

// Stat describes the entry of target.
func (s *Session) Stat(target Target, result *Attributes) error {
	return s.runLocked(func() error {
		n, f, err := s.drive.resolveTargetLocked(s.ctx, target)
		if n != nil && f != nil {
			s.drive.recent.Add(f.ID, f)
		}
		if n != nil {
			*result = s.drive.describeLocked(n)
		} else if f != nil {
			*result = f.describe("")
		}
		return err
	})
}

// GetGeneration returns a number that differs after any change of a listing.
func (s *Session) GetGeneration(_ struct{}, result *uint64) error {
	return s.runLocked(func() error {
		*result = s.drive.generation
		return nil
	})
}

// List returns a page of a directory.
func (s *Session) List(request ListRequest, result *Page) error {
	d := s.drive
	return s.runLocked(func() error {
		n, err := d.resolvePathLocked(s.ctx, request.Path)
		var children []*node
		switch *result = (Page{Generation: d.generation}); {
		case err != nil:
		case n == nil:
			for _, project := range d.peer.Catalog().ListSubscribedProjects() {
				children = append(children, d.findProject(project.Name))
			}
		case !n.isDirectory():
			err = ErrStale
		default:
			children, result.NextCursor, err = d.listPageLocked(s.ctx, n, request.Cursor)
		}
		for _, child := range children {
			result.Entries = append(result.Entries, d.describeLocked(child))
		}
		return err
	})
}

// Open opens or creates a file.
func (s *Session) Open(request OpenRequest, result *OpenResult) error {
	open := func() error {
		return s.drive.runLocked(s.ctx, func() (err error) {
			*result, err = s.drive.openFileLocked(s.ctx, request)
			return err
		})
	}
	return s.runRequest(func() error {
		if request.Creates && saverule.GetLockedPath(request.Path) != "" {
			return s.drive.createLockFile(s.ctx, request.Path, open)
		}
		return open()
	})
}

// Read returns the present bytes of an open file.
func (s *Session) Read(request ReadRequest, result *[]byte) error {
	d := s.drive
	return s.runRequest(func() error {
		open, err := d.findHandle(request.HandleID)
		if err != nil {
			return err
		} else if request.Offset < 0 || request.Length < 0 || request.Length > MaxIOSize {
			return ErrInvalid
		}
		buffer := make([]byte, request.Length)
		length, err := d.readFile(s.ctx, open.file, buffer, request.Offset, s.attachment.Load().IdleTimeout)
		if *result = buffer[:length]; err != nil {
			return err
		}
		return d.runLocked(s.ctx, func() error {
			if open.file.Header == headerUnknown && length > 0 {
				d.classifyHeaderLocked(open.file, *result, request.Offset)
			}
			if !open.isIndexer && length > 0 {
				d.markReadLocked(open.file)
			}
			return nil
		})
	})
}

// Write writes to a file that is open for writing.
func (s *Session) Write(request WriteRequest, _ *struct{}) error {
	defer releaseData(request.Data)
	return s.runRequest(func() error {
		open, err := s.drive.findHandle(request.HandleID)
		if err != nil {
			return err
		} else if !open.isWriter {
			return ErrNotPermitted
		}
		return s.drive.writeFile(s.ctx, open.file, request.Data, request.Offset)
	})
}

// Sync makes all changes of names durable, and the bytes of the file with handleID unless that is zero.
func (s *Session) Sync(handleID uint64, _ *struct{}) error {
	return s.runRequest(func() error {
		if handleID == 0 {
			return s.drive.syncJournal()
		}
		open, err := s.drive.findHandle(handleID)
		if err != nil {
			return err
		}
		return s.drive.syncFile(open.file)
	})
}

// ReportClose lets a file be published whose Release does not arrive because the mount ends.
func (s *Session) ReportClose(report CloseReport, _ *struct{}) error {
	return s.runRequest(func() error { return s.drive.reportClose(report) })
}

// Release closes a handle.
func (s *Session) Release(handleID uint64, _ *struct{}) error {
	return s.runRequest(func() error { return s.drive.releaseHandle(handleID) })
}

// Change sets attributes.
func (s *Session) Change(request ChangeRequest, result *Attributes) error {
	return s.runRequest(func() (err error) {
		*result, err = s.drive.changeAttributes(s.ctx, request)
		return err
	})
}

// MakeDirectory creates a directory, which is a bundle if it has the name of one.
func (s *Session) MakeDirectory(remotePath string, result *Attributes) error {
	return s.runLocked(func() (err error) {
		*result, err = s.drive.makeDirectoryLocked(s.ctx, remotePath)
		return err
	})
}

// MakeSymlink creates a symlink.
func (s *Session) MakeSymlink(request SymlinkRequest, result *Attributes) error {
	return s.runRequest(func() (err error) {
		*result, err = s.drive.createSymlink(s.ctx, request)
		return err
	})
}

// ReadSymlink returns the destination of a symlink.
func (s *Session) ReadSymlink(target Target, result *string) error {
	return s.runRequest(func() (err error) {
		*result, err = s.drive.readSymlink(s.ctx, target, s.attachment.Load().IdleTimeout)
		return err
	})
}

// Remove removes a name. An open file stays usable.
func (s *Session) Remove(request RemoveRequest, _ *struct{}) error {
	return s.runLocked(func() error { return s.drive.removeEntryLocked(s.ctx, request) })
}

// Rename moves an entry within a project.
func (s *Session) Rename(request RenameRequest, _ *struct{}) error {
	return s.runLocked(func() error { return s.drive.renameEntryLocked(s.ctx, request) })
}

// GetUsage returns the size of the store, and the bytes that new files can have together.
func (s *Session) GetUsage(_ struct{}, result *Usage) error {
	return s.runLocked(func() error {
		packs := s.drive.peer.Store()
		*result = Usage{UsedBytes: packs.Stats().StoredBytes, FreeBytes: max(0, packs.FreeBytes()-packs.ReserveBytes()-s.drive.reservedBytes)}
		return nil
	})
}

package adapter

import (
	"cmp"
	"context"
	"syscall"

	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
)

// The methods in this file are those of drive.Session. The end of ctx interrupts a wait for a peer that is down.

// ChangeCount rises after each request that may have changed a name, attributes or bytes.
func (d *Drive) ChangeCount() uint64 { return d.changeCount.Load() }

// Stat describes the entry of target.
func (d *Drive) Stat(ctx context.Context, target drive.Target) (drive.Attributes, syscall.Errno) {
	return request[drive.Target, drive.Attributes]{method: "Stat", argument: target, subject: target.Path, interrupted: ctx.Done()}.send(d)
}

// Change sets attributes.
func (d *Drive) Change(ctx context.Context, change drive.ChangeRequest) (result drive.Attributes, errno syscall.Errno) {
	defer d.changeCount.Add(1)
	result, errno = request[drive.ChangeRequest, drive.Attributes]{method: "Change", argument: change, subject: change.Path, interrupted: ctx.Done()}.send(d)
	if change.SetsSize {
		d.readers.markWritten(cmp.Or(change.FileID, result.FileID))
	}
	return result, errno
}

// MakeDirectory creates a directory.
func (d *Drive) MakeDirectory(ctx context.Context, remotePath string) (drive.Attributes, syscall.Errno) {
	return createEntry(ctx, d, request[string, drive.Attributes]{method: "MakeDirectory", argument: remotePath, subject: remotePath})
}

// MakeSymlink creates a symlink.
func (d *Drive) MakeSymlink(ctx context.Context, link drive.SymlinkRequest) (drive.Attributes, syscall.Errno) {
	return createEntry(ctx, d, request[drive.SymlinkRequest, drive.Attributes]{method: "MakeSymlink", argument: link, subject: link.Path})
}

func createEntry[Argument any](ctx context.Context, d *Drive, create request[Argument, drive.Attributes]) (drive.Attributes, syscall.Errno) {
	defer d.changeCount.Add(1)
	create.interrupted, create.repeatedErrno = ctx.Done(), syscall.EEXIST
	attributes, errno := create.send(d)
	if isAnswerLost := errno == 0 && attributes.Type == ""; isAnswerLost {
		return d.Stat(ctx, drive.Target{Path: create.subject})
	}
	return attributes, errno
}

// ReadSymlink returns the destination of a symlink.
func (d *Drive) ReadSymlink(ctx context.Context, target drive.Target) (string, syscall.Errno) {
	return request[drive.Target, string]{method: "ReadSymlink", argument: target, subject: target.Path, interrupted: ctx.Done()}.send(d)
}

// Remove removes a name.
func (d *Drive) Remove(ctx context.Context, remove drive.RemoveRequest) syscall.Errno {
	defer d.changeCount.Add(1)
	_, errno := request[drive.RemoveRequest, struct{}]{
		method: "Remove", argument: remove, subject: remove.Path, interrupted: ctx.Done(), repeatedErrno: syscall.ENOENT,
	}.send(d)
	return errno
}

// Rename moves an entry.
func (d *Drive) Rename(ctx context.Context, rename drive.RenameRequest) syscall.Errno {
	defer d.changeCount.Add(1)
	_, errno := request[drive.RenameRequest, struct{}]{
		method: "Rename", argument: rename, subject: rename.Source, interrupted: ctx.Done(), repeatedErrno: syscall.ENOENT,
	}.send(d)
	return errno
}

// SyncNames makes all changes of names durable.
func (d *Drive) SyncNames() syscall.Errno {
	_, errno := request[uint64, struct{}]{method: "Sync"}.send(d)
	return errno
}

// GetUsage returns the space for new content.
func (d *Drive) GetUsage(ctx context.Context) (drive.Usage, syscall.Errno) {
	return request[struct{}, drive.Usage]{method: "GetUsage", interrupted: ctx.Done()}.send(d)
}

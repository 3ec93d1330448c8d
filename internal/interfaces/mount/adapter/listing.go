package adapter

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
)

// Listing reads the pages of a directory of the drive. The zero value is at the first.
type Listing struct {
	cursor string
	// isListed has the names of all pages so far.
	isListed map[string]bool
}

// ReadNextPage returns entries that no earlier page had. remotePath is the present path of the directory.
func (l *Listing) ReadNextPage(ctx context.Context, d *Drive, remotePath string) (entries []drive.Attributes, isLast bool, errno syscall.Errno) {
	page, errno := request[drive.ListRequest, drive.Page]{
		method: "List", argument: drive.ListRequest{Path: remotePath, Cursor: l.cursor}, subject: remotePath, interrupted: ctx.Done(),
	}.send(d)
	if errno == syscall.ENOENT {
		errno = syscall.ESTALE // The C library would take ENOENT for the end of the listing.
	}
	if errno != 0 {
		return nil, false, errno
	}
	if l.cursor = page.NextCursor; l.isListed == nil {
		l.isListed = map[string]bool{}
	}
	entries = slices.DeleteFunc(page.Entries, func(entry drive.Attributes) bool { return l.isListed[entry.Name] })
	for _, entry := range entries {
		l.isListed[entry.Name] = true
	}
	return entries, page.NextCursor == "", 0
}

// ListAll returns all entries of a directory.
func (d *Drive) ListAll(ctx context.Context, remotePath string) (entries []drive.Attributes, errno syscall.Errno) {
	var listing Listing
	for isLast := false; !isLast && errno == 0; {
		var page []drive.Attributes
		page, isLast, errno = listing.ReadNextPage(ctx, d, remotePath)
		entries = append(entries, page...)
	}
	return entries, errno
}

// Observation gives a directory an mtime that advances when its listing changes. The peer stores none, so it is the
// time at which the mount first saw the current listing.
type Observation struct {
	// digest is 0 for a listing of several pages, which counts as changed after every claim of its project.
	digest uint64
	// generation is that of the drive at the listing.
	generation           uint64
	RequestTime, ModTime time.Time
}

// RecordDigest returns the observation after last, which may be zero, of a listing with digest at requestTime.
func (last Observation) RecordDigest(digest uint64, requestTime time.Time) Observation {
	if requestTime.Before(last.RequestTime) {
		return last
	}
	if digest == 0 || digest != last.digest {
		// Programs that compare whole seconds must see the change too.
		if last.ModTime = last.ModTime.Truncate(time.Second).Add(time.Second); last.ModTime.Before(requestTime) {
			last.ModTime = requestTime
		}
	}
	return Observation{digest: digest, RequestTime: requestTime, ModTime: last.ModTime}
}

// ObserveDirectory returns the observation after last. The directory exists whether or not it can be listed, so this
// makes one attempt.
func (d *Drive) ObserveDirectory(remotePath string, last Observation) Observation {
	generation, requestTime := uint64(0), time.Now()
	if _, err := (request[struct{}, uint64]{method: "GetGeneration"}).attempt(d, &generation); err != nil || generation == last.generation {
		return last
	}
	var page drive.Page
	if _, err := (request[drive.ListRequest, drive.Page]{method: "List", argument: drive.ListRequest{Path: remotePath}}).attempt(d, &page); err != nil {
		return last
	}
	next := last.RecordDigest(computePageDigest(page), requestTime)
	next.generation = page.Generation
	return next
}

// computePageDigest covers the names and the files of a page, in any order.
func computePageDigest(page drive.Page) (digest uint64) {
	if page.NextCursor != "" {
		return 0
	}
	var hash xxhash.Digest
	for _, entry := range page.Entries {
		hash.ResetWithSeed(entry.FileID)
		_, _ = hash.WriteString(entry.Name) // It never fails.
		digest += hash.Sum64()
	}
	return digest | 1
}

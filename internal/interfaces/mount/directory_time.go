//go:build linux || darwin

package mount

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount/adapter"
)

const maxDirectoryTimeCount = 100_000

// directoryTimes has the observations of the read-only mount by their remote paths.
type directoryTimes struct {
	// mutex makes the comparison with an observation and its replacement one step.
	mutex        sync.Mutex
	observations *lru.Cache[string, adapter.Observation]
}

// recordListing returns the mtime of a directory whose listing had digest at requestTime.
func (t *directoryTimes) recordListing(remotePath string, digest uint64, requestTime time.Time) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	last, _ := t.observations.Get(remotePath)
	next := last.RecordDigest(digest, requestTime)
	t.observations.Add(remotePath, next)
	return next.ModTime
}

// computeListingDigest covers what the directory's own entries hold: names, and the versions of files.
func computeListingDigest(page apitype.Entry) uint64 {
	if page.NextCursor != "" {
		return 0
	}
	fields := make([]string, 0, 3*len(page.Entries))
	for _, entry := range page.Entries {
		fields = append(fields, entry.Name, string(entry.Type), entry.Ref)
	}
	return hashFields(fields...) | 1
}

// Getattr implements fs.NodeGetattrer. It lists the directory unless its project has had no claim since the last time.
func (d *directoryNode) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	times := &d.system.directoryTimes
	last, isObserved := times.observations.Get(d.remotePath)
	if !isObserved || !d.system.listed.isCurrent(d.remotePath, last.RequestTime) {
		requestTime := time.Now()
		// The directory exists whether or not it can be listed, and a listing reports the error itself.
		if digest, err := d.readDigest(); err == nil {
			last.ModTime = times.recordListing(d.remotePath, digest, requestTime)
		} else if !isObserved {
			last.ModTime = d.system.startTime
		}
	}
	fillAttributes(&out.Attr, apitype.Entry{Type: apitype.TypeDirectory, ModTime: last.ModTime})
	out.SetTimeout(entryTimeout)
	return 0
}

// readDigest makes one attempt, so that a stat never waits for a peer that is down or catching up. It does
// not list a bundle, whose manifest may not have arrived.
func (d *directoryNode) readDigest() (uint64, error) {
	api, err := d.system.GetClient()
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(d.system.Context(), d.system.options.Timeout)
	defer cancel()
	if d.entry.Bundle {
		entry, err := api.GetEntry(ctx, d.remotePath, client.ListOptions{Limit: 1})
		return hashFields(entry.Ref) | 1, err
	}
	page, err := d.requestPage(ctx, api, "")
	if err != nil {
		return 0, err
	}
	return computeListingDigest(page), nil
}

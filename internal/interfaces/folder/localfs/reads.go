package localfs

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

// WriteFile marks a file as unread with the fraction of its access time. That time precedes the mtime, so the first
// read replaces it also under relatime. The mark outlasts a restart, but is gone with the file after a save by rename.
// A ReadWatch covers that case.
const (
	// unreadFraction is a multiple of the 100 ns of NTFS.
	unreadFraction = 271_828_100 * time.Nanosecond

	readPollInterval   = 2 * time.Second
	maxPolledFileCount = 1024
)

// ReadDirectory is the part of Directory that tells whether programs have read a file.
type ReadDirectory interface {
	// GetUsage judges by the access time alone. A file that WriteFile has not created counts as loaded.
	GetUsage(name string) saverule.Usage
	// WatchReads observes the file called name, which has or is about to get finalName. The caller closes the result.
	WatchReads(name, finalName string) ReadWatch
}

// ReadWatch follows one file through renames and beyond its removal. It is safe for concurrent use.
type ReadWatch interface {
	// GetUsage leaves out the reads that have followed a write to the file.
	GetUsage() saverule.Usage
	// IgnoreWrites makes those reads count, because the writes so far have changed no byte.
	IgnoreWrites()
	Close()
}

func getUnreadAccessTime(modTime time.Time) time.Time {
	if now := time.Now(); now.Before(modTime) {
		modTime = now
	}
	return modTime.Truncate(time.Second).Add(unreadFraction - time.Second)
}

func hasUnreadMark(accessTime int64) bool {
	return time.Unix(0, accessTime).Nanosecond() == int(unreadFraction)
}

func (d *osDirectory) GetUsage(name string) saverule.Usage {
	switch info, err := d.Stat(name); {
	case err != nil || !d.hasStableInodes:
		return saverule.UsageUnknown
	case !hasUnreadMark(info.AccessTime):
		return saverule.UsageLoaded
	case d.recordsAccessTimes():
		return saverule.UsageNone
	}
	return saverule.UsageUnknown
}

// polledFileCount is shared by all folders.
var polledFileCount atomic.Int64

// accessTimePoll is the ReadWatch of a disk without read events. It can show that a file was read, but not that it was not.
type accessTimePoll struct {
	path string
	// staged describes the file at the start.
	staged   Info
	deadline time.Time

	mutex    sync.Mutex
	isLoaded bool
	// timer is nil once the poll has ended.
	timer *time.Timer
}

func (d *osDirectory) pollAccessTime(name, finalName string) *accessTimePoll {
	p := &accessTimePoll{path: filepath.Join(d.root.Name(), finalName), deadline: time.Now().Add(saverule.NoticeInterval)}
	var err error
	p.staged, err = d.Stat(name)
	p.isLoaded = d.GetUsage(name) == saverule.UsageLoaded
	if err == nil && hasUnreadMark(p.staged.AccessTime) && polledFileCount.Load() < maxPolledFileCount {
		polledFileCount.Add(1)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.timer = time.AfterFunc(readPollInterval, p.checkFile)
	}
	return p
}

func (p *accessTimePoll) checkFile() {
	info, err := os.Lstat(p.path)
	isUnwritten := err == nil && info.Size() == p.staged.Size && info.ModTime().UnixNano() == p.staged.ModTime
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isLoaded = p.isLoaded || (isUnwritten && !hasUnreadMark(getAccessTime(info)))
	if p.isLoaded || time.Now().After(p.deadline) {
		p.stopLocked()
	} else if p.timer != nil {
		p.timer.Reset(readPollInterval)
	}
}

func (p *accessTimePoll) stopLocked() {
	if p.timer != nil {
		p.timer.Stop()
		p.timer = nil
		polledFileCount.Add(-1)
	}
}

func (p *accessTimePoll) GetUsage() saverule.Usage {
	p.checkFile()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isLoaded {
		return saverule.UsageLoaded
	}
	return saverule.UsageUnknown
}

func (*accessTimePoll) IgnoreWrites() {}

func (p *accessTimePoll) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stopLocked()
}

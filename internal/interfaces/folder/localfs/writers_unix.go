//go:build linux || darwin

package localfs

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Listings of open files take up to maxListingBudget at once, and then a share of 1/listingPauseFactor of the time.
	maxListingBudget   = time.Second
	listingPauseFactor = 10
)

type fileKey struct{ device, inode uint64 }

// writerTable has the files that other processes had open for writing at the last listing. It covers the
// processes that this one may inspect, which are those of its user.
type writerTable struct {
	mutex     sync.Mutex
	isWritten map[fileKey]bool
	// budget is the time that was left for listings at listingTime.
	budget      time.Duration
	listingTime time.Time
}

// systemWriters is shared by all folders, like the processes that it describes.
var systemWriters writerTable

func (t *writerTable) containsFile(file osFile) bool {
	var stat unix.Stat_t
	if unix.Fstat(int(file.Fd()), &stat) != nil {
		return false
	}
	callTime := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if budget := min(maxListingBudget, t.budget+now.Sub(t.listingTime)/listingPauseFactor); budget > 0 && t.listingTime.Before(callTime) {
		t.isWritten = listWrittenFiles()
		t.budget, t.listingTime = budget-time.Since(now), now
	}
	return t.isWritten[fileKey{device: convertStat(&stat, true).Device, inode: stat.Ino}]
}

package state

import (
	"sync"
	"time"

	"go.etcd.io/bbolt"
)

const (
	// maxMappedSize is the size of the largest file that stays in the resident set.
	maxMappedSize = 32 << 20
	// releaseInterval is shorter than one commit of random keys, each of which maps the 64 KiB around its page.
	releaseInterval = 20 * time.Millisecond
)

// mappingReleaser makes the pages of a large file that have been read stop counting as the process's memory.
// It is safe for concurrent use, and has a timer only while the file is accessed.
type mappingReleaser struct {
	database *bbolt.DB

	mutex                sync.Mutex
	accessCount          int
	isLarge, isScheduled bool
}

func (r *mappingReleaser) setFileSize(size int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isLarge = size > maxMappedSize
}

// runAccess is catchDamage for a function that reads the mapping.
func (r *mappingReleaser) runAccess(access func() error) error {
	r.addAccesses(1)
	defer r.addAccesses(-1)
	return catchDamage(access)
}

func (r *mappingReleaser) addAccesses(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.accessCount += count; r.isLarge && !r.isScheduled {
		r.isScheduled = true
		time.AfterFunc(releaseInterval, r.releasePages)
	}
}

func (r *mappingReleaser) releasePages() {
	r.mutex.Lock()
	if r.isScheduled = r.accessCount > 0; r.isScheduled {
		time.AfterFunc(releaseInterval, r.releasePages)
	}
	r.mutex.Unlock()
	// The transaction keeps the mapping at its address. It fails after Close, and the store's own queries report any damage.
	_ = catchDamage(func() error {
		return r.database.View(func(tx *bbolt.Tx) error {
			releaseMapping(r.database.Info().Data, tx.Size())
			return nil
		})
	})
}

package addressbook

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// CacheFileName is the name of the book's file in a peer directory.
	CacheFileName = "addresses"
	// minCompactionSize keeps a small file from being rewritten for every few records.
	minCompactionSize = 256 << 10
)

// cacheFile is a record list on disk. New records are appended without an fsync, so a power cut
// can lose the latest ones until a neighbor sends them again. Signatures detect damage.
type cacheFile struct {
	mutex sync.Mutex
	path  string
	// appendAllowance is the number of bytes to append before the file is rewritten. It is 0 for a
	// file that is absent or ends in a partial record.
	appendAllowance int
	// hasFailed makes the next save rewrite the file, even if no further record has changed.
	hasFailed bool
}

// Open returns the book cached in directory, without the records after a malformed one. isMember is called under
// the book's lock, and must be true for the device that publishes. UpdateMembership must follow its changes.
func Open(directory string, isMember func(claim.DeviceID) bool) (*Book, error) {
	book := &Book{isMember: isMember, records: map[claim.DeviceID]*entry{}, households: map[HouseholdID][]*record{}}
	book.cache.path = filepath.Join(directory, CacheFileName)
	list, err := os.ReadFile(book.cache.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read address cache: %w", err)
	}
	if _, err := book.mergeList(list, poolRetired, math.MaxInt); err == nil && len(list) > 0 {
		liveSize := 0
		for _, current := range book.records {
			liveSize += len(current.data)
		}
		book.cache.appendAllowance = 2*liveSize + minCompactionSize - len(list)
	}
	book.unsaved = nil
	return book, nil
}

// AcceptAll is the isMember of a caller that has no catalog.
func AcceptAll(claim.DeviceID) bool { return true }

// Save writes the records that changed since the last call.
func (b *Book) Save() (err error) {
	b.cache.mutex.Lock()
	defer b.cache.mutex.Unlock()
	b.mutex.Lock()
	unsaved := b.unsaved
	b.unsaved = nil
	b.mutex.Unlock()

	switch {
	case len(unsaved) == 0 && !b.cache.hasFailed:
	case len(unsaved) <= b.cache.appendAllowance && !b.cache.hasFailed:
		err = b.cache.appendRecords(unsaved)
	default:
		err = b.cache.replaceRecords(b.EncodeRecords(b.ListDevices()...))
	}
	if b.cache.hasFailed = err != nil; b.cache.hasFailed {
		return fmt.Errorf("write address cache: %w", err)
	}
	return nil
}

func (c *cacheFile) appendRecords(list []byte) error {
	file, err := os.OpenFile(c.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	c.appendAllowance -= len(list)
	_, err = file.Write(list)
	return errors.Join(err, file.Close())
}

func (c *cacheFile) replaceRecords(list []byte) error {
	c.appendAllowance = len(list) + minCompactionSize
	return atomicfile.Write(c.path, list)
}

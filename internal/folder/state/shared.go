package state

import (
	"sync"

	"go.etcd.io/bbolt"

	"github.com/permanode-mesh/pmesh/internal/blob"
	"github.com/permanode-mesh/pmesh/internal/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/recent"
)

// maxDeletedCount is the size of each of the two generations of deletedRecords.
const maxDeletedCount = 1 << 15

type deletedRecord struct {
	stamp     localfs.Stamp
	permanode blob.Ref
}

// deletedRecords has the records that were deleted last, by inode. Another folder may still be reading their files.
type deletedRecords struct {
	mutex   sync.Mutex
	records recent.Map[uint64, deletedRecord]
}

func (d *deletedRecords) addRecord(record *Record) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.records.Put(record.Stamp.Inode, deletedRecord{stamp: record.Stamp, permanode: record.Permanode}, maxDeletedCount)
}

func (d *deletedRecords) findRecord(inode uint64) deletedRecord {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record, _ := d.records.Get(inode)
	return record
}

// FindMovedPermanode returns the permanode of a present or recently deleted record of the entry that info
// describes, which is now in another folder on the same disk. It is safe for concurrent use, also with Close.
func (s *Store) FindMovedPermanode(info localfs.Info) (permanode blob.Ref, isFound bool) {
	var candidates []deletedRecord
	// The store's own goroutine reports an error.
	_ = catchDamage(func() error {
		return s.database.View(func(tx *bbolt.Tx) error {
			t := openBuckets(tx)
			for _, id := range t.searchIndex(encodeIdentity(indexIdentity, info.Stamp), maxIdentityMatches) {
				if record, err := t.getRecord(id); err == nil && record != nil {
					candidates = append(candidates, deletedRecord{stamp: record.Stamp, permanode: record.Permanode})
				}
			}
			return nil
		})
	})
	for _, candidate := range append(candidates, s.deleted.findRecord(info.Inode)) {
		recorded := candidate.stamp
		isSameDirectory := recorded.IsDirectory() && info.IsDirectory() && recorded.Inode == info.Inode && info.BirthTime != 0
		if info.Inode != 0 && info.BirthTime <= recorded.ChangeTime && (isSameDirectory || recorded.EqualsAfterRename(info.Stamp)) {
			return candidate.permanode, true
		}
	}
	return permanode, false
}

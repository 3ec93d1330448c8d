package state

import (
	"cmp"
	"fmt"
	"math"
	"sync"

	"go.etcd.io/bbolt"

	"github.com/permanode-mesh/pmesh/internal/base/recent"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxDeletedCount is the size of each of the two generations of deletedRecords.
const maxDeletedCount = 1 << 15

type deletedRecord struct {
	signature localfs.StatSignature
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
	d.records.Put(record.StatSignature.Inode, deletedRecord{signature: record.StatSignature, permanode: record.Permanode}, maxDeletedCount)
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
			for _, id := range t.searchIndex(encodeIdentity(indexIdentity, info.StatSignature), maxIdentityMatches) {
				if record, err := t.getRecord(id); err == nil && record != nil {
					candidates = append(candidates, deletedRecord{signature: record.StatSignature, permanode: record.Permanode})
				}
			}
			return nil
		})
	})
	for _, candidate := range append(candidates, s.deleted.findRecord(info.Inode)) {
		recorded := candidate.signature
		isSameDirectory := recorded.IsDirectory() && info.IsDirectory() && recorded.Inode == info.Inode && info.BirthTime != 0
		if info.Inode != 0 && info.BirthTime <= recorded.ChangeTime && (isSameDirectory || recorded.EqualsAfterRename(info.StatSignature)) {
			return candidate.permanode, true
		}
	}
	return permanode, false
}

// FindIgnored returns the recorded versions of those entries of permanodes that an ignore rule covers, by their
// slash-separated local paths. It is safe for concurrent use, also with Close.
func (s *Store) FindIgnored(permanodes []blob.Ref) (map[string]Version, error) {
	versions := map[string]Version{}
	return versions, catchDamage(func() error {
		return s.database.View(func(tx *bbolt.Tx) error {
			t := openBuckets(tx)
			if t.index == nil {
				return nil // Nothing has been committed.
			}
			for _, permanode := range permanodes {
				for _, id := range t.searchIndex(encodePermanodePrefix(permanode), math.MaxInt) {
					record, err := t.getRecord(id)
					if err != nil {
						return err
					}
					if record == nil || !record.IsIgnored || record.Permanode != permanode {
						continue
					}
					localPath, err := t.buildLocalPath(record)
					if err != nil {
						return err
					}
					versions[localPath] = record.Version
				}
			}
			return nil
		})
	})
}

func (t transaction) buildLocalPath(record *Record) (string, error) {
	localPath, isVisited := record.LocalName, map[ID]bool{}
	for id := record.Parent; id != RootID; {
		parent, err := t.getRecord(id)
		if parent == nil || isVisited[id] || err != nil {
			return "", cmp.Or(err, fmt.Errorf("%w: the ancestors of record %d do not lead to the root", errDamaged, record.ID))
		}
		isVisited[id] = true
		localPath, id = parent.LocalName+"/"+localPath, parent.Parent
	}
	return localPath, nil
}

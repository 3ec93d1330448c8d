package state

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Permanodes are random, so the key of each new record would make its commit write another page of the index. The keys
// of the newest records therefore stay in memory, and are written together. journal/folder-small-files.md has the gain.

const (
	// firstDeferredKey is the key in the header bucket of deferredIndex.firstID. Earlier releases did not write it.
	firstDeferredKey = "first_deferred_id"
	// maxDeferredCount bounds the memory, the records that Open reads, and the duration of a flush.
	maxDeferredCount = 8192
)

// deferredIndex has the permanode keys of the records from firstID on. Those of ignored records are in the file too,
// where FindIgnored reads them.
type deferredIndex struct {
	// firstID is zero if the file has all keys.
	firstID ID
	ids     map[blob.Ref][]ID
	count   int
}

func (x *deferredIndex) isDeferred(id ID) bool { return x.firstID != 0 && id >= x.firstID }

// replaceRecord follows a change of one record. previous or record is nil if it is absent.
func (x *deferredIndex) replaceRecord(previous, record *Record) {
	if previous != nil && x.isDeferred(previous.ID) {
		ids := slices.DeleteFunc(x.ids[previous.Permanode], func(id ID) bool { return id == previous.ID })
		if x.ids[previous.Permanode], x.count = ids, x.count-1; len(ids) == 0 {
			delete(x.ids, previous.Permanode)
		}
	}
	if record != nil && x.isDeferred(record.ID) {
		x.ids[record.Permanode], x.count = append(x.ids[record.Permanode], record.ID), x.count+1
	}
}

// loadKeys reads the records whose keys are not in the file.
func (x *deferredIndex) loadKeys(t transaction) error {
	stored := t.header.Get([]byte(firstDeferredKey))
	if stored == nil {
		return nil
	}
	*x = deferredIndex{firstID: ID(binary.BigEndian.Uint64(stored)), ids: map[blob.Ref][]ID{}}
	cursor := t.index.Cursor()
	for key, recordKey := cursor.Seek(appendID([]byte{indexKey}, x.firstID)); len(key) > 0 && key[0] == indexKey; key, recordKey = cursor.Next() {
		record, err := decodeRecord(recordKey, t.records.Get(recordKey))
		if err != nil {
			return err
		}
		x.replaceRecord(nil, record)
	}
	return nil
}

// flushKeys writes the keys once there are maxDeferredCount, and then defers those of the records with greater IDs. No
// record in the file has an ID above lastID.
func (x *deferredIndex) flushKeys(t transaction, lastID ID) (err error) {
	nextID := x.firstID
	if x.firstID == 0 {
		nextID = lastID + 1
	} else if x.count < maxDeferredCount {
		return nil
	}
	for _, permanode := range slices.SortedFunc(maps.Keys(x.ids), blob.Ref.Compare) {
		for _, id := range x.ids[permanode] {
			nextID, err = max(nextID, id+1), cmp.Or(err, t.index.Put(appendID(encodePermanodePrefix(permanode), id), nil))
		}
	}
	*x = deferredIndex{firstID: nextID, ids: map[blob.Ref][]ID{}}
	return cmp.Or(err, t.header.Put([]byte(firstDeferredKey), appendID(nil, x.firstID)))
}

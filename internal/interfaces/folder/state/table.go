package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The first byte of an index key. Keys with the first four end in an ID.
const (
	// indexKey maps an ID to the key of its record.
	indexKey       = 'k'
	indexDirectory = 'd'
	indexIdentity  = 'i'
	indexPermanode = 'p'
	// indexTwin marks an identity that two files have had at once.
	indexTwin = 't'

	// maxIdentityMatches bounds the cost of FindByIdentity for an inode with very many names.
	maxIdentityMatches = 16
)

type transaction struct {
	tx                     *bbolt.Tx
	records, index, header *bbolt.Bucket
}

func openBuckets(tx *bbolt.Tx) transaction {
	return transaction{tx: tx, records: tx.Bucket([]byte(recordBucket)), index: tx.Bucket([]byte(indexBucket)), header: tx.Bucket([]byte(headerBucket))}
}

func newDamageError(key []byte, cause error) error {
	return fmt.Errorf("%w: key %q: %w", errDamaged, key, cause)
}

// encodeIdentity uses the size and the mtime where there is no inode number.
func encodeIdentity(index byte, signature localfs.StatSignature) []byte {
	const multiplier = 0x9e3779b97f4a7c15
	return binary.BigEndian.AppendUint64([]byte{index}, cmp.Or(signature.Inode, uint64(signature.Size)*multiplier^uint64(signature.ModTime)))
}

func encodePermanodePrefix(permanode blob.Ref) []byte {
	return append([]byte{indexPermanode}, permanode[:8]...)
}

func (r *Record) listIndexKeys(deferred *deferredIndex) [][]byte {
	keys := [][]byte{appendID(encodeIdentity(indexIdentity, r.StatSignature), r.ID)}
	if r.IsIgnored || !deferred.isDeferred(r.ID) {
		keys = append(keys, appendID(encodePermanodePrefix(r.Permanode), r.ID))
	}
	if r.StatSignature.IsDirectory() {
		keys = append(keys, appendID([]byte{indexDirectory}, r.ID))
	}
	return keys
}

func decodeRecord(key, value []byte) (*Record, error) {
	record := &Record{}
	return record, decodeValue(key, value, func(decoder *codec.Decoder) { readRecord(decoder, record) })
}

func (t transaction) getRecord(id ID) (*Record, error) {
	if key := t.index.Get(appendID([]byte{indexKey}, id)); key != nil {
		return decodeRecord(key, t.records.Get(key))
	}
	return nil, nil
}

func (t transaction) setRecord(id ID, change recordChange, deferred *deferredIndex) error {
	record := change.record
	previous, err := t.getRecord(id)
	if err != nil {
		return err
	}
	deferred.replaceRecord(previous, record)
	var key, previousKey []byte
	var indexKeys, previousIndexKeys [][]byte
	if previous != nil {
		previousKey, previousIndexKeys = previous.encodeKey(), previous.listIndexKeys(deferred)
	}
	if record != nil {
		key, indexKeys = record.encodeKey(), record.listIndexKeys(deferred)
		err = t.records.Put(key, appendChecksum(key, appendRecord(make([]byte, 0, 192+len(record.Name)), record)))
	}
	for _, removed := range subtractKeys(previousIndexKeys, indexKeys) {
		err = cmp.Or(err, t.index.Delete(removed))
	}
	for _, added := range subtractKeys(indexKeys, previousIndexKeys) {
		if added[0] == indexIdentity && change.isUnidentified {
			continue
		}
		if err = cmp.Or(err, t.index.Put(added, nil)); added[0] == indexIdentity {
			err = cmp.Or(err, t.markTwins(record.StatSignature))
		}
	}
	if bytes.Equal(key, previousKey) {
		return err
	}
	if previous != nil {
		err = cmp.Or(err, t.records.Delete(previousKey))
	}
	if record == nil {
		return cmp.Or(err, t.index.Delete(appendID([]byte{indexKey}, id)))
	}
	return cmp.Or(err, t.index.Put(appendID([]byte{indexKey}, id), key))
}

func subtractKeys(keys, others [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		return slices.ContainsFunc(others, func(other []byte) bool { return bytes.Equal(key, other) })
	})
}

func (t transaction) markTwins(signature localfs.StatSignature) error {
	if signature.Inode != 0 || signature.IsDirectory() || len(t.searchIndex(encodeIdentity(indexIdentity, signature), 2)) < 2 {
		return nil
	}
	return t.index.Put(encodeIdentity(indexTwin, signature), []byte{1})
}

func (t transaction) searchIndex(prefix []byte, limit int) (ids []ID) {
	cursor := t.index.Cursor()
	for key, _ := cursor.Seek(prefix); bytes.HasPrefix(key, prefix) && len(ids) < limit; key, _ = cursor.Next() {
		ids = append(ids, ID(binary.BigEndian.Uint64(key[len(prefix):])))
	}
	return ids
}

// findRecords returns the records whose index keys have prefix, and those of deferredIDs, in the order of their IDs.
func (s *Store) findRecords(prefix []byte, limit int, deferredIDs ...ID) (records []*Record) {
	s.runQuery(func(t transaction) error {
		ids := append(t.searchIndex(prefix, limit), deferredIDs...)
		slices.Sort(ids)
		for _, id := range slices.Compact(ids) {
			record, err := t.getRecord(id)
			if record == nil || err != nil {
				return cmp.Or(err, newDamageError(prefix, errors.New("the index names an absent record")))
			}
			records = append(records, record)
		}
		return nil
	})
	return records
}

func (t transaction) scanRecords(prefix []byte, visit func(*Record) bool) error {
	cursor := t.records.Cursor()
	for key, value := cursor.Seek(prefix); key != nil && bytes.HasPrefix(key, prefix); key, value = cursor.Next() {
		if record, err := decodeRecord(key, value); err != nil || !visit(record) {
			return err
		}
	}
	return nil
}

func (s *Store) listRecords(prefix []byte, limit int) (records []*Record) {
	s.runQuery(func(t transaction) error {
		return t.scanRecords(prefix, func(record *Record) bool {
			records = append(records, record)
			return len(records) < limit
		})
	})
	return records
}

// ScanRecords yields all records. yield must not call Commit.
func (s *Store) ScanRecords(yield func(*Record) bool) {
	s.runQuery(func(t transaction) error { return t.scanRecords(nil, yield) })
}

// ListChildren returns up to limit of the records in a directory.
func (s *Store) ListChildren(parent ID, limit int) []*Record {
	return s.listRecords(appendID(nil, parent), limit)
}

// ListGroup returns the records in a directory whose Name has that result of GetGroup.
func (s *Store) ListGroup(parent ID, group string) []*Record {
	return s.listRecords(encodeGroupPrefix(parent, group), math.MaxInt)
}

// ListDirectories returns the records of all directories.
func (s *Store) ListDirectories() []*Record {
	return s.findRecords([]byte{indexDirectory}, math.MaxInt)
}

// FindByIdentity returns records that may have the inode of stat signature or, if it has none, its size and mtime.
func (s *Store) FindByIdentity(signature localfs.StatSignature) []*Record {
	return s.findRecords(encodeIdentity(indexIdentity, signature), maxIdentityMatches)
}

// FindByPermanode returns the records of permanode: that of its real name and those of its conflict copies.
func (s *Store) FindByPermanode(permanode blob.Ref) []*Record {
	records := s.findRecords(encodePermanodePrefix(permanode), math.MaxInt, s.deferred.ids[permanode]...)
	return slices.DeleteFunc(records, func(record *Record) bool { return record.Permanode != permanode })
}

// HasTwins reports whether two files without an inode number have had the size and mtime of stat signature, so
// that one can take the other's name without a change of the stat signature.
func (s *Store) HasTwins(signature localfs.StatSignature) (hasTwins bool) {
	s.runQuery(func(t transaction) error {
		hasTwins = signature.Inode == 0 && t.index.Get(encodeIdentity(indexTwin, signature)) != nil
		return nil
	})
	return hasTwins
}

// GetRecord returns the record of id, or nil.
func (s *Store) GetRecord(id ID) (record *Record) {
	s.runQuery(func(t transaction) (err error) {
		if record, err = t.getRecord(id); err != nil {
			record = nil
		}
		return err
	})
	return record
}

// ListIntents returns the intents of the last commit.
func (s *Store) ListIntents() []Intent { return readList(s, intentsKey, readIntent) }

// ListInstalls returns the installs of the last commit.
func (s *Store) ListInstalls() []Install { return readList(s, installsKey, readInstall) }

func readList[Item any](s *Store, key string, readItem func(*codec.Decoder, *Item)) (items []Item) {
	s.runQuery(func(t transaction) error {
		data := t.header.Get([]byte(key))
		if data == nil {
			return nil
		}
		return decodeValue([]byte(key), data, func(decoder *codec.Decoder) {
			items = make([]Item, decoder.ReadBounded(int64(len(data))))
			for index := range items {
				readItem(decoder, &items[index])
			}
		})
	})
	return items
}

func putList[Item any](t transaction, key string, items []Item, appendItem func([]byte, *Item) []byte) error {
	if len(items) == 0 {
		return t.header.Delete([]byte(key))
	}
	data := binary.AppendUvarint(nil, uint64(len(items)))
	for index := range items {
		data = appendItem(data, &items[index])
	}
	return t.header.Put([]byte(key), appendChecksum([]byte(key), data))
}

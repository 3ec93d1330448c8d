package state

import (
	"cmp"
	"encoding/binary"
	"errors"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
)

const (
	publishedBucket = "published.3"
	// maxPublishedCount is the number of the latest deletes and moves that the state remembers.
	maxPublishedCount = 1 << 16
)

// publishedChanges is what the next commit does to the list of ListPublished.
type publishedChanges struct {
	isCleared bool
	added     []Intent
}

// AddPublished makes the next Commit remember a delete or a move that has been published, or a delete that has no claim. Its Record is the one from before.
func (s *Store) AddPublished(change Intent) { s.published.added = append(s.published.added, change) }

// ClearPublished makes the next Commit forget the changes of ListPublished.
func (s *Store) ClearPublished() { s.published = publishedChanges{isCleared: true} }

// ListPublished returns the latest changes of AddPublished, oldest first.
func (s *Store) ListPublished() (changes []Intent) {
	s.runQuery(func(t transaction) error {
		bucket := t.tx.Bucket([]byte(publishedBucket))
		if bucket == nil {
			return nil
		}
		return bucket.ForEach(func(key, value []byte) error {
			changes = append(changes, Intent{})
			return decodeValue(key, value, func(decoder *codec.Decoder) { readIntent(decoder, &changes[len(changes)-1]) })
		})
	})
	return changes
}

func (c publishedChanges) apply(tx *bbolt.Tx) error {
	if c.isCleared {
		if err := tx.DeleteBucket([]byte(publishedBucket)); err != nil && !errors.Is(err, bolterrors.ErrBucketNotFound) {
			return err
		}
	}
	if len(c.added) == 0 {
		return nil
	}
	bucket, err := tx.CreateBucketIfNotExists([]byte(publishedBucket))
	for index := 0; index < len(c.added) && err == nil; index++ {
		var sequence uint64
		sequence, err = bucket.NextSequence()
		key := binary.BigEndian.AppendUint64(nil, sequence)
		if err = cmp.Or(err, bucket.Put(key, appendChecksum(key, appendIntent(nil, &c.added[index])))); sequence > maxPublishedCount {
			err = cmp.Or(err, bucket.Delete(binary.BigEndian.AppendUint64(nil, sequence-maxPublishedCount)))
		}
	}
	return err
}

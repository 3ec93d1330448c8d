package state

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"strings"

	"go.etcd.io/bbolt"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	format1RecordBucket = "records.1"
	format1IndexBucket  = "index.1"
	format1HeaderBucket = "header.1"

	// The values of format1Header.Doubts. The lesser ones mark an interrupted transfer or a folder that was just added.
	format1DoubtWritten  = 2
	format1DoubtRestored = 4
)

type format1Header struct {
	Marker         string `json:"marker"`
	PreviousMarker string `json:"previous_marker"`
	// Doubts applies to the records at and below each path that are from before Epoch.
	Doubts       map[string]int `json:"doubts"`
	Epoch        int64          `json:"epoch"`
	IsDeleteHeld bool           `json:"delete_held"`
}

// migrateFormat1 converts records that are keyed by path, in one transaction.
func (s *Store) migrateFormat1() error {
	var isFormat1 bool
	err := s.database.View(func(tx *bbolt.Tx) error {
		isFormat1 = tx.Bucket([]byte(format1HeaderBucket)) != nil
		return nil
	})
	if err != nil || !isFormat1 {
		return err
	}
	// A marker of format 1 has no time.
	info, err := os.Stat(s.database.Path())
	if err != nil {
		return err
	}
	return s.database.Update(func(tx *bbolt.Tx) error {
		var header format1Header
		if err := json.Unmarshal(tx.Bucket([]byte(format1HeaderBucket)).Get([]byte(headerKey)), &header); err != nil {
			return err
		}
		s.Header = Header{Marker: header.Marker, PreviousMarker: header.PreviousMarker, IsDeleteHeld: header.IsDeleteHeld, CommitTime: info.ModTime().UnixNano()}
		for _, doubt := range header.Doubts {
			if s.Header.Recovery = max(s.Header.Recovery, RecoveryJoined); doubt == format1DoubtRestored {
				s.Header.Recovery = RecoveryRestored
			}
		}
		err := cmp.Or(s.convertRecords(tx.Bucket([]byte(format1RecordBucket)), header), s.applyChanges(tx, nil))
		clear(s.changes)
		for _, name := range []string{format1RecordBucket, format1IndexBucket, format1HeaderBucket} {
			err = cmp.Or(err, tx.DeleteBucket([]byte(name)))
		}
		return err
	})
}

// convertRecords relies on the order of the keys "PARENT NUL NAME", in which a directory precedes its children.
func (s *Store) convertRecords(records *bbolt.Bucket, header format1Header) error {
	directories := map[string]ID{"": RootID}
	return records.ForEach(func(key, value []byte) error {
		parentPath, name, _ := strings.Cut(string(key), "\x00")
		parent, hasParent := directories[parentPath]
		if !hasParent {
			return newDamageError(key, errors.New("the parent has no record"))
		}
		path, record := slashpath.Join(parentPath, name), &Record{ID: s.NewID(), Parent: parent, Name: name}
		var epoch int64
		if err := decodeValue([]byte(path), value, func(decoder *codec.Decoder) { epoch = readFormat1Record(decoder, record) }); err != nil {
			return err
		}
		if record.Doubt = header.selectDoubt(path, epoch); record.StatSignature.IsDirectory() {
			directories[path] = record.ID
		}
		s.SetRecord(record.ID, record)
		return nil
	})
}

func (h format1Header) selectDoubt(path string, epoch int64) Doubt {
	if h.Doubts[path] == format1DoubtWritten {
		return DoubtContent
	}
	for isDone := epoch == h.Epoch; !isDone; isDone, path = path == "", slashpath.GetParent(path) {
		if h.Doubts[path] == format1DoubtRestored {
			return DoubtContent
		}
	}
	// Format 1 has no intents for renames, and a clean stop clears PreviousMarker.
	if h.PreviousMarker != "" {
		return DoubtLocation
	}
	return DoubtNone
}

func readFormat1Record(decoder *codec.Decoder, record *Record) (epoch int64) {
	content, signature := &record.Content, &record.StatSignature
	record.LocalName = string(decoder.ReadBytes())
	record.Permanode, record.Claim, content.Root = decoder.ReadRef(), decoder.ReadRef(), tree.ReadRoot(decoder)
	signature.Kind, signature.Inode = localfs.Kind(decoder.ReadUint8()), decoder.ReadUvarint()
	for _, value := range [...]*int64{&record.Timestamp, &signature.Size, &signature.ModTime, &signature.ChangeTime, &epoch} {
		*value = int64(decoder.ReadUint64())
	}
	for _, flag := range [...]*bool{&content.IsExecutable, &record.IsConflict, &record.IsOwn, &record.IsMountPoint, &signature.IsExecutable} {
		*flag = decoder.ReadBool()
	}
	if content.IsSymlink = signature.Kind == localfs.KindSymlink; !signature.IsDirectory() {
		content.ModTime = signature.ModTime // The version's own mtime replaces it when the folder next lists the claim.
	}
	return epoch
}

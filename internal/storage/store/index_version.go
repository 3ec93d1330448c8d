package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
)

const (
	tableOwners       = 0x0e // owner name -> version, tables
	tableIndexVersion = 0x0f
	// indexVersion covers the store's own tables. An index of another version is rebuilt by reading every
	// pack, so extend a row with optional fields instead of raising it.
	indexVersion = 3
	// format1IndexVersion has the same tables of the store, and no tableOwners.
	format1IndexVersion = 2
	// rebuildingVersion is recorded for an owner whose tables are incomplete.
	rebuildingVersion = 0
)

var errIndexVersion = errors.New("the index has the layout of another release")

// IndexOwner is a component that derives index tables from the claims and decisions that the Indexer receives.
type IndexOwner struct {
	Name string
	// Version is positive. Raise it with any change of a key or a value: Open then clears Tables, and Recover
	// passes all claims and decisions to the Indexer again. Neither reads a bulk pack.
	Version uint64
	// Tables lists the first bytes of the owner's keys, from 0x10 to 0xfe.
	Tables []byte
}

// ListTables returns the tables from first to last, inclusive.
func ListTables(first, last byte) (tables []byte) {
	for table := int(first); table <= int(last); table++ {
		tables = append(tables, byte(table))
	}
	return tables
}

// listFormat1Owners describes the tables in an index of format1IndexVersion.
func listFormat1Owners() []IndexOwner {
	return []IndexOwner{
		{Name: "claim sets", Version: 1, Tables: ListTables(0x10, 0x13)},
		{Name: "content", Version: 1, Tables: slices.Concat(ListTables(0x14, 0x17), ListTables(0x20, 0x28))},
		{Name: "fold", Version: 1, Tables: ListTables(0x30, 0x3f)},
	}
}

func validateOwners(owners []IndexOwner) error {
	var ownerNames [256]string
	for i, owner := range owners {
		if owner.Name == "" || owner.Version == rebuildingVersion || containsOwner(owners[:i], owner.Name) {
			return fmt.Errorf("index owner %q of version %d needs a unique name and a positive version", owner.Name, owner.Version)
		}
		for _, table := range owner.Tables {
			if table <= tableIndexVersion || table == 0xff || ownerNames[table] != "" {
				return fmt.Errorf("table %#x of index owner %q is reserved or belongs to owner %q", table, owner.Name, ownerNames[table])
			}
			ownerNames[table] = owner.Name
		}
	}
	return nil
}

func containsOwner(owners []IndexOwner, name string) bool {
	return slices.ContainsFunc(owners, func(owner IndexOwner) bool { return owner.Name == name })
}

func encodeOwnerKey(name string) []byte { return append([]byte{tableOwners}, name...) }

func setOwnerRows(batch *pebble.Batch, owners ...IndexOwner) (err error) {
	for _, owner := range owners {
		err = errors.Join(err, batch.Set(encodeOwnerKey(owner.Name), codec.AppendBytes(binary.AppendUvarint(nil, owner.Version), owner.Tables), nil))
	}
	return err
}

func (t *locationTable) readOwnerRows() (owners []IndexOwner, err error) {
	err = t.scanRows(context.Background(), tableOwners, func(key, value []byte) error {
		decoder := codec.NewDecoder(value)
		owners = append(owners, IndexOwner{Name: string(key[1:]), Version: decoder.ReadUvarint(), Tables: slices.Clone(decoder.ReadBytes())})
		return decoder.Finish()
	})
	return owners, err
}

// checkVersion writes the version into an empty index, as its first batch, and upgrades an index of format 1.
func (x *index) checkVersion() error {
	iterator, err := x.db.NewIter(nil)
	if err != nil {
		return err
	}
	key, version := []byte{tableIndexVersion}, ""
	if iterator.SeekPrefixGE(key) {
		version = string(iterator.Value())
	}
	isEmpty := version == "" && iterator.Error() == nil && !iterator.First()
	if err := iterator.Close(); err != nil || version == string(rune(indexVersion)) {
		return err
	}
	var owners []IndexOwner
	if version == string(rune(format1IndexVersion)) {
		owners = listFormat1Owners()
	} else if !isEmpty {
		return errIndexVersion
	}
	batch := x.db.NewBatch()
	defer batch.Close()
	if err := errors.Join(setOwnerRows(batch, owners...), batch.Set(key, []byte{indexVersion}, nil)); err != nil {
		return err
	}
	return x.commitBatch(batch)
}

// clearStaleOwners clears the tables of each owner whose version differs from the recorded one, or of all
// if clearsAll is set, and those of recorded owners that no longer exist. The same batch records the cleared
// owners as rebuilding, so a crash before the end of Recover repeats the rebuild.
func (s *Store) clearStaleOwners(clearsAll bool) (err error) {
	recorded := s.recovery.recordedOwners
	batch := s.index.db.NewBatch()
	defer batch.Close()
	var isCleared [256]bool
	for _, previous := range recorded {
		err = errors.Join(err, batch.Delete(encodeOwnerKey(previous.Name), nil))
		for _, table := range previous.Tables {
			isCleared[table] = true
		}
	}
	isNewIndex := len(s.locations.packs) == 0 && len(recorded) == 0
	for _, owner := range s.owners {
		isStale := clearsAll || s.isOwnerStale(owner)
		for _, table := range owner.Tables {
			isCleared[table] = isStale && !isNewIndex
		}
		if isStale {
			s.recovery.staleOwners = append(s.recovery.staleOwners, owner)
			owner.Version = rebuildingVersion
		}
		err = errors.Join(err, setOwnerRows(batch, owner))
	}
	for table, needsDeletion := range isCleared {
		if needsDeletion {
			err = errors.Join(err, batch.DeleteRange([]byte{byte(table)}, []byte{byte(table + 1)}, nil))
		}
	}
	if err != nil {
		return err
	}
	return s.index.commitBatch(batch)
}

func (s *Store) isOwnerStale(owner IndexOwner) bool {
	return !slices.ContainsFunc(s.recovery.recordedOwners, func(previous IndexOwner) bool {
		return previous.Name == owner.Name && previous.Version == owner.Version
	})
}

// recordOwnerVersions commits the rows of owners, with rebuildingVersion unless isComplete.
func (s *Store) recordOwnerVersions(owners []IndexOwner, isComplete bool) error {
	batch := s.index.db.NewBatch()
	defer batch.Close()
	for _, owner := range owners {
		if !isComplete {
			owner.Version = rebuildingVersion
		}
		if err := setOwnerRows(batch, owner); err != nil {
			return err
		}
	}
	return s.index.commitBatch(batch)
}

// IsIndexing reports whether the records of the running Indexer, the only valid caller, are new to owner.
// That is false only while Recover rebuilds the tables of other owners.
func (s *Store) IsIndexing(owner IndexOwner) bool {
	return s.indexedOwners == nil || containsOwner(s.indexedOwners, owner.Name)
}

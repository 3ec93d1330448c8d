package pool

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// The index tables. All are caches: claims, other hosts and this host's decision records restore them.
const (
	tableTrees    = 0x70 // project, tree id -> treeRow
	tableVersions = 0x71 // project, tree id, whether it is a move, claim, permanode -> author
	tableRelated  = 0x72 // project, permanode prefix, tree id ->
	tableLogs     = 0x73 // host key -> hostLog
	tableRecords  = 0x74 // host key, sequence -> signed record
	tableStatuses = 0x75 // device -> time of publication by this device's clock, signed status record
	tableErased   = 0x76 // project, tree id, permanode prefix -> ; the files whose versions of the tree are erased
)

// maxRelatedCount bounds the other trees of a permanode whose holders are preferred.
const maxRelatedCount = 8

// maxExaminedRelatedCount bounds the trees that are read to find those, because erased ones have no holders.
const maxExaminedRelatedCount = 256

// epochHolding is a host's last entry for a tree.
type epochHolding struct {
	placement.Holding
	epoch uint64
}

// treeRow is what a host knows about one tree.
type treeRow struct {
	// root is zero while only records name the tree, and no claim here does.
	root      tree.Root
	permanode uint64
	// hasRelated is set if a permanode of the tree also has another. It spares most trees a lookup.
	hasRelated bool
	holdings   []epochHolding
}

func (r treeRow) isClaimed() bool { return r.root.Size > 0 }

func (r treeRow) encode() []byte {
	value := codec.AppendBool(make([]byte, 0, 128), r.isClaimed())
	if r.isClaimed() {
		value = codec.AppendBool(binary.BigEndian.AppendUint64(tree.AppendRoot(value, r.root), r.permanode), r.hasRelated)
	}
	for _, holding := range r.holdings {
		value = binary.AppendUvarint(append(binary.BigEndian.AppendUint64(value, uint64(holding.Host)), byte(holding.State)), holding.epoch)
	}
	return value
}

// decode reuses the memory of r.holdings. An empty value gives the zero row.
func (r *treeRow) decode(value []byte) {
	decoder := codec.NewDecoder(value)
	if *r = (treeRow{holdings: r.holdings[:0]}); decoder.ReadBool() {
		r.root, r.permanode, r.hasRelated = tree.ReadRoot(decoder), decoder.ReadUint64(), decoder.ReadBool()
	}
	for decoder.Len() > 0 {
		holding := placement.Holding{Host: placement.HostKey(decoder.ReadUint64()), State: placement.State(decoder.ReadUint8())}
		r.holdings = append(r.holdings, epochHolding{holding, decoder.ReadUvarint()})
	}
}

func (r *treeRow) setHolding(updated epochHolding) {
	r.holdings = slices.DeleteFunc(r.holdings, func(holding epochHolding) bool { return holding.Host == updated.Host })
	if updated.State != placement.None {
		r.holdings = append(r.holdings, updated)
	}
}

func (k treeKey) encode(table byte) []byte {
	return append(k.project.AppendIndexPrefix(make([]byte, 0, 112), table), k.id[:]...)
}

func encodeVersionKey(key treeKey, version retention.PooledVersion) []byte {
	return append(append(codec.AppendBool(key.encode(tableVersions), version.IsMove), version.Claim[:]...), version.Permanode[:]...)
}

func encodeRelatedPrefix(project claim.ProjectID, permanode uint64) []byte {
	return binary.BigEndian.AppendUint64(project.AppendIndexPrefix(nil, tableRelated), permanode)
}

func encodeHostKey(table byte, host placement.HostKey) []byte {
	return binary.BigEndian.AppendUint64([]byte{table}, uint64(host))
}

func encodeRecordKey(host placement.HostKey, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(encodeHostKey(tableRecords, host), sequence)
}

func readRow(reader pebble.Reader, key treeKey) (row treeRow, err error) {
	value, _, err := indexrow.Read(reader, key.encode(tableTrees))
	row.decode(value)
	return row, err
}

func writeRow(batch *pebble.Batch, key treeKey, row treeRow) error {
	if !row.isClaimed() && len(row.holdings) == 0 {
		return batch.Delete(key.encode(tableTrees), nil)
	}
	return batch.Set(key.encode(tableTrees), row.encode(), nil)
}

// scanRows visits the claimed trees of a project until visit returns an error. The row is valid only during the call.
func scanRows(reader pebble.Reader, project claim.ProjectID, visit func(treeKey, treeRow) error) (err error) {
	var row treeRow
	scanErr := indexrow.Scan(reader, project.AppendIndexPrefix(nil, tableTrees), func(key, value []byte) bool {
		if row.decode(value); row.isClaimed() {
			err = visit(treeKey{project, treeID(key[len(key)-len(treeID{}):])}, row)
		}
		return err == nil
	})
	return errors.Join(err, scanErr)
}

// addVersion records a reference of a claim in batch, which is indexed, and reports whether the placement of its tree may have changed.
//
// Placement depends on the least permanode of a tree and on the other trees of that permanode. Both include the erased
// versions. Hosts erase at different times, and must choose the same takers all the same.
func addVersion(batch *pebble.Batch, key treeKey, version retention.PooledVersion) (hasChanged bool, err error) {
	versionKey := encodeVersionKey(key, version)
	if _, isKnown, err := indexrow.Read(batch, versionKey); isKnown || err != nil {
		return false, err
	}
	row, err := readRow(batch, key)
	permanode := binary.BigEndian.Uint64(version.Permanode[:])
	isNewTree := !row.isClaimed()
	if hasChanged = isNewTree || permanode < row.permanode; hasChanged {
		row.root, row.permanode = version.Root, permanode
	}
	if prefix := key.encode(tableErased); isNewTree {
		err = errors.Join(err, indexrow.Scan(batch, prefix, func(rowKey, _ []byte) bool {
			row.permanode, row.hasRelated = min(row.permanode, binary.BigEndian.Uint64(rowKey[len(prefix):])), true
			return false
		}))
	}
	hasRelated, relatedErr := addRelatedTree(batch, key, permanode)
	row.hasRelated = row.hasRelated || hasRelated
	return hasChanged, errors.Join(err, relatedErr, writeRow(batch, key, row), batch.Set(versionKey, version.Author[:], nil))
}

// addRelatedTree records that permanode has a tree, and reports whether it has others.
func addRelatedTree(batch *pebble.Batch, key treeKey, permanode uint64) (hasRelated bool, err error) {
	related, err := listRelatedTrees(batch, key, permanode, 2)
	if len(related) == 1 {
		first, firstErr := readRow(batch, related[0])
		first.hasRelated = true
		err = errors.Join(err, firstErr, writeRow(batch, related[0], first))
	}
	return len(related) > 0, errors.Join(err, batch.Set(append(encodeRelatedPrefix(key.project, permanode), key.id[:]...), nil, nil))
}

// addErasedVersion is addVersion for an erased reference. A tree whose versions are all erased is not claimed.
func addErasedVersion(batch *pebble.Batch, key treeKey, version retention.PooledVersion) (hasChanged bool, err error) {
	permanode := binary.BigEndian.Uint64(version.Permanode[:])
	versionKey, erasedKey := encodeVersionKey(key, version), binary.BigEndian.AppendUint64(key.encode(tableErased), permanode)
	_, isUnerased, versionErr := indexrow.Read(batch, versionKey)
	_, isKnown, err := indexrow.Read(batch, erasedKey)
	if err := errors.Join(err, versionErr); err != nil || (isKnown && !isUnerased) {
		return false, err
	}
	hasRelated, err := addRelatedTree(batch, key, permanode)
	row, rowErr := readRow(batch, key)
	if err := errors.Join(err, rowErr, batch.Delete(versionKey, nil), batch.Set(erasedKey, nil, nil)); err != nil || !row.isClaimed() {
		return false, err
	}
	remaining, err := listVersions(batch, key, version.Root, 1)
	hasChanged = len(remaining) == 0 || permanode < row.permanode
	if row.permanode, row.hasRelated = min(row.permanode, permanode), row.hasRelated || hasRelated; len(remaining) == 0 {
		row = treeRow{holdings: row.holdings}
	}
	return hasChanged, errors.Join(err, writeRow(batch, key, row))
}

// listVersions returns up to limit versions of a tree, moves last. There is none if the last has been erased since its row was read.
func listVersions(reader pebble.Reader, key treeKey, root tree.Root, limit int) (versions []retention.PooledVersion, err error) {
	prefix := key.encode(tableVersions)
	err = indexrow.Scan(reader, prefix, func(rowKey, value []byte) bool {
		decoder := codec.NewDecoder(rowKey[len(prefix):])
		versions = append(versions, retention.PooledVersion{
			IsMove:  decoder.ReadBool(),
			Version: completeness.Version{Root: root, Claim: decoder.ReadRef(), Permanode: decoder.ReadRef(), Author: claim.DeviceID(value)},
		})
		return len(versions) < limit
	})
	return versions, err
}

// listRelatedTrees returns up to limit of the other trees of a tree's permanode.
func listRelatedTrees(reader pebble.Reader, key treeKey, permanode uint64, limit int) (related []treeKey, err error) {
	prefix := encodeRelatedPrefix(key.project, permanode)
	err = indexrow.Scan(reader, prefix, func(rowKey, _ []byte) bool {
		if id := treeID(rowKey[len(prefix):]); id != key.id {
			related = append(related, treeKey{key.project, id})
		}
		return len(related) < limit
	})
	return related, err
}

// deleteHostTables removes what only a host needs.
func deleteHostTables(index *pebble.DB) error {
	return errors.Join(index.DeleteRange([]byte{tableTrees}, []byte{tableRecords + 1}, pebble.NoSync), indexrow.DeletePrefix(index, []byte{tableErased}))
}

package pool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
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
// migration.go has 0x73 and 0x74.
const (
	tableTrees      = 0x70 // project, tree id -> treeRow
	tableVersions   = 0x71 // project, tree id, whether it is a move, claim, permanode -> author
	tableRelated    = 0x72 // project, permanode prefix, tree id ->
	tableStatuses   = 0x75 // device -> time of publication by this device's clock, signed status record
	tableErased     = 0x76 // project, tree id, permanode prefix -> ; the files whose versions of the tree are erased
	tableOpenTrees  = 0x77 // project, tree id -> ; the rows of classOpen
	tableProjects   = 0x78 // project, projectRowCounts or projectRowClassifier -> treeCounts or classifier
	tableLogs       = 0x79 // project key, host key -> holdingLog
	tableRecords    = 0x7a // project key, host key, sequence -> the states that the entries replaced, signed record
	tableHosts      = 0x7b // host key -> hostState; or nothing -> the store's loss epoch at which all copies were complete
	tableFeeds      = 0x7c // project -> project id, whether the claims from before the feed have rows
	tableClaimQueue = 0x7d // project, sequence -> see queue.go
	tableHoldQueue  = 0x7e // project, sequence -> roots
)

// maxRelatedCount bounds the other trees of a permanode whose holders are preferred.
const maxRelatedCount = 8

// maxExaminedRelatedCount bounds the trees that are read to find those, because erased ones have no holders.
const maxExaminedRelatedCount = 256

// rowHolding is a host's last entry for a tree, with the generation of its log at that time.
type rowHolding struct {
	placement.Holding
	generation uint64
}

// rowClass says whether anything has to be done for a tree. The values are stored.
type rowClass uint8

const (
	// classUnclaimed is a tree that only records name, and no claim here does.
	classUnclaimed rowClass = iota
	// classUncounted is a claimed tree of storage format 3, which treeCounts omits.
	classUncounted
	// classCovered has all of its copies, and classOpen is any other claimed tree. See classifier.
	classCovered
	classOpen
)

// treeRow is what a host knows about one tree.
type treeRow struct {
	// root is zero unless a claim here names the tree.
	root      tree.Root
	permanode uint64
	// hasRelated is set if a permanode of the tree also has another. It spares most trees a lookup.
	hasRelated bool
	holdings   []rowHolding
	// class and countedBytes describe the row as it was read.
	class        rowClass
	countedBytes int64
}

func (r treeRow) isClaimed() bool { return r.root.Size > 0 }

func (r treeRow) encode(class rowClass) []byte {
	value := append(make([]byte, 0, 128), byte(class))
	if r.isClaimed() {
		value = codec.AppendBool(binary.BigEndian.AppendUint64(tree.AppendRoot(value, r.root), r.permanode), r.hasRelated)
	}
	for _, holding := range r.holdings {
		value = binary.AppendUvarint(append(binary.BigEndian.AppendUint64(value, uint64(holding.Host)), byte(holding.State)), holding.generation)
	}
	return value
}

// decode reuses the memory of r.holdings. An empty value gives the zero row.
func (r *treeRow) decode(value []byte) {
	decoder := codec.NewDecoder(value)
	if *r = (treeRow{holdings: r.holdings[:0], class: rowClass(decoder.ReadUint8())}); r.class != classUnclaimed {
		r.root, r.permanode, r.hasRelated = tree.ReadRoot(decoder), decoder.ReadUint64(), decoder.ReadBool()
		r.countedBytes = r.root.Size
	}
	for decoder.Len() > 0 {
		holding := placement.Holding{Host: placement.HostKey(decoder.ReadUint64()), State: placement.State(decoder.ReadUint8())}
		r.holdings = append(r.holdings, rowHolding{holding, decoder.ReadUvarint()})
	}
}

// getState ignores an entry from before minGeneration.
func (r treeRow) getState(host placement.HostKey, minGeneration uint64) placement.State {
	for _, holding := range r.holdings {
		if holding.Host == host && holding.generation >= minGeneration {
			return holding.State
		}
	}
	return placement.None
}

func (r *treeRow) setHolding(updated rowHolding) {
	r.holdings = slices.DeleteFunc(r.holdings, func(holding rowHolding) bool { return holding.Host == updated.Host })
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

func readRow(reader pebble.Reader, key treeKey) (row treeRow, err error) {
	value, _, err := indexrow.Read(reader, key.encode(tableTrees))
	row.decode(value)
	return row, err
}

// rowVisitor gets a row that is valid only during the call. fs.SkipAll ends the scan without an error.
type rowVisitor func(treeKey, treeRow) error

func newTreeIterator(reader pebble.Reader, table byte, start treeKey) (*pebble.Iterator, error) {
	upperBound := codec.ComputeUpperBound(start.project.AppendIndexPrefix(nil, table))
	return reader.NewIter(&pebble.IterOptions{LowerBound: start.encode(table), UpperBound: upperBound})
}

func decodeTreeKey(project claim.ProjectID, key []byte) treeKey {
	return treeKey{project, treeID(key[len(key)-len(treeID{}):])}
}

func ignoreSkip(err error) error {
	if errors.Is(err, fs.SkipAll) {
		return nil
	}
	return err
}

// scanRows visits the claimed trees of a project from start on.
func scanRows(reader pebble.Reader, start treeKey, visit rowVisitor) error {
	rows, err := newTreeIterator(reader, tableTrees, start)
	if err != nil {
		return err
	}
	var row treeRow
	for isValid := rows.First(); isValid && err == nil; isValid = rows.Next() {
		if row.decode(rows.Value()); row.isClaimed() {
			err = visit(decodeTreeKey(start.project, rows.Key()), row)
		}
	}
	return errors.Join(ignoreSkip(err), rows.Close())
}

// scanListedRows is scanRows for the rows that tableOpenTrees lists.
func scanListedRows(reader pebble.Reader, start treeKey, visit rowVisitor) error {
	keys, err := newTreeIterator(reader, tableOpenTrees, start)
	if err != nil {
		return err
	}
	rows, err := newTreeIterator(reader, tableTrees, start)
	if err != nil {
		return errors.Join(err, keys.Close())
	}
	var row treeRow
	rowKey := start.encode(tableTrees)
	for isValid := keys.First(); isValid && err == nil; isValid = keys.Next() {
		copy(rowKey[1:], keys.Key()[1:])
		if !rows.SeekGE(rowKey) || !bytes.Equal(rows.Key(), rowKey) {
			continue // The row was deleted after the first iterator was opened.
		}
		if row.decode(rows.Value()); row.class == classOpen {
			err = visit(decodeTreeKey(start.project, rowKey), row)
		}
	}
	return errors.Join(ignoreSkip(err), rows.Close(), keys.Close())
}

// addVersion records a reference of a claim in batch.
//
// Placement depends on the least permanode of a tree and on the other trees of that permanode. Both include the erased
// versions. Hosts erase at different times, and must choose the same takers all the same.
func addVersion(batch *rowBatch, key treeKey, version retention.PooledVersion) error {
	row, err := readRow(batch, key)
	versionKey, permanode := encodeVersionKey(key, version), binary.BigEndian.Uint64(version.Permanode[:])
	isNewTree, isKnown := !row.isClaimed(), false
	if !isNewTree && err == nil {
		_, isKnown, err = indexrow.Read(batch, versionKey)
	}
	if isKnown || err != nil {
		return err
	}
	if isNewTree || permanode < row.permanode {
		row.root, row.permanode = version.Root, permanode
	}
	if prefix := key.encode(tableErased); isNewTree && batch.mayHaveErased {
		err = errors.Join(err, indexrow.Scan(batch, prefix, func(rowKey, _ []byte) bool {
			row.permanode, row.hasRelated = min(row.permanode, binary.BigEndian.Uint64(rowKey[len(prefix):])), true
			return false
		}))
	}
	hasRelated, relatedErr := addRelatedTree(batch, key, permanode)
	row.hasRelated = row.hasRelated || hasRelated
	return errors.Join(err, relatedErr, batch.writeRow(key, row), batch.Set(versionKey, version.Author[:], nil))
}

// addRelatedTree records that permanode has a tree, and reports whether it has others.
func addRelatedTree(batch *rowBatch, key treeKey, permanode uint64) (hasRelated bool, err error) {
	related, err := listRelatedTrees(batch, key, permanode, 2)
	if len(related) == 1 {
		first, firstErr := readRow(batch, related[0])
		first.hasRelated = true
		err = errors.Join(err, firstErr, batch.writeRow(related[0], first))
	}
	return len(related) > 0, errors.Join(err, batch.Set(append(encodeRelatedPrefix(key.project, permanode), key.id[:]...), nil, nil))
}

// addErasedVersion is addVersion for an erased reference. A tree whose versions are all erased is not claimed.
func addErasedVersion(batch *rowBatch, key treeKey, version retention.PooledVersion) error {
	permanode := binary.BigEndian.Uint64(version.Permanode[:])
	versionKey, erasedKey := encodeVersionKey(key, version), binary.BigEndian.AppendUint64(key.encode(tableErased), permanode)
	_, isUnerased, versionErr := indexrow.Read(batch, versionKey)
	_, isKnown, err := indexrow.Read(batch, erasedKey)
	if err := errors.Join(err, versionErr); err != nil || (isKnown && !isUnerased) {
		return err
	}
	batch.mayHaveErased = true
	hasRelated, err := addRelatedTree(batch, key, permanode)
	row, rowErr := readRow(batch, key)
	if err := errors.Join(err, rowErr, batch.Delete(versionKey, nil), batch.Set(erasedKey, nil, nil)); err != nil || !row.isClaimed() {
		return err
	}
	remaining, err := listVersions(batch, key, version.Root, 1)
	if row.permanode, row.hasRelated = min(row.permanode, permanode), row.hasRelated || hasRelated; len(remaining) == 0 {
		row.root, row.permanode, row.hasRelated = tree.Root{}, 0, false
	}
	return errors.Join(err, batch.writeRow(key, row))
}

// listVersions returns up to limit versions of a tree, moves last. There is none if the last has been erased since its row was read.
func listVersions(reader pebble.Reader, key treeKey, root tree.Root, limit int) (versions []retention.PooledVersion, err error) {
	prefix := key.encode(tableVersions)
	err = indexrow.Scan(reader, prefix, func(rowKey, value []byte) bool {
		versions = append(versions, decodeVersion(root, rowKey[len(prefix):], value))
		return len(versions) < limit
	})
	return versions, err
}

// decodeVersion decodes a row of tableVersions. keySuffix follows the tree id.
func decodeVersion(root tree.Root, keySuffix, value []byte) retention.PooledVersion {
	decoder := codec.NewDecoder(keySuffix)
	return retention.PooledVersion{
		IsMove:  decoder.ReadBool(),
		Version: completeness.Version{Root: root, Claim: decoder.ReadRef(), Permanode: decoder.ReadRef(), Author: claim.DeviceID(value)},
	}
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

// deleteProjectRows removes what only a host of project needs, apart from its feed.
func deleteProjectRows(batch *pebble.Batch, project claim.ProjectID) (err error) {
	for _, table := range []byte{tableTrees, tableVersions, tableRelated, tableErased, tableOpenTrees, tableProjects} {
		err = errors.Join(err, indexrow.DeletePrefix(batch, project.AppendIndexPrefix(nil, table)))
	}
	for _, table := range []byte{tableLogs, tableRecords} {
		err = errors.Join(err, indexrow.DeletePrefix(batch, binary.BigEndian.AppendUint64([]byte{table}, uint64(computeProjectKey(project)))))
	}
	return err
}

package pool

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Each write of a row classifies it, and updates its project's counts and list of open trees in the same batch. The planner
// and health then read only the open trees. All rows of a project are read again only when copies stop counting.

// The kinds of rows in tableProjects.
const (
	projectRowCounts = iota
	projectRowClassifier
)

// classifier decides the class of the rows of one project. It is immutable. A nil one leaves all claimed rows open.
type classifier struct {
	placement.Coverage
	// minGenerations has the completeGeneration of each holder, and of this host.
	minGenerations map[placement.HostKey]uint64
	// isLeaving is set if this host has to release its copies.
	isLeaving bool
	// pendingScope says which rows may still have the class that an earlier classifier gave them.
	pendingScope reclassifyScope
}

type reclassifyScope uint8

const (
	scopeNone reclassifyScope = iota
	scopeOpenRows
	scopeAllRows
)

func (c *classifier) classifyRow(row treeRow, self placement.HostKey) rowClass {
	if !row.isClaimed() {
		return classUnclaimed
	}
	if c == nil {
		return classOpen
	}
	if own := row.getState(self, c.minGenerations[self]); own != placement.None && (own != placement.Held || c.isLeaving) {
		return classOpen
	}
	holdings := make([]placement.Holding, 0, 8)
	for _, holding := range row.holdings {
		if holding.generation >= c.minGenerations[holding.Host] {
			holdings = append(holdings, holding.Holding)
		}
	}
	if c.Covers(holdings) {
		return classCovered
	}
	return classOpen
}

// implies reports whether next covers every row that c covers.
func (c *classifier) implies(next *classifier) bool {
	for host := range c.Holders {
		if next.minGenerations[host] != c.minGenerations[host] {
			return false
		}
	}
	return c.Implies(next.Coverage) && (c.isLeaving || !next.isLeaving)
}

func (c *classifier) isEquivalent(other *classifier) bool {
	return c.Equal(other.Coverage) && c.isLeaving == other.isLeaving && maps.Equal(c.minGenerations, other.minGenerations)
}

func (c *classifier) encode() []byte {
	value := codec.AppendBool([]byte{byte(c.pendingScope), byte(c.CopyCount), byte(c.MemberCount)}, c.isLeaving)
	for _, host := range slices.Sorted(maps.Keys(c.minGenerations)) {
		member, isHolder := c.Holders[host]
		value = binary.AppendUvarint(binary.BigEndian.AppendUint64(value, uint64(host)), c.minGenerations[host])
		value = codec.AppendBytes(codec.AppendBool(value, isHolder), member)
		value = binary.BigEndian.AppendUint64(value, uint64(c.SharedDisks.GetDisk(host)))
	}
	return value
}

func decodeClassifier(value []byte) *classifier {
	if len(value) == 0 {
		return nil
	}
	decoder := codec.NewDecoder(value)
	c := &classifier{pendingScope: reclassifyScope(decoder.ReadUint8()), minGenerations: map[placement.HostKey]uint64{}}
	c.Coverage = placement.Coverage{CopyCount: int(decoder.ReadUint8()), MemberCount: int(decoder.ReadUint8()), Holders: map[placement.HostKey]string{}}
	for c.isLeaving = decoder.ReadBool(); decoder.Len() > 0; {
		host := placement.HostKey(decoder.ReadUint64())
		c.minGenerations[host] = decoder.ReadUvarint()
		isHolder, member := decoder.ReadBool(), string(decoder.ReadBytes())
		if diskKey := placement.HostKey(decoder.ReadUint64()); isHolder {
			c.AddHolder(host, member, diskKey)
		}
	}
	return c
}

// treeCounts adds up the rows of one project.
type treeCounts struct{ coveredCount, coveredBytes, openCount int64 }

func (c *treeCounts) addRows(class rowClass, count, size int64) {
	switch class {
	case classCovered:
		c.coveredCount, c.coveredBytes = c.coveredCount+count, c.coveredBytes+count*size
	case classOpen:
		c.openCount += count
	case classUnclaimed, classUncounted:
	}
}

func (c *treeCounts) encode() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(c.coveredCount)), uint64(c.coveredBytes)), uint64(c.openCount))
}

func decodeCounts(value []byte) treeCounts {
	decoder := codec.NewDecoder(value)
	return treeCounts{decoder.ReadBounded(math.MaxInt64), int64(decoder.ReadUvarint()), decoder.ReadBounded(math.MaxInt64)}
}

func encodeProjectRowKey(project claim.ProjectID, kind byte) []byte {
	return append(project.AppendIndexPrefix(nil, tableProjects), kind)
}

// rowBatch changes the rows of one project, and reads its own writes. Its user holds the ledger's writeMutex.
type rowBatch struct {
	*pebble.Batch
	ledger  *ledger
	project *projectState
	counts  treeCounts
	// mayHaveErased is false if the project has no row in tableErased.
	mayHaveErased bool
	// changed has the rows that the batch has written, and that are or were open.
	changed []changedTree
	// isRoutine is set if the planner need not see the batch before its next step.
	isRoutine bool
}

type changedTree struct {
	key treeKey
	row treeRow
	// newBytes is the tree's size if a claim has just named it for the first time.
	newBytes int64
}

func (l *ledger) newRowBatch(project *projectState) *rowBatch {
	return &rowBatch{Batch: l.index.NewIndexedBatch(), ledger: l, project: project, counts: project.counts, mayHaveErased: true}
}

// writeRow replaces a row that was read from the batch.
func (b *rowBatch) writeRow(key treeKey, row treeRow) (err error) {
	class := b.project.classifier.classifyRow(row, b.ledger.self)
	b.counts.addRows(row.class, -1, row.countedBytes)
	b.counts.addRows(class, 1, row.root.Size)
	switch {
	case class == classOpen && row.class != classOpen:
		err = b.Set(key.encode(tableOpenTrees), nil, nil)
	case class != classOpen && row.class == classOpen:
		err = b.Delete(key.encode(tableOpenTrees), nil)
	}
	if class == classOpen || row.class == classOpen {
		written := row
		written.class, written.countedBytes = class, row.root.Size
		b.changed = append(b.changed, changedTree{key, written, max(0, row.root.Size-row.countedBytes)})
	}
	if class == classUnclaimed && len(row.holdings) == 0 {
		return errors.Join(err, b.Delete(key.encode(tableTrees), nil))
	}
	return errors.Join(err, b.Set(key.encode(tableTrees), row.encode(class), nil))
}

// commitRows calls applyLocked under the ledger's mutex, once the batch has committed.
func (b *rowBatch) commitRows(applyLocked func()) error {
	if b.counts != b.project.counts {
		if err := b.Set(encodeProjectRowKey(b.project.id, projectRowCounts), b.counts.encode(), nil); err != nil {
			return err
		}
	}
	if err := b.Commit(pebble.NoSync); err != nil {
		return err
	}
	l := b.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.revision++
	b.project.counts = b.counts
	for _, item := range b.changed {
		l.changes.addTree(item)
	}
	if applyLocked(); !b.isRoutine {
		l.changed.Notify()
	}
	return nil
}

// setClassifier replaces the classifier of a project, and brings the classes of its rows up to date. It reports whether
// it examined any.
func (l *ledger) setClassifier(ctx context.Context, id claim.ProjectID, next classifier) (hasChanged bool, err error) {
	state, isServed := l.getProject(id)
	previous := state.classifier
	switch {
	case !isServed || (previous != nil && previous.pendingScope == scopeNone && previous.isEquivalent(&next)):
		return false, nil
	case previous != nil && previous.pendingScope != scopeAllRows && previous.implies(&next):
		next.pendingScope = scopeOpenRows
	default:
		next.pendingScope = scopeAllRows
	}
	if err := l.storeClassifier(id, next); err != nil {
		return true, err
	}
	scan, keys := scanRows, []treeKey(nil)
	if state, _ = l.getProject(id); next.pendingScope == scopeOpenRows {
		scan = state.counts.scanOpenRows
	}
	err = scan(l.index, treeKey{project: id}, func(key treeKey, row treeRow) (err error) {
		if next.classifyRow(row, l.self) != row.class {
			keys = append(keys, key)
		}
		if len(keys) == maxBatchRows {
			keys, err = keys[:0], l.rewriteRows(id, keys)
		}
		return errors.Join(err, ctx.Err())
	})
	if err := errors.Join(err, l.rewriteRows(id, keys)); err != nil {
		return true, err
	}
	next.pendingScope = scopeNone
	return true, l.storeClassifier(id, next)
}

func (l *ledger) storeClassifier(id claim.ProjectID, next classifier) error {
	return l.updateRows(id, func(batch *rowBatch) error {
		if err := batch.Set(encodeProjectRowKey(id, projectRowClassifier), next.encode(), nil); err != nil {
			return err
		}
		return batch.commitRows(func() { batch.project.classifier = &next })
	})
}

func (l *ledger) rewriteRows(id claim.ProjectID, keys []treeKey) error {
	if len(keys) == 0 {
		return nil
	}
	return l.updateRows(id, func(batch *rowBatch) error {
		for _, key := range keys {
			row, err := readRow(l.index, key)
			if err := errors.Join(err, batch.writeRow(key, row)); err != nil {
				return err
			}
		}
		batch.changed = nil // The caller scans the open rows.
		return batch.commitRows(func() {})
	})
}

// scanOpenTrees visits the open rows of a project from start on.
func (l *ledger) scanOpenTrees(start treeKey, visit rowVisitor) error {
	state, _ := l.getProject(start.project)
	return state.counts.scanOpenRows(l.index, start, visit)
}

// scanOpenRows chooses the cheapest way to read the open rows that c counts.
func (c *treeCounts) scanOpenRows(reader pebble.Reader, start treeKey, visit rowVisitor) error {
	// rowsPerSeek is the number of rows that a sequential scan reads in the time of one lookup.
	const rowsPerSeek = 8
	switch {
	case c.openCount == 0:
		return nil // The list may have a deleted key for every tree.
	case c.openCount*rowsPerSeek < c.coveredCount:
		return scanListedRows(reader, start, visit)
	}
	return scanRows(reader, start, func(key treeKey, row treeRow) error {
		if row.class != classOpen {
			return nil
		}
		return visit(key, row)
	})
}

// sampleRows visits the claimed rows of a project, starting at start and wrapping around, until visit returns false.
func sampleRows(reader pebble.Reader, start treeKey, visit func(treeKey, treeRow) bool) error {
	needsMore := true
	scanFrom := func(first treeKey, isWrapped bool) error {
		return scanRows(reader, first, func(key treeKey, row treeRow) error {
			if !needsMore || (isWrapped && slices.Compare(key.id[:], start.id[:]) >= 0) {
				return fs.SkipAll
			}
			needsMore = visit(key, row)
			return nil
		})
	}
	return errors.Join(scanFrom(start, false), scanFrom(treeKey{project: start.project}, true))
}

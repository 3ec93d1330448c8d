package fold

import (
	"bytes"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// KeyDeletedFrom is the register in which a directory delete records the location that it saw. It
// affects no listing. It shows that the delete was concurrent with a move.
const KeyDeletedFrom claim.Key = "deleted_from"

// Operations above these limits are invalid on every peer.
const (
	// MaxTagSize is the maximum length in bytes of a tag or an attribute's name.
	MaxTagSize = 256
	// MaxAttributeSize is the maximum length in bytes of an attribute's value.
	MaxAttributeSize = 16 << 10
)

// transaction applies the claims of one project to one batch. It reads and writes each node and
// register once, however many of the claims change it.
type transaction struct {
	reader
	cache     *rowCache
	filter    *keyFilter
	contended *permanodeFilter
	coverage  *filterCoverage
	hasher    keyHasher
	nodes     map[blob.Ref]*node
	metadata  map[registerID]*metadataRegister
	locks     map[blob.Ref]*register
	overflows map[registerID]*overflowChanges
	// dirtyNodes is in the order of first change.
	dirtyNodes      []*node
	movedCycleRoots MovedCycleRoots
	*rowBuffers
	// lookupCount counts the rows that were looked up in Pebble.
	lookupCount int
	// prefetched holds stored rows, and nil for absent ones.
	prefetched  map[fingerprint][]byte
	valueBuffer []byte
	refBuffer   []blob.Ref
	// isAboveWorkLimit is set while a version 1 claim above claim.MaxWork is applied. addedAncestries has
	// the ancestry rows of such claims.
	isAboveWorkLimit bool
	addedAncestries  map[registerID][][]byte
}

// metadataRegister is a tag or attribute register and the primary value that the index has for it.
type metadataRegister struct {
	register
	storedValue  []byte
	wasContested bool
}

func (r *metadataRegister) isContested(key claim.Key) bool {
	return r.mayHaveLostRemoval() || (r.countHeads() > 1 && !strings.HasPrefix(string(key), string(claim.KeyPrefixTag)))
}

func (f *Fold) startTransaction(project claim.ProjectID, claims []*claim.Claim, movedCycleRoots MovedCycleRoots) *transaction {
	t := &transaction{
		movedCycleRoots: movedCycleRoots,
		cache:           f.cache,
		contended:       &f.contended,
		valueBuffer:     f.valueBuffer[:0],
		reader:          reader{source: f.db, project: project},
		hasher:          f.filter.hasher,
		overflows:       map[registerID]*overflowChanges{},
		nodes:           map[blob.Ref]*node{},
		metadata:        map[registerID]*metadataRegister{},
		addedAncestries: map[registerID][][]byte{},
		rowBuffers:      f.acquireBuffers(claims),
	}
	t.filter, t.coverage = &f.filter, f.filter.prepareProject(&t.reader)
	return t
}

func (f *Fold) applyClaims(batch *pebble.Batch, project claim.ProjectID, claims []*claim.Claim, movedCycleRoots MovedCycleRoots) error {
	t := f.startTransaction(project, claims, movedCycleRoots)
	operationCount := countOperations(claims)
	if operationCount >= minPrefetchCount && !t.coverage.isCached {
		t.prefetchRows(claims)
	}
	for _, c := range claims {
		t.isAboveWorkLimit = c.CountWork() > claim.MaxWork
		t.setRow(claim.AppendRank(t.buildAuthorPrefix(c.Author), claim.Rank{Timestamp: c.WriteTime(), Ref: c.Ref}), nil)
		for index, nonce := range c.Permanodes {
			t.modifyNode(claim.ComputePermanodeRef(nonce)).nonce = c.Permanodes[index][:]
		}
		for index := range c.Operations {
			t.applyOperation(c, &c.Operations[index])
		}
	}
	t.writeMetadata()
	t.writeLocks()
	err := t.writeRows(batch)
	t.coverage.isCached = t.lookupCount*operationsPerCachedLookup < operationCount
	return err
}

func (t *transaction) writeRows(batch *pebble.Batch) error {
	t.deriveVersions()
	t.writeNodes()
	t.writeQueuedRows(batch)
	t.writeAddedOverflow(batch)
	return t.closeIterators()
}

func (t *transaction) applyOperation(c *claim.Claim, operation *claim.Operation) {
	id := registerID{permanode: operation.Permanode, key: operation.Key}
	if isValidMetadataOperation(operation) {
		t.assignRegister(id, &t.loadMetadata(id).register, c, operation)
		return
	}
	if operation.Key == claim.KeyLock {
		t.applyLock(c, operation)
		return
	}
	if operation.Key == claim.KeyPurgeDeleted {
		t.setRow(t.buildPurgeKey(purgeDeleted, operation.Permanode, blob.Ref(c.Author)), nil)
	}
	if !isValidNodeOperation(c, operation) {
		return
	}
	n := t.modifyNode(id.permanode)
	if id.key == claim.KeyLocation {
		if cycleRoots := t.relocateNode(n, func() { t.assignRegister(id, &n.location, c, operation) }); cycleRoots != nil {
			t.movedCycleRoots[c.Ref] = append(t.movedCycleRoots[c.Ref], cycleRoots...)
		}
		return
	}
	wasListed, wasListedByMove := n.isListed(), !n.content.hasHeads() && n.movedContent.hasHeads()
	n.hasVersionChange = n.hasVersionChange || id.key.HasContentValue()
	t.assignRegister(id, n.findRegister(id.key), c, operation)
	if n.isListed() != wasListed {
		t.countListedChild(n.parent, !wasListed)
	}
	if n.hasPurges && id.key.HasContentValue() {
		t.applyToPurged(n, c, operation, wasListedByMove)
	}
}

func isValidMetadataOperation(operation *claim.Operation) bool {
	return isMetadataKey(operation.Key) && len(operation.Value) <= MaxAttributeSize
}

func isMetadataKey(key claim.Key) bool {
	name, ok := strings.CutPrefix(string(key), string(claim.KeyPrefixTag))
	if !ok {
		name, ok = strings.CutPrefix(name, string(claim.KeyPrefixAttribute))
	}
	return ok && name != "" && len(name) <= MaxTagSize
}

// isValidNodeOperation is false for an unknown key, a malformed value, and the root, which has only metadata.
func isValidNodeOperation(c *claim.Claim, operation *claim.Operation) bool {
	var err error
	switch operation.Key {
	case claim.KeyLocation, KeyDeletedFrom:
		if operation.Value != nil {
			_, err = claim.DecodeLocation(operation.Value)
		}
	case claim.KeyContent, claim.KeyMovedContent:
		if operation.Value != nil && c.IgnoresContent(operation.Value) {
			return false
		}
	case claim.KeyMerge:
		if c.IgnoresMerge(operation) {
			return false
		}
	case KeyDeletedWith:
		if c.IsVersion1 || len(operation.Value)%metadataHashSize != 0 {
			return false
		}
	case KeyMovedTo:
		if c.IsVersion1 {
			return false
		}
		if operation.Value != nil {
			_, err = DecodeTransfer(operation.Value)
		}
	case claim.KeyDirectory:
	default:
		return false
	}
	return err == nil && !operation.Permanode.IsZero()
}

func (t *transaction) loadNode(permanode blob.Ref) *node {
	n := t.nodes[permanode]
	if n == nil {
		n = t.decodeNodeRow(permanode, t.readStoredRow(t.buildNodeKey(tableNodes, permanode)))
		n.stored = n.computeRowState()
		t.nodes[permanode] = n
	}
	return n
}

func (t *transaction) modifyNode(permanode blob.Ref) *node { return t.markDirty(t.loadNode(permanode)) }

func (t *transaction) markDirty(n *node) *node {
	if !n.isDirty {
		n.isDirty = true
		t.dirtyNodes = append(t.dirtyNodes, n)
	}
	return n
}

func (t *transaction) loadMetadata(id registerID) *metadataRegister {
	r := t.metadata[id]
	if r == nil {
		r = &metadataRegister{register: t.decodeRegister(t.readStoredRow(t.buildMetadataKey(id)))}
		r.storedValue, r.wasContested = r.getPrimaryValue(), r.isContested(id.key)
		t.metadata[id] = r
	}
	return r
}

// writeMetadata keeps the row of a register without heads: it holds hasRecords, and a scan would
// have to step over every shadowed version of a deleted row.
func (t *transaction) writeMetadata() {
	for id, r := range t.metadata {
		t.queueRow(t.buildMetadataKey(id), appendRegister(t.valueBuffer[:0], &r.register))
		if isContested := r.isContested(id.key); isContested != r.wasContested {
			if n := t.modifyNode(id.permanode); isContested {
				n.contestedMetadataCount++
			} else {
				n.contestedMetadataCount--
			}
		}
		oldValue, newValue := r.storedValue, r.getPrimaryValue()
		switch {
		case oldValue == nil && newValue != nil:
			t.modifyNode(id.permanode).addMetadata(id.key)
		case oldValue != nil && newValue == nil:
			t.modifyNode(id.permanode).removeMetadata(id.key)
		case bytes.Equal(oldValue, newValue):
			continue
		}
		t.modifyNode(id.permanode).metadataDigest ^= HashMetadata(id.key, oldValue) ^ HashMetadata(id.key, newValue)
		if oldValue != nil {
			t.deleteRow(append(t.buildMetadataIndexPrefix(id.key, oldValue), id.permanode[:]...))
		}
		if newValue != nil {
			t.setRow(append(t.buildMetadataIndexPrefix(id.key, newValue), id.permanode[:]...), nil)
		}
	}
}

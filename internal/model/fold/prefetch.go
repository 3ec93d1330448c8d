package fold

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// minPrefetchCount is the number of operations from which a transaction prefetches its rows.
	minPrefetchCount = 128
	// maxClaimPrefetchCount bounds the memory for one claim. No command puts that many operations in one.
	maxClaimPrefetchCount = 16 << 10
	// operationsPerCachedLookup is about how many operations prefetching examines in the time of one lookup.
	operationsPerCachedLookup = 4
)

// prefetchRows looks up, in key order and in parallel, most of the rows that applying claims would
// otherwise wait for one at a time. The registers come first, because they tell which have records.
func (t *transaction) prefetchRows(claims []*claim.Claim) {
	t.prefetched = map[fingerprint][]byte{}
	for _, addKeys := range []func(*prefetcher, *claim.Claim, *claim.Operation){(*prefetcher).addRegisterKeys, (*prefetcher).addRecordKeys} {
		p := prefetcher{transaction: t}
		for _, c := range claims {
			for index := range min(len(c.Operations), maxClaimPrefetchCount) {
				addKeys(&p, c, &c.Operations[index])
			}
		}
		p.readRows()
	}
}

// prefetcher collects the keys of one round of lookups. They have placeholders in prefetched until readRows.
type prefetcher struct {
	*transaction
	rows []queuedRow
}

func (p *prefetcher) addRegisterKeys(_ *claim.Claim, operation *claim.Operation) {
	p.addKey(p.buildNodeKey(tableNodes, operation.Permanode))
	if isMetadataKey(operation.Key) {
		p.addKey(p.buildMetadataKey(registerID{permanode: operation.Permanode, key: operation.Key}))
	} else if operation.Key == claim.KeyLocation && operation.Value != nil {
		if location, err := claim.DecodeLocation(operation.Value); err == nil {
			p.addKey(p.buildChildPrefix(tableChildren, location))
		}
	}
}

// addRecordKeys reads only rows of the first round, so it never sees a placeholder.
func (p *prefetcher) addRecordKeys(c *claim.Claim, operation *claim.Operation) {
	id := registerID{permanode: operation.Permanode, key: operation.Key}
	var r *register
	if isValidMetadataOperation(operation) {
		r = &p.loadMetadata(id).register
	} else {
		r = p.loadNode(id.permanode).findRegister(id.key)
	}
	if r == nil || !r.hasRecords {
		return
	}
	p.addKey(p.buildRecordKey(id, c.Ref))
	for _, claimRef := range operation.Supersedes {
		if r.findInline(claimRef) < 0 {
			p.addKey(p.buildRecordKey(id, claimRef))
		}
	}
}

func (p *prefetcher) addKey(key []byte) {
	id := p.hasher.computeFingerprint(key)
	if _, isKnown := p.findRowInMemory(id); !isKnown {
		p.prefetched[id] = nil
		p.rows = append(p.rows, queuedRow{key: p.copyBytes(key), id: id})
	}
}

func (p *prefetcher) readRows() {
	slices.SortFunc(p.rows, compareRows)
	readInParallel(&p.reader, p.rows, func(r *reader, row *queuedRow) { row.value = r.probeRow(row.key) })
	for _, row := range p.rows {
		p.prefetched[row.id] = row.value
		p.recordLookup(row.id, row.value)
	}
}

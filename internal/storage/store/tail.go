package store

import (
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxSkippedRangeCount bounds the damaged parts of a pack that each start reads again.
const maxSkippedRangeCount = 64

// tailAnalysis tells damage from torn writes in the replayed part of a pack.
//
// A crash can drop, tear or reorder only the writes after the last fsync. Bad bytes are therefore damage
// if they lie below a length known to have been durable, from the manifest or from the header of a
// later record. Otherwise they count as a torn write. A pack with bad bytes is never appended to, so
// no later header can make a torn write look like damage.
type tailAnalysis struct {
	durableLength int64
	end           int64 // the end of the last intact record
	// The offsets of the first bad span and of the first that may have been a claim, or math.MaxInt64.
	firstBadOffset, firstBadClaimOffset int64
	badRecords                          []badRecord
	gaps                                []byteRange
	badClaims                           []badRecord // not bounded, unlike badRecords
	badRanges                           []byteRange
	// acceptedRanges is the pack's acceptedDamage, which counts as no loss.
	acceptedRanges []byteRange
}

type badRecord struct {
	Damage
	offset int64
}

func newTailAnalysis(start, durableLength int64) *tailAnalysis {
	return &tailAnalysis{durableLength: durableLength, end: start, firstBadOffset: math.MaxInt64, firstBadClaimOffset: math.MaxInt64}
}

// addSpan takes the spans in order and reports whether current is an intact record.
func (a *tailAnalysis) addSpan(current *span) bool {
	a.durableLength = max(a.durableLength, current.header.durableLength)
	if current.isIntact() {
		a.end = current.end
		return true
	}
	if current.isPadding && current.start >= a.durableLength {
		return false
	}
	a.firstBadOffset = min(a.firstBadOffset, current.start)
	a.addBadRange(byteRange{current.start, current.end})
	if slices.ContainsFunc(a.acceptedRanges, func(accepted byteRange) bool { return accepted.start <= current.start && current.end <= accepted.end }) {
		return false
	}
	if current.isGap {
		a.gaps = append(a.gaps, byteRange{current.start, current.end})
	} else if current.header.kind == KindClaim {
		a.badClaims = append(a.badClaims, badRecord{current.header.describeDamage(), current.start})
	}
	if current.isGap || current.header.kind == KindClaim {
		a.firstBadClaimOffset = min(a.firstBadClaimOffset, current.start)
	}
	if !current.isGap && !current.header.isOpaque() && !current.header.ref.IsZero() && len(a.badRecords) < maxReportedDamage {
		a.badRecords = append(a.badRecords, badRecord{current.header.describeDamage(), current.start})
	}
	return false
}

func (a *tailAnalysis) addBadRange(bad byteRange) {
	if last := len(a.badRanges) - 1; last >= 0 && a.badRanges[last].end == bad.start {
		a.badRanges[last].end = bad.end
	} else {
		a.badRanges = append(a.badRanges, bad)
	}
}

// listSkippedRanges returns the durable bad bytes: all that were unreadable, and up to maxSkippedRangeCount other ranges.
func (a *tailAnalysis) listSkippedRanges(reader *salvageReader) (skipped []byteRange) {
	for _, bad := range a.badRanges {
		if bad.start < a.durableLength && (len(skipped) < maxSkippedRangeCount || reader.hasBadSector(bad)) {
			skipped = append(skipped, bad)
		}
	}
	return skipped
}

func (a *tailAnalysis) hasDamage() bool { return a.firstBadOffset != math.MaxInt64 }

func (a *tailAnalysis) mayLackClaims() bool { return a.firstBadClaimOffset < a.durableLength }

// getIntactLength returns the length of a prefix without torn writes.
func (a *tailAnalysis) getIntactLength() int64 {
	return max(a.durableLength, min(a.firstBadOffset, a.end))
}

// getClosedLength returns the length of the prefix with all intact records and all evidence of damage.
func (a *tailAnalysis) getClosedLength() int64 { return max(a.durableLength, a.end) }

func (a *tailAnalysis) listDurableDamage() (damaged []Damage) {
	for _, record := range a.badRecords {
		if record.offset < a.durableLength {
			damaged = append(damaged, record.Damage)
		}
	}
	return damaged
}

// orphanDetector finds the dependent claims that follow a torn record of their own group and lack their content.
// Such a claim was never acknowledged or sent, and its content may exist nowhere, so the replay skips it.
// The verdict depends only on the pack and its manifest entry, so that a repeated replay or an index rebuild reaches the same one.
type orphanDetector struct {
	store  *Store
	pack   packName
	listed manifestEntry
	// The scanned bytes end at scannedEnd. Only the last group of a pack can lie beyond listed.intactLength.
	scannedEnd    int64
	hasTornRecord bool
	isIntact      map[blobKey]bool
}

// isOrphan takes intact records in pack order.
func (d *orphanDetector) isOrphan(record *span) (bool, error) {
	if !record.header.isDependent || !d.listed.isClosed || record.start < d.listed.intactLength {
		return false, nil
	}
	start := max(d.scannedEnd, record.header.durableLength)
	d.scannedEnd = record.end
	err := d.store.openReplayWindow(d.pack, record.start).scanSpans(start, func(earlier *span) error {
		if earlier.isIntact() {
			d.isIntact[earlier.header.getKey()] = true
		} else {
			d.hasTornRecord = true
		}
		return nil
	})
	if !d.hasTornRecord || d.store.listClaimChunks == nil {
		return d.hasTornRecord, err
	}
	chunks := d.store.listClaimChunks(record.payload)
	return len(chunks) == 0 || slices.ContainsFunc(chunks, func(ref blob.Ref) bool { return !d.isIntact[blobKey{record.header.scope, ref}] }), err
}

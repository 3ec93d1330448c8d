package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// scrubStepSize is the number of bytes between two waits on the limiter and two saved positions.
const scrubStepSize = 1 << 20

const maxReportedPackErrors = 10

// ScrubOptions configures Scrub.
type ScrubOptions struct {
	// Limiter bounds the bytes read per second; nil means no bound.
	Limiter *rate.Limiter
	// IsResumable continues where the last resumable pass stopped, even before a restart.
	IsResumable bool
}

// ScrubReport describes one call of Scrub.
type ScrubReport struct {
	// BlobCount and ByteCount count the records that were read and their payloads.
	BlobCount, ByteCount int64
	// Damaged lists the blobs that were dropped, and the damaged decisions.
	Damaged []Damage
	// PackErr names the packs that could not be verified, or is nil.
	PackErr error
}

// Scrub reads the packs from the medium, past the page cache, up to their lengths at the time of the call. It
// drops damaged blobs and reports them like Read, and rewrites an intact blob whose record header is damaged.
// It begins with RestoreQuarantined, and adds a table of contents to each intact bulk pack of an earlier run that lacks one.
func (s *Store) Scrub(ctx context.Context, options ScrubOptions) (report ScrubReport, err error) {
	if err := s.operations.begin(); err != nil {
		return report, err
	}
	defer s.operations.end()
	pass := scrubPass{store: s, ScrubOptions: options}
	start, err := pass.loadPosition()
	if err == nil {
		_, err = s.reviewQuarantine(ctx, nil)
	}
	if err != nil {
		return report, err
	}
	failureCount := 0
	for _, row := range s.locations.listPacks() {
		if row.name.id.sequence < start.pack.sequence {
			continue
		}
		offset := packHeaderSize
		if row.name.id == start.pack {
			offset = max(offset, start.offset)
		}
		if err := pass.scrubPack(ctx, row, offset); err != nil {
			err = fmt.Errorf("scrub pack %s: %w", row.name, err)
			if isOffline(err) {
				continue // Its blobs count as absent.
			} else if !isPackError(err) || !s.probeDrive(row.name) {
				return pass.report, err
			}
			if failureCount++; failureCount <= maxReportedPackErrors {
				pass.report.PackErr = errors.Join(pass.report.PackErr, err)
			}
		}
	}
	return pass.report, pass.savePosition(position{})
}

type scrubPass struct {
	ScrubOptions
	store        *Store
	report       ScrubReport
	pendingBytes int64 // read since the last wait
}

func (p *scrubPass) loadPosition() (position, error) {
	if !p.IsResumable {
		return position{}, nil
	}
	value, closer, err := p.store.index.db.Get([]byte{tableScrubPosition})
	if errors.Is(err, pebble.ErrNotFound) {
		return position{}, nil
	} else if err != nil {
		return position{}, err
	}
	defer closer.Close()
	decoder := codec.NewDecoder(value)
	return readPosition(decoder), decoder.Finish()
}

func (p *scrubPass) savePosition(next position) error {
	if !p.IsResumable {
		return nil
	}
	return p.store.index.db.Set([]byte{tableScrubPosition}, appendPosition(nil, next), pebble.NoSync)
}

func (p *scrubPass) scrubPack(ctx context.Context, row packRow, offset int64) error {
	p.store.closeHandles(row.name) // a cached handle would hide the deletion of the file
	defer p.store.mediumHandles.closePack(row.name)
	hasGap := false
	var sealer *packWriter
	if offset == packHeaderSize {
		sealer = p.store.beginLateSeal(row)
	}
	err := p.store.openMediumWindow(row.name, row.cursor).scanSpans(offset, func(current *span) error {
		isIntact := current.isIntact()
		if !isIntact {
			sealer = nil
		} else if sealer != nil {
			sealer.listRecord(current.header.ref, current.getLocation(row.name.id))
		}
		if current.isGap {
			hasGap = true
		} else if err := p.verifySpan(row.name.id, current, isIntact); err != nil {
			return err
		}
		if p.pendingBytes += current.end - current.start; p.pendingBytes < scrubStepSize {
			return ctx.Err()
		}
		if !hasGap {
			if err := p.savePosition(position{row.name.id, current.end}); err != nil {
				return err
			}
		}
		return p.waitForLimiter(ctx)
	})
	if err == nil && sealer != nil {
		p.store.finishLateSeal(sealer)
	}
	if (err == nil && hasGap) || isDamage(err) || platform.IsMediumError(err) {
		return p.verifyByIndex(ctx, row.name.id)
	} else if errors.Is(err, fs.ErrPermission) { // Only the operator can correct this cause.
		return cmp.Or(p.verifyByIndex(ctx, row.name.id), err)
	}
	return err
}

func (p *scrubPass) verifySpan(pack packID, record *span, isIntact bool) error {
	if record.header.isOpaque() {
		return nil
	}
	if record.header.kind == KindDecision {
		if !isIntact {
			p.reportDamagedDecision(record.header.ref)
		}
		return nil
	}
	p.report.BlobCount++
	p.report.ByteCount += record.header.size
	if isIntact {
		return nil
	}
	_, err := p.repairBlob(record.header.ref, record.getLocation(pack))
	return err
}

// reportDamagedDecision can drop nothing: the decision stays in its pack, and is reported by each pass, until a compaction.
func (p *scrubPass) reportDamagedDecision(ref blob.Ref) {
	if len(p.report.Damaged) < maxReportedDamage {
		p.report.Damaged = append(p.report.Damaged, Damage{Ref: ref, Kind: KindDecision})
	}
	p.store.notifyDamageHandler(Damage{Ref: ref, Kind: KindDecision})
}

func (p *scrubPass) waitForLimiter(ctx context.Context) error {
	for p.Limiter != nil && p.Limiter.Limit() != rate.Inf && p.pendingBytes > 0 {
		byteCount := min(p.pendingBytes, int64(max(p.Limiter.Burst(), 1)))
		if err := p.Limiter.WaitN(ctx, int(byteCount)); err != nil {
			return err
		}
		p.pendingBytes -= byteCount
	}
	p.pendingBytes = 0
	return ctx.Err()
}

// verifyByIndex verifies each blob of a pack whose headers cannot all be read. Only a scan of the whole
// location table can tell which blobs those are.
func (p *scrubPass) verifyByIndex(ctx context.Context, pack packID) error {
	if _, isPresent := p.store.locations.getPack(pack); !isPresent {
		return nil // a compaction has verified and moved its blobs
	}
	return p.store.locations.scanLocations(ctx, func(ref blob.Ref, stored location) error {
		if stored.pack != pack || !stored.encoding.isKnownFor(stored.kind) || p.store.verifyRecordIn(p.store.openMediumWindow, ref, stored) == nil {
			return nil
		}
		_, err := p.repairBlob(ref, stored)
		return err
	})
}

// repairBlob reads the payload of a record that failed verification a second time. It writes an intact
// payload again, and drops one that is wrong or on an unreadable sector.
func (p *scrubPass) repairBlob(ref blob.Ref, stored location) (isIntact bool, err error) {
	payload := make([]byte, stored.size)
	err = retryAfterMediumError(func() error { return p.store.readPayload(p.store.mediumHandles, payload, ref, stored) })
	row, _ := p.store.locations.getPack(stored.pack)
	if err == nil && p.store.IsReadOnly() {
		return true, nil
	} else if err == nil {
		record := Record{Kind: stored.kind, Ref: ref, Data: payload, IsCompressed: stored.encoding == encodingZstd}
		return true, p.store.InScope(stored.scope).Write(context.Background(), WriteRequest{PackClass: row.name.packClass, IsLocal: true, Root: ref, Records: []Record{record}})
	}
	if isOffline(err) {
		return false, nil
	} else if !isDamage(err) && (!isPackError(err) || !p.store.probeDrive(row.name)) {
		return false, err
	}
	isDropped, err := p.store.dropDamagedBlob(ref, stored)
	if isDropped && len(p.report.Damaged) < maxReportedDamage {
		p.report.Damaged = append(p.report.Damaged, Damage{ref, stored.kind, stored.scope})
	}
	return false, err
}

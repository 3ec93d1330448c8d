package namespace

import (
	"context"
	"crypto/subtle"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// revertKeyPrefix and a device id name an attribute of the records permanode. Each value that it ever had is
// the record of one revert, so superseding a record does not cancel it.
const revertKeyPrefix = claim.KeyPrefixAttribute + "revert:"

// getRecordsPermanode returns a permanode that has no location, and so is never listed.
func getRecordsPermanode() blob.Ref { return blob.Ref{blob.RefSize - 1: 1} }

// revertWindow is the claims of one device in an inclusive range of write times.
type revertWindow struct {
	device       claim.DeviceID
	since, until int64
}

func (w revertWindow) coversHead(head *fold.Head) bool {
	return head.Author == w.device && head.WriteTime >= w.since && head.WriteTime <= w.until
}

func (w revertWindow) scanClaims(view *fold.View) iter.Seq2[int64, blob.Ref] {
	return func(yield func(int64, blob.Ref) bool) {
		for writeTime, claimRef := range view.ScanAuthorClaims(w.device, w.since) {
			if writeTime > w.until || !yield(writeTime, claimRef) {
				return
			}
		}
	}
}

func scanWindows(view *fold.View, windows []revertWindow) iter.Seq[blob.Ref] {
	return func(yield func(blob.Ref) bool) {
		for _, window := range windows {
			for _, claimRef := range window.scanClaims(view) {
				if !yield(claimRef) {
					return
				}
			}
		}
	}
}

// computeDigest returns the XOR of the refs of the window's claims.
func (w revertWindow) computeDigest(view *fold.View) (digest blob.Ref) {
	for _, claimRef := range w.scanClaims(view) {
		subtle.XORBytes(digest[:], digest[:], claimRef[:])
	}
	return digest
}

// revertRecord says that the claims of a window were reverted. If the window's digest differs from the
// recorded one, more of them have arrived since.
type revertRecord struct {
	revertWindow
	digest blob.Ref
	head   fold.Head
}

func (n *Namespace) isRevoked(device claim.DeviceID) bool {
	return n.options.IsRevoked != nil && n.options.IsRevoked(device)
}

// listRevertRecords returns the records that are in force. The result is read-only.
func (r *resolver) listRevertRecords() []revertRecord {
	if r.revertRecords == nil {
		r.revertRecords = new(r.selectRevertRecords())
	}
	return *r.revertRecords
}

// selectRevertRecords returns the records that are in force once the windows requested are reverted too. A record is
// void if a newer one in force covers it. A revoked device may have forged its times, so its record is also void if an
// older record of a member in force, or an open-ended one of a revoked device, covers it.
func (r *resolver) selectRevertRecords(requested ...revertWindow) []revertRecord {
	n, records := r.namespace, r.readRevertRecords()
	slices.SortFunc(records, func(a, b revertRecord) int { return compareTimes(&b.head, &a.head) })
	isRevoked := func(record revertRecord) bool { return n.isRevoked(record.head.Author) }
	trusted := slices.Concat(listWindows(omitUndoneRecords(slices.DeleteFunc(slices.Clone(records), isRevoked), requested)), requested, n.listAccompliceWindows(nil))
	records = slices.DeleteFunc(records, func(record revertRecord) bool { return isRevoked(record) && coversHead(trusted, &record.head) })
	return omitUndoneRecords(slices.DeleteFunc(slices.Clone(records), func(record revertRecord) bool {
		return isRevoked(record) && slices.ContainsFunc(records, func(other revertRecord) bool {
			return isRevoked(other) && other.until == math.MaxInt64 && other.coversHead(&record.head)
		})
	}), requested)
}

// omitUndoneRecords returns those of records, which are newest first, that neither windows nor an earlier result covers.
func omitUndoneRecords(records []revertRecord, windows []revertWindow) (inForce []revertRecord) {
	windows = slices.Clip(windows)
	for _, record := range records {
		if !coversHead(windows, &record.head) {
			inForce, windows = append(inForce, record), append(windows, record.revertWindow)
		}
	}
	return inForce
}

func coversHead(windows []revertWindow, head *fold.Head) bool {
	return slices.ContainsFunc(windows, func(window revertWindow) bool { return window.coversHead(head) })
}

// readRevertRecords omits malformed records.
func (r *resolver) readRevertRecords() (records []revertRecord) {
	for _, key := range r.view.ListMetadataKeys(getRecordsPermanode()) {
		var device claim.DeviceID
		if text, isRevert := strings.CutPrefix(string(key), string(revertKeyPrefix)); !isRevert || device.UnmarshalText([]byte(text)) != nil {
			continue
		}
		for head := range r.view.ScanHistory(getRecordsPermanode(), key) {
			decoder := codec.NewDecoder(head.Value)
			window := revertWindow{device: device, since: int64(decoder.ReadUint64()), until: int64(decoder.ReadUint64())}
			if digest := decoder.ReadRef(); decoder.Finish() == nil {
				records = append(records, revertRecord{revertWindow: window, digest: digest, head: head})
			}
		}
	}
	return records
}

func listWindows(records []revertRecord) (windows []revertWindow) {
	for _, record := range records {
		if !slices.Contains(windows, record.revertWindow) {
			windows = append(windows, record.revertWindow)
		}
	}
	return windows
}

func isRecorded(records []revertRecord, window revertWindow, digest blob.Ref) bool {
	return slices.ContainsFunc(records, func(record revertRecord) bool { return record.revertWindow == window && record.digest == digest })
}

// recordRevert adds the record of a finished revert. A device that is not revoked goes on writing, so its
// window ends with its last claim so far. If a purge hid versions from the revert, the digest is zero, so that they are
// reported if that purge is canceled.
func (p *plan) recordRevert(window revertWindow, isRevoked, hasHiddenVersions bool, records []revertRecord) {
	if !isRevoked {
		window.until = p.timestamp - 1
		if window.since > window.until {
			return
		}
		lastWriteTime := window.since
		for writeTime := range window.scanClaims(p.view) {
			lastWriteTime = writeTime
		}
		window.until = lastWriteTime
	}
	var digest blob.Ref
	if !hasHiddenVersions {
		digest = window.computeDigest(p.view)
	}
	if !isRecorded(records, window, digest) {
		value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(window.since)), uint64(window.until))
		p.addOperations(p.replaceHeads(getRecordsPermanode(), revertKeyPrefix+claim.Key(window.device.String()), append(value, digest[:]...)))
		for _, earlier := range p.readRevertRecords() {
			p.exceedHeads(earlier.head)
		}
	}
}

// listAccompliceWindows covers all claims of each accomplice without a record. Its admission can arrive after the
// reverts, together with its changes.
func (n *Namespace) listAccompliceWindows(records []revertRecord) (windows []revertWindow) {
	if n.options.ListAccomplices == nil {
		return nil
	}
	for _, device := range n.options.ListAccomplices() {
		if !slices.ContainsFunc(records, func(record revertRecord) bool { return record.device == device }) {
			windows = append(windows, revertWindow{device: device, since: math.MinInt64, until: math.MaxInt64})
		}
	}
	return windows
}

// visitLateChanges calls visit for each register that a reverted device or an accomplice has changed in a claim that no revert saw.
func (n *Namespace) visitLateChanges(ctx context.Context, r *resolver, visit func(claim.DeviceID, registerChange) error) error {
	records := r.listRevertRecords()
	late := reversion{resolver: r, windows: append(listWindows(records), n.listAccompliceWindows(records)...)}
	for _, window := range late.windows {
		if isRecorded(records, window, window.computeDigest(r.view)) {
			continue
		}
		err := n.visitRevertedRegisters(ctx, &late, []revertWindow{window}, func(changes []registerChange) (err error) {
			for index := 0; index < len(changes) && err == nil; index++ {
				err = visit(window.device, changes[index])
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

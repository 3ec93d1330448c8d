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

// listRevertRecords omits malformed records and those that a revoked device wrote.
func (n *Namespace) listRevertRecords(r *resolver) (records []revertRecord) {
	for _, key := range r.view.ListMetadataKeys(getRecordsPermanode()) {
		var device claim.DeviceID
		if text, isRevert := strings.CutPrefix(string(key), string(revertKeyPrefix)); !isRevert || device.UnmarshalText([]byte(text)) != nil {
			continue
		}
		for head := range r.view.ScanHistory(getRecordsPermanode(), key) {
			decoder := codec.NewDecoder(head.Value)
			window := revertWindow{device: device, since: int64(decoder.ReadUint64()), until: int64(decoder.ReadUint64())}
			if digest := decoder.ReadRef(); decoder.Finish() == nil && !n.isRevoked(head.Author) {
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
// window ends with its last claim so far.
func (p *plan) recordRevert(window revertWindow, isRevoked bool, records []revertRecord) {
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
	if digest := window.computeDigest(p.view); !isRecorded(records, window, digest) {
		value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(window.since)), uint64(window.until))
		p.addOperations(p.replaceHeads(getRecordsPermanode(), revertKeyPrefix+claim.Key(window.device.String()), append(value, digest[:]...)))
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
	records := n.listRevertRecords(r)
	late := reversion{resolver: r, windows: append(listWindows(records), n.listAccompliceWindows(records)...)}
	for _, window := range late.windows {
		if isRecorded(records, window, window.computeDigest(r.view)) {
			continue
		}
		err := n.visitRevertedRegisters(ctx, &late, window, func(changes []registerChange) (err error) {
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

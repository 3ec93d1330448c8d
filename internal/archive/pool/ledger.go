package pool

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
)

// maxChangedCount bounds the changed trees that are remembered. Beyond it, the planner scans all rows.
const maxChangedCount = 1 << 14

// hostLog is what this host knows about the log of one host, which may be itself.
type hostLog struct {
	position
	// completeEpoch is the last epoch whose snapshot has ended. The entries of earlier ones are void.
	completeEpoch uint64
	summary
	// silence is this host's connected time since the last news, at lastSeen.
	silence  time.Duration
	lastSeen time.Time

	// The remaining fields are not stored.
	catalog.Host
	// revision is that of the ledger at the last record.
	revision uint64
	probeState
}

func (l *hostLog) encode() []byte {
	value := binary.AppendUvarint(l.summary.appendTo(binary.AppendUvarint(l.position.appendTo(nil), l.completeEpoch)), uint64(l.silence))
	return binary.AppendUvarint(value, uint64(max(0, l.lastSeen.UnixMilli())))
}

func decodeLog(value []byte) *hostLog {
	decoder := codec.NewDecoder(value)
	log := &hostLog{position: readPosition(decoder), completeEpoch: decoder.ReadUvarint(), summary: readSummary(decoder), silence: time.Duration(decoder.ReadUvarint())}
	if milliseconds := decoder.ReadUvarint(); milliseconds > 0 {
		log.lastSeen = time.UnixMilli(int64(milliseconds))
	}
	return log
}

// changes is what has happened since the planner last looked.
type changes struct {
	// trees maps each changed tree to whether a claim has just named it for the first time.
	trees map[treeKey]bool
	// needsScan is set if any tree may have changed, and hasRecords if some host's room may have.
	needsScan, hasRecords bool
}

// ledger holds the logs of all hosts and the rows that follow from them. It is safe for concurrent use.
type ledger struct {
	index *pebble.DB
	self  placement.HostKey
	// changed and appended are notified for the planner and for the exchange of records.
	changed, appended workqueue.Signal
	// writeMutex serializes the changes of rows. It is acquired before mutex.
	writeMutex sync.Mutex

	mutex sync.Mutex
	// logs has the current hosts.
	logs map[placement.HostKey]*hostLog
	// revision rises with each change of a row or a log.
	revision uint64
	changes  changes
	// foreignEpoch is the greatest epoch of a record under this host's key that it did not write in this run.
	foreignEpoch uint64
}

func newLedger(index *pebble.DB, self placement.HostKey) *ledger {
	return &ledger{index: index, self: self, logs: map[placement.HostKey]*hostLog{}, changed: workqueue.NewSignal(), appended: workqueue.NewSignal()}
}

// setHosts replaces the set of hosts. The stored log of a former host stays, in case it is reinstated.
func (l *ledger) setHosts(hosts []catalog.Host) (hasNewHost bool, err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	logs := make(map[placement.HostKey]*hostLog, len(hosts))
	for _, host := range hosts {
		key := computeHostKey(host.ID)
		if logs[key] = l.logs[key]; logs[key] == nil {
			value, _, err := indexrow.Read(l.index, encodeHostKey(tableLogs, key))
			if err != nil {
				return false, err
			}
			logs[key], hasNewHost = decodeLog(value), true
		}
		logs[key].Host = host
	}
	l.logs = logs
	l.requestScanLocked()
	return hasNewHost, nil
}

func (l *ledger) requestScanLocked() {
	l.revision++
	l.changes.needsScan = true
	l.changed.Notify()
}

func (l *ledger) addChangedLocked(key treeKey, isNew bool) {
	if l.changes.trees == nil {
		l.changes.trees = map[treeKey]bool{}
	}
	if len(l.changes.trees) == maxChangedCount {
		l.changes.needsScan = true
	} else {
		l.changes.trees[key] = l.changes.trees[key] || isNew
	}
}

func (l *ledger) takeChanges() (taken changes) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	taken, l.changes = l.changes, changes{}
	return taken
}

// getLog returns a copy of the log of a current host.
func (l *ledger) getLog(host placement.HostKey) (log hostLog, isHost bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.logs[host] == nil {
		return hostLog{}, false
	}
	return *l.logs[host], true
}

// applyRecord appends a signed record if it is the next one of a current host, and reports whether it did. silence is
// that of the host at the record's sender, so that a newcomer does not take the last records of a lost host for news.
func (l *ledger) applyRecord(data []byte, silence time.Duration, isOwn bool) (isApplied bool, err error) {
	r, err := decodeRecord(data)
	if err != nil {
		return false, err
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	host := computeHostKey(r.host)
	log, isHost := l.getLog(host)
	isForeign := host == l.self && !isOwn && r.compare(log.position) > 0
	if !isHost || log.ID != r.host || (!isForeign && !log.isFollowedBy(r.position)) {
		return false, nil
	}
	if !isOwn {
		if err := verifySignature(r.host, data); err != nil {
			return false, err
		}
	}
	if isForeign {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.foreignEpoch = max(l.foreignEpoch, r.epoch)
		l.changed.Notify()
		return true, nil
	}
	isFirstEpoch := log.completeEpoch == 0
	if r.endsSnapshot {
		log.completeEpoch = r.epoch
	}
	log.position, log.summary, log.silence, log.lastSeen = r.position, r.summary, silence, time.Now().Add(-silence)
	if err := l.writeRecord(r, data, &log); err != nil {
		return false, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.revision++
	current := l.logs[host]
	current.position, current.completeEpoch, current.summary, current.revision = log.position, log.completeEpoch, log.summary, l.revision
	if silence < baseProbeDelay {
		l.recordNewsLocked(current)
	} else {
		current.silence, current.lastSeen = log.silence, log.lastSeen
	}
	for _, item := range r.entries {
		l.addChangedLocked(item.treeKey, false)
	}
	l.changes.hasRecords, l.changes.needsScan = true, l.changes.needsScan || (r.endsSnapshot && !isFirstEpoch)
	l.changed.Notify()
	l.appended.Notify()
	return true, nil
}

func (l *ledger) writeRecord(r record, data []byte, log *hostLog) (err error) {
	batch, host := l.index.NewIndexedBatch(), computeHostKey(r.host)
	defer batch.Close()
	if r.sequence == 1 {
		err = indexrow.DeletePrefix(batch, encodeHostKey(tableRecords, host))
	}
	for index := 0; index < len(r.entries) && err == nil; index++ {
		item := r.entries[index]
		var row treeRow
		if row, err = readRow(batch, item.treeKey); err == nil {
			row.setHolding(epochHolding{placement.Holding{Host: host, State: item.state}, r.epoch})
			err = writeRow(batch, item.treeKey, row)
		}
	}
	if err := errors.Join(err, batch.Set(encodeRecordKey(host, r.sequence), data, nil), batch.Set(encodeHostKey(tableLogs, host), log.encode(), nil)); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// saveLogs stores the silences, which change without a record.
func (l *ledger) saveLogs() (err error) {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for host, log := range l.logs {
		err = errors.Join(err, l.index.Set(encodeHostKey(tableLogs, host), log.encode(), pebble.NoSync))
	}
	return err
}

// positions maps hosts to places in their logs.
type positions map[placement.HostKey]position

func (p positions) appendTo(buffer []byte) []byte {
	for _, host := range slices.Sorted(maps.Keys(p)) {
		buffer = p[host].appendTo(binary.BigEndian.AppendUint64(buffer, uint64(host)))
	}
	return buffer
}

func readPositions(decoder *codec.Decoder) positions {
	decoded := positions{}
	for decoder.Len() > 0 {
		host := placement.HostKey(decoder.ReadUint64())
		decoded[host] = readPosition(decoder)
	}
	return decoded
}

// listPositions returns the ends of the logs that accept selects. That of this host's own is past any foreign epoch.
func (l *ledger) listPositions(accept func(placement.HostKey, *hostLog) bool) (ends positions, revision uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ends = positions{}
	for host, log := range l.logs {
		if !accept(host, log) {
			continue
		}
		if ends[host] = log.position; host == l.self && l.foreignEpoch >= log.epoch {
			ends[host] = position{epoch: l.foreignEpoch + 1}
		}
	}
	return ends, l.revision
}

// appendRecordsAfter appends the records that follow starts, each with its host's silence and its length, until buffer has maxSize bytes.
func (l *ledger) appendRecordsAfter(buffer []byte, starts positions, maxSize int) ([]byte, error) {
	l.writeMutex.Lock() // A new epoch must not replace a log while it is read.
	defer l.writeMutex.Unlock()
	for host, start := range starts {
		log, _ := l.getLog(host)
		if start.compare(log.position) >= 0 {
			continue
		}
		if start.epoch < log.epoch {
			start.sequence = 0
		}
		for sequence := start.sequence + 1; sequence <= log.sequence && len(buffer) < maxSize; sequence++ {
			data, _, err := indexrow.Read(l.index, encodeRecordKey(host, sequence))
			if err != nil {
				return nil, err
			}
			buffer = codec.AppendBytes(binary.AppendUvarint(buffer, uint64(log.silence.Milliseconds())), data)
		}
	}
	return buffer, nil
}

package pool

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
)

// A host signs one log for each of its projects: a snapshot of its copies, and then their changes. After a start it
// continues the log as it has stored it, with a greater epoch. A crash or a restore may have lost a tail that others have.
// The first new record then names an earlier parent, and the others undo the records after that. One that lacks the
// parent fetches the whole log again.

// recordWeight is the number of entries whose size equals that of a record without any.
const recordWeight = 8

// holdingLog is what this host knows about one log, which may be its own.
type holdingLog struct {
	position
	// generation counts the snapshots that have begun here. The entries from before completeGeneration are void.
	generation, completeGeneration uint64
	// flags has the roleFlags of the last record.
	flags recordFlags
	// hasEntries is set once a row may name the host.
	hasEntries bool
	// weight is the size of the stored records, in entries.
	weight int64
	// held is maintained only for this host's own logs.
	held copyTotals
	// foreignEpoch, which is not stored, is the greatest epoch of a record of this host's own log that it does not have.
	foreignEpoch uint64
}

// copyTotals covers complete copies, whether or not they are being released.
type copyTotals struct{ byteCount, treeCount int64 }

func (t copyTotals) add(other copyTotals) copyTotals {
	return copyTotals{t.byteCount + other.byteCount, t.treeCount + other.treeCount}
}

func (l *holdingLog) encode() []byte {
	value := codec.AppendBool(append(l.appendTo(nil), byte(l.flags)), l.hasEntries)
	for _, number := range []uint64{l.generation, l.completeGeneration, uint64(l.weight), uint64(l.held.byteCount), uint64(l.held.treeCount)} {
		value = binary.AppendUvarint(value, number)
	}
	return value
}

func decodeLog(value []byte) *holdingLog {
	decoder := codec.NewDecoder(value)
	return &holdingLog{
		position: readPosition(decoder), flags: recordFlags(decoder.ReadUint8()), hasEntries: decoder.ReadBool(),
		generation: decoder.ReadUvarint(), completeGeneration: decoder.ReadUvarint(), weight: decoder.ReadBounded(math.MaxInt64),
		held: copyTotals{int64(decoder.ReadUvarint()), int64(decoder.ReadUvarint())},
	}
}

// hasForeignTail reports whether another host has records of this host's own log that follow its stored end.
func (l *holdingLog) hasForeignTail() bool { return l.foreignEpoch > 0 && l.foreignEpoch >= l.epoch }

// getEnd returns the position after which this host needs records.
func (l *holdingLog) getEnd() position {
	if l.hasForeignTail() {
		return position{epoch: l.foreignEpoch + 1}
	}
	return l.position
}

func (k logKey) encode(table byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{table}, uint64(k.project)), uint64(k.host))
}

func encodeRecordKey(key logKey, sequence uint64) []byte {
	if key.project == summaryProject {
		sequence = 0
	}
	return binary.BigEndian.AppendUint64(key.encode(tableRecords), sequence)
}

// findLogLocked needs either mutex. It returns nil unless the log belongs to one of this host's groups.
func (l *ledger) findLogLocked(key logKey) *holdingLog {
	if project := l.projects[key.project]; project != nil {
		return project.logs[key.host]
	}
	return nil
}

// getLog returns a copy of a log.
func (l *ledger) getLog(key logKey) (log holdingLog, isKnown bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if found := l.findLogLocked(key); found != nil {
		return *found, true
	}
	return holdingLog{}, false
}

// listOwnLogs returns copies of the logs that this host writes.
func (l *ledger) listOwnLogs() map[projectKey]holdingLog {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	logs := make(map[projectKey]holdingLog, len(l.projects))
	for key, project := range l.projects {
		if log := project.logs[l.self]; log != nil {
			logs[key] = *log
		}
	}
	return logs
}

// isLogOfAny reports whether a log belongs to a project that accept selects, or is the summary log of one of its hosts.
func (l *ledger) isLogOfAny(key logKey, accept func(projectKey) bool) bool {
	if key.project != summaryProject {
		return accept(key.project)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for served, project := range l.projects {
		if accept(served) && project.logs[key.host] != nil {
			return true
		}
	}
	return false
}

// storedRecord is a row of tableRecords.
type storedRecord struct {
	record
	data []byte
	// replacedStates is parallel to the entries.
	replacedStates []byte
}

func (l *ledger) readRecord(key logKey, sequence uint64) (stored storedRecord, err error) {
	value, _, err := indexrow.Read(l.index, encodeRecordKey(key, sequence))
	if err != nil {
		return stored, err
	}
	decoder := codec.NewDecoder(value)
	stored.replacedStates = decoder.ReadBytes()
	stored.data = decoder.ReadFixed(decoder.Len())
	stored.record, err = decodeRecord(stored.data)
	return stored, err
}

// receivedRecord is a signed record from another host.
type receivedRecord struct {
	data []byte
	// silence is that of the record's host at the sender, so that a newcomer does not take the last records of a lost
	// host for news.
	silence time.Duration
	// isPulled is set if the sender chose the record to follow the end of this host's log.
	isPulled bool
}

// applyRecord reports whether a record has changed the end of a log.
func (l *ledger) applyRecord(received receivedRecord) (hasProgress bool, err error) {
	r, err := decodeRecord(received.data)
	if err != nil {
		return false, err
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	log := l.findLogLocked(r.logKey)
	author, isKnown := l.getHost(r.host)
	if log == nil || !isKnown || r.compare(log.getEnd()) <= 0 {
		return false, nil
	}
	if err := verifySignature(author.ID, received.data); err != nil {
		return false, err
	}
	if r.host == l.self {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		log.foreignEpoch = max(log.foreignEpoch, r.epoch)
		l.changed.Notify()
		return true, nil
	}
	switch hasParent, err := l.hasParent(log, r); {
	case err != nil:
		return false, err
	case hasParent:
		return true, l.writeRecord(r, received, copyTotals{})
	case received.isPulled && r.epoch > log.epoch && log.sequence > 0:
		return true, l.discardRecords(r.logKey, log)
	}
	return false, nil
}

func (l *ledger) hasParent(log *holdingLog, r record) (bool, error) {
	switch {
	case r.project == summaryProject || r.sequence == 1:
		return true, nil
	case r.sequence-1 >= log.sequence:
		return log.position == position{r.parentEpoch, r.sequence - 1}, nil
	}
	parent, err := l.readRecord(r.logKey, r.sequence-1)
	return parent.epoch == r.parentEpoch, err
}

// discardRecords makes the next pull begin with the log's snapshot. The entries count until that has ended.
func (l *ledger) discardRecords(key logKey, log *holdingLog) error {
	batch := l.newRowBatch(l.projects[key.project])
	defer batch.Close()
	updated := *log
	updated.position = position{}
	if err := errors.Join(indexrow.DeletePrefix(batch, key.encode(tableRecords)), batch.Set(key.encode(tableLogs), updated.encode(), nil)); err != nil {
		return err
	}
	return batch.commitRows(func() { *log = updated })
}

// appendOwnRecord gives r its sequence and parent, signs it and applies it. heldChange is the effect of its entries.
func (l *ledger) appendOwnRecord(key ed25519.PrivateKey, r record, beginsSnapshot bool, heldChange copyTotals) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	log := l.findLogLocked(r.logKey)
	if log == nil {
		return nil // The project is no longer served.
	}
	if r.sequence, r.parentEpoch = log.sequence+1, log.epoch; beginsSnapshot {
		r.sequence, r.parentEpoch = 1, r.epoch
	}
	if r.compare(log.position) <= 0 || r.epoch < r.parentEpoch {
		return errors.New("the epoch of this host is not above that of its log")
	}
	return l.writeRecord(r, receivedRecord{data: r.sign(key)}, heldChange)
}

// writeRecord needs writeMutex, and the parent of r.
func (l *ledger) writeRecord(r record, received receivedRecord, heldChange copyTotals) (err error) {
	current, batch := l.findLogLocked(r.logKey), l.newRowBatch(l.projects[r.project])
	defer batch.Close()
	log := *current
	batch.isRoutine = r.flags.has(flagRoutine)
	switch {
	case r.project == summaryProject:
	case r.sequence == 1:
		if log.sequence > 0 {
			err = indexrow.DeletePrefix(batch, r.encode(tableRecords))
		}
		log.generation, log.weight, log.held = log.generation+1, 0, copyTotals{}
	default:
		err = l.undoRecords(batch, r.logKey, &log, r.sequence)
	}
	replacedStates := make([]byte, len(r.entries))
	cursor, isUnwritten := l.newRowCursor(), log.sequence == current.sequence // An undo has written rows.
	defer cursor.Close()
	for index := 0; index < len(r.entries) && err == nil; index++ {
		// While the ids ascend, the batch has not written the row, and writeMutex keeps the index from changing it.
		read := batch.readRow
		if isUnwritten = isUnwritten && (index == 0 || bytes.Compare(r.entries[index-1].id[:], r.entries[index].id[:]) < 0); isUnwritten {
			read = cursor.readRow
		}
		var replaced placement.State
		replaced, err = batch.applyEntry(read, r.host, &log, r.entries[index])
		replacedStates[index] = byte(replaced)
	}
	if r.flags.has(flagEndsSnapshot) {
		log.completeGeneration = log.generation
	}
	log.position, log.flags, log.hasEntries = r.position, r.flags&roleFlags, log.hasEntries || len(r.entries) > 0
	log.weight, log.held = log.weight+recordWeight+int64(len(r.entries)), log.held.add(heldChange)
	author, _ := l.getHost(r.host)
	author.adoptRecord(r, received.silence)
	err = errors.Join(err, batch.Set(encodeRecordKey(r.logKey, r.sequence), append(codec.AppendBytes(nil, replacedStates), received.data...), nil),
		batch.Set(r.encode(tableLogs), log.encode(), nil), batch.Set(encodeHostKey(r.host), author.encode(), nil))
	if err != nil {
		return err
	}
	return batch.commitRows(func() {
		if log.flags != current.flags || log.hasEntries != current.hasEntries || log.completeGeneration != current.completeGeneration {
			l.recordHostChangeLocked()
		}
		*current = log
		l.recordAppendLocked(r, received.silence)
	})
}

// undoRecords removes the records from sequence on.
func (l *ledger) undoRecords(batch *rowBatch, key logKey, log *holdingLog, sequence uint64) error {
	for ; log.sequence >= sequence; log.sequence-- {
		stored, err := l.readRecord(key, log.sequence)
		for index := len(stored.entries) - 1; index >= 0 && err == nil; index-- {
			_, err = batch.applyEntry(batch.readRow, key.host, log, entry{stored.entries[index].id, placement.State(stored.replacedStates[index])})
		}
		if err := errors.Join(err, batch.Delete(encodeRecordKey(key, log.sequence), nil)); err != nil {
			return err
		}
	}
	return nil
}

func (b *rowBatch) readRow(key treeKey) (treeRow, error) { return readRow(b, key) }

// applyEntry returns the state that the entry replaces in the log's current snapshot.
func (b *rowBatch) applyEntry(read func(treeKey) (treeRow, error), host placement.HostKey, log *holdingLog, item entry) (replaced placement.State, err error) {
	key := treeKey{b.project.id, item.id}
	row, err := read(key)
	if err != nil {
		return placement.None, err
	}
	replaced = row.getState(host, log.generation)
	row.setHolding(rowHolding{placement.Holding{Host: host, State: item.state}, log.generation})
	return replaced, b.writeRow(key, row)
}

// adoptRecord takes the summary of r and the silence at its sender, if they are newer.
func (s *hostState) adoptRecord(r record, silence time.Duration) {
	if at := (position{r.epoch, r.revision}); at.compare(s.summaryPosition) > 0 {
		s.summary, s.summaryPosition = r.summary, at
	}
	if s.lastSeen.IsZero() || silence < s.silence {
		s.silence, s.lastSeen = silence, time.Now().Add(-silence)
	}
}

func (l *ledger) recordAppendLocked(r record, silence time.Duration) {
	author := l.hosts[r.host]
	previous := author.summary
	if author.adoptRecord(r, silence); silence < l.getProbeDelayLocked() {
		l.recordNewsLocked(author)
	}
	if author.roomBytes != previous.roomBytes {
		l.changes.leastRoomBytes = min(l.changes.leastRoomBytes, previous.roomBytes, author.roomBytes)
	}
	if author.link != previous.link || author.isOpen(author.CapacityBytes) != previous.isOpen(author.CapacityBytes) || !author.disks.Equal(previous.disks) {
		l.recordHostChangeLocked()
	}
	if len(r.entries) > 0 {
		l.unflushedCount, l.entryTime = l.unflushedCount+len(r.entries), time.Now()
	}
	isRoutine, isListed := l.appendedLogs[r.logKey]
	l.appendedLogs[r.logKey], l.changes.hasRecords = r.flags.has(flagRoutine) && (isRoutine || !isListed), true
	l.appended.Notify()
}

func (l *ledger) takeAppendedLogs() (taken map[logKey]bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	taken, l.appendedLogs = l.appendedLogs, map[logKey]bool{}
	return taken
}

// positions maps logs to their ends.
type positions map[logKey]position

func (p positions) appendTo(buffer []byte) []byte {
	hostsByProject := map[projectKey][]placement.HostKey{}
	for key := range p {
		hostsByProject[key.project] = append(hostsByProject[key.project], key.host)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(hostsByProject)))
	for _, project := range slices.Sorted(maps.Keys(hostsByProject)) {
		buffer = binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, uint64(project)), uint64(len(hostsByProject[project])))
		for _, host := range hostsByProject[project] {
			buffer = p[logKey{project, host}].appendTo(binary.BigEndian.AppendUint64(buffer, uint64(host)))
		}
	}
	return buffer
}

func readPositions(decoder *codec.Decoder) positions {
	const minElementSize = 9
	decoded := positions{}
	for range decoder.ReadCount(minElementSize) {
		project := projectKey(decoder.ReadUint64())
		for range decoder.ReadCount(minElementSize) {
			host := placement.HostKey(decoder.ReadUint64())
			decoded[logKey{project, host}] = readPosition(decoder)
		}
	}
	return decoded
}

// listEnds returns the ends of the logs of the projects that accept selects, and of the summary logs of their hosts.
func (l *ledger) listEnds(accept func(projectKey) bool) positions {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ends := positions{}
	for key, project := range l.projects {
		if key == summaryProject || !accept(key) {
			continue
		}
		for host, log := range project.logs {
			ends[logKey{key, host}], ends[logKey{summaryProject, host}] = log.getEnd(), l.projects[summaryProject].logs[host].getEnd()
		}
	}
	return ends
}

// refreshEnds returns the current ends of the logs in previous.
func (l *ledger) refreshEnds(previous positions) positions {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ends := positions{}
	for key := range previous {
		if log := l.findLogLocked(key); log != nil {
			ends[key] = log.getEnd()
		}
	}
	return ends
}

// listLagging returns the ends here of those logs that have not reached their position in ends.
func (l *ledger) listLagging(ends positions) positions {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lagging := positions{}
	for key, end := range ends {
		if log := l.findLogLocked(key); log != nil && log.getEnd().compare(end) < 0 {
			lagging[key] = log.getEnd()
		}
	}
	return lagging
}

// appendRecordsAfter appends the records of a log that follow start, each with its host's silence and its length, until
// buffer has maxSize bytes. It also returns the end of the log.
func (l *ledger) appendRecordsAfter(buffer []byte, key logKey, start position, maxSize int) (_ []byte, end position, err error) {
	l.writeMutex.Lock() // The log must not be replaced while it is read.
	defer l.writeMutex.Unlock()
	log := l.findLogLocked(key)
	if log == nil || start.compare(log.position) >= 0 {
		return buffer, position{}, nil
	}
	first := start.sequence + 1
	if key.project == summaryProject {
		first = log.sequence
	} else if start.epoch != log.epoch {
		first = 1 + uint64(sort.Search(int(log.sequence), func(index int) bool {
			stored, readErr := l.readRecord(key, uint64(index)+1)
			err = errors.Join(err, readErr)
			return stored.compare(start) > 0
		}))
	}
	author, _ := l.getHost(key.host)
	for sequence := first; sequence <= log.sequence && len(buffer) < maxSize && err == nil; sequence++ {
		var stored storedRecord
		stored, err = l.readRecord(key, sequence)
		buffer = codec.AppendBytes(binary.AppendUvarint(buffer, uint64(author.silence.Milliseconds())), stored.data)
	}
	return buffer, log.position, err
}

package purge

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	delayFileName = "purge-delays"
	delayMagic    = "PMD\x03"
	// format2DelayMagic starts a file whose entries have no moveDigest.
	format2DelayMagic = "PMD\x02"
	// The time is counted about ticksPerDelay times in one delay, within these limits.
	ticksPerDelay   = 20
	minTickInterval = 250 * time.Millisecond
	maxTickInterval = time.Minute
)

// delayTable counts, for each purge, the running time of this device since the purge took effect in its listings. It
// uses only differences of the monotonic clock, and at most two tick intervals for each, so neither a change of
// the date nor a suspension shortens a delay. A crash or a damaged file makes delays longer.
type delayTable struct {
	path                string
	delay, tickInterval time.Duration
	logger              *slog.Logger
	// saveTime is when saveChanges, whose calls are serial, last wrote the file.
	saveTime time.Time

	mutex   sync.Mutex
	entries map[blob.Ref]*delayEntry
	isDirty bool
}

type delayEntry struct {
	// arrivalTime is when the purge reached this device's catalog, by this device's clock.
	arrivalTime time.Time
	elapsed     time.Duration
	// countTime is the monotonic time up to which elapsed is counted. It is zero while the delay is not running.
	countTime time.Time
	// sparedDigest and moveDigest are the last arguments of recordSpared, or zero.
	sparedDigest, moveDigest blob.Ref
}

func loadDelayTable(directory string, delay time.Duration, logger *slog.Logger) *delayTable {
	t := &delayTable{
		path: filepath.Join(directory, delayFileName), delay: delay, tickInterval: min(max(delay/ticksPerDelay, minTickInterval), maxTickInterval),
		logger: logger, entries: map[blob.Ref]*delayEntry{},
	}
	data, err := os.ReadFile(t.path)
	if err == nil {
		err = t.decodeEntries(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		clear(t.entries)
		logger.Warn("the delays of all purges start again", "path", t.path, "error", err)
	}
	return t
}

func (t *delayTable) decodeEntries(data []byte) error {
	body := data[:max(0, len(data)-blob.RefSize)]
	isFormat2 := bytes.HasPrefix(body, []byte(format2DelayMagic))
	if (!isFormat2 && !bytes.HasPrefix(body, []byte(delayMagic))) || blob.ComputeRef(body) != blob.Ref(data[len(body):]) {
		return errors.New("the header or the checksum is wrong")
	}
	decoder := codec.NewDecoder(body[len(delayMagic):])
	for decoder.Len() > 0 && decoder.Err() == nil {
		id := decoder.ReadRef()
		t.entries[id] = &delayEntry{arrivalTime: time.Unix(0, int64(decoder.ReadUint64())), elapsed: time.Duration(decoder.ReadBounded(math.MaxInt64)), sparedDigest: decoder.ReadRef()}
		if !isFormat2 {
			t.entries[id].moveDigest = decoder.ReadRef()
		}
	}
	return decoder.Finish()
}

// saveChanges writes the file unless it is current or was written less than minInterval ago, and reports whether it is current.
func (t *delayTable) saveChanges(minInterval time.Duration) (isCurrent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isDirty || time.Since(t.saveTime) < minInterval {
		return !t.isDirty
	}
	data := []byte(delayMagic)
	for id, entry := range t.entries {
		data = binary.AppendUvarint(binary.BigEndian.AppendUint64(append(data, id[:]...), uint64(entry.arrivalTime.UnixNano())), uint64(entry.elapsed))
		data = append(append(data, entry.sparedDigest[:]...), entry.moveDigest[:]...)
	}
	checksum := blob.ComputeRef(data)
	err := atomicfile.Write(t.path, append(data, checksum[:]...))
	if t.saveTime, t.isDirty = time.Now(), err != nil; err != nil {
		t.logger.Warn("cannot save the delays of the purges", "error", err)
	}
	return err == nil
}

// countTime advances the delays to the monotonic time now. isApplied has the purges in force, and says whose delay runs.
func (t *delayTable) countTime(now, date time.Time, isApplied map[blob.Ref]bool) (hasEnded, isCounting bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, isRunning := range isApplied {
		entry := t.entries[id]
		if entry == nil {
			entry = &delayEntry{arrivalTime: date}
			t.entries[id], t.isDirty = entry, true
		}
		if !isRunning || entry.elapsed >= t.delay {
			entry.countTime = time.Time{}
			continue
		}
		if !entry.countTime.IsZero() {
			entry.elapsed += min(max(now.Sub(entry.countTime), 0), 2*t.tickInterval)
			t.isDirty = true
		}
		entry.countTime, hasEnded, isCounting = now, hasEnded || entry.elapsed >= t.delay, true
	}
	return hasEnded, isCounting
}

// resetDelay gives a canceled purge a whole new delay, in case a recovery voids the revocation that canceled it.
func (t *delayTable) resetDelay(id blob.Ref) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isDirty = t.isDirty || t.entries[id] != nil
	delete(t.entries, id)
}

// recordSpared saves the digest of the versions that a prune spares, and that of the moves of its other versions. The
// delay starts again if it spared others before, or if a move may have listed a version since the previous call.
func (t *delayTable) recordSpared(id, sparedDigest, moveDigest blob.Ref) (isRestarted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[id]
	if entry == nil || (entry.sparedDigest == sparedDigest && entry.moveDigest == moveDigest) {
		return false
	}
	hasSparedOthers := !slices.Contains([]blob.Ref{{}, blob.ComputeRef(nil), sparedDigest}, entry.sparedDigest)
	if isRestarted = hasSparedOthers || (!entry.moveDigest.IsZero() && entry.moveDigest != moveDigest); isRestarted {
		entry.elapsed, entry.countTime = 0, time.Time{}
	}
	entry.sparedDigest, entry.moveDigest, t.isDirty = sparedDigest, moveDigest, true
	return isRestarted
}

func (t *delayTable) hasSparedDigest(id blob.Ref) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[id] != nil && !t.entries[id].sparedDigest.IsZero()
}

func (t *delayTable) getRemaining(id blob.Ref) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.entries[id]; entry != nil {
		return max(0, t.delay-entry.elapsed)
	}
	return t.delay
}

// hasArrivedBefore reports whether this device had the purge before date.
func (t *delayTable) hasArrivedBefore(id blob.Ref, date time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[id] != nil && t.entries[id].arrivalTime.Before(date)
}

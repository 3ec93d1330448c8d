package catchup

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	recordFileName = "last-claims"
	// The record of a project names its last maxWrittenCount local claims, and the last received claim of
	// each of maxAuthorCount authors. So a busy author does not displace the others.
	maxWrittenCount = 2
	maxAuthorCount  = 6
	// maxMissingCount bounds the missing claims of a project. One is enough to report a gap.
	maxMissingCount = 256
	// The record is saved this long after a claim was written or received.
	writtenFlushDelay  = 100 * time.Millisecond
	receivedFlushDelay = time.Second
)

// record names the last claims that the device stored for each project, oldest first.
type record map[claim.ProjectID][]recordEntry

type recordEntry struct {
	// author is zero for a claim that was written here.
	author claim.DeviceID
	rank   claim.Rank
}

func (r record) addEntry(id claim.ProjectID, added recordEntry) {
	entries, isWritten := r[id], added.author == claim.DeviceID{}
	isSameKind := func(entry recordEntry) bool { return (entry.author == claim.DeviceID{}) == isWritten }
	limit := maxWrittenCount
	if !isWritten {
		entries, limit = slices.DeleteFunc(entries, func(entry recordEntry) bool { return entry.author == added.author }), maxAuthorCount
	}
	count := 0
	for _, entry := range entries {
		if isSameKind(entry) {
			count++
		}
	}
	if count >= limit {
		oldest := slices.IndexFunc(entries, isSameKind)
		entries = slices.Delete(entries, oldest, oldest+1)
	}
	r[id] = append(entries, added)
}

func (r record) removeRanks(id claim.ProjectID, ranks []claim.Rank) {
	r[id] = slices.DeleteFunc(r[id], func(entry recordEntry) bool { return slices.Contains(ranks, entry.rank) })
}

// encode returns the XXH64 of the rest, and then the project, author and rank of each entry.
func (r record) encode() []byte {
	data := make([]byte, 8)
	for id, entries := range r {
		for _, entry := range entries {
			data = claim.AppendRank(append(append(data, id[:]...), entry.author[:]...), entry.rank)
		}
	}
	binary.BigEndian.PutUint64(data, xxhash.Sum64(data[8:]))
	return data
}

func decodeRecord(data []byte) (record, error) {
	decoded, decoder := record{}, codec.NewDecoder(data)
	if checksum := decoder.ReadUint64(); decoder.Err() != nil || checksum != xxhash.Sum64(data[8:]) {
		return decoded, errors.New("the checksum does not match")
	}
	for decoder.Len() > 0 {
		id, author, rank := claim.ProjectID(decoder.ReadRef()), claim.DeviceID(decoder.ReadRef()), decoder.ReadFixed(claim.RankSize)
		if err := decoder.Err(); err != nil {
			return record{}, err
		}
		decoded.addEntry(id, recordEntry{author, claim.DecodeRank([claim.RankSize]byte(rank))})
	}
	return decoded, nil
}

// loadRecord continues with an empty record if the file is unusable, as it can be after a power loss.
func (t *Tracker) loadRecord() {
	t.record = record{}
	data, err := os.ReadFile(filepath.Join(t.directory, recordFileName))
	if err == nil {
		t.record, err = decodeRecord(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.logger.Warn("ignoring the record of the last claims", "error", err)
	}
}

// saveRecord replaces the file. The periodic saves are not durable, because their fsyncs would delay the
// store's, and an older record only detects less.
func (t *Tracker) saveRecord(isDurable bool) error {
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	t.mutex.Lock()
	data := t.record.encode()
	t.mutex.Unlock()
	path := filepath.Join(t.directory, recordFileName)
	if isDurable {
		return atomicfile.Write(path, data)
	}
	if err := os.WriteFile(path+".tmp", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

func (t *Tracker) scheduleFlushLocked(delay time.Duration) {
	deadline := time.Now().Add(delay)
	if !t.flushTime.IsZero() && !deadline.Before(t.flushTime) {
		return
	}
	if t.flushTime = deadline; t.flushTimer != nil {
		t.flushTimer.Reset(delay)
		return
	}
	t.flushTimer = t.group.RunAfter(delay, func() {
		t.mutex.Lock()
		t.flushTime = time.Time{}
		t.mutex.Unlock()
		if err := t.saveRecord(false); err != nil {
			t.logger.Debug("saving the record of the last claims failed", "error", err)
		}
	})
}

// RecordClaims notes claims that have become durable, and reports whether a project no longer has missing
// claims because of them. It does not access the disk.
func (t *Tracker) RecordClaims(claims []*claim.Claim, isWritten bool) (isGapClosed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, stored := range claims {
		entry := recordEntry{rank: stored.Rank()}
		if !isWritten {
			entry.author = stored.Author
		}
		t.record.addEntry(stored.Project, entry)
		isGapClosed = t.removeMissingLocked(stored.Project, entry.rank) || isGapClosed
	}
	if isWritten {
		t.scheduleFlushLocked(writtenFlushDelay)
	} else {
		t.scheduleFlushLocked(receivedFlushDelay)
	}
	return isGapClosed
}

// removeMissingLocked reports whether rank was the last missing claim. It need not be saved, because
// each start checks the missing claims again.
func (t *Tracker) removeMissingLocked(id claim.ProjectID, rank claim.Rank) (wasLast bool) {
	project := t.state.Projects[id]
	index := slices.Index(project.Missing, rank)
	if index < 0 {
		return false
	}
	project.Missing = slices.Concat(project.Missing[:index], project.Missing[index+1:])
	t.state.Projects[id] = project
	return len(project.Missing) == 0
}

// CheckClaims updates the missing claims of a project: they are those that hasClaim does not find among
// the recorded ones, the missing ones and suspects. It reports whether it found a new one.
func (t *Tracker) CheckClaims(id claim.ProjectID, suspects []claim.Rank, hasClaim func(claim.Rank) (bool, error)) (hasNewLoss bool, err error) {
	t.mutex.Lock()
	var candidates []claim.Rank
	for _, entry := range t.record[id] {
		candidates = append(candidates, entry.rank)
	}
	t.mutex.Unlock()
	absent := slices.DeleteFunc(append(candidates, suspects[:min(len(suspects), maxMissingCount)]...), func(rank claim.Rank) bool {
		isStored, lookupErr := hasClaim(rank)
		err = errors.Join(err, lookupErr)
		return isStored
	})
	if err != nil {
		return false, err
	}
	var missing []claim.Rank
	t.updateProjects([]claim.ProjectID{id}, func(project *projectState) {
		for _, rank := range absent {
			if !slices.Contains(project.Missing, rank) && len(project.Missing) < maxMissingCount {
				project.Missing, hasNewLoss = append(slices.Clip(project.Missing), rank), true
			}
		}
		missing = project.Missing
	})
	// This second lookup also finds a claim whose RecordClaims came between the first and the update.
	for _, rank := range missing {
		if isStored, err := hasClaim(rank); err != nil {
			return hasNewLoss, err
		} else if isStored {
			t.mutex.Lock()
			t.removeMissingLocked(id, rank)
			t.mutex.Unlock()
		}
	}
	if hasNewLoss {
		t.logFailure(t.saveState())
	}
	return hasNewLoss, nil
}

// RecordRank adds a stored claim to the record of a project.
func (t *Tracker) RecordRank(id claim.ProjectID, rank claim.Rank) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.record.addEntry(id, recordEntry{rank: rank})
	t.scheduleFlushLocked(writtenFlushDelay)
}

// HasRecord reports whether the record names a claim of a project.
func (t *Tracker) HasRecord(id claim.ProjectID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.record[id]) > 0
}

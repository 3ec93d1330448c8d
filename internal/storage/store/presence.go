package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
)

const (
	// A result of CheckPacks is reused for this multiple of the time that it took, if the store has more than
	// maxAlwaysCheckedPacks packs, but for at most maxPackCheckAge.
	packCheckIntervalFactor = 20
	maxAlwaysCheckedPacks   = 64
	maxPackCheckAge         = 5 * time.Second
)

type packCheck struct {
	mutex      sync.Mutex
	expiryTime time.Time
}

// CheckPacks returns an error unless the indexed packs are still in their directories, with their lengths, or on disks
// whose failure the epochs reflect. Call it before
// telling another device that a blob is stored, because the index and open handles outlast a deleted file. After a
// difference the store fails, so that the next Open records the loss.
func (s *Store) CheckPacks() error {
	if err := s.operations.begin(); err != nil {
		return err
	}
	defer s.operations.end()
	s.recordDiskStates()
	s.packCheck.mutex.Lock()
	defer s.packCheck.mutex.Unlock()
	startTime := time.Now()
	if err := s.Err(); err != nil || startTime.Before(s.packCheck.expiryTime) {
		return err
	}
	if err := atomicfile.CheckPins(s.directory.joinPath(manifestFileName)); errors.Is(err, atomicfile.ErrDirectoryReplaced) {
		s.requestReopening(err)
		return err
	}
	s.probeMedia()
	defer s.recordDiskStates()
	var changed []packName
	var err error
	rows := s.locations.listPacks()
	for _, online := range s.listOnlineDisks() {
		packs, diskErr := findChangedPacks(online.directory, s.listPacksOn(online.added))
		if !online.isOffline() {
			changed, err = append(changed, packs...), errors.Join(err, diskErr)
		}
	}
	for _, pack := range changed {
		if row, _ := s.locations.getPack(pack.id); row.blobCount > 0 { // Otherwise a compaction has removed it.
			s.requestReopening(fmt.Errorf("another program has deleted or truncated pack %s", pack))
			return s.Err()
		}
	}
	if err == nil && len(rows) > maxAlwaysCheckedPacks {
		s.packCheck.expiryTime = time.Now().Add(min(packCheckIntervalFactor*time.Since(startTime), maxPackCheckAge))
	}
	return err
}

// findChangedPacks reads the sizes of the same packs as Open.
func findChangedPacks(directory *packDirectory, rows []packRow) (changed []packName, err error) {
	packs, err := directory.listPacks()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	isListed, bulkCount := buildPackSet(packs), 0
	for _, row := range slices.Backward(rows) {
		if row.name.packClass == PackClassBulk {
			bulkCount++
		}
		if row.blobCount == 0 || (row.name.packClass == PackClassBulk && bulkCount > maxCheckedBulkPacks && isListed[row.name]) {
			continue
		}
		size, err := directory.getPackSize(row.name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !isPackError(err) {
			return nil, err
		}
		if size < row.cursor {
			changed = append(changed, row.name)
		}
	}
	return changed, nil
}

func buildPackSet(packs []packName) map[packName]bool {
	set := make(map[packName]bool, len(packs))
	for _, pack := range packs {
		set[pack] = true
	}
	return set
}

// requestReopening closes Failed. It flushes first, so that the next Open compares the packs with the whole index.
func (s *Store) requestReopening(cause error) {
	_ = s.index.flush() // An older index only detects less.
	s.index.setFailure(cause)
}

package replication

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	recentFileName = "recent-devices"
	// The first links of a process are saved after firstRecentSaveDelay, and later ones after recentSaveDelay.
	firstRecentSaveDelay = 5 * time.Second
	recentSaveDelay      = 30 * time.Second
)

// recentFile stores the ids of the recently reachable devices, concatenated. They only order dials, so a
// missing or damaged file costs only time.
type recentFile struct {
	isScheduled, wasScheduled atomic.Bool
	// saved is the content of the file, sorted. Calls of save do not overlap.
	saved []claim.DeviceID
}

func (f *recentFile) load(e *Engine) (devices []claim.DeviceID) {
	data, err := os.ReadFile(filepath.Join(e.options.Directory, recentFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		e.options.Logger.Warn("reading the recently reachable devices failed", "error", err)
	}
	for id := range slices.Chunk(data, len(claim.DeviceID{})) {
		if len(id) == len(claim.DeviceID{}) {
			devices = append(devices, claim.DeviceID(id))
		}
	}
	f.saved = slices.SortedFunc(slices.Values(devices), claim.DeviceID.Compare)
	return devices
}

func (f *recentFile) scheduleSave(e *Engine) {
	if f.isScheduled.Swap(true) {
		return
	}
	delay := firstRecentSaveDelay
	if f.wasScheduled.Swap(true) {
		delay = recentSaveDelay
	}
	e.group.RunAfter(delay, func() {
		f.save(e)
		f.isScheduled.Store(false)
	})
}

// save writes the file if the set of devices has changed.
func (f *recentFile) save(e *Engine) {
	e.topology.mutex.Lock()
	devices := e.topology.selector.ListRecent()
	e.topology.mutex.Unlock()
	sorted := slices.SortedFunc(slices.Values(devices), claim.DeviceID.Compare)
	if slices.Equal(sorted, f.saved) {
		return
	}
	var data []byte
	for _, device := range devices {
		data = append(data, device[:]...)
	}
	if err := atomicfile.Write(filepath.Join(e.options.Directory, recentFileName), data); err != nil {
		e.options.Logger.Warn("saving the recently reachable devices failed", "error", err)
		return
	}
	f.saved = sorted
}

package peer

import (
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
)

// snapshotFile stores versioned in-memory state. Concurrent savers share one write and its fsyncs.
type snapshotFile struct {
	path string
	// encode returns the current state and a version that is not newer than it.
	encode func() (data []byte, version uint64, err error)

	mutex        sync.Mutex
	savedVersion uint64
}

// saveVersion returns once a state at least as new as minimumVersion is durable.
func (f *snapshotFile) saveVersion(minimumVersion uint64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.savedVersion >= minimumVersion {
		return nil
	}
	data, version, err := f.encode()
	if err != nil {
		return err
	}
	if err := atomicfile.Write(f.path, data); err != nil {
		return err
	}
	f.savedVersion = version
	return nil
}

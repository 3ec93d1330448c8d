package localtree

import (
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
)

// memberTracker detects the writes to members of a bundle that keep the size and the mtime.
type memberTracker struct {
	// changeTimes is complete before the first member is read.
	changeTimes map[string]time.Time

	mutex sync.Mutex
	// checksums has the members whose bytes were sent as they are on the disk, by path.
	checksums map[string]uint64
}

func newMemberTracker() *memberTracker {
	return &memberTracker{changeTimes: map[string]time.Time{}, checksums: map[string]uint64{}}
}

func (m *memberTracker) recordChangeTime(path string, info fs.FileInfo) error {
	m.changeTimes[path] = platform.GetChangeTime(info)
	return nil
}

// trackChecksum returns an opener whose content records its checksum once it has been read.
func (m *memberTracker) trackChecksum(path string, open tarstream.Opener) tarstream.Opener {
	return func() (tarstream.Member, error) {
		member, err := open()
		if file, isFile := member.Content.(*sourceFile); isFile {
			file.reportChecksum = func(checksum uint64) {
				m.mutex.Lock()
				defer m.mutex.Unlock()
				m.checksums[path] = checksum
			}
		}
		return member, err
	}
}

// checkChangeTime accepts a new ctime only if the member is empty or still has the bytes that were sent.
func (m *memberTracker) checkChangeTime(path string, info fs.FileInfo) error {
	if info.Size() == 0 || platform.GetChangeTime(info).Equal(m.changeTimes[path]) {
		return nil
	}
	m.mutex.Lock()
	expected, isSent := m.checksums[path]
	m.mutex.Unlock()
	if isSent && info.Mode().IsRegular() {
		if checksum, err := computeFileChecksum(path, info.Size()); err != nil || checksum == expected {
			return err
		}
	}
	return fmt.Errorf("the bundle with the member %q changed while it was read; save it again when its program has finished", path)
}

package localtree

import (
	"fmt"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// memberTracker detects the writes to members of a bundle that keep the size and the mtime.
type memberTracker struct {
	// changeTimes is complete before the first member is read.
	changeTimes map[string]time.Time

	mutex sync.Mutex
	// checksums has the checksum of the content that was sent of each member, by path.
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
	reportChecksum := func(checksum uint64) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.checksums[path] = checksum
	}
	return func() (tarstream.Member, error) {
		member, err := open()
		if file, isFile := member.Content.(*sourceFile); isFile {
			file.reportChecksum = reportChecksum
		} else if err == nil && member.Content != nil {
			member.Content = &hashedContent{ReadCloser: member.Content, hasher: xxhash.New(), remaining: member.Size, reportChecksum: reportChecksum}
		}
		return member, err
	}
}

// hashedContent reports its checksum after its last byte.
type hashedContent struct {
	io.ReadCloser
	hasher         *xxhash.Digest
	remaining      int64
	reportChecksum func(uint64)
}

func (c *hashedContent) Read(buffer []byte) (int, error) {
	count, err := c.ReadCloser.Read(buffer)
	_, _ = c.hasher.Write(buffer[:count]) // A hash accepts every write.
	if c.remaining -= int64(count); c.remaining == 0 {
		c.reportChecksum(c.hasher.Sum64())
	}
	return count, err
}

// checkChangeTime accepts a new ctime only if the file is empty or its member still has the content that was sent.
// The member of a sidecar file is its database.
func (m *memberTracker) checkChangeTime(path string, info fs.FileInfo) error {
	if info.Size() == 0 || platform.GetChangeTime(info).Equal(m.changeTimes[path]) {
		return nil
	}
	if isSidecar, err := isSidecar(path); err != nil {
		return err
	} else if isSidecar {
		path, _ = sqlitefile.CutSuffix(path)
	}
	m.mutex.Lock()
	expected, isSent := m.checksums[path]
	m.mutex.Unlock()
	if isSent {
		if checksum, err := computeMemberChecksum(path, info.Mode().Type() == fs.ModeSymlink); err != nil || checksum == expected {
			return err
		}
	}
	return fmt.Errorf("the bundle with the member %q changed while it was read; save it again when its program has finished", path)
}

// computeMemberChecksum hashes the content that would now be sent of the entry at path.
func computeMemberChecksum(path string, isSymlink bool) (_ uint64, err error) {
	var member tarstream.Member
	if isSymlink {
		member, err = OpenSymlink(path, path)
	} else {
		member, _, err = OpenUnit(path, path)
	}
	if err != nil {
		return 0, err
	}
	defer member.Content.Close()
	hasher := xxhash.New()
	_, err = io.Copy(hasher, member.Content)
	return hasher.Sum64(), err
}

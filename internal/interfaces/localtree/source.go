package localtree

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
)

// recentChangeAge exceeds the time for which a page stays dirty. A write through a shared mapping changes the
// file's times only if its page is clean, and so may any write within the resolution of those times.
const recentChangeAge = 2 * time.Minute

// OpenFile returns the regular file at path as a member called name. The caller closes its content.
// If the file changes while it is read, the content fails instead of returning its last
// bytes, so that a consumer never has a whole file of mixed versions.
func OpenFile(path, name string) (tarstream.Member, error) {
	file, err := os.Open(path)
	if err != nil {
		return tarstream.Member{}, err
	}
	info, err := file.Stat()
	if err == nil && !platform.GetFileType(info).IsRegular() {
		err = fmt.Errorf("%q is not a regular file", path)
	}
	if err != nil {
		file.Close()
		return tarstream.Member{}, err
	}
	return tarstream.Member{
		Name:         name,
		IsExecutable: info.Mode()&0o100 != 0,
		ModTime:      info.ModTime(),
		Size:         info.Size(),
		Content:      &sourceFile{file: file, info: info, remaining: info.Size(), hasher: xxhash.New(), isRecent: isRecentlyChanged(info, time.Now())},
	}, nil
}

func isRecentlyChanged(info fs.FileInfo, now time.Time) bool {
	return now.Sub(info.ModTime()).Abs() < recentChangeAge
}

type sourceFile struct {
	file      *os.File
	info      fs.FileInfo
	remaining int64
	// hasher has the bytes that were read or sent.
	hasher *xxhash.Digest
	// isRecent means that equal times do not rule out a write.
	isRecent bool
	// reportChecksum, if set, receives the result of hasher after the last byte of an unchanged file.
	reportChecksum func(uint64)
}

func (s *sourceFile) Read(buffer []byte) (int, error) {
	if s.remaining == 0 {
		return 0, io.EOF
	}
	count, err := s.file.Read(buffer[:min(int64(len(buffer)), s.remaining)])
	_, _ = s.hasher.Write(buffer[:count]) // A hash accepts every write.
	if err == io.EOF {
		return 0, s.newChangeError()
	}
	if int64(count) == s.remaining {
		if err := s.checkUnchanged(); err != nil {
			return 0, err
		}
		if s.reportChecksum != nil {
			s.reportChecksum(s.hasher.Sum64())
		}
	}
	s.remaining -= int64(count)
	return count, err
}

// checkUnchanged compares the bytes that were read with a second read, unless the size and the times decide.
// The ctime alone does not, because a new link or permission changes it too.
func (s *sourceFile) checkUnchanged() error {
	switch current, err := s.file.Stat(); {
	case err != nil:
		return err
	case current.Size() != s.info.Size() || !current.ModTime().Equal(s.info.ModTime()):
		return s.newChangeError()
	case !s.isRecent && platform.GetChangeTime(current).Equal(platform.GetChangeTime(s.info)):
		return nil
	}
	checksum, err := computeChecksum(s.file, s.info.Size())
	if err == nil && checksum != s.hasher.Sum64() {
		return s.newChangeError()
	}
	return err
}

func (s *sourceFile) newChangeError() error {
	return fmt.Errorf("file %q changed while it was read; save it again when its writer has finished", s.file.Name())
}

func computeFileChecksum(path string, size int64) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return computeChecksum(file, size)
}

// computeChecksum hashes the first size bytes of file.
func computeChecksum(file io.ReaderAt, size int64) (uint64, error) {
	hasher := xxhash.New()
	_, err := io.CopyBuffer(hasher, io.NewSectionReader(file, 0, size), make([]byte, min(size+1, copyBufferSize)))
	return hasher.Sum64(), err
}

func (s *sourceFile) Close() error { return s.file.Close() }

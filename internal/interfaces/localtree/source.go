package localtree

import (
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
)

// OpenFile returns the regular file at path as a member called name. The caller closes its content.
// If the file's size or mtime changes while it is read, the content fails instead of returning its last
// bytes, so that a consumer never has a whole file of mixed versions.
func OpenFile(path, name string) (tarstream.Member, error) {
	file, err := os.Open(path)
	if err != nil {
		return tarstream.Member{}, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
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
		Content:      &sourceFile{file: file, info: info, remaining: info.Size()},
	}, nil
}

type sourceFile struct {
	file      *os.File
	info      fs.FileInfo
	remaining int64
}

func (s *sourceFile) Read(buffer []byte) (int, error) {
	if s.remaining == 0 {
		return 0, io.EOF
	}
	count, err := s.file.Read(buffer[:min(int64(len(buffer)), s.remaining)])
	if err == io.EOF || int64(count) == s.remaining {
		current, statErr := s.file.Stat()
		if statErr != nil {
			return 0, statErr
		}
		if err != nil || current.Size() != s.info.Size() || !current.ModTime().Equal(s.info.ModTime()) {
			return 0, fmt.Errorf("file %q changed while it was read; save it again when its writer has finished", s.file.Name())
		}
	}
	s.remaining -= int64(count)
	return count, err
}

func (s *sourceFile) Close() error { return s.file.Close() }

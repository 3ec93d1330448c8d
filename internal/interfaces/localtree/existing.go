package localtree

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
)

// existingFile is a file in the destination that may already have the content of a member.
type existingFile struct {
	*os.File
	info fs.FileInfo
}

// openCandidate opens the file called name, which info describes, if it is readable and has the size of member.
func openCandidate(directory *os.Root, name string, info fs.FileInfo, member tarstream.Member, options WriteOptions) *existingFile {
	if info == nil || member.IsSymlink || info.Size() != member.Size || hasUnmergedSidecars(directory, name, info) {
		return nil
	}
	// New metadata would reach the file's other names too.
	if hasHardLinks(info) && (!info.ModTime().Equal(member.ModTime) || selectMode(info, member.IsExecutable) != info.Mode().Perm()) {
		return nil
	}
	flag := os.O_RDONLY
	if options.Sync {
		flag = os.O_RDWR // Windows flushes only through a writable handle.
	}
	file, err := directory.OpenFile(name, flag, 0)
	if err != nil {
		return nil
	}
	existing := &existingFile{File: file, info: info}
	if !existing.isUnchanged() {
		file.Close()
		return nil
	}
	return existing
}

func (f *existingFile) isUnchanged() bool {
	current, err := f.Stat()
	return err == nil && os.SameFile(f.info, current) && current.Size() == f.info.Size() && current.ModTime().Equal(f.info.ModTime())
}

// compareContent reads member up to the first difference, because equal sizes and mtimes do not prove equal bytes.
// If there is one, it gives member a content that starts from the beginning again.
func (f *existingFile) compareContent(member *tarstream.Member) (isEqual bool, err error) {
	expected := make([]byte, min(member.Size, copyBufferSize))
	actual := make([]byte, len(expected))
	for offset := int64(0); offset < member.Size; offset += copyBufferSize {
		count := min(member.Size-offset, copyBufferSize)
		if _, err := io.ReadFull(member.Content, expected[:count]); err != nil {
			return false, err
		}
		if _, err := f.ReadAt(actual[:count], offset); err != nil || !bytes.Equal(expected[:count], actual[:count]) {
			member.Content = io.NopCloser(io.MultiReader(io.NewSectionReader(f, 0, offset), prefixEnd{f}, bytes.NewReader(expected[:count]), member.Content))
			return false, nil //nolint:nilerr // A file that cannot be read is replaced.
		}
	}
	return true, nil
}

var errChangedMeanwhile = errors.New("another program changed it meanwhile")

// prefixEnd is an empty reader that follows the bytes copied from file. It fails if those may not be the ones
// that were compared, and closes file, which Windows could not replace otherwise.
type prefixEnd struct{ file *existingFile }

func (p prefixEnd) Read([]byte) (int, error) {
	if !p.file.isUnchanged() {
		return 0, errChangedMeanwhile
	}
	return 0, cmp.Or(p.file.Close(), io.EOF)
}

// keepFile gives a file that has the content of member its mtime and executable bit.
func (f *existingFile) keepFile(directory *os.Root, name string, member tarstream.Member, options WriteOptions) error {
	if !f.isUnchanged() {
		return errChangedMeanwhile
	}
	options.AddProgress(member.Size)
	if selectMode(f.info, member.IsExecutable) != f.info.Mode().Perm() {
		copyAccess(directory, name, f.info, member.IsExecutable)
	}
	if !f.info.ModTime().Equal(member.ModTime) {
		if err := directory.Chtimes(name, time.Now(), member.ModTime); err != nil {
			return err
		}
	}
	if options.Sync {
		return platform.SyncFile(f.File)
	}
	return nil
}

// selectMode returns the permissions of previous, with those to execute changed only if isExecutable differs.
func selectMode(previous fs.FileInfo, isExecutable bool) fs.FileMode {
	mode := previous.Mode().Perm()
	switch {
	case previous.IsDir():
		return previous.Mode() & (fs.ModePerm | fs.ModeSetgid | fs.ModeSticky)
	case isExecutable == (mode&0o100 != 0):
		return mode
	case isExecutable:
		return mode | 0o100 | mode&0o044>>2
	}
	return mode &^ 0o111
}

// copyAccess gives the entry called name the owner, group and permissions of previous, as far as the user
// and the file system allow. exFAT, for example, stores none of them.
func copyAccess(directory *os.Root, name string, previous fs.FileInfo, isExecutable bool) {
	mode := selectMode(previous, isExecutable)
	if err := copyOwner(directory, name, previous); err != nil {
		mode &^= 0o070 &^ (mode << 3) // The entry has another group, which gets no more than everyone.
	}
	_ = directory.Chmod(name, mode)
}

package localtree

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
)

const copyBufferSize = 1 << 20

// WriteOptions are the options of ReplaceFile and ExtractArchive.
type WriteOptions struct {
	// AddProgress receives the number of content bytes written since its last call, from several goroutines.
	AddProgress func(byteCount int64)
	// Sync fsyncs each file before its rename and each changed directory after it, so that a power cut loses
	// nothing. It is off by default because it slows the command down and the peer still has the content. Turn it
	// on for a drive that may be unplugged. See journal/bulk-transfer.md.
	Sync bool
	// ReportReplaced receives the path under which a directory was kept after a bundle took its name, and why.
	ReportReplaced func(path, reason string)
	// ReportPrevious, if set, receives the name of each member that is not the current version.
	ReportPrevious func(name string)
	// ReportFailure receives each file, directory or whole bundle that ExtractArchive cannot get or write.
	// If it is nil, the first one ends the extraction, as a full disk always does.
	ReportFailure func(*tarstream.Failure)
}

// ReplaceFile writes member, a file or a symlink, to a temporary name and then renames it to path, whose parents it creates.
func ReplaceFile(path string, member tarstream.Member, options WriteOptions) error {
	directoryPath, name := filepath.Split(path)
	if err := options.createDirectories(filepath.Dir(path)); err != nil {
		return err
	}
	directory, err := os.OpenRoot(directoryPath + ".")
	if err != nil {
		return err
	}
	defer directory.Close()
	if member.Size > tarstream.SmallFileSize { // A small file is not worth a listing of the directory.
		removeStaleTemporaries(directory)
	}
	return replaceChild(directory, name, member, options)
}

// replaceChild follows no symlink: a rename replaces an existing one. It leaves a file that has the content of member in place.
func replaceChild(directory *os.Root, name string, member tarstream.Member, options WriteOptions) (err error) {
	defer func() {
		if err == nil {
			err = options.syncDirectory(directory.Name())
		}
		if err != nil {
			err = fmt.Errorf("write %q: %w", filepath.Join(directory.Name(), name), err)
		}
	}()
	if err := checkShortAlias(directory, name); err != nil {
		return err
	}
	previous, err := directory.Lstat(name)
	if err == nil && previous.IsDir() {
		return errors.New("the destination has a directory of that name")
	}
	if err != nil || !platform.GetFileType(previous).IsRegular() {
		previous = nil
	}
	if existing := openCandidate(directory, name, previous, member, options); existing != nil {
		defer existing.Close()
		isEqual, err := existing.compareContent(&member)
		if err != nil {
			return err
		}
		if isEqual {
			return existing.keepFile(directory, name, member, options)
		}
	}
	temporaryName := newTemporaryName()
	if member.IsSymlink {
		err = createSymlink(directory, temporaryName, member)
	} else {
		err = createFile(directory, temporaryName, member, previous, options)
	}
	if err == nil {
		err = detachSidecars(directory, name, previous, temporaryName, member.Size)
	}
	if err == nil {
		err = directory.Rename(temporaryName, name)
	}
	if err != nil {
		_ = directory.Remove(temporaryName) // It may not exist.
	}
	return err
}

func createSymlink(directory *os.Root, name string, member tarstream.Member) error {
	target, err := tarstream.ReadSymlinkTarget(member.Name, member.Content)
	if err != nil {
		return err
	}
	return directory.Symlink(filepath.FromSlash(target), name) // Unlike os.Symlink, os.Root does not convert the target.
}

// createFile writes a new file. previous is the regular file that it will replace, or nil.
func createFile(directory *os.Root, name string, member tarstream.Member, previous fs.FileInfo, options WriteOptions) error {
	mode := fs.FileMode(0o666)
	if member.IsExecutable {
		mode = 0o777
	}
	if previous != nil {
		mode = 0o600
	}
	file, err := directory.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	var buffer []byte
	if member.Size > tarstream.SmallFileSize {
		buffer = make([]byte, min(member.Size, copyBufferSize))
	}
	size, err := io.CopyBuffer(tarstream.ProgressWriter{Output: file, AddProgress: options.AddProgress}, member.Content, buffer)
	if err == nil && size != member.Size {
		err = fmt.Errorf("received %d of %d bytes", size, member.Size)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err = directory.Chtimes(name, time.Now(), member.ModTime); err == nil && options.Sync {
		file, err = directory.OpenFile(name, os.O_WRONLY, 0) // The permissions of previous may not allow that.
	}
	if previous != nil {
		copyAccess(directory, name, previous, member.IsExecutable)
	}
	if err != nil || !options.Sync {
		return err
	}
	return errors.Join(platform.SyncFile(file), file.Close())
}

package localtree

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tarstream"
)

const (
	temporaryPrefix = ".pmesh-tmp-"
	copyBufferSize  = 1 << 20
)

// WriteOptions are the options of ReplaceFile and ExtractArchive.
type WriteOptions struct {
	// AddProgress receives the number of content bytes written since its last call, from several goroutines.
	AddProgress func(byteCount int64)
	// Sync fsyncs each file before its rename, so that even a power cut leaves no short file under a final
	// name. It is off by default because it slows the command down and the peer still has the content. Turn it
	// on for a drive that may be unplugged. See journal/bulk-transfer.md.
	Sync bool
	// ReportReplaced receives the path under which a directory was kept after a bundle took its name.
	ReportReplaced func(path string)
}

// ReplaceFile writes member, a file or a symlink, to a temporary name and then renames it to path.
func ReplaceFile(path string, member tarstream.Member, options WriteOptions) error {
	directoryPath, name := filepath.Split(path)
	directory, err := os.OpenRoot(directoryPath + ".")
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := detachSidecars(directory, name, member); err != nil {
		return err
	}
	return replaceChild(directory, name, member, options)
}

// replaceChild never opens name: a rename replaces an existing symlink and does not follow it.
func replaceChild(directory *os.Root, name string, member tarstream.Member, options WriteOptions) error {
	temporaryName := temporaryPrefix + rand.Text()
	var err error
	if member.IsSymlink {
		err = createSymlink(directory, temporaryName, member)
	} else {
		err = createFile(directory, temporaryName, member, options)
	}
	if err == nil {
		err = directory.Rename(temporaryName, name)
	}
	if err != nil {
		_ = directory.Remove(temporaryName) // It may not exist.
		return fmt.Errorf("write %q: %w", filepath.Join(directory.Name(), name), err)
	}
	return nil
}

func createSymlink(directory *os.Root, name string, member tarstream.Member) error {
	target, err := tarstream.ReadSymlinkTarget(member.Name, member.Content)
	if err != nil {
		return err
	}
	return directory.Symlink(filepath.FromSlash(target), name) // Unlike os.Symlink, os.Root does not convert the target.
}

func createFile(directory *os.Root, name string, member tarstream.Member, options WriteOptions) error {
	mode := fs.FileMode(0o666)
	if member.IsExecutable {
		mode = 0o777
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
	if err == nil && options.Sync {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return directory.Chtimes(name, time.Time{}, member.ModTime)
}

package localtree

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/bundle"
	"github.com/permanode-mesh/pmesh/internal/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/tarstream"
)

// walkBundle is WalkDirectory without the transient members of the bundle at directory. name is relative to that.
func walkBundle(directory string, visit func(path, name string, entry fs.DirEntry) error) error {
	return WalkDirectory(directory, "", func(path, name string, entry fs.DirEntry) error {
		if bundle.IsTransient(filepath.Base(directory), name) {
			return fs.SkipDir
		}
		return visit(path, name, entry)
	})
}

// computeFingerprint hashes the names, sizes and mtimes in a bundle, except those that a reader of a database changes.
func computeFingerprint(directory string) (string, error) {
	digest := sha256.New()
	err := walkBundle(directory, func(_, name string, entry fs.DirEntry) error {
		if entry.IsDir() {
			fmt.Fprintf(digest, "%q\n", name)
			return nil
		}
		if strings.HasSuffix(name, sqlitefile.SuffixSharedMemory) {
			return nil
		}
		info, err := entry.Info()
		if err == nil && (info.Size() > 0 || !strings.HasSuffix(name, sqlitefile.SuffixWAL)) {
			fmt.Fprintf(digest, "%q %d %d\n", name, info.Size(), info.ModTime().UnixNano())
		}
		return err
	})
	return string(digest.Sum(nil)), err
}

// submitBundle submits the members of the bundle at directory, whose name in the stream is name. Any error
// must end the stream, because the peer saves the members that it has received as the whole bundle.
func (a archiver) submitBundle(directory, name string) error {
	fingerprint, err := computeFingerprint(directory)
	if err != nil {
		return err
	}
	err = walkBundle(directory, func(memberPath, memberName string, entry fs.DirEntry) error {
		return a.submitEntry(memberPath, path.Join(name, memberName), entry)
	})
	if err != nil {
		return err
	}
	// The stream repeats the directory, whose opener is last called after all members have been read.
	return a.submit(func() (tarstream.Member, error) {
		if current, err := computeFingerprint(directory); current != fingerprint {
			return tarstream.Member{}, cmp.Or(err, fmt.Errorf("bundle %q changed while it was read; save it again when its program has finished", directory))
		}
		return tarstream.Member{Name: cmp.Or(name, "."), IsDirectory: true}, nil
	})
}

// ExtractBundle is ExtractArchive for the members of one bundle, which replace the directory destination as a whole.
func ExtractBundle(ctx context.Context, input io.Reader, destination string, options WriteOptions) error {
	destination, err := filepath.Abs(destination)
	if err != nil {
		return err
	}
	parentPath, staged := filepath.Dir(destination), newStagedBundle("", filepath.Base(destination))
	err = ExtractArchive(ctx, input, filepath.Join(parentPath, staged.temporaryPath), options)
	parent, openErr := os.OpenRoot(parentPath)
	if openErr != nil {
		return cmp.Or(err, openErr)
	}
	defer parent.Close()
	return staged.finish(parent, err, options)
}

// stagedBundle is a bundle that is written under a temporary name. Both paths are slash-separated and relative.
type stagedBundle struct{ temporaryPath, path string }

func newStagedBundle(prefix, name string) stagedBundle {
	return stagedBundle{temporaryPath: prefix + temporaryPrefix + rand.Text(), path: prefix + name}
}

// finish gives the bundle its name if writeErr is nil, and otherwise removes it.
func (s stagedBundle) finish(root *os.Root, writeErr error, options WriteOptions) error {
	err := writeErr
	if err == nil {
		err = s.replaceDirectory(root, options)
	}
	if err != nil {
		_ = root.RemoveAll(s.temporaryPath) // The first error is the cause.
	}
	return err
}

// replaceDirectory keeps the previous directory under another name if it has files that the bundle does not replace.
func (s stagedBundle) replaceDirectory(root *os.Root, options WriteOptions) error {
	info, err := root.Lstat(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return root.Rename(s.temporaryPath, s.path)
	}
	if err != nil || !info.IsDir() {
		return cmp.Or(err, fmt.Errorf("write the bundle %q: the destination has a file or symlink of that name", s.path))
	}
	extension := path.Ext(strings.TrimLeft(path.Base(s.path), "."))
	previousPath := strings.TrimSuffix(s.path, extension) + time.Now().Format(".replaced-20060102-150405.000") + extension
	if err := root.Rename(s.path, previousPath); err != nil {
		return err
	}
	if err := root.Rename(s.temporaryPath, s.path); err != nil {
		return errors.Join(err, root.Rename(previousPath, s.path))
	}
	previousDirectory := filepath.Join(root.Name(), previousPath)
	err = WalkDirectory(previousDirectory, s.path+"/", func(filePath, name string, entry fs.DirEntry) error {
		if isSidecar, _ := isSidecar(filePath); isSidecar || entry.IsDir() {
			return nil
		}
		_, err := root.Lstat(name)
		return err
	})
	if err == nil {
		return root.RemoveAll(previousPath)
	}
	options.ReportReplaced(previousDirectory)
	return nil
}

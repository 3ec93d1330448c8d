package localtree

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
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
	err := walkBundle(directory, func(path, name string, entry fs.DirEntry) error {
		if entry.IsDir() && config.IsPeerDirectoryPath(path) {
			return fs.SkipDir
		}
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
// must be in the stream, because the peer otherwise saves the members that it has received as the whole bundle.
func (a archiver) submitBundle(directory, name string) error {
	fingerprint, err := computeFingerprint(directory)
	if err != nil {
		return a.submitFailure(name, err)
	}
	err = walkBundle(directory, func(memberPath, memberName string, entry fs.DirEntry) error {
		return a.submitEntry(memberPath, path.Join(name, memberName), entry)
	})
	if err != nil {
		return a.submitFailure(name, err)
	}
	// The stream repeats the directory, whose opener is last called after all members have been read.
	return a.submit(name, func() (tarstream.Member, error) {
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
	options.ReportFailure = nil
	return extractBelow(ctx, input, filepath.Dir(destination), filepath.Base(destination), options)
}

// stagedBundle is a bundle that is written under a temporary name. Both paths are slash-separated and relative.
type stagedBundle struct {
	temporaryPath, path string
	// prefix is the start of its members' names in the stream.
	prefix    string
	hasFailed atomic.Bool
}

// linkPrevious gives the staged bundle a hard link to the file that member will replace, so that an unchanged file
// needs no more space. A database is left out, because a program that has it open would write to the new bundle.
// If there is no such file, or the file system has no hard links, member is written in full.
func (s *stagedBundle) linkPrevious(root *os.Root, member tarstream.Member) {
	name := strings.TrimPrefix(member.Name, s.prefix)
	previousPath := path.Join(s.path, name)
	for parent := path.Dir(previousPath); len(parent) >= len(s.path) && parent != "."; parent = path.Dir(parent) {
		if info, err := root.Lstat(parent); err != nil || !info.IsDir() {
			return
		}
	}
	info, err := root.Lstat(previousPath)
	if err == nil && info.Mode().IsRegular() && info.Size() == member.Size && info.ModTime().Equal(member.ModTime) &&
		!sqlitefile.IsDatabase(sqlitefile.RootDirectory{Root: root}, previousPath) {
		_ = root.Link(previousPath, path.Join(s.temporaryPath, name))
	}
}

// finish gives the bundle its name if isWhole is set, and otherwise removes it.
func (s *stagedBundle) finish(root *os.Root, isWhole bool, options WriteOptions) (err error) {
	if isWhole {
		err = s.replaceDirectory(root, options)
	}
	if !isWhole || err != nil {
		_ = root.RemoveAll(s.temporaryPath) // The first error is the cause.
	}
	return err
}

// inheritAccess gives the staged directories and files the owners and modes of those that they replace.
func (s *stagedBundle) inheritAccess(root *os.Root, previous fs.FileInfo) {
	inherit := func(name string, previous fs.FileInfo) {
		info, err := root.Lstat(name)
		if err != nil || info.Mode().Type() != previous.Mode().Type() || info.Mode().Type() == fs.ModeSymlink {
			return
		}
		copyAccess(root, name, previous, info.Mode()&0o100 != 0)
	}
	inherit(s.temporaryPath, previous)
	// An entry that cannot be read has no mode to inherit.
	_ = walkEntries(filepath.Join(root.Name(), s.path), s.temporaryPath+"/", func(_, name string, entry fs.DirEntry) error {
		if info, err := entry.Info(); err == nil {
			inherit(name, info)
		}
		return nil
	}, func(string, error) error { return nil })
}

// replaceDirectory keeps the previous directory under another name if it has files that the bundle does not replace.
func (s *stagedBundle) replaceDirectory(root *os.Root, options WriteOptions) error {
	info, err := root.Lstat(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return root.Rename(s.temporaryPath, s.path)
	}
	if err != nil || !info.IsDir() {
		return cmp.Or(err, fmt.Errorf("write the bundle %q: the destination has a file or symlink of that name", s.path))
	}
	s.inheritAccess(root, info)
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

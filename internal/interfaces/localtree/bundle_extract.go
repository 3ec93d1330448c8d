package localtree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// ExtractBundle is ExtractArchive for the members of one bundle, which replace the directory destination as a whole.
func ExtractBundle(ctx context.Context, input io.Reader, destination string, options WriteOptions) error {
	destination, err := filepath.Abs(destination)
	if err != nil {
		return err
	}
	// The caller has refused a symlink that is not to be followed.
	if target, err := filepath.EvalSymlinks(destination); err == nil {
		destination = target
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
	// linkedNames has the members that linkPrevious has linked, relative to the bundle.
	linkedNames []string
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
	if err == nil && platform.GetFileType(info).IsRegular() && info.Size() == member.Size && info.ModTime().Equal(member.ModTime) &&
		!sqlitefile.IsDatabase(sqlitefile.RootDirectory{Root: root}, previousPath) && root.Link(previousPath, path.Join(s.temporaryPath, name)) == nil {
		s.linkedNames = append(s.linkedNames, name)
	}
}

// copyLinkedFiles replaces each file of the new bundle, now at newPath, that is also a file of the one at previousPath by a copy.
func (s *stagedBundle) copyLinkedFiles(root *os.Root, previousPath, newPath string, options WriteOptions) error {
	options.AddProgress = func(int64) {}
	for _, name := range s.linkedNames {
		previous, previousErr := root.Lstat(path.Join(previousPath, name))
		info, err := root.Lstat(path.Join(newPath, name))
		if err == nil && previousErr == nil && os.SameFile(previous, info) {
			if err := replaceWithCopy(root, path.Join(newPath, name), info, options); err != nil {
				return err
			}
		}
	}
	return nil
}

func replaceWithCopy(root *os.Root, name string, info fs.FileInfo, options WriteOptions) error {
	source, err := root.Open(name)
	if err != nil {
		return err
	}
	temporaryName := path.Join(path.Dir(name), newTemporaryName())
	err = createFile(root, temporaryName, tarstream.Member{Content: source, Size: info.Size(), ModTime: info.ModTime(), IsExecutable: info.Mode()&0o100 != 0}, info, options)
	if err = errors.Join(err, source.Close()); err == nil {
		err = root.Rename(temporaryName, name)
	}
	if err == nil {
		err = options.syncDirectory(filepath.Join(root.Name(), path.Dir(name)))
	}
	if err != nil {
		_ = root.Remove(temporaryName) // It may not exist.
	}
	return err
}

// finish gives the bundle its name if isWhole is set, and otherwise removes it.
func (s *stagedBundle) finish(root *os.Root, isWhole bool, options WriteOptions) (err error) {
	if isWhole {
		if err = checkShortAlias(root, s.path); err == nil {
			err = s.replaceDirectory(root, options)
		}
	}
	if !isWhole || err != nil {
		_ = removeTree(root, s.temporaryPath) // The first error is the cause.
	}
	return err
}

// inheritAccess gives the staged directories and files the owners and modes of those that they replace.
func (s *stagedBundle) inheritAccess(root *os.Root, previous fs.FileInfo) {
	copyAccess(root, s.temporaryPath, previous, true)
	// An entry that cannot be read has no mode to inherit.
	_ = walkEntries(filepath.Join(root.Name(), s.path), s.temporaryPath+"/", func(_, name string, entry fs.DirEntry) error {
		staged, err := root.Lstat(name)
		if err != nil || staged.Mode().Type() != (typedEntry{entry}).Type() || entry.Type() == fs.ModeSymlink {
			return fs.SkipDir
		}
		if info, err := entry.Info(); err == nil {
			copyAccess(root, name, info, staged.Mode()&0o100 != 0)
		}
		return nil
	}, func(string, error) error { return nil })
}

// replaceDirectory keeps the previous directory under another name if it has files that the bundle does not replace.
// After an error, except that of the last fsync, the previous directory still has the name.
func (s *stagedBundle) replaceDirectory(root *os.Root, options WriteOptions) error {
	parentPath := filepath.Join(root.Name(), path.Dir(s.path))
	info, err := root.Lstat(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(root.Rename(s.temporaryPath, s.path), options.syncDirectory(parentPath))
	}
	if err != nil || !info.IsDir() {
		return cmp.Or(err, fmt.Errorf("write the bundle %q: the destination has a file or symlink of that name", s.path))
	}
	if hasExtraFiles(root, s.path, s.temporaryPath) {
		if err := s.copyLinkedFiles(root, s.path, s.temporaryPath, options); err != nil {
			return err
		}
	}
	s.inheritAccess(root, info)
	extension := path.Ext(strings.TrimLeft(path.Base(s.path), "."))
	previousPath := strings.TrimSuffix(s.path, extension) + time.Now().Format(".replaced-20060102-150405.000") + extension
	if err := s.exchangeDirectories(root, previousPath); err != nil {
		return err
	}
	if err := options.syncDirectory(parentPath); err != nil {
		return fmt.Errorf("kept the previous directory as %q: %w", previousPath, err)
	}
	reason := "it has files that the bundle lacks"
	if !hasExtraFiles(root, previousPath, s.path) {
		if err = removeTree(root, previousPath); err == nil {
			return nil
		}
		reason = fmt.Sprintf("not all of it could be removed: %v", err)
	} else if err := s.copyLinkedFiles(root, previousPath, s.path, options); err != nil {
		reason += fmt.Sprintf("; it shares unchanged files with the bundle, which could not be copied: %v", err)
	}
	options.ReportReplaced(filepath.Join(root.Name(), previousPath), reason)
	return nil
}

// exchangeDirectories renames the previous directory to previousPath and gives its name to the staged one, unless
// a program has one of its databases open. That program would go on to commit to files that nobody reads.
func (s *stagedBundle) exchangeDirectories(root *os.Root, previousPath string) error {
	databaseNames := listOpenableDatabases(filepath.Join(root.Name(), s.path))
	checkUnlocked := func(directoryPath string) error {
		for _, name := range databaseNames {
			if err := sqlitefile.CheckUnlocked(sqlitefile.RootDirectory{Root: root}, path.Join(directoryPath, name)); err != nil {
				return fmt.Errorf("write the bundle %q: member %q: %w", s.path, name, err)
			}
		}
		return nil
	}
	if err := checkUnlocked(s.path); err != nil {
		return err
	}
	if err := root.Rename(s.path, previousPath); err != nil {
		return err
	}
	err := checkUnlocked(previousPath)
	if err == nil {
		err = root.Rename(s.temporaryPath, s.path)
	}
	if err != nil {
		return errors.Join(err, root.Rename(previousPath, s.path))
	}
	return nil
}

// listOpenableDatabases returns the files below directory whose size is that of a database, encrypted or not.
func listOpenableDatabases(directory string) (names []string) {
	// No lock can be queried in a directory that cannot be listed. hasExtraFiles keeps it.
	_ = walkEntries(directory, "", func(_, name string, entry fs.DirEntry) error {
		if info, err := entry.Info(); err == nil && platform.GetFileType(info).IsRegular() && (info.Size() == 0 || sqlitefile.IsDatabaseSize(info.Size())) {
			names = append(names, name)
		}
		return nil
	}, func(string, error) error { return nil })
	return names
}

// hasExtraFiles reports whether the directory at previousPath may have a file for which the one at newPath has
// none. newPath is empty for a directory that the bundle lacks. It follows no symlink.
func hasExtraFiles(root *os.Root, previousPath, newPath string) bool {
	findReplacement := func(name string, isDirectory bool) string {
		if info, err := root.Lstat(path.Join(newPath, name)); newPath == "" || err != nil || info.IsDir() != isDirectory {
			return ""
		}
		return path.Join(newPath, name)
	}
	entries, err := os.ReadDir(filepath.Join(root.Name(), previousPath))
	return err != nil || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		name := entry.Name()
		if entry.IsDir() {
			return hasExtraFiles(root, path.Join(previousPath, name), findReplacement(name, true))
		}
		if isSidecar, _ := isSidecar(filepath.Join(root.Name(), previousPath, name)); isSidecar {
			name, _ = sqlitefile.CutSuffix(name)
		}
		return findReplacement(name, false) == ""
	})
}

// removeTree is os.Root.RemoveAll, also for a tree that has write-protected directories.
func removeTree(root *os.Root, name string) error {
	if err := root.RemoveAll(name); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	// The second removal reports what is still not permitted.
	_ = fs.WalkDir(root.FS(), name, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = root.Chmod(name, 0o700)
		}
		return nil
	})
	return root.RemoveAll(name)
}

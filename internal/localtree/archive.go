// Package localtree copies between local directory trees and tar streams, with parallel file I/O.
package localtree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/bundle"
	"github.com/permanode-mesh/pmesh/internal/tarstream"
)

// ArchiveOptions are the options of WriteArchive. AddProgress and ReportSkipped are required.
type ArchiveOptions struct {
	// AddProgress receives the number of content bytes written since its last call.
	AddProgress func(byteCount int64)
	// ReportSkipped receives the path of each socket, device or named pipe, which cannot be stored.
	ReportSkipped func(path string)
	// ReportDatabase receives the name of each SQLite database, possibly twice and from several goroutines.
	ReportDatabase func(name string)
	// Patterns selects the subdirectories that must not change while they are read. IsBundle selects the directory itself.
	Patterns bundle.Patterns
	IsBundle bool
}

// WriteArchive writes the descendants of directory to output as a tar stream. It follows no symlink below directory.
func WriteArchive(ctx context.Context, output io.Writer, directory string, options ArchiveOptions) error {
	return tarstream.Write(ctx, output, options.AddProgress, func(submit func(tarstream.Opener) error) error {
		a := archiver{options: options, submit: submit}
		if options.IsBundle {
			return a.submitBundle(directory, "")
		}
		return WalkDirectory(directory, "", func(path, name string, entry fs.DirEntry) error {
			err := a.submitEntry(path, name, entry)
			if err == nil && entry.IsDir() && options.Patterns.MatchName(entry.Name()) {
				err = cmp.Or(a.submitBundle(path, name), fs.SkipDir)
			}
			return err
		})
	})
}

type archiver struct {
	options ArchiveOptions
	submit  func(tarstream.Opener) error
}

func (a archiver) submitEntry(path, name string, entry fs.DirEntry) error {
	switch entry.Type() {
	case fs.ModeDir:
		return a.submit(func() (tarstream.Member, error) { return tarstream.Member{Name: name, IsDirectory: true}, nil })
	case fs.ModeSymlink:
		return a.submit(func() (tarstream.Member, error) { return OpenSymlink(path, name) })
	case 0:
		if isSidecar, err := isSidecar(path); isSidecar || err != nil {
			return err
		}
		return a.submit(func() (tarstream.Member, error) {
			member, isDatabase, err := OpenUnit(path, name)
			if isDatabase && a.options.ReportDatabase != nil {
				a.options.ReportDatabase(name)
			}
			return member, err
		})
	}
	a.options.ReportSkipped(path)
	return nil
}

// MeasureDirectory returns the total size of the regular files below directory.
func MeasureDirectory(ctx context.Context, directory string) (byteCount int64, err error) {
	err = WalkDirectory(directory, "", func(_, _ string, entry fs.DirEntry) error {
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			byteCount += info.Size()
		}
		return ctx.Err()
	})
	return byteCount, err
}

// WalkDirectory visits the descendants of directory, parents first. name is prefix plus the slash-separated relative path.
// visit may return fs.SkipDir to omit the descendants of an entry.
func WalkDirectory(directory, prefix string, visit func(path, name string, entry fs.DirEntry) error) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	if err := checkDistinctNames(directory, entries); err != nil {
		return err
	}
	for _, entry := range entries {
		path, name := filepath.Join(directory, entry.Name()), prefix+entry.Name()
		err := visit(path, name, entry)
		if err == nil && entry.IsDir() {
			err = WalkDirectory(path, name+"/", visit)
		}
		if err != nil && !errors.Is(err, fs.SkipDir) {
			return err
		}
	}
	return nil
}

// checkDistinctNames refuses two names that the peer would normalize to one, because one would replace the other.
func checkDistinctNames(directory string, entries []fs.DirEntry) error {
	originalNames := make(map[string]string, len(entries))
	for _, entry := range entries {
		normalized := norm.NFC.String(entry.Name())
		if other, exists := originalNames[normalized]; exists {
			return fmt.Errorf("names %+q and %+q in %q are equal in Unicode form NFC; rename one", other, entry.Name(), directory)
		}
		originalNames[normalized] = entry.Name()
	}
	return nil
}

// OpenSymlink returns the symlink at path as a member called name.
func OpenSymlink(path, name string) (tarstream.Member, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return tarstream.Member{}, err
	}
	target, err := os.Readlink(path)
	target = filepath.ToSlash(target)
	return tarstream.Member{
		Name: name, IsSymlink: true, ModTime: info.ModTime(), Size: int64(len(target)), Content: io.NopCloser(strings.NewReader(target)),
	}, err
}

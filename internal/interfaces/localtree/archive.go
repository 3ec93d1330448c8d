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
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// PeerDirectoryReason explains why a directory for which config.IsPeerDirectory holds is not saved.
const PeerDirectoryReason = "it is the directory of a pmesh peer, which holds secret keys"

// ArchiveOptions are the options of WriteArchive. AddProgress and ReportSkipped are required.
type ArchiveOptions struct {
	// AddProgress receives the number of content bytes written since its last call.
	AddProgress func(byteCount int64)
	// ReportSkipped receives each entry that is never stored: a socket, device, named pipe, peer directory, secret file or orphaned sidecar file.
	ReportSkipped func(path, reason string)
	// ReportFailure receives each entry that cannot be read. If it is nil, the first one ends the stream.
	ReportFailure func(*tarstream.Failure)
	// ReportDatabase receives the name of each SQLite database, possibly twice and from several goroutines.
	ReportDatabase func(name string)
	// SkipsFile, if set, selects files and symlinks to omit. It does not get the members of bundles.
	SkipsFile func(name string) bool
	// Patterns selects the subdirectories that must not change while they are read. IsBundle selects the directory itself.
	Patterns bundle.Patterns
	IsBundle bool
	// FindBundleName, if set, selects further directories. It gets the name of one in the stream, or "" for the directory
	// itself, and returns the name of the bundle that it is saved as, or "". Parents precede their children.
	FindBundleName func(name string) string
}

// WriteArchive writes the descendants of directory to output as a tar stream. It follows no symlink below directory.
func WriteArchive(ctx context.Context, output io.Writer, directory string, options ArchiveOptions) error {
	if config.IsPeerDirectoryPath(directory) {
		return fmt.Errorf("skipped %q and saved nothing: %s", directory, PeerDirectoryReason)
	}
	return tarstream.WritePartial(ctx, output, options.AddProgress, options.ReportFailure, func(submit func(string, tarstream.Opener) error) error {
		a := archiver{options: options, submit: submit}
		if bundleName := a.getBundleName(directory, "", options.IsBundle); bundleName != "" {
			return a.submitBundle(directory, "", bundleName)
		}
		return walkEntries(directory, "", func(path, name string, entry fs.DirEntry) error {
			if !entry.IsDir() && options.SkipsFile != nil && options.SkipsFile(name) {
				return nil
			}
			err := a.submitEntry(path, name, entry)
			if err != nil || !entry.IsDir() {
				return err
			}
			if bundleName := a.getBundleName(path, name, options.Patterns.MatchName(entry.Name())); bundleName != "" {
				return cmp.Or(a.submitBundle(path, name, bundleName), fs.SkipDir)
			}
			return nil
		}, a.submitFailure)
	})
}

type archiver struct {
	options ArchiveOptions
	submit  func(name string, open tarstream.Opener) error
}

func (a archiver) submitFailure(name string, cause error) error {
	return a.submit(strings.ToValidUTF8(name, "\uFFFD"), func() (tarstream.Member, error) { return tarstream.Member{}, cause })
}

// submitEntry returns fs.SkipDir for an entry whose descendants must be omitted.
func (a archiver) submitEntry(path, name string, entry fs.DirEntry) error {
	if !utf8.ValidString(name) {
		if err := a.submitFailure(name, fmt.Errorf("name %q is not valid UTF-8; rename it", path)); err != nil {
			return err
		}
		return fs.SkipDir
	}
	switch entry.Type() {
	case fs.ModeDir:
		if config.IsPeerDirectoryPath(path) {
			a.options.ReportSkipped(path, PeerDirectoryReason)
			return fs.SkipDir
		}
		return a.submit(name, func() (tarstream.Member, error) { return tarstream.Member{Name: name, IsDirectory: true}, nil })
	case fs.ModeSymlink:
		return a.submit(name, func() (tarstream.Member, error) { return OpenSymlink(path, name) })
	case 0:
		if isSecret, err := config.IsSecretFilePath(path); err != nil {
			return a.submitFailure(name, err)
		} else if isSecret {
			a.options.ReportSkipped(path, config.SecretFileReason)
			return nil
		}
		if isSidecar, err := isSidecar(path); err != nil {
			return a.submitFailure(name, err)
		} else if isSidecar {
			databasePath, _ := sqlitefile.CutSuffix(path)
			if _, err := os.Lstat(databasePath); errors.Is(err, fs.ErrNotExist) {
				a.options.ReportSkipped(path, "it is a sidecar file of SQLite whose database is absent")
			}
			return nil
		}
		return a.submit(name, func() (tarstream.Member, error) {
			member, isDatabase, err := OpenUnit(path, name)
			if isDatabase && a.options.ReportDatabase != nil {
				a.options.ReportDatabase(name)
			}
			return member, err
		})
	}
	a.options.ReportSkipped(path, "not a file, symlink or directory")
	return nil
}

// MeasureDirectory returns the total size of the regular files that WriteArchive finds below directory.
func MeasureDirectory(ctx context.Context, directory string) (byteCount int64, err error) {
	err = walkEntries(directory, "", func(path, _ string, entry fs.DirEntry) error {
		if entry.IsDir() && config.IsPeerDirectoryPath(path) {
			return fs.SkipDir
		}
		if info, err := entry.Info(); err == nil && platform.GetFileType(info).IsRegular() {
			byteCount += info.Size()
		}
		return ctx.Err()
	}, func(string, error) error { return nil })
	return byteCount, err
}

// WalkDirectory visits the descendants of directory, parents first. name is prefix plus the slash-separated relative path.
// visit may return fs.SkipDir to omit the descendants of an entry.
func WalkDirectory(directory, prefix string, visit func(path, name string, entry fs.DirEntry) error) error {
	return walkEntries(directory, prefix, visit, func(_ string, cause error) error { return cause })
}

// walkEntries is WalkDirectory, which continues if onFailure returns nil. That receives each subdirectory that cannot be
// listed, and each entry whose name the peer would normalize to that of another one.
func walkEntries(directory, prefix string, visit func(path, name string, entry fs.DirEntry) error, onFailure func(name string, cause error) error) error {
	entries, err := os.ReadDir(directory)
	if err != nil && prefix != "" {
		return onFailure(strings.TrimSuffix(prefix, "/"), err)
	} else if err != nil {
		return err
	}
	originalNames := make(map[string][]string, len(entries))
	for _, entry := range entries {
		normalized := norm.NFC.String(entry.Name())
		originalNames[normalized] = append(originalNames[normalized], entry.Name())
	}
	for _, entry := range entries {
		entry = typedEntry{entry}
		path, name, normalized := filepath.Join(directory, entry.Name()), prefix+entry.Name(), norm.NFC.String(entry.Name())
		if names := originalNames[normalized]; len(names) > 1 {
			err = onFailure(name, fmt.Errorf("names %+q and %+q in %q are equal in Unicode form NFC; rename one", names[0], names[1], directory))
		} else if err = visit(path, name, entry); err == nil && entry.IsDir() {
			err = walkEntries(path, name+"/", visit, onFailure)
		}
		if err != nil && !errors.Is(err, fs.SkipDir) {
			return err
		}
	}
	return nil
}

// typedEntry is an entry with the type that platform.GetFileType gives it.
type typedEntry struct{ fs.DirEntry }

func (e typedEntry) Type() fs.FileMode {
	if e.DirEntry.Type()&fs.ModeIrregular != 0 {
		if info, err := e.Info(); err == nil {
			return platform.GetFileType(info)
		}
	}
	return e.DirEntry.Type()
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

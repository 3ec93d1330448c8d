package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// headerFetchTimeout bounds the wait for the first bytes of a file that is not on this device.
const headerFetchTimeout = 5 * time.Second

// getBundlePatterns returns the patterns of the project of remotePath. If the project cannot be read, the
// request that follows reports why or, while the project is catching up, also uses the defaults.
func getBundlePatterns(ctx context.Context, api *client.Client, remotePath string) bundle.Patterns {
	root, _ := statEntry(ctx, api, apitype.GetProjectName(remotePath))
	return bundle.NewPatterns(root.Attributes)
}

// newBundleFinder returns the localtree.ArchiveOptions.FindBundleName of a put to remotePath. A directory is also saved as a
// bundle if only its destination has the name of one, or if a bundle is listed there.
func newBundleFinder(ctx context.Context, api *client.Client, remotePath string, patterns bundle.Patterns) func(name string) string {
	remotePath = strings.TrimRight(remotePath, "/")
	isListed := map[string]bool{}
	return func(name string) string {
		destination := path.Join(remotePath, name)
		if name == "" && strings.Contains(destination, "/") && patterns.MatchName(path.Base(destination)) {
			return path.Base(destination)
		}
		if name != "" && !isListed[slashpath.GetParent(name)] {
			return ""
		}
		entry, _ := statEntry(ctx, api, destination) // The peer finds no listed bundle either if it cannot read the project.
		if isListed[name] = entry.Type == apitype.TypeDirectory; !entry.Bundle {
			return ""
		}
		if source, isDerived := fold.ParseConflictName(path.Base(destination)); isDerived && source != "" {
			return source
		}
		return path.Base(destination)
	}
}

// isBundleDestination reports whether localPath is meant as a copy of a bundle, and not as a directory that
// also holds other files.
func isBundleDestination(ctx context.Context, api *client.Client, remotePath, localPath string) bool {
	if _, err := os.Lstat(localPath); errors.Is(err, fs.ErrNotExist) {
		return true
	}
	absolutePath, err := filepath.Abs(localPath)
	if err != nil {
		return false
	}
	target, _ := filepath.EvalSymlinks(absolutePath) // The extraction reports the error.
	patterns := getBundlePatterns(ctx, api, remotePath)
	return slices.ContainsFunc([]string{absolutePath, target}, func(candidate string) bool {
		return hasEqualName(candidate, remotePath) || matchBundleKind(patterns, candidate, remotePath)
	})
}

func hasEqualName(localPath, remotePath string) bool {
	return norm.NFC.String(filepath.Base(localPath)) == norm.NFC.String(path.Base(remotePath))
}

// matchBundleKind reports whether localPath has the name of a bundle, and remotePath not that of another kind of bundle.
func matchBundleKind(patterns bundle.Patterns, localPath, remotePath string) bool {
	localName, remoteName := filepath.Base(localPath), path.Base(remotePath)
	return patterns.MatchName(localName) && (!patterns.MatchName(remoteName) || patterns.MatchBothNames(localName, remoteName))
}

// isWholeBundle reports whether a put of the directory localPath replaces all members of a bundle at remotePath.
func isWholeBundle(ctx context.Context, api *client.Client, patterns bundle.Patterns, localPath, remotePath string) bool {
	if isMatch := matchBundleKind(patterns, localPath, remotePath); isMatch || !hasEqualName(localPath, remotePath) {
		return isMatch
	}
	entry, _ := statEntry(ctx, api, strings.TrimRight(remotePath, "/")) // The put reports the error.
	return entry.Bundle
}

// databaseSet holds the remote paths of the SQLite databases that a put has saved. It is safe for concurrent use.
type databaseSet struct {
	mutex sync.Mutex
	paths map[string]struct{}
}

func (s *databaseSet) addPath(remotePath string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.paths == nil {
		s.paths = map[string]struct{}{}
	}
	s.paths[remotePath] = struct{}{}
}

// removeUnsaved removes the databases that failed, whose names are relative to root, and those in the skipped bundles.
// Their stored versions still need their sidecar files.
func (s *databaseSet) removeUnsaved(root string, failedNames, skippedBundles []string) {
	for _, name := range failedNames {
		delete(s.paths, root+"/"+name)
	}
	for _, bundlePath := range skippedBundles {
		maps.DeleteFunc(s.paths, func(remotePath string, _ struct{}) bool {
			return strings.HasPrefix(norm.NFC.String(path.Clean(remotePath)), bundlePath+"/")
		})
	}
}

// deleteSidecars deletes the sidecar files that were stored beside earlier versions of the databases. One that
// stays, as while the project is catching up, is never applied to its database.
func (s *databaseSet) deleteSidecars(ctx context.Context, app *application, api *client.Client) error {
	for remotePath := range s.paths {
		for _, suffix := range sqlitefile.ListSuffixes() {
			switch err := deleteSidecar(ctx, api, remotePath+suffix); {
			case errors.Is(err, apitype.CodeCatchingUp):
				return nil
			case errors.Is(err, apitype.CodeIncomplete):
				app.printNotice("kept %q, which may belong to an earlier version of the database: its content is not on this device", remotePath+suffix)
			case err != nil && !errors.Is(err, apitype.CodeNotFound):
				return fmt.Errorf("delete the outdated file %q: %w", remotePath+suffix, err)
			}
		}
	}
	return nil
}

// deleteSidecar deletes the file at remotePath if its first bytes are those of a sidecar file.
func deleteSidecar(ctx context.Context, api *client.Client, remotePath string) error {
	entry, err := statEntry(ctx, api, remotePath)
	if err != nil || entry.Type != apitype.TypeFile {
		return err
	}
	if entry.Size > 0 {
		file, err := api.OpenFile(ctx, remotePath, client.ReadOptions{Version: entry.Version, Length: int64(sqlitefile.HeaderSize), Wait: headerFetchTimeout})
		if err != nil {
			return err
		}
		defer file.Close()
		if header, err := io.ReadAll(file); err != nil || !sqlitefile.MayBeSidecar(header) {
			return err
		}
	}
	_, err = api.Delete(ctx, remotePath, client.DeleteOptions{Base: entry.Version, Sidecars: apitype.SidecarsOutdated})
	if errors.Is(err, apitype.CodeConflict) {
		return nil
	}
	return err
}

// supersedesListedVersion reports whether a put to remotePath on base, which may be empty, leaves no conflict copy that needs the sidecar files.
func supersedesListedVersion(ctx context.Context, api *client.Client, remotePath, base string) bool {
	if base == "" {
		return true
	}
	entry, err := statEntry(ctx, api, remotePath)
	return err == nil && (strings.HasPrefix(entry.Claim, base) || strings.HasPrefix(entry.Version, base))
}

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
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// getBundlePatterns returns the patterns of the project of remotePath. If the project cannot be read, the
// request that follows reports why or, while the project is catching up, also uses the defaults.
func getBundlePatterns(ctx context.Context, api *client.Client, remotePath string) bundle.Patterns {
	root, _ := statEntry(ctx, api, apitype.GetProjectName(remotePath))
	return bundle.NewPatterns(root.Attributes)
}

// isBundleDestination reports whether localPath is meant as a copy of a bundle, and not as a directory that
// also holds other files.
func isBundleDestination(ctx context.Context, api *client.Client, remotePath, localPath string) bool {
	if _, err := os.Lstat(localPath); errors.Is(err, fs.ErrNotExist) {
		return true
	}
	absolutePath, err := filepath.Abs(localPath)
	return err == nil && getBundlePatterns(ctx, api, remotePath).MatchName(filepath.Base(absolutePath))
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

// deleteSidecars deletes the sidecar files that were stored beside earlier versions of the databases. SQLite
// would apply them to the new versions, and corrupt those. A project that is catching up lists none.
func (s *databaseSet) deleteSidecars(ctx context.Context, api *client.Client) error {
	for remotePath := range s.paths {
		for _, suffix := range sqlitefile.ListSuffixes() {
			entry, err := statEntry(ctx, api, remotePath+suffix)
			if err == nil && entry.Type == apitype.TypeFile && sqlitefile.MayBeSidecar(readHeader(ctx, api, remotePath+suffix)) {
				_, err = api.Delete(ctx, remotePath+suffix, client.DeleteOptions{Base: entry.Claim})
			}
			if errors.Is(err, apitype.CodeCatchingUp) {
				return nil
			}
			if err != nil && !errors.Is(err, apitype.CodeNotFound) {
				return fmt.Errorf("delete the outdated file %q: %w", remotePath+suffix, err)
			}
		}
	}
	return nil
}

// readHeader returns the first bytes of the file at remotePath, or nothing if they are unavailable.
func readHeader(ctx context.Context, api *client.Client, remotePath string) []byte {
	file, err := api.OpenFile(ctx, remotePath, client.ReadOptions{Length: int64(sqlitefile.HeaderSize)})
	if err != nil {
		return nil
	}
	defer file.Close()
	header, _ := io.ReadAll(file)
	return header
}

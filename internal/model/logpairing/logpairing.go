// Package logpairing links the SQLite databases and logs that storage formats 1 to 3 stored as unrelated files. It infers
// from authors and times which belong together, which only the upgrade may do: every later save records the link itself.
package logpairing

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// ListDatabasePaths returns the paths beside which a file with the name of a log or a journal is listed, once project is ready.
func ListDatabasePaths(ctx context.Context, names *namespace.Namespace, project claim.ProjectID) (paths []string, _ error) {
	err := names.ReadMirror(ctx, project, func(mirror *namespace.Mirror) error {
		return mirror.Locator().WalkFiles(ctx, "", func(file namespace.ListedFile) error {
			if path, hasSuffix := sqlitefile.CutSuffix(file.Path); hasSuffix && file.Path != path+sqlitefile.SuffixSharedMemory {
				paths = append(paths, path)
			}
			return nil
		})
	})
	slices.Sort(paths)
	return slices.Compact(paths), err
}

// pair is a listed version of a database with the sidecar files that belong to it, by suffix.
type pair struct {
	database namespace.Entry
	sidecars map[string]namespace.Entry
}

// LinkDatabase replaces each listed version at path by its image, if a listed log or journal belongs to it. It waits up to
// fetchTimeout for each file that this device lacks.
func LinkDatabase(ctx context.Context, names *namespace.Namespace, project claim.ProjectID, path string, fetchTimeout time.Duration) error {
	var pairs []pair
	err := names.ReadMirror(ctx, project, func(mirror *namespace.Mirror) error {
		pairs = listPairs(mirror, path)
		return mirror.Err()
	})
	// Several versions may share a log, which the first link deletes, so all are fetched before that.
	var links []namespace.DatabaseFiles
	fetchContent := func(entry namespace.Entry) claim.FileContent {
		if file, openErr := names.OpenEntry(ctx, project, entry, namespace.OpenOptions{Wait: fetchTimeout}); openErr != nil {
			err = errors.Join(err, openErr)
		} else {
			err = errors.Join(err, file.Close())
		}
		return claim.FileContent{Permanode: entry.Permanode, Ref: entry.Content.Root.Ref}
	}
	for _, next := range pairs {
		link := namespace.DatabaseFiles{Database: fetchContent(next.database), Sidecars: map[string]claim.FileContent{}, IsInferred: true}
		for suffix, sidecar := range next.sidecars {
			link.Sidecars[suffix] = fetchContent(sidecar)
		}
		links = append(links, link)
	}
	for ; len(links) > 0 && err == nil; links = links[1:] {
		_, err = names.ApplySidecars(ctx, project, links[0])
	}
	return err
}

// IsPaired reports whether LinkDatabase would apply sidecar to the listed database beside it.
func IsPaired(ctx context.Context, names *namespace.Namespace, project claim.ProjectID, sidecar namespace.Entry) (isPaired bool, _ error) {
	path, _ := sqlitefile.CutSuffix(sidecar.Path)
	err := names.ReadMirror(ctx, project, func(mirror *namespace.Mirror) error {
		isPaired = slices.ContainsFunc(listPairs(mirror, path), func(found pair) bool {
			return !found.database.IsConflict && found.sidecars[sidecar.Path[len(path):]].Content == sidecar.Content
		})
		return mirror.Err()
	})
	return isPaired, err
}

func listPairs(mirror *namespace.Mirror, path string) (pairs []pair) {
	parentPath, name := slashpath.Split(path)
	for _, database := range mirror.ListChildren(parentPath, []string{name}) {
		if !sqlitefile.IsDatabaseSize(database.Content.Root.Size) || database.Content.IsBundle() || database.IsMerged {
			continue
		}
		found, atRealPath := pair{database: database.Entry, sidecars: map[string]namespace.Entry{}}, database.Entry
		atRealPath.Path = path
		for _, suffix := range sqlitefile.ListSuffixes() {
			for _, sidecar := range slices.Backward(mirror.ListChildren(parentPath, []string{name + suffix})) {
				isFile := !sidecar.Claim.IsZero() && !sidecar.Content.IsBundle() && sidecar.Content.Root.Size > 0
				// The shared memory file has no part in the image, and SQLite builds it again.
				if isFile && (suffix == sqlitefile.SuffixSharedMemory || isPaired(mirror, &atRealPath, &sidecar.Entry)) {
					found.sidecars[suffix] = sidecar.Entry
				}
			}
		}
		if _, hasSharedMemory := found.sidecars[sqlitefile.SuffixSharedMemory]; len(found.sidecars) > 1 || (len(found.sidecars) == 1 && !hasSharedMemory) {
			pairs = append(pairs, found)
		}
	}
	return pairs
}

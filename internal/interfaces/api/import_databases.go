package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// importedDatabases finds the SQLite databases that one import saves together with sidecar files. It is safe for concurrent use.
type importedDatabases struct {
	mutex sync.Mutex
	// files has the normalized paths of the members that may be part of a database. A value is zero until that is saved.
	files map[string]claim.FileContent
}

// inspectMember returns a reader of all of source, which has size bytes and is about to be saved at path.
func (d *importedDatabases) inspectMember(path string, size int64, source io.Reader) (io.Reader, error) {
	_, isCandidate := sqlitefile.CutSuffix(path)
	if sqlitefile.IsDatabaseSize(size) && !isCandidate {
		header := make([]byte, sqlitefile.HeaderSize)
		if _, err := io.ReadFull(source, header); err != nil {
			return nil, err
		}
		isCandidate, source = sqlitefile.MayBeDatabase(header), io.MultiReader(bytes.NewReader(header), source)
	}
	if isCandidate {
		path, _ = namespace.NormalizePath(path) // The save reports an invalid path.
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.files[path] = claim.FileContent{}
	}
	return source, nil
}

func (d *importedDatabases) recordSaved(entry namespace.Entry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, isCandidate := d.files[entry.Path]; isCandidate {
		d.files[entry.Path] = claim.FileContent{Permanode: entry.Permanode, Ref: entry.Content.Root.Ref}
	}
}

// listDatabases returns the saved files that have saved sidecar files, by path.
func (d *importedDatabases) listDatabases() map[string]namespace.DatabaseFiles {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	databases := map[string]namespace.DatabaseFiles{}
	for path, sidecar := range d.files {
		databasePath, hasSuffix := sqlitefile.CutSuffix(path)
		if database := d.files[databasePath]; hasSuffix && !database.Ref.IsZero() && !sidecar.Ref.IsZero() {
			if databases[databasePath].Sidecars == nil {
				databases[databasePath] = namespace.DatabaseFiles{Database: database, Sidecars: map[string]claim.FileContent{}}
			}
			databases[databasePath].Sidecars[path[len(databasePath):]] = sidecar
		}
	}
	return databases
}

// applySidecars replaces each database that the import has saved with a log or a journal by its image.
func (i *treeImport) applySidecars(ctx context.Context) (err error) {
	for _, files := range i.databases.listDatabases() {
		applied, applyErr := i.namespace.ApplySidecars(ctx, i.root.project.ID, files)
		if err = errors.Join(err, applyErr); len(applied.Suffixes) == 0 {
			continue
		}
		if i.result.Claim = formatRef(applied.Image.Claim); i.onSaved != nil {
			i.onSaved(applied.Image)
		}
	}
	return errors.Join(err, i.finishCommit(ctx))
}

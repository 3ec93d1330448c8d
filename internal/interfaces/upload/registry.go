// Package upload records what each upload is to contain, and decides whether its original is safe to erase.
//
// An upload is declared before its first byte. The declaration creates its directories and binds each file to
// the permanode of its parent, so no move separates the files. A file counts as saved only after its claim is
// durable. Every loss of a record therefore makes a verdict stricter or removes it.
package upload

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

const (
	directoryName = "uploads"
	// MaxFileCount bounds the files, and separately the directories, of one upload.
	MaxFileCount = 250_000
	// Beyond either bound the oldest records are deleted, those of fully saved uploads first.
	maxRecordCount       = 200
	maxRecordedFileCount = 2 * MaxFileCount
)

// Options holds the dependencies of a Registry.
type Options struct {
	// Directory is the peer's directory.
	Directory string
	Catalog   *catalog.Catalog
	Namespace *namespace.Namespace
	Syncer    namespace.Syncer
	Copies    *copies.Service
	Now       func() time.Time
	Logger    *slog.Logger
}

// Registry has the uploads of one peer. It is safe for concurrent use.
type Registry struct {
	options   Options
	directory string

	mutex   sync.Mutex
	records map[string]*record
}

// Open loads the records. It logs and skips one that it cannot read, whose upload then has no verdict.
func Open(options Options) *Registry {
	r := &Registry{options: options, directory: filepath.Join(options.Directory, directoryName), records: map[string]*record{}}
	entries, err := os.ReadDir(r.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		options.Logger.Error("list the records of uploads", "error", err)
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != recordExtension {
			continue
		}
		loaded, err := loadRecord(filepath.Join(r.directory, entry.Name()))
		if err != nil {
			options.Logger.Error("read the record of an upload", "name", entry.Name(), "error", err)
			continue
		}
		r.records[loaded.ID] = loaded
	}
	return r
}

func (r *Registry) findRecord(id string) (*record, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if found := r.records[id]; found != nil {
		return found, nil
	}
	return nil, errcode.NotFound.Errorf("this device has no record of the upload %.80q", id)
}

// listRecords returns the records for which isSelected is true, newest first.
func (r *Registry) listRecords(isSelected func(*record) bool) []*record {
	r.mutex.Lock()
	records := slices.Collect(maps.Values(r.records))
	r.mutex.Unlock()
	records = slices.DeleteFunc(records, func(next *record) bool { return !isSelected(next) })
	slices.SortFunc(records, func(a, b *record) int { return cmp.Or(b.DeclaredAt.Compare(a.DeclaredAt), cmp.Compare(a.ID, b.ID)) })
	return records
}

// addRecord durably saves a new record, and deletes those that exceed the bounds.
func (r *Registry) addRecord(declared declaration) (*record, error) {
	if err := os.MkdirAll(r.directory, 0o700); err != nil {
		return nil, err
	}
	if err := atomicfile.SyncDirectory(r.options.Directory); err != nil {
		return nil, err
	}
	added, err := createRecord(filepath.Join(r.directory, declared.ID+recordExtension), declared)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	r.records[added.ID] = added
	r.mutex.Unlock()

	others := r.listRecords(func(other *record) bool { return other != added && !other.isSaved() })
	others = append(others, r.listRecords(func(other *record) bool { return other != added && !slices.Contains(others, other) })...)
	fileCount := len(added.Files)
	for index, other := range others {
		if fileCount += len(other.Files); index+1 >= maxRecordCount || fileCount > maxRecordedFileCount {
			if err := r.Forget(other.ID); err != nil && !errors.Is(err, errcode.NotFound) {
				r.options.Logger.Error("delete the record of an upload", "id", other.ID, "error", err)
			}
		}
	}
	return added, nil
}

// Forget deletes the record of an upload. Its saved files stay.
func (r *Registry) Forget(id string) error {
	found, err := r.findRecord(id)
	if err == nil {
		err = atomicfile.Remove(found.path)
	}
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.records, id)
	}
	return err
}

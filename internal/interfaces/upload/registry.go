// Package upload records what each upload is to contain, and decides whether its original is safe to erase.
//
// An upload is declared before its first byte. The declaration creates its directories and binds each file to
// the permanode of its parent, so no move separates the files. A file counts as saved only after its claim is
// durable. A path is safe only if records cover all of its files, and a record that expires or is unreadable
// leaves a tombstone. The loss of a record therefore never makes a verdict safe.
package upload

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

const (
	directoryName = "uploads"
	// MaxFileCount bounds the files, and separately the directories, of one upload.
	MaxFileCount = 250_000
)

// Options holds the dependencies of a Registry.
type Options struct {
	// Directory is the peer's directory.
	Directory string
	Catalog   *catalog.Catalog
	Namespace *namespace.Namespace
	Syncer    namespace.Syncer
	Copies    *copies.Service
	// RequestCopies keeps this device from freeing versions by itself until copyCount others confirm them.
	RequestCopies func(ctx context.Context, project claim.ProjectID, versions []copies.SavedVersion, copyCount int) error
	Now           func() time.Time
	Logger        *slog.Logger
}

// Registry has the uploads of one peer. It is safe for concurrent use.
type Registry struct {
	options   Options
	directory string

	// fileMutex serializes the replacement and the removal of record files.
	fileMutex sync.Mutex

	mutex   sync.Mutex
	records map[string]*record
}

// Open loads the records. One that it cannot read could be of any path, so it counts as a tombstone at all of them.
func Open(options Options) *Registry {
	r := &Registry{options: options, directory: filepath.Join(options.Directory, directoryName), records: map[string]*record{}}
	entries, err := os.ReadDir(r.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.addUnreadable(directoryName, err)
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != recordExtension {
			continue
		}
		loaded, err := loadRecord(filepath.Join(r.directory, entry.Name()))
		if err != nil {
			r.addUnreadable(strings.TrimSuffix(entry.Name(), recordExtension), err)
			continue
		}
		r.records[loaded.ID] = loaded
	}
	return r
}

func (r *Registry) addUnreadable(id string, cause error) {
	r.options.Logger.Error("read the record of an upload", "id", id, "error", cause)
	r.records[id] = newRecord(r.getRecordPath(id), declaration{ID: id, Source: "unknown original", DeclaredAt: r.options.Now().UTC(), IsTombstone: true})
}

func (r *Registry) getRecordPath(id string) string {
	return filepath.Join(r.directory, id+recordExtension)
}

// getRecord returns nil if there is no such record.
func (r *Registry) getRecord(id string) *record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.records[id]
}

// findRecord returns no tombstone.
func (r *Registry) findRecord(id string) (*record, error) {
	if found := r.getRecord(id); found != nil && !found.IsTombstone {
		return found, nil
	}
	return nil, newNotFoundError(id)
}

func newNotFoundError(id string) error {
	return errcode.NotFound.Errorf("this device has no record of the upload %.80q", id)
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

// addRecord durably saves a new record.
func (r *Registry) addRecord(declared declaration) (*record, error) {
	if err := os.MkdirAll(r.directory, 0o700); err != nil {
		return nil, err
	}
	if err := atomicfile.SyncDirectory(r.options.Directory); err != nil {
		return nil, err
	}
	added, err := createRecord(r.getRecordPath(declared.ID), declared)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	r.records[added.ID] = added
	r.mutex.Unlock()
	return added, nil
}

// replaceRecord replaces previous, unless another request has replaced or deleted it, by a record with the same id.
func (r *Registry) replaceRecord(previous *record, declared declaration) (err error) {
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	if r.getRecord(previous.ID) == previous {
		_, err = r.addRecord(declared)
	}
	return err
}

// Forget deletes the record or the tombstone of an upload. Its saved files stay.
func (r *Registry) Forget(id string) error {
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	found := r.getRecord(id)
	if found == nil {
		return newNotFoundError(id)
	}
	if err := atomicfile.Remove(found.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.records, id)
	return nil
}

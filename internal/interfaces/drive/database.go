package drive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// A SQLite database is published as its image, and its sidecar files stay in the overlay until no program has them open.

// headerKind is what the first bytes of a file say. The values are stored.
type headerKind uint8

const (
	headerUnknown headerKind = iota
	// headerBlank is that of an empty file, and of a sidecar file whose header SQLite has not written or has cleared.
	headerBlank
	headerDatabase
	headerSidecar
	headerOther
)

// minHeaderSize is the length of the magic string of a database.
const minHeaderSize = 16

// classifyHeaderLocked examines data, which f has at offset.
func (d *Drive) classifyHeaderLocked(f *file, data []byte, offset int64) {
	kind := headerOther
	switch {
	case offset > 0:
		return
	case sqlitefile.HasHeader(data):
		kind = headerDatabase
	case sqlitefile.HasSidecarHeader(data):
		kind = headerSidecar
	case len(data) < minHeaderSize && (f.Header == headerDatabase || f.Header == headerSidecar):
		return
	case sqlitefile.MayBeSidecar(data) && f.Header == headerSidecar:
		return
	case sqlitefile.MayBeSidecar(data):
		kind = headerBlank
	}
	if kind != f.Header {
		if f.Header = kind; f.isJournaled {
			d.changes.addFile(f)
		}
	}
}

// findDatabaseSlot returns the slot of the database after which s is named, or nil.
func findDatabaseSlot(s *slot) *slot {
	name, hasSuffix := sqlitefile.CutSuffix(s.name)
	if database := s.directory.slots[name]; hasSuffix && database != nil && database.file != nil && database.file.Header == headerDatabase {
		return database
	}
	return nil
}

func isSidecar(s *slot) bool {
	if _, hasSuffix := sqlitefile.CutSuffix(s.name); !hasSuffix || s.file == nil || s.isDisplaced {
		return false
	}
	return s.file.Header == headerSidecar || (s.file.Header == headerBlank && findDatabaseSlot(s) != nil)
}

func isSharedMemory(s *slot) bool {
	return strings.HasSuffix(s.name, sqlitefile.SuffixSharedMemory) && findDatabaseSlot(s) != nil
}

func listSidecarSlots(database *slot) (slots []*slot) {
	for _, suffix := range sqlitefile.ListSuffixes() {
		if s := database.directory.slots[database.name+suffix]; s != nil && isSidecar(s) {
			slots = append(slots, s)
		}
	}
	return slots
}

// touchDatabaseLocked counts a change of a log or a journal as one of its database.
func (d *Drive) touchDatabaseLocked(s *slot) {
	if database := findDatabaseSlot(s); database != nil && !isSharedMemory(s) && (s.file == nil || isSidecar(s)) {
		d.markChangedLocked(database.file)
	}
}

// holdDatabaseLocked gives a slot to the published database after which n is named, if there is one. A
// program that only reads it still shares sidecar files, which must not meet another version.
func (d *Drive) holdDatabaseLocked(ctx context.Context, n *node) {
	name, hasSuffix := sqlitefile.CutSuffix(n.name)
	if !hasSuffix {
		return
	}
	database, err := d.findChildLocked(ctx, n.parent, name)
	if err != nil || database.file == nil || database.file.IsDirectory {
		return
	}
	if f := database.file; f.Header == headerUnknown && f.SourceLength >= minHeaderSize {
		// Without that chunk, no program has opened the database.
		header := make([]byte, minHeaderSize)
		if _, err := d.peer.Content().GetTrees(f.Project).OpenPartialTree(f.Source.Content.Root).ReadAt(header, 0); err == nil {
			d.classifyHeaderLocked(f, header, 0)
		}
	}
	if database.file.Header == headerDatabase {
		d.ensureSlotLocked(database)
	}
}

// checkStoredSidecarLocked refuses to open a published log or journal that may belong to another version of its
// database. SQLite would apply it even for a query, and the drive would publish the result.
func (d *Drive) checkStoredSidecarLocked(ctx context.Context, n *node) error {
	if _, hasSuffix := sqlitefile.CutSuffix(n.name); !hasSuffix || n.slot != nil || n.bundle != nil {
		return nil
	}
	entry, err := d.getEntryLocked(ctx, n.project, n.path, n.remotePath)
	if err != nil {
		return err
	}
	return d.options.Bundles.CheckSidecar(ctx, n.project, entry)
}

// endTransactionLocked precedes the removal or the truncation of the file of s, which may be nil. For a journal that is a commit.
func (d *Drive) endTransactionLocked(s *slot) {
	if s == nil {
		return
	}
	if database := findDatabaseSlot(s); database != nil && isSidecar(s) {
		database.file.isInTransaction = false
	}
}

// isConsistentDatabase reports whether the file of s has an image of committed transactions, although it is open.
// Without a sidecar file, as in the journal modes MEMORY and OFF or during a copy, only an fsync tells.
func isConsistentDatabase(s *slot) bool {
	return s.file.Header == headerDatabase && (!s.file.isInTransaction || len(listSidecarSlots(s)) > 0)
}

// removeSidecarsLocked removes the sidecar files of a database whose image is published, unless one of them is open.
func (d *Drive) removeSidecarsLocked(database *slot) (areRemoved bool) {
	sidecars := listSidecarSlots(database)
	for _, s := range sidecars {
		if database.file.handleCount > 0 || s.file.handleCount > 0 || s.file.IsUnclosed {
			return false
		}
	}
	for _, s := range sidecars {
		if s.base.isZero() {
			d.removeSlotLocked(s)
			continue
		}
		// A published log belongs to the replaced version.
		f := s.file
		s.file, f.slot, s.changeTime = nil, nil, time.Now()
		d.changes.addSlot(s)
		d.queueSlotLocked(s)
		d.releaseFileLocked(f)
	}
	return true
}

// databaseDirectory implements sqlitefile.Directory for one database and its sidecar files.
type databaseDirectory struct {
	drive    *Drive
	ctx      context.Context
	database *file
}

// databaseName is the name of the database in a databaseDirectory.
const databaseName = "database"

// OpenFile implements sqlitefile.Directory.
func (b databaseDirectory) OpenFile(name string) (sqlitefile.File, error) {
	b.drive.mutex.Lock()
	defer b.drive.mutex.Unlock()
	suffix := strings.TrimPrefix(name, databaseName)
	if suffix == "" {
		return databaseFile{b, b.database}, nil
	}
	if b.database.slot == nil {
		return nil, sqlitefile.ErrChanged
	}
	for _, s := range listSidecarSlots(b.database.slot) {
		if strings.HasSuffix(s.name, suffix) {
			return databaseFile{b, s.file}, nil
		}
	}
	return nil, fs.ErrNotExist
}

// OpenWritable implements sqlitefile.Directory. Reading an image writes nothing.
func (databaseDirectory) OpenWritable(string) (sqlitefile.WritableFile, error) {
	return nil, errors.ErrUnsupported
}

// Remove implements sqlitefile.Directory. Reading an image removes nothing.
func (databaseDirectory) Remove(string) error { return errors.ErrUnsupported }

// databaseFile implements sqlitefile.File.
type databaseFile struct {
	databaseDirectory
	file *file
}

func (f databaseFile) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := f.drive.readFile(f.ctx, f.file, buffer, offset, fetchIdleTimeout)
	if length < len(buffer) && err == nil {
		err = io.EOF
	}
	return length, err
}

// GetState gives the number of writes as the mtime, which is exact.
func (f databaseFile) GetState() (sqlitefile.State, error) {
	f.drive.mutex.Lock()
	defer f.drive.mutex.Unlock()
	return sqlitefile.State{Size: f.file.Size, ModTime: int64(f.file.writeCount.Load())}, nil
}

func (databaseFile) Close() error { return nil }

package upload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A record file has one line for the declaration, and then one for each commit with its saved files. A line is a
// CRC-32 in checksumLength hexadecimal digits and a JSON value. It starts with its line break, which ends a torn line.
const (
	recordExtension = ".log"
	checksumLength  = 8
)

// declaration is the immutable part of a record. Its paths are normalized, and relative to the destination.
type declaration struct {
	ID         string    `json:"id"`
	Project    blob.Ref  `json:"project"`
	Source     string    `json:"source"`
	DeclaredAt time.Time `json:"declared_at"`
	CopyCount  int       `json:"copy_count"`
	// Directories maps the destination, whose path is empty, and the parent of each file to its permanode.
	Directories map[string]blob.Ref `json:"directories"`
	// Files is sorted by path.
	Files []declaredFile `json:"files"`
	// A placeholder has no Files. Its destination is Subpath below Directories[""], which is zero for the project's root.
	IsPlaceholder bool   `json:"placeholder,omitempty"`
	Subpath       string `json:"subpath,omitempty"`
	// PlaceholderID is the placeholder that the client declared for the same original.
	PlaceholderID string `json:"placeholder_id,omitempty"`
	// A tombstone is what remains of an expired record: no Files, and some Directories. If its Project is zero, the record was unreadable.
	IsTombstone bool `json:"tombstone,omitempty"`
	// Digest identifies the original: by computeContentDigest in a tombstone, and by computeListingDigest,
	// with LatestModTime, in a placeholder.
	Digest        blob.Ref  `json:"digest,omitzero"`
	LatestModTime time.Time `json:"latest_mtime,omitzero"`
}

type declaredFile struct {
	Path        string    `json:"path"`
	Size        int64     `json:"size"`
	ModTime     time.Time `json:"mtime,omitzero"`
	Replaces    blob.Ref  `json:"replaces,omitzero"`
	IsGenerated bool      `json:"generated,omitempty"`
}

// savedFile is the version that was saved for Files[Index]. Ref is zero for an unsaved file.
type savedFile struct {
	Index     int      `json:"index"`
	Permanode blob.Ref `json:"permanode"`
	Ref       blob.Ref `json:"ref"`
	// Image, if set, is the image of a database that has replaced this file, which was that database or a sidecar file of it.
	Image *savedFile `json:"image,omitempty"`
}

// record is one upload.
type record struct {
	declaration
	// imageMutex serializes the requests that replace a database by its image.
	imageMutex sync.Mutex
	path       string
	// verificationLock is held while the copies are verified.
	verificationLock *semaphore.Weighted

	// mutex guards the remaining fields and the end of the file.
	mutex        sync.Mutex
	saved        []savedFile
	savedCount   int
	verification verification
}

func newRecord(path string, declared declaration) *record {
	return &record{declaration: declared, path: path, verificationLock: semaphore.NewWeighted(1), saved: make([]savedFile, len(declared.Files))}
}

func encodeLine[Value any](value Value) ([]byte, error) {
	data, err := json.Marshal(value)
	return fmt.Appendf(nil, "\n%08x%s", crc32.ChecksumIEEE(data), data), err
}

func decodeLine[Value any](line []byte) (value Value, err error) {
	if len(line) < checksumLength || string(line[:checksumLength]) != fmt.Sprintf("%08x", crc32.ChecksumIEEE(line[checksumLength:])) {
		return value, errors.New("the line does not match its checksum")
	}
	return value, json.Unmarshal(line[checksumLength:], &value)
}

func createRecord(path string, declared declaration) (*record, error) {
	line, err := encodeLine(declared)
	if err != nil {
		return nil, err
	}
	return newRecord(path, declared), atomicfile.Write(path, line)
}

// loadRecord skips a damaged line of saved files, which then count as unsaved.
func loadRecord(path string) (*record, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	lines := bytes.Split(bytes.TrimPrefix(data, []byte("\n")), []byte("\n"))
	declared, err := decodeLine[declaration](lines[0])
	if err != nil {
		return nil, err
	}
	loaded := newRecord(path, declared)
	for _, line := range lines[1:] {
		// A request that was running when its record expired has appended to the tombstone.
		if files, err := decodeLine[[]savedFile](line); err == nil && !declared.IsTombstone {
			loaded.applySavedLocked(files)
		}
	}
	return loaded, nil
}

// appendSaved durably records files, whose claims are durable.
func (r *record) appendSaved(files []savedFile) error {
	line, err := encodeLine(files)
	if err != nil || len(files) == 0 {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		_, err = file.Write(line)
		err = errors.Join(err, platform.SyncFile(file), file.Close())
	}
	if err != nil {
		return fmt.Errorf("update the record of upload %s: %w", r.ID, err)
	}
	r.applySavedLocked(files)
	return nil
}

// applySavedLocked keeps the first content of each file, so that a verdict never describes a mix of two originals.
func (r *record) applySavedLocked(files []savedFile) {
	for _, file := range files {
		switch previous := &r.saved[file.Index]; {
		case previous.Ref.IsZero():
			*previous = file
			r.savedCount++
		case previous.Ref == file.Ref:
			*previous = file
		}
	}
}

func (r *record) getSaved(index int) savedFile {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.saved[index]
}

func (r *record) listSaved() []savedFile {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.saved)
}

func (r *record) isSaved() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.IsPlaceholder && r.savedCount == len(r.saved)
}

func (d *declaration) getProject() claim.ProjectID { return claim.ProjectID(d.Project) }

// getLocation returns the directory's permanode and the name of Files[index].
func (d *declaration) getLocation(index int) (directory blob.Ref, name string) {
	parent, name := slashpath.Split(d.Files[index].Path)
	return d.Directories[parent], name
}

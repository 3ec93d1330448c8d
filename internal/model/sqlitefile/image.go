package sqlitefile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"io"
	"io/fs"
	"runtime"
	"time"
)

// A write within these intervals after the previous one may leave the mtime unchanged.
const (
	fineTimeResolution   = 50 * time.Millisecond
	coarseTimeResolution = 2100 * time.Millisecond
)

// Image is a database file as SQLite would recover it: with the unfinished transaction of its rollback
// journal undone, and the committed ones of its write-ahead log applied.
//
// The image is consistent if the database file did not change between a stat that precedes the scan of
// the sidecar files and one that follows the last read. SQLite writes a page to the database file only
// after the journal has its old bytes or the log its new ones, so the overlays cover every page that
// was written before the first stat. Transactions that commit to the log meanwhile do not matter.
type Image struct {
	directory Directory
	name      string
	database  File
	state     State
	// isRecent is set if state may be equal after another write. The image is then read twice.
	isRecent bool
	// overlays is in the order of application.
	overlays      []*overlay
	size, modTime int64

	offset int64
	digest maphash.Hash
}

// OpenImage opens the database called name. The caller closes the image.
func OpenImage(directory Directory, name string) (*Image, error) {
	database, err := directory.OpenFile(name)
	if err != nil {
		return nil, err
	}
	image := &Image{directory: directory, name: name, database: database}
	if err = image.loadOverlays(); err == nil {
		err = image.checkJournaled()
	}
	if err != nil {
		return nil, errors.Join(err, image.Close())
	}
	return image, nil
}

func (i *Image) loadOverlays() (err error) {
	now := time.Now().UnixNano()
	if i.state, err = i.database.GetState(); err != nil {
		return err
	}
	resolution := fineTimeResolution
	if i.state.ModTime%int64(time.Second) == 0 {
		resolution = coarseTimeResolution
	}
	i.size, i.modTime, i.isRecent = i.state.Size, i.state.ModTime, now-i.state.ModTime < int64(resolution)
	return cmp.Or(i.loadOverlay(SuffixJournal, scanJournal), i.loadOverlay(SuffixWAL, scanWAL))
}

func (i *Image) loadOverlay(suffix string, scan func(File, int64) (*overlay, error)) error {
	if i.size == 0 {
		return nil // SQLite discards the sidecar files of an empty database.
	}
	file, err := i.directory.OpenFile(i.name + suffix)
	if err != nil {
		return ignoreAbsence(err)
	}
	var loaded *overlay
	state, err := file.GetState()
	if err == nil {
		loaded, err = scan(file, state.Size)
	}
	if loaded == nil || err != nil {
		return errors.Join(err, file.Close())
	}
	i.overlays, i.size = append(i.overlays, loaded), loaded.databaseSize
	if suffix == SuffixWAL {
		i.modTime = max(i.modTime, state.ModTime)
	}
	return nil
}

// checkJournaled refuses a database that a program has locked for writing without using a sidecar file, as in
// the journal modes MEMORY and OFF. Nothing tells then whether a transaction is partly written.
//
// A connection with locking_mode=EXCLUSIVE keeps the lock between transactions. Each of its commits ends by
// clearing the journal, and may then truncate the database file. A journal that is older than that file is therefore
// from an earlier connection, unless it is still open.
func (i *Image) checkJournaled() error {
	const writeVersionOffset, walWriteVersion = 18, 2
	if len(i.overlays) > 0 || !isLockedExclusively(i.database) {
		return nil
	}
	writeVersion, err := readAtMost(i.database, writeVersionOffset, 1)
	if err != nil || bytes.Equal(writeVersion, []byte{walWriteVersion}) {
		return err
	}
	journal, err := i.directory.OpenFile(i.name + SuffixJournal)
	if err != nil {
		return cmp.Or(ignoreAbsence(err), ErrChanged)
	}
	defer journal.Close()
	if state, err := journal.GetState(); err != nil || (state.ModTime < i.state.ModTime && !isOpenInLockHolder(journal)) {
		return cmp.Or(err, ErrChanged)
	}
	return nil
}

// isOpenInLockHolder reports whether the connection that has locked the database is known to have journal open.
// SQLite closes the journal when it releases the lock, except on Windows.
func isOpenInLockHolder(journal File) bool {
	detector, detectsWriters := journal.(interface{ HasWriter() bool })
	return runtime.GOOS != "windows" && detectsWriters && detector.HasWriter()
}

// Size returns the length of the image in bytes.
func (i *Image) Size() int64 { return i.size }

// HasOverlays reports whether a sidecar file has committed pages, or those from before an unfinished transaction.
func (i *Image) HasOverlays() bool { return len(i.overlays) > 0 }

// ModTime returns the time of the last write to the database file or its log, in nanoseconds since the Unix epoch.
func (i *Image) ModTime() int64 { return i.modTime }

// InspectLastPage reports whether the image ends before the last page that its header counts, or has only zeros in
// that page. Both are false if the header has no valid count, as before SQLite 3.7.0.
func (i *Image) InspectLastPage() (isTruncated, isZero bool, err error) {
	const headerSize, pageSizeOffset, changeCounterOffset, pageCountOffset, validForOffset = 100, 16, 24, 28, 92
	header := make([]byte, headerSize)
	if err := i.readRange(header, 0); err != nil {
		return false, false, err
	}
	pageSize, pageCount := int64(binary.BigEndian.Uint16(header[pageSizeOffset:])), readUint32(header, pageCountOffset)
	if pageSize == 1 {
		pageSize = maxPageSize
	}
	if !isValidPageSize(pageSize) || pageCount == 0 || readUint32(header, changeCounterOffset) != readUint32(header, validForOffset) {
		return false, false, nil
	}
	page := make([]byte, pageSize)
	err = i.readRange(page, (pageCount-1)*pageSize)
	return i.size < pageCount*pageSize, len(bytes.TrimLeft(page, "\x00")) == 0, err
}

// Close closes the files.
func (i *Image) Close() error {
	err := i.database.Close()
	for _, next := range i.overlays {
		err = errors.Join(err, next.file.Close())
	}
	return err
}

// Read implements io.Reader. Unless the image is consistent, it fails with ErrChanged instead of
// returning the last bytes.
func (i *Image) Read(buffer []byte) (int, error) {
	if i.offset == i.size {
		return 0, io.EOF
	}
	buffer = buffer[:min(int64(len(buffer)), i.size-i.offset)]
	err := i.readRange(buffer, i.offset)
	if i.isRecent {
		_, _ = i.digest.Write(buffer) // It cannot fail.
	}
	if err == nil && i.offset+int64(len(buffer)) == i.size {
		err = i.validate()
	}
	if err != nil {
		return 0, err
	}
	i.offset += int64(len(buffer))
	return len(buffer), nil
}

func (i *Image) readRange(buffer []byte, offset int64) error {
	count, err := i.database.ReadAt(buffer, offset)
	clear(buffer[count:])
	err = ignoreEndOfFile(err)
	for _, next := range i.overlays {
		err = cmp.Or(err, next.patchRange(buffer, offset))
	}
	return err
}

func (i *Image) validate() error {
	if i.isRecent {
		if err := i.compareWithSecondRead(); err != nil {
			return err
		}
	}
	for _, next := range i.overlays {
		if header, err := readAtMost(next.file, 0, len(next.header)); err != nil || !bytes.Equal(header, next.header) {
			return cmp.Or(err, ErrChanged)
		}
	}
	if state, err := i.database.GetState(); err != nil || state != i.state {
		return cmp.Or(err, ErrChanged)
	}
	return nil
}

func (i *Image) compareWithSecondRead() error {
	second, err := OpenImage(i.directory, i.name)
	if err != nil {
		return err
	}
	defer second.Close()
	var digest maphash.Hash
	digest.SetSeed(i.digest.Seed())
	second.isRecent = false
	if _, err := io.CopyBuffer(&digest, second, make([]byte, scanBufferSize)); err != nil || digest.Sum64() != i.digest.Sum64() {
		return cmp.Or(err, ErrChanged)
	}
	return nil
}

// MergeSidecars makes the database file called name equal to its image and removes its sidecar files, as
// SQLite does when it opens and closes a database. The file can then be replaced, renamed or removed on
// its own. No crash changes the image. The error is ErrInUse while a program holds a lock on the database.
func MergeSidecars(directory Directory, name string) (err error) {
	database, err := directory.OpenWritable(name)
	if errors.Is(err, fs.ErrPermission) && hasOnlyEmptySidecars(directory, name) {
		// A reader of a read-only database leaves these behind.
		if err := CheckUnlocked(directory, name); err != nil {
			return err
		}
		return RemoveSidecars(directory, name)
	}
	if err != nil {
		return err
	}
	image := &Image{directory: directory, name: name, database: database}
	defer database.Close() // This releases the lock.
	if err = lockExclusively(database); err != nil {
		return err
	}
	if err = image.loadOverlays(); err == nil && len(image.overlays) > 0 {
		err = image.writeOverlays(database)
	}
	for _, next := range image.overlays {
		err = errors.Join(err, next.file.Close())
	}
	if err != nil {
		return err
	}
	return RemoveSidecars(directory, name)
}

func hasOnlyEmptySidecars(directory Directory, name string) bool {
	for _, suffix := range []string{SuffixWAL, SuffixJournal} {
		if header, err := ReadHeader(directory, name+suffix); len(header) > 0 || ignoreAbsence(err) != nil {
			return false
		}
	}
	return true
}

// RemoveSidecars removes the sidecar files of the database called name without merging them.
func RemoveSidecars(directory Directory, name string) (err error) {
	for _, suffix := range ListSuffixes() {
		if header, headerErr := ReadHeader(directory, name+suffix); err == nil && headerErr == nil && MayBeSidecar(header) {
			err = ignoreAbsence(directory.Remove(name + suffix))
		}
	}
	return err
}

func (i *Image) writeOverlays(database WritableFile) error {
	for _, next := range i.overlays {
		page := make([]byte, next.pageSize)
		for pageIndex := range next.offsets {
			offset := pageIndex * next.pageSize
			if offset >= i.size {
				continue
			}
			if err := next.patchRange(page, offset); err != nil {
				return err
			}
			if _, err := database.WriteAt(page, offset); err != nil {
				return err
			}
		}
	}
	if err := database.Truncate(i.size); err != nil {
		return err
	}
	return database.Sync()
}

package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/store/timedfs"
)

const (
	// maxWriteBufferSize bounds the buffer in which small records are joined into one write.
	maxWriteBufferSize = 256 << 10
	// minUnbufferedSize is the payload size from which a system call costs less than a copy.
	minUnbufferedSize = 64 << 10
	// writebackSize is the step in which the disk starts on a large group while the rest is still being copied.
	writebackSize = 1 << 20
	// hashBytesPerWorker is the amount of hashing that is worth a goroutine.
	hashBytesPerWorker = 512 << 10
	maxVerifierCount   = 8
	// maxSmallPackRecordCount bounds the locations that the compaction of a small pack moves, as after the purge of one file.
	maxSmallPackRecordCount = 1 << 16
)

// packWriter appends records to one pack. After an error it must be closed.
type packWriter struct {
	pack          packName
	directory     *packDirectory
	file          vfs.File
	length        int64 // the end of the last record
	durableLength int64
	recordCount   int64 // of a continued pack, it omits the decisions and the dropped blobs of earlier runs
	codec         *compression.Codec
	paddedLength  int64 // the end of the zeros that this writer has written after the records
	// table lists the records of a bulk pack.
	table []byte
	// identity is that of file, or nil for a simulated file system.
	identity fs.FileInfo
}

// createPack durably creates a pack that has only its header.
func createPack(directory *packDirectory, pack packName) (*packWriter, error) {
	file, err := directory.fs.Create(directory.getPackPath(pack), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	writer := &packWriter{pack: pack, directory: directory, file: file, codec: directory.codec}
	if err = writer.write(encodeEnvelope(packMagic, nil)); err == nil {
		err = writer.sync()
	}
	if err == nil {
		err = directory.sync()
	}
	if err == nil {
		writer.identity, err = directory.getPackIdentity(pack)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), directory.removePack(pack))
	}
	return writer, nil
}

// checkLinked fails if another program has deleted or replaced the pack. Writes and fsyncs of the open file
// would still succeed, but no later start would find their records.
func (w *packWriter) checkLinked() error {
	current, err := w.directory.getPackIdentity(w.pack)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && current != nil && (!os.SameFile(w.identity, current) || current.Size() < w.length)) {
		return errors.New("another program has deleted, moved, truncated or replaced the pack")
	}
	return err
}

// isFull reports whether the next group needs a new pack.
func (w *packWriter) isFull(packSize int64) bool {
	return w.length >= packSize || (w.pack.packClass == PackClassSmall && w.recordCount >= maxSmallPackRecordCount)
}

func (w *packWriter) write(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	_, err := w.file.WriteAt(data, w.length)
	start := w.length / writebackSize * writebackSize
	w.length += int64(len(data))
	if end := w.length / writebackSize * writebackSize; end > start {
		_ = timedfs.UseDescriptor(w.file, nil, end, func(file vfs.File, _ []byte) error { // The next call reports an offline disk.
			startWriteback(file, start, end)
			return nil
		})
	}
	return err
}

func (w *packWriter) sync() error {
	if err := w.file.SyncData(); err != nil {
		return fmt.Errorf("fsync: %w", err)
	}
	w.durableLength = w.length
	return nil
}

// appendDurably writes and fsyncs entries, reads back those that ask for it, and sets their locations.
func (w *packWriter) appendDurably(entries []entry) error {
	appendPart := w.appendEntries
	if hasDirectWrites && !slices.ContainsFunc(entries, func(e entry) bool { return !e.bypassesCache }) {
		if err := w.appendEntriesDirectly(entries); err != nil {
			return err
		}
		appendPart = func([]entry) error { return nil }
	}
	// The reads come from the page cache before and after the fsync alike, so they overlap it and the later writes.
	var verifiers errgroup.Group
	verifiers.SetLimit(maxVerifierCount)
	for len(entries) > 0 {
		part, readBack, isFull := splitReadBackPart(entries)
		entries = entries[len(part):]
		err := appendPart(part)
		if err == nil && isFull {
			verifiers.Go(func() error { return w.verifyEntries(readBack) })
		} else if err == nil && len(readBack) > 0 {
			return errors.Join(w.sync(), w.verifyEntries(readBack), verifiers.Wait())
		}
		if err != nil {
			return errors.Join(err, verifiers.Wait())
		}
	}
	return errors.Join(w.sync(), verifiers.Wait())
}

// splitReadBackPart returns the shortest prefix of entries with hashBytesPerWorker to read back, and isFull, or else all.
func splitReadBackPart(entries []entry) (part []entry, readBack []*entry, isFull bool) {
	var byteCount int64
	for i := range entries {
		if entries[i].needsReadBack {
			readBack = append(readBack, &entries[i])
			if byteCount += int64(entries[i].Payload().PlainSize()); byteCount >= hashBytesPerWorker {
				return entries[:i+1], readBack, true
			}
		}
	}
	return entries, readBack, false
}

func sumEncodedSizes(entries []entry) (byteCount int64) {
	for i := range entries {
		byteCount += getEncodedSize(entries[i].Record)
	}
	return byteCount
}

func (w *packWriter) appendEntries(entries []entry) error {
	pooled := pool.Get(int(min(sumEncodedSizes(entries), maxWriteBufferSize)))
	defer pool.Put(pooled)
	buffer := pooled[:0]
	for i := range entries {
		entry := &entries[i]
		if int64(len(buffer))+getEncodedSize(entry.Record) > maxWriteBufferSize {
			if err := w.write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
		buffer = w.appendHeader(buffer, entry, w.length+int64(len(buffer)))
		if len(entry.Data) < minUnbufferedSize {
			buffer = append(buffer, entry.Data...)
			continue
		}
		if err := errors.Join(w.write(buffer), w.write(entry.Data)); err != nil {
			return err
		}
		buffer = buffer[:0]
	}
	return w.write(buffer)
}

// appendHeader appends the header of entry as the record at offset, and sets its location.
func (w *packWriter) appendHeader(buffer []byte, entry *entry, offset int64) []byte {
	header := recordHeader{kind: entry.Kind, encoding: entry.location.encoding, size: int64(len(entry.Data)), isDependent: entry.isDependent, durableLength: w.durableLength, ref: entry.Ref, scope: entry.Scope}
	if entry.IsCompressed {
		header.encoding = encodingZstd
	}
	entry.location = header.getLocation(position{w.pack.id, offset}, entry.Data)
	w.recordCount++
	w.listRecord(entry.Ref, entry.location)
	return appendRecordHeader(buffer, header, w.pack.salt, offset)
}

// verifyEntries reads entries, which are in pack order, and checks them against their refs.
func (w *packWriter) verifyEntries(entries []*entry) error {
	last := entries[len(entries)-1].location
	window := packWindow{file: w.file, codec: w.codec, salt: w.pack.salt, end: last.getEnd()}
	defer window.release()
	for len(entries) > 0 {
		count, err := window.verifyBufferedEntries(entries)
		if err != nil {
			return fmt.Errorf("read back blob %s: %w", entries[count].Ref, err)
		}
		entries = entries[count:]
	}
	return nil
}

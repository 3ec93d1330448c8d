package sqlitefile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
)

// The layouts are those of sections 3 and 4 of https://www.sqlite.org/fileformat2.html.
const (
	// walMagic has its lowest bit set if the checksums read big-endian words.
	walMagic           = 0x377f0682
	walHeaderSize      = 32
	walFrameHeaderSize = 24

	journalMagic      = "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"
	journalHeaderSize = 28
	// journalChecksumStride is the distance of the bytes that the checksum of a record covers.
	journalChecksumStride = 200
	minSectorSize         = 32
	maxSuperJournalName   = 4096

	scanBufferSize = 256 << 10
)

// overlay is the pages of a sidecar file that take precedence over those of the database file.
type overlay struct {
	file File
	// header is the start of file. SQLite changes it before it overwrites a page that offsets names.
	header   []byte
	pageSize int64
	// offsets maps the index of a page, from 0, to its offset in file.
	offsets map[int64]int64
	// databaseSize is the length of the database in bytes once the pages are applied.
	databaseSize int64
}

func readUint32(data []byte, offset int) int64 { return int64(binary.BigEndian.Uint32(data[offset:])) }

func ignoreEndOfFile(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

// walChecksum is the running checksum of a write-ahead log.
type walChecksum struct {
	order         binary.ByteOrder
	first, second uint32
}

func (c *walChecksum) addBytes(data []byte) {
	for ; len(data) >= 8; data = data[8:] {
		c.first += c.order.Uint32(data) + c.second
		c.second += c.order.Uint32(data[4:]) + c.first
	}
}

func (c *walChecksum) equalsStored(stored []byte) bool {
	return c.first == binary.BigEndian.Uint32(stored) && c.second == binary.BigEndian.Uint32(stored[4:])
}

// scanWAL returns the pages of the committed transactions of a write-ahead log, or nil if it has none.
func scanWAL(file File, size int64) (*overlay, error) {
	header, err := readAtMost(file, 0, walHeaderSize)
	if len(header) < walHeaderSize || readUint32(header, 0)&^1 != walMagic || !isValidPageSize(readUint32(header, 8)) {
		return nil, err
	}
	checksum := walChecksum{order: binary.LittleEndian}
	if readUint32(header, 0)&1 == 1 {
		checksum.order = binary.BigEndian
	}
	if checksum.addBytes(header[:24]); !checksum.equalsStored(header[24:]) {
		return nil, nil
	}
	result := &overlay{file: file, header: header, pageSize: readUint32(header, 8), offsets: map[int64]int64{}}
	frames := bufio.NewReaderSize(io.NewSectionReader(file, walHeaderSize, size-walHeaderSize), scanBufferSize)
	frame, uncommitted := make([]byte, walFrameHeaderSize+result.pageSize), map[int64]int64{}
	for offset := int64(walHeaderSize); ; offset += int64(len(frame)) {
		if _, err = io.ReadFull(frames, frame); err != nil {
			break
		}
		checksum.addBytes(frame[:8])
		checksum.addBytes(frame[walFrameHeaderSize:])
		if readUint32(frame, 0) == 0 || !bytes.Equal(frame[8:16], header[16:24]) || !checksum.equalsStored(frame[16:]) {
			break
		}
		uncommitted[readUint32(frame, 0)-1] = offset + walFrameHeaderSize
		if pageCount := readUint32(frame, 4); pageCount > 0 {
			for pageIndex, pageOffset := range uncommitted {
				result.offsets[pageIndex] = pageOffset
			}
			uncommitted, result.databaseSize = map[int64]int64{}, pageCount*result.pageSize
		}
	}
	if len(result.offsets) == 0 {
		result = nil
	}
	return result, ignoreEndOfFile(err)
}

// scanJournal returns the pages from before the unfinished transaction of a rollback journal, or nil if it has none.
func scanJournal(file File, size int64) (*overlay, error) {
	header, err := readAtMost(file, 0, journalHeaderSize)
	if !isJournalHeader(header) {
		return nil, err
	}
	sectorSize, pageSize := readUint32(header, 20), readUint32(header, 24)
	if !isValidPageSize(pageSize) || sectorSize < minSectorSize || sectorSize > maxPageSize {
		return nil, nil
	}
	if isCommitted, err := isSuperJournalDeleted(file, size); isCommitted || err != nil {
		return nil, err
	}
	result := &overlay{file: file, header: header, pageSize: pageSize, offsets: map[int64]int64{}, databaseSize: readUint32(header, 16) * pageSize}
	for offset := int64(0); isJournalHeader(header); {
		if offset, err = result.addSegment(header, offset+sectorSize, size); offset == 0 {
			break
		}
		offset = (offset + sectorSize - 1) / sectorSize * sectorSize
		header, err = readAtMost(file, offset, journalHeaderSize)
	}
	return result, ignoreEndOfFile(err)
}

func isJournalHeader(header []byte) bool {
	return len(header) == journalHeaderSize && bytes.HasPrefix(header, []byte(journalMagic))
}

// addSegment adds the records from offset on that header announces. It returns the offset after
// them, or 0 if the valid part of the journal ends among them.
func (o *overlay) addSegment(header []byte, offset, size int64) (endOffset int64, err error) {
	records := bufio.NewReaderSize(io.NewSectionReader(o.file, offset, max(0, size-offset)), scanBufferSize)
	record := make([]byte, 4+o.pageSize+4)
	// The greatest count, with which a journal is written without fsync, means all records to the end of the file.
	for range readUint32(header, 8) {
		if _, err := io.ReadFull(records, record); err != nil {
			return 0, err
		}
		checksum := readUint32(header, 12)
		for index := o.pageSize - journalChecksumStride; index > 0; index -= journalChecksumStride {
			checksum += int64(record[4+index])
		}
		if readUint32(record, 0) == 0 || checksum&math.MaxUint32 != readUint32(record, len(record)-4) {
			return 0, nil
		}
		o.offsets[readUint32(record, 0)-1] = offset + 4
		offset += int64(len(record))
	}
	return offset, nil
}

// isSuperJournalDeleted reports whether the journal belongs to a transaction on several databases
// that has committed. Such a journal ends with the name of a file whose removal is the commit.
func isSuperJournalDeleted(file File, size int64) (bool, error) {
	const trailerSize = 8 + len(journalMagic)
	trailerOffset := max(0, size-int64(trailerSize))
	trailer, err := readAtMost(file, trailerOffset, trailerSize)
	if len(trailer) < trailerSize || string(trailer[8:]) != journalMagic {
		return false, err
	}
	nameSize := readUint32(trailer, 0)
	if nameSize == 0 || nameSize > min(maxSuperJournalName, trailerOffset) {
		return false, nil
	}
	name, err := readAtMost(file, trailerOffset-nameSize, int(nameSize))
	_, statErr := os.Lstat(string(name))
	return errors.Is(statErr, fs.ErrNotExist), err
}

// patchRange overwrites the parts of buffer, which holds the database's bytes at offset, that o has pages for.
func (o *overlay) patchRange(buffer []byte, offset int64) error {
	for len(buffer) > 0 {
		offsetInPage := offset % o.pageSize
		part := buffer[:min(int64(len(buffer)), o.pageSize-offsetInPage)]
		if pageOffset, isListed := o.offsets[offset/o.pageSize]; isListed {
			if _, err := o.file.ReadAt(part, pageOffset+offsetInPage); errors.Is(err, io.EOF) {
				return ErrChanged
			} else if err != nil {
				return err
			}
		}
		buffer, offset = buffer[len(part):], offset+int64(len(part))
	}
	return nil
}

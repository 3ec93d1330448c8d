package drive

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	journalName    = "journal"
	dataSuffix     = ".data"
	recoveredName  = "recovered-"
	checksumLength = 8
	// The journal is rewritten once it has grown by minRewriteSize and to rewriteRatio times its size after the last rewrite.
	minRewriteSize = 4 << 20
	rewriteRatio   = 3
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// journal is the directory of the overlay: a log of records, and the data files. docs/storage-format.md has the format.
// Drive.mutex guards it, except for the methods of data files and syncLog.
type journal struct {
	fs        vfs.FS
	directory string
	// logMutex is write-locked, with Drive.mutex held, to replace log. syncLog read-locks it.
	logMutex sync.RWMutex
	// log is nil until the first rewrite, and after a failure, since the file may end in a partial record.
	log                 vfs.File
	size, rewrittenSize int64
}

func (j *journal) getDataPath(id uint64) string {
	return j.fs.PathJoin(j.directory, strconv.FormatUint(id, 16)+dataSuffix)
}

func (j *journal) writeData(id uint64, data []byte, offset int64) error {
	file, err := j.fs.OpenReadWrite(j.getDataPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Close())
}

// syncData makes a data file durable, and with isNew also its name.
func (j *journal) syncData(id uint64, isNew bool) error {
	file, err := j.fs.OpenReadWrite(j.getDataPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = errors.Join(file.Sync(), file.Close()); err != nil || !isNew {
		return err
	}
	return j.syncDirectory(j.directory)
}

// removeData ignores a failure, because the next start removes every data file without a record.
func (j *journal) removeData(id uint64) { _ = j.fs.Remove(j.getDataPath(id)) }

func (j *journal) syncDirectory(path string) error {
	directory, err := j.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func encodeRecord(added record) ([]byte, error) {
	data, err := json.Marshal(added)
	return fmt.Appendf(make([]byte, 0, len(data)+checksumLength+2), "%08x %s\n", crc32.Checksum(data, checksumTable), data), err
}

func decodeRecord(line []byte) (decoded record, isValid bool) {
	text, data, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
	checksum, err := strconv.ParseUint(string(text), 16, 32)
	return decoded, err == nil && uint32(checksum) == crc32.Checksum(data, checksumTable) && json.Unmarshal(data, &decoded) == nil
}

// readRecords visits the records before the first invalid one. isDamaged reports that a valid one follows that.
func (j *journal) readRecords(visit func(record)) (isDamaged bool, err error) {
	log, err := j.fs.Open(j.fs.PathJoin(j.directory, journalName))
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil // Any data file has lost its record.
	} else if err != nil {
		return false, err
	}
	defer log.Close()
	for reader, hasEnded := bufio.NewReader(log), false; ; {
		line, err := reader.ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return false, err
		}
		decoded, isValid := decodeRecord(line)
		switch {
		case isValid && hasEnded:
			return true, nil
		case isValid:
			visit(decoded)
		}
		if hasEnded = hasEnded || !isValid; err != nil {
			return false, nil
		}
	}
}

// cleanDirectory removes the data files that isUsed refuses or, with keepsUnused, renames them.
func (j *journal) cleanDirectory(isUsed func(id uint64) bool, keepsUnused bool) (keptCount int, err error) {
	names, err := j.fs.List(j.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	for _, name := range names {
		text, isData := strings.CutSuffix(name, dataSuffix)
		id, parseErr := strconv.ParseUint(text, 16, 64)
		switch {
		case !isData || parseErr != nil || isUsed(id):
		case keepsUnused:
			keptCount, err = keptCount+1, errors.Join(err, j.fs.Rename(j.getDataPath(id), j.fs.PathJoin(j.directory, recoveredName+text)))
		default:
			j.removeData(id)
		}
	}
	return keptCount, err
}

func (j *journal) needsRewrite() bool {
	return j.log == nil || j.size > max(j.rewrittenSize+minRewriteSize, rewriteRatio*j.rewrittenSize)
}

// appendRecord needs a log.
func (j *journal) appendRecord(added record) error {
	data, err := encodeRecord(added)
	if err == nil {
		_, err = j.log.Write(data)
	}
	if j.size += int64(len(data)); err != nil {
		return errors.Join(err, j.close())
	}
	return nil
}

// rewriteLog durably replaces the log by records.
func (j *journal) rewriteLog(records func(yield func(record) bool)) (err error) {
	path := j.fs.PathJoin(j.directory, journalName)
	if j.log == nil {
		if err := j.fs.MkdirAll(j.directory, 0o700); err != nil {
			return err
		}
		if err := j.syncDirectory(j.fs.PathDir(j.directory)); err != nil {
			return err
		}
	}
	next, err := j.fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	var size int64
	output := bufio.NewWriter(next)
	for added := range records {
		data, encodeErr := encodeRecord(added)
		_, _ = output.Write(data) // Flush returns the error.
		size, err = size+int64(len(data)), errors.Join(err, encodeErr)
	}
	if err = errors.Join(err, output.Flush(), next.Sync()); err == nil {
		err = j.fs.Rename(path+".new", path)
	}
	if err == nil {
		err = j.syncDirectory(j.directory)
	}
	if closeErr := j.close(); err != nil {
		return errors.Join(err, closeErr, next.Close())
	}
	j.logMutex.Lock()
	defer j.logMutex.Unlock()
	j.log, j.size, j.rewrittenSize = next, size, size
	return nil
}

var errNoLog = errors.New("the journal of the drive has failed")

// syncLog makes the records so far durable.
func (j *journal) syncLog() error {
	j.logMutex.RLock()
	defer j.logMutex.RUnlock()
	if j.log == nil {
		return errNoLog
	}
	return j.log.SyncData()
}

func (j *journal) close() (err error) {
	j.logMutex.Lock()
	defer j.logMutex.Unlock()
	if j.log != nil {
		err, j.log = j.log.Close(), nil
	}
	return err
}

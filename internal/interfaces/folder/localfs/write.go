package localfs

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

const (
	// holeSize is the length of the aligned runs of zeros that are left as holes.
	holeSize = 4096
	// writebackInterval is the number of bytes between two writebacks and free space checks.
	writebackInterval = 8 << 20
	holeProbeSize     = 1 << 20
	// reserveBytes is the free space that a large file leaves for small ones and for other programs.
	reserveBytes = 64 << 20
)

// WriteOptions describes the file that WriteFile creates.
type WriteOptions struct {
	Size         int64
	ModTime      time.Time
	IsExecutable bool
	// Template names a file of the directory that probably has most of the bytes, or is empty.
	Template string
	// WaitForBatch, if set, is called between the last write and the fsync. See RunBatch.
	WaitForBatch func()
	// UseDurable, if set, is called after the fsync. It must not change the file.
	UseDurable func(File)
}

// WriteFile creates a durable, sparse file with the bytes that produce writes. After an error the
// caller removes it.
func WriteFile(directory Directory, name string, options WriteOptions, produce func(io.Writer) error) (err error) {
	file, err := directory.CreateFile(name, options.IsExecutable)
	if err != nil {
		return err
	}
	defer func() {
		// Windows may update the mtime when the writing handle is closed.
		if err = errors.Join(err, file.Close()); err == nil && runtime.GOOS == "windows" {
			err = directory.SetTimes(name, getUnreadAccessTime(options.ModTime), options.ModTime)
		}
	}()
	writer := &sparseWriter{directory: directory, file: file, options: options}
	if cloneTemplate(directory, file, options) {
		if err = file.Truncate(options.Size); err == nil {
			err = produce(&patchWriter{writer, make([]byte, patchBlockSize)})
		}
	} else if err = writer.checkCapacity(); err == nil {
		err = produce(writer)
	}
	if err != nil {
		return err
	}
	if writer.dataEnd < options.Size {
		if err := file.Truncate(options.Size); err != nil {
			return err
		}
	}
	if err := directory.SetTimes(name, getUnreadAccessTime(options.ModTime), options.ModTime); err != nil {
		return err
	}
	if options.WaitForBatch != nil {
		if err := file.StartWriteback(); err != nil {
			return err
		}
		options.WaitForBatch()
	}
	if err = file.Sync(); err == nil && options.UseDurable != nil {
		options.UseDurable(file)
	}
	return err
}

type sparseWriter struct {
	directory Directory
	file      File
	options   WriteOptions
	// offset is that of the next byte, and dataEnd the end of the last byte that is not in a hole.
	offset, dataEnd int64
	unflushedBytes  int
}

// checkCapacity refuses a file that exceeds the free space, unless holes may make it fit.
func (w *sparseWriter) checkCapacity() error {
	if w.options.Size <= holeProbeSize {
		return nil
	}
	err := w.requireSpace(w.options.Size)
	if err != nil && w.file.Truncate(holeProbeSize) == nil && w.file.HasHoles() {
		return w.requireSpace(min(w.options.Size, writebackInterval))
	}
	return err
}

func (w *sparseWriter) requireSpace(byteCount int64) error {
	// Where the free space is unknown, the write itself reports a full disk.
	if freeBytes, err := w.directory.GetFreeBytes(); err == nil && freeBytes-reserveBytes < byteCount {
		return errcode.DiskFull.Errorf("disk full: the file has %d bytes, %d are free and %d are reserved", w.options.Size, freeBytes, reserveBytes)
	}
	return nil
}

func (w *sparseWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		length := w.measureRun(rest, true)
		if length == 0 {
			length = w.measureRun(rest, false)
			if err := w.writeRun(rest[:length]); err != nil {
				return len(data) - len(rest), err
			}
		}
		rest, w.offset = rest[length:], w.offset+int64(length)
	}
	return len(data), nil
}

// measureRun returns the length of the leading blocks of data that are all zero, or that are not.
func (w *sparseWriter) measureRun(data []byte, isZero bool) (length int) {
	var zeros [holeSize]byte
	for length < len(data) {
		blockSize := min(len(data)-length, holeSize-int((w.offset+int64(length))%holeSize))
		if bytes.Equal(data[length:length+blockSize], zeros[:blockSize]) != isZero {
			break
		}
		length += blockSize
	}
	return length
}

func (w *sparseWriter) writeRun(data []byte) error {
	if _, err := w.file.WriteAt(data, w.offset); err != nil {
		return err
	}
	w.dataEnd = w.offset + int64(len(data))
	if w.unflushedBytes += len(data); w.unflushedBytes < writebackInterval {
		return nil
	}
	w.unflushedBytes = 0
	return errors.Join(w.file.StartWriteback(), w.requireSpace(min(writebackInterval, w.options.Size-w.dataEnd)))
}

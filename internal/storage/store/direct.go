package store

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/storage/store/timedfs"
)

const (
	// directAlignment is a multiple of the usual sizes of pages and blocks, so no page is written both
	// directly and through the page cache.
	directAlignment  = 64 << 10
	directBufferSize = 2 << 20
)

// directAppender writes a byte stream past the page cache, except for its unaligned start and end. It
// fills one buffer while the other is written. journal/large-file-transfer.md has the measurements.
type directAppender struct {
	writer *packWriter
	// buffer holds the bytes from writer.length on.
	buffer, spare []byte
	running       errgroup.Group
}

// appendEntriesDirectly is appendEntries without the cost of filling the page cache.
func (w *packWriter) appendEntriesDirectly(entries []entry) (err error) {
	appender := &directAppender{writer: w, buffer: pool.Get(directBufferSize)[:0], spare: pool.Get(directBufferSize)}
	for i := 0; i < len(entries) && err == nil; i++ {
		if err = appender.appendBytes(w.appendHeader(nil, &entries[i], w.length+int64(len(appender.buffer)))); err == nil {
			err = appender.appendBytes(entries[i].Data)
		}
	}
	for len(appender.buffer) > 0 && err == nil {
		err = appender.writeBuffer()
	}
	err = cmp.Or(appender.running.Wait(), err)
	pool.Put(appender.buffer)
	pool.Put(appender.spare)
	return err
}

func (a *directAppender) appendBytes(data []byte) error {
	for len(data) > 0 {
		capacity := directBufferSize
		if misalignment := int(a.writer.length % directAlignment); misalignment > 0 {
			capacity = directAlignment - misalignment
		}
		count := min(len(data), capacity-len(a.buffer))
		if a.buffer, data = append(a.buffer, data[:count]...), data[count:]; len(a.buffer) == capacity {
			if err := a.writeBuffer(); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeBuffer starts the write of the buffer's aligned part, or writes a buffer that has none.
func (a *directAppender) writeBuffer() error {
	if err := a.running.Wait(); err != nil {
		return err
	}
	data, offset := a.buffer, a.writer.length
	alignedSize := len(data) / directAlignment * directAlignment
	if alignedSize == 0 {
		a.buffer = data[:0]
		return a.writer.write(data)
	}
	a.buffer, a.spare = a.spare[:0], data
	a.buffer = append(a.buffer, data[alignedSize:]...)
	a.writer.length += int64(alignedSize)
	a.running.Go(func() error {
		return timedfs.UseDescriptor(a.writer.file, data[:alignedSize], offset, func(file vfs.File, data []byte) error { return writeDirectly(file, data, offset) })
	})
	return nil
}

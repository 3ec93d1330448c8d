package content

import (
	"bytes"
	"context"
	"errors"
	"io"
)

// All transfers of a peer share a memory budget of 320 MiB. Each kind has a fixed part, so that stalled transfers
// of one kind cannot stop another.
const (
	// DownloadMemory is for content that is requested from other devices and not yet durable.
	DownloadMemory = 96 << 20
	// UploadMemory is for replies that wait for their links.
	UploadMemory = 96 << 20
	// streamMemory is for files that stream between the store and a local program or folder. A stream that gets
	// none of it proceeds in steps, and holds at most stepBufferSize bytes while it waits for that program.
	streamMemory = 128 << 20

	stepBufferSize = 512 << 10
	// maxStepCount bounds the steps that run at once. A step waits only for the disk.
	maxStepCount = 2
	// spoolFactor is the size of a spool file in look-aheads of the chunker.
	spoolFactor  = 4
	minSpoolSize = 1 << 20
)

var errEndOfStep = errors.New("the next cut depends on bytes that are not spooled yet")

// reserveStreamMemory returns nil if fewer than byteCount bytes are free.
func (m *Manager) reserveStreamMemory(byteCount int64) (release func()) {
	if !m.streamMemory.TryAcquire(byteCount) {
		return nil
	}
	return func() { m.streamMemory.Release(byteCount) }
}

// getPipelineSize returns the memory of the segments of a long stream.
func (m *Manager) getPipelineSize() int64 {
	return (pipelineDepth + 1) * int64(max(m.chunker.MaxChunkSize(), longReadSegmentSize))
}

func (m *Manager) runStep(step func() error) error {
	m.stepSlots <- struct{}{}
	defer func() { <-m.stepSlots }()
	return step()
}

// writeRangeInSteps is WriteRange without a reservation. It reads a chunk again for each stepBufferSize bytes of it.
func (r *Reader) writeRangeInSteps(destination io.Writer, end int64) error {
	buffer := bytes.NewBuffer(make([]byte, 0, min(stepBufferSize, end-r.offset)))
	for r.offset < end {
		start := r.offset
		buffer.Reset()
		readErr := r.manager.runStep(func() error { return r.streamRange(buffer, min(end, start+stepBufferSize)) })
		length, err := destination.Write(buffer.Bytes())
		if r.offset = start + int64(length); err != nil || readErr != nil {
			return errors.Join(err, readErr)
		}
	}
	return nil
}

// writeChunksInSteps is writeChunks without a reservation. It fills a spool file from source, cuts the chunks whose
// ends that determines, and moves the rest to the start of the file.
func (f *fileWriter) writeChunksInSteps(ctx context.Context, source io.Reader) (err error) {
	m := f.writer.manager
	spool, err := m.store.CreateSpoolFile()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, spool.Close()) }()
	lookAhead := int64(m.chunker.LookAheadSize())
	spoolSize := max(spoolFactor*lookAhead, minSpoolSize)
	for size := int64(0); ; {
		addedSize, err := io.Copy(io.NewOffsetWriter(spool, size), io.LimitReader(source, spoolSize-size))
		if size += addedSize; err != nil {
			return err
		}
		isLast, cutSize := size < spoolSize, int64(0)
		err = m.runStep(func() error {
			defer f.writer.submitOpenRequest(f.packClass) // It would hold a segment until the next step.
			return f.writeChunks(ctx, io.NewSectionReader(spool, 0, size), func(chunkSize int) bool {
				cutSize += int64(chunkSize)
				return isLast || cutSize+lookAhead <= size
			})
		})
		if isLast || err != nil {
			return err
		}
		if size, err = io.Copy(io.NewOffsetWriter(spool, 0), io.NewSectionReader(spool, cutSize, size-cutSize)); err != nil {
			return err
		}
	}
}

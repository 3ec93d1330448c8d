package content

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// SmallFileSize is the size in bytes up to which a file uses store.PackClassSmall.
const SmallFileSize = 64 << 10

// maxBufferedFileSize is the size up to which a file is cut in memory, without the buffers of a stream.
const maxBufferedFileSize = stepBufferSize - 2*bytes.MinRead

// fileWriter is one unfinished file of a Writer.
type fileWriter struct {
	writer    *Writer
	packClass store.PackClass
	builder   *tree.Builder
	// size is that of the chunks so far.
	size int64
	// pins holds the subtrees that have no parent yet. Writer.mutex guards it.
	pins []tree.Root
}

// WriteFile cuts source into a tree, queues its blobs and returns its root, in bounded memory.
// The blobs are durable after Flush. If source ends in any error but io.EOF, there is no root.
func (w *Writer) WriteFile(ctx context.Context, source io.Reader) (tree.Root, error) {
	if err := ctx.Err(); err != nil {
		return tree.Root{}, err
	}
	headSegment := w.manager.acquireSegment(minSegmentSize)
	defer w.manager.releaseSegment(headSegment)
	// io.ReadFull would not tell a short file from a source that fails with io.ErrUnexpectedEOF.
	head := bytes.NewBuffer(headSegment.data)
	if _, err := head.ReadFrom(io.LimitReader(source, SmallFileSize+1)); err != nil {
		return tree.Root{}, err
	}
	packClass := store.PackClassBulk
	if head.Len() <= SmallFileSize {
		packClass = store.PackClassSmall
	}
	file := w.startFile(packClass)
	root, err := file.writeTree(ctx, head, source)
	return root, file.finish(root, err)
}

func (w *Writer) startFile(packClass store.PackClass, pins ...tree.Root) *fileWriter {
	file := &fileWriter{writer: w, packClass: packClass, pins: pins}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.files[file] = struct{}{}
	return file
}

// finish replaces the file's pins by root, or releases them if err is not nil. It returns err.
func (f *fileWriter) finish(root tree.Root, err error) error {
	f.writer.mutex.Lock()
	defer f.writer.mutex.Unlock()
	delete(f.writer.files, f)
	if err == nil {
		f.writer.roots = append(f.writer.roots, root)
	} else {
		f.writer.hasFailedFile = true
	}
	return err
}

func (f *fileWriter) writeTree(ctx context.Context, head *bytes.Buffer, rest io.Reader) (_ tree.Root, err error) {
	f.builder = tree.NewBuilder(func(node tree.Root, data []byte) error { return f.writer.addBlob(ctx, f, node, data, nil) })
	if f.packClass != store.PackClassSmall {
		if _, err := head.ReadFrom(io.LimitReader(rest, maxBufferedFileSize+1-int64(head.Len()))); err != nil {
			return tree.Root{}, err
		}
	}
	if m := f.writer.manager; head.Len() <= maxBufferedFileSize {
		err = m.chunker.SplitBytes(head.Bytes(), func(chunk []byte) error {
			return f.addChunk(ctx, tree.ComputeChunkRoot(chunk), bytes.Clone(chunk), nil)
		})
	} else {
		err = f.writeStream(ctx, io.MultiReader(head, rest))
	}
	if err != nil {
		return tree.Root{}, err
	}
	return f.builder.Finish()
}

func (f *fileWriter) writeStream(ctx context.Context, source io.Reader) error {
	if m := f.writer.manager; m.chunker.CanResume() {
		release := m.reserveStreamMemory(2*int64(m.chunker.LookAheadSize()) + m.getPipelineSize())
		if release == nil {
			return f.writeChunksInSteps(ctx, source)
		}
		defer release()
	}
	return f.writeChunks(ctx, source, func(int) bool { return true })
}

// writeChunks cuts source in this goroutine, while others hash earlier chunks and the store writes
// still earlier ones. It stops after the first chunk for which continuesAfter returns false.
func (f *fileWriter) writeChunks(ctx context.Context, source io.Reader, continuesAfter func(chunkSize int) bool) error {
	m := f.writer.manager
	segments := pipeline{manager: m, process: m.hashSegment, consume: func(buffer *segment) error { return f.addSegment(ctx, buffer) }}
	var current *segment
	err := m.chunker.SplitStream(source, func(chunk []byte) (err error) {
		if current != nil && len(current.data)+len(chunk) > cap(current.data) {
			current, err = nil, segments.addSegment(current)
		}
		if current == nil {
			current = m.acquireSegment(len(chunk))
		}
		current.data = append(current.data, chunk...)
		current.chunks = append(current.chunks, tree.Root{Size: int64(len(chunk))})
		if err == nil && !continuesAfter(len(chunk)) {
			return errEndOfStep
		}
		return err
	})
	if errors.Is(err, errEndOfStep) {
		err = nil
	}
	return segments.finish(current, err)
}

func (m *Manager) hashSegment(buffer *segment) error {
	data, chunks := buffer.data, make([][]byte, len(buffer.chunks))
	for index, chunk := range buffer.chunks {
		chunks[index], data = data[:chunk.Size], data[chunk.Size:]
	}
	for index, ref := range m.store.Codec().ComputePlainRefs(chunks...) {
		buffer.chunks[index].Ref = ref
	}
	return nil
}

func (f *fileWriter) addSegment(ctx context.Context, buffer *segment) error {
	data, owner := buffer.data, buffer
	if len(data) < cap(data)/3 {
		// A request's size counts data, so it must not keep mostly empty segments alive.
		data, owner = bytes.Clone(data), nil
	}
	for _, chunk := range buffer.chunks {
		if err := f.addChunk(ctx, chunk, data[:chunk.Size], owner); err != nil {
			return err
		}
		data = data[chunk.Size:]
	}
	return nil
}

func (f *fileWriter) addChunk(ctx context.Context, chunk tree.Root, data []byte, owner *segment) error {
	if err := f.writer.addBlob(ctx, f, chunk, data, owner); err != nil {
		return err
	}
	return f.builder.AddChunk(chunk)
}

package content

import (
	"context"
	"io/fs"
	"slices"
	"syscall"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// walkOffsets visits the subtrees of root that have the given depth, with their offsets in the file, in which root starts at
// offset. It skips what lies below an unreadable node.
func (m *Manager) walkOffsets(root tree.Root, offset int64, depth uint8, visit func(subtree tree.Root, offset int64) error) error {
	if root.Depth <= depth {
		return visit(root, offset)
	}
	children, _ := m.ReadChildren(root)
	for _, child := range children {
		if err := m.walkOffsets(child, offset, depth, visit); err != nil {
			return err
		}
		offset += child.Size
	}
	return nil
}

// AssignFileOffsets sets store.Record.FileOffset in the records that are chunks of segment, a subtree of file, if the store can use that.
func (m *Manager) AssignFileOffsets(file, segment tree.Root, records []store.Record) {
	if !slices.ContainsFunc(records, func(record store.Record) bool { return len(record.Data) >= store.MinSharedSize }) || !m.store.CanShareBlocks() {
		return
	}
	pending := make(map[blob.Ref]*store.Record, len(records))
	for index := range records {
		pending[records[index].Ref] = &records[index]
	}
	assignOffset := func(chunk tree.Root, offset int64) error {
		if record := pending[chunk.Ref]; record != nil {
			record.FileOffset, record.HasFileOffset = offset, true
		}
		if delete(pending, chunk.Ref); len(pending) == 0 {
			return fs.SkipAll
		}
		return nil
	}
	_ = m.walkOffsets(file, 0, segment.Depth, func(subtree tree.Root, offset int64) error { // It returns only fs.SkipAll.
		if subtree != segment {
			return nil
		}
		_ = m.walkOffsets(segment, offset, 0, assignOffset)
		return fs.SkipAll
	})
}

// shareBlocks lets the stored chunks of root share the blocks of file, which has the same bytes. It ends at the first
// error, which is usually that file is on another file system, and costs only space.
func (m *Manager) shareBlocks(ctx context.Context, root tree.Root, file syscall.Conn) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = m.walkOffsets(root, 0, 0, func(chunk tree.Root, offset int64) (err error) {
			if err = ctx.Err(); err == nil && chunk.Size >= store.MinSharedSize {
				_, err = m.store.ShareBlocks(chunk.Ref, raw, offset)
			}
			return err
		})
	}
}

// minSharedFileSize is the size from which the saved space is worth a flush of the writer.
const minSharedFileSize = 4 << 20

func (m *Manager) canShare(root tree.Root) bool {
	return root.Size >= minSharedFileSize && m.chunker.MaxChunkSize() >= store.MinSharedSize && m.store.CanShareBlocks()
}

// ShareBlocks frees the space that the reader's tree takes beside file, a durable copy of it, where the file system allows that.
func (r *Reader) ShareBlocks(ctx context.Context, file syscall.Conn) {
	if r.manager.canShare(r.root) {
		r.manager.shareBlocks(ctx, r.root, file)
	}
}

// ShareBlocks is Reader.ShareBlocks for a tree that WriteFile has returned.
func (w *Writer) ShareBlocks(ctx context.Context, root tree.Root, file syscall.Conn) {
	if w.manager.canShare(root) && w.Flush(ctx) == nil { // The caller's Flush repeats an error.
		w.manager.shareBlocks(ctx, root, file)
	}
}

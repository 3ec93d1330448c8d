package content

import (
	"context"

	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// composeLookupCount is the number of blobs that ComposeTree looks up together.
const composeLookupCount = 4096

func selectPackClass(size int) store.PackClass {
	if size <= SmallFileSize {
		return store.PackClassSmall
	}
	return store.PackClassBulk
}

func (f *fileWriter) startBuilder(ctx context.Context) {
	f.builder = tree.NewBuilder(func(node tree.Root, data []byte) error { return f.writer.addBlob(ctx, f, node, data, nil) })
}

// WriteChunks is WriteFile for a file that the caller has cut into non-empty chunks, which it no longer modifies.
func (w *Writer) WriteChunks(ctx context.Context, chunks [][]byte) (root tree.Root, err error) {
	size := 0
	for _, chunk := range chunks {
		size += len(chunk)
	}
	file := w.startFile(selectPackClass(size))
	file.startBuilder(ctx)
	for _, chunk := range chunks {
		if err := file.addChunk(ctx, tree.ComputeChunkRoot(chunk), chunk, nil); err != nil {
			return tree.Root{}, file.finish(root, err)
		}
	}
	root, err = file.builder.Finish()
	return root, file.finish(root, err)
}

// ComposeTree writes a tree whose leaves are all blobs of parts, nodes included, so that it is complete
// only while each of them is. parts are stored or written with w. It reads only their nodes, and fails
// with errcode.Incomplete if a blob is absent. The new nodes are durable after Flush.
func (w *Writer) ComposeTree(ctx context.Context, parts []tree.Root) (root tree.Root, err error) {
	if err := w.Flush(ctx); err != nil {
		return tree.Root{}, err
	}
	// A file that is never finished pins the parts until Close.
	w.startFile(store.PackClassBulk, parts...)
	file := w.startFile(selectPackClass(len(parts) * len(root.Ref)))
	file.startBuilder(ctx)
	var pending []tree.Root
	addBlob := func(subtree tree.Root) (err error) {
		w.manager.Observer().AddBlobBeforeRead(subtree.Ref)
		if pending = append(pending, subtree); len(pending) == composeLookupCount {
			err, pending = file.addStoredLeaves(pending), pending[:0]
		}
		return err
	}
	walk := TreeWalk{VisitBlob: addBlob, VisitUnreadable: func(_ tree.Root, cause error) error { return cause }}
	for _, part := range parts {
		if err := w.manager.WalkTree(ctx, part, walk); err != nil {
			return tree.Root{}, file.finish(root, err)
		}
	}
	if err = file.addStoredLeaves(pending); err == nil {
		root, err = file.builder.Finish()
	}
	return root, file.finish(root, err)
}

// addStoredLeaves appends the blob of each of subtrees as a leaf.
func (f *fileWriter) addStoredLeaves(subtrees []tree.Root) error {
	located, err := f.writer.manager.store.LocateBlobs(tree.ListRefs(subtrees))
	for index := 0; index < len(located) && err == nil; index++ {
		if !located[index].IsPresent() {
			return newIncompleteError(subtrees[index])
		}
		err = f.builder.AddChunk(tree.Root{Ref: subtrees[index].Ref, Size: int64(located[index].Size())})
	}
	return err
}

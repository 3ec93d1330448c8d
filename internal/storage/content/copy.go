package content

import (
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// CopyTree is AdoptTree for a tree of source. It writes the blobs unless both views of the store have the same scopes.
func (w *Writer) CopyTree(ctx context.Context, source *Manager, root tree.Root) error {
	if root.IsEmpty() || slices.Equal(source.store.ListScopes(), w.manager.store.ListScopes()) {
		return w.AdoptTree(ctx, root)
	}
	packClass := store.PackClassBulk
	if root.Size <= SmallFileSize {
		packClass = store.PackClassSmall
	}
	file := w.startFile(packClass)
	return file.finish(root, file.copySubtree(ctx, source, root, map[tree.Root]bool{}))
}

// copySubtree writes children before their parent, as addBlob requires. It enters a repeated node once.
func (f *fileWriter) copySubtree(ctx context.Context, source *Manager, subtree tree.Root, copiedNodes map[tree.Root]bool) error {
	if copiedNodes[subtree] {
		f.size += subtree.Size
		return nil
	}
	data, err := source.appendBlob(nil, subtree)
	if err != nil {
		return err
	}
	var children []tree.Root
	if subtree.Depth == 0 {
		err = tree.ValidateChunk(subtree, data)
	} else {
		copiedNodes[subtree] = true
		children, err = tree.DecodeNode(subtree, data)
	}
	for ; len(children) > 0 && err == nil; children = children[1:] {
		err = f.copySubtree(ctx, source, children[0], copiedNodes)
	}
	if err != nil {
		return err
	}
	return f.writer.addBlob(ctx, f, subtree, data, nil)
}

package namespace

import (
	"context"
	"io/fs"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ListedFile is a file, symlink or bundle with all of its merged permanodes.
type ListedFile struct {
	Path       string
	Ref        blob.Ref
	Permanodes []blob.Ref
}

// WalkFiles visits the files at or below a normalized path, conflict copies too. visit may return fs.SkipAll.
// A directory whose children are too deep for a path is visited in their stead, with a zero Ref.
func (l Locator) WalkFiles(ctx context.Context, path string, visit func(ListedFile) error) error {
	top := l.resolver.findItem(path)
	if top == nil {
		return nil
	}
	return ignoreError(l.resolver.walkItems(ctx, top, func(next *item) error {
		switch {
		case !next.isDirectory():
			return visit(ListedFile{Path: next.path, Ref: next.head.Content().Root.Ref, Permanodes: listPermanodes(next.members)})
		case next.hasHiddenChildren():
			return visit(ListedFile{Path: next.path})
		}
		return nil
	}), fs.SkipAll)
}

// FindTransfer returns the copy that a move to another project made of permanode.
func (l Locator) FindTransfer(permanode blob.Ref) (project claim.ProjectID, copied blob.Ref, isTransferred bool) {
	transfer, isTransferred := l.resolver.view.GetTransfer(permanode)
	return transfer.Project, transfer.Permanode, isTransferred
}

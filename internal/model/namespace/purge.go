package namespace

import (
	"cmp"
	"context"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// FileHistory is a listed or deleted file. It is valid only during the call that receives it.
type FileHistory struct {
	View *fold.View
	// Path is the last path of the file.
	Path      string
	Permanode blob.Ref
	// Side, if not nil, restricts the file to the versions with that tree, because the path named one conflict copy.
	Side *tree.Root
}

// WalkFileHistories visits each listed or deleted file whose last path is at or below path, in the order of a depth-first listing.
func (n *Namespace) WalkFileHistories(ctx context.Context, project claim.ProjectID, path string, visit func(FileHistory) error) error {
	return n.runQuery(ctx, project, path, func(r *resolver, path string) error {
		children, side := r.findAllChildren(path), (*tree.Root)(nil)
		if len(children) == 0 {
			found, err := r.requireItem(path)
			if err != nil {
				return err
			}
			if children = found.members; found.isConflict && !found.isDirectory() {
				side = new(found.head.Content().Root)
			}
		}
		return r.walkHistories(path, children, func(file FileHistory) error {
			file.Side = side
			return cmp.Or(ctx.Err(), visit(file))
		})
	})
}

func (r *resolver) walkHistories(path string, children []fold.Child, visit func(FileHistory) error) error {
	directories, files := partitionChildren(children)
	for _, file := range files {
		if err := visit(FileHistory{View: r.view, Path: path, Permanode: file.Permanode}); err != nil {
			return err
		}
	}
	for group := range r.view.ScanChildren(listPermanodes(directories), fold.Listed|fold.Deleted, "") {
		if err := r.walkHistories(slashpath.Join(path, group[0].Name), group, visit); err != nil {
			return err
		}
	}
	return nil
}

func (r *resolver) isPurged(next revision) bool {
	return next.Value != nil && r.view.IsVersionPurged(next.owner.Permanode, next.Claim)
}

func newPurgedError(path string, claimRef blob.Ref) error {
	return errcode.NotFound.Errorf(`version %s of %.200q was purged or pruned; see "pmesh purge --list"`, claimRef, path)
}

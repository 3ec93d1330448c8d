package namespace

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/blob"
	"github.com/permanode-mesh/pmesh/internal/claim"
	"github.com/permanode-mesh/pmesh/internal/errcode"
	"github.com/permanode-mesh/pmesh/internal/fold"
	"github.com/permanode-mesh/pmesh/internal/slashpath"
	"github.com/permanode-mesh/pmesh/internal/tree"
)

// This file has the queries and batch items of a caller that mirrors a directory on a local disk.

// ListChildren returns the entry at path and, from the same snapshot, its children that have one of
// realNames, with their conflict copies. If realNames is nil, it returns all children. It does not
// check completeness, which costs more than the listing, so IsComplete has no meaning.
func (n *Namespace) ListChildren(ctx context.Context, project claim.ProjectID, path string, realNames []string) (page Page, err error) {
	err = n.runQuery(ctx, project, path, func(r *resolver, path string) error {
		directory, err := r.requireItem(path)
		if err != nil {
			return err
		}
		children := r.scanDirectory(directory, position{})
		if realNames != nil {
			children = func(yield func(int, *item) bool) {
				for _, name := range realNames {
					for index, child := range r.scanGroup(directory, r.view.LookUpChildren(directory.listParents(), fold.Listed, name), 0) {
						if !yield(index, child) {
							return
						}
					}
				}
			}
		}
		if page.Entry = r.describeItem(directory); !directory.isDirectory() {
			return nil
		}
		for _, child := range children {
			page.Entries = append(page.Entries, r.describeItem(child))
		}
		return nil
	})
	return page, err
}

// ErrParentMoved refuses an item whose Destination.Parent has moved.
var ErrParentMoved = errors.New("the parent directory has moved")

// Destination is the path that an item creates or overwrites.
type Destination struct {
	Path string
	// Parent, unless it is zero, is the directory that the caller saw as the parent of Path. If that has
	// moved since, the item would create it again at its old path, and is refused instead.
	Parent blob.Ref
}

// addStep adds an item that changes destination, and otherPaths.
func (b *Batch) addStep(ctx context.Context, isDirectory bool, destination Destination, step func(p *plan, paths []string) (outcome, error), otherPaths ...string) error {
	return b.addItem(ctx, isDirectory, append([]string{destination.Path}, otherPaths...), func(_ *batchGroup, paths []string) (planStep, error) {
		return func(p *plan) (outcome, error) {
			if parentPath, _ := p.view.GetPath(destination.Parent); !destination.Parent.IsZero() && parentPath != slashpath.GetParent(paths[0]) {
				return outcome{}, ErrParentMoved
			}
			return step(p, paths)
		}, nil
	})
}

// AddTree adds a put of a tree that the caller has written and flushed with a content.Writer, which
// stays open until the batch is committed.
func (b *Batch) AddTree(ctx context.Context, destination Destination, root tree.Root, options PutOptions) error {
	return b.addStep(ctx, false, destination, func(p *plan, paths []string) (outcome, error) { return b.planPut(p, paths[0], root, options) })
}

// AddSubdirectory is AddDirectory for a Destination.
func (b *Batch) AddSubdirectory(ctx context.Context, destination Destination) error {
	return b.addStep(ctx, true, destination, func(p *plan, paths []string) (outcome, error) { return p.makeDirectory(paths[0], Entry{}) })
}

// AddRename adds a move that replaces nothing. The item is refused with errcode.Conflict unless source
// is permanode and destination is absent.
func (b *Batch) AddRename(ctx context.Context, source string, permanode blob.Ref, destination Destination) error {
	return b.addStep(ctx, false, destination, func(p *plan, paths []string) (outcome, error) {
		destination, source := paths[0], paths[1]
		return requireCaughtUp(source, func(p *plan) (outcome, error) {
			moved, err := p.requireItem(source)
			if err != nil {
				return outcome{}, err
			}
			if _, isMember := moved.findMember(permanode); !isMember || p.findItem(destination) != nil {
				return outcome{}, errcode.Conflict.Errorf("source %.200q was replaced or destination %.200q exists", source, destination)
			}
			entry, err := p.movePath(source, destination, MoveOptions{})
			return outcome{entry: entry}, err
		})(p)
	}, source)
}

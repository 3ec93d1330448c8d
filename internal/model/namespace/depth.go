package namespace

import (
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// No command puts an entry below MaxPathComponents, but concurrent moves can. Such an entry has no path, and
// its ancestor at the limit is a conflict.

func countComponents(path string) int {
	if path == "" {
		return 0
	}
	return strings.Count(path, "/") + 1
}

func checkDepth(path string) error {
	if countComponents(path) > MaxPathComponents {
		return newTooDeepError(slashpath.GetParent(path))
	}
	return nil
}

func newTooDeepError(directoryPath string) error {
	return errcode.TooLarge.Errorf("the entries in %.200q exceed the limit of %d path components; move that directory up", directoryPath, MaxPathComponents)
}

// hasHiddenChildren reports whether the item is a directory whose children are below the limit.
func (i *item) hasHiddenChildren() bool {
	return i.isDirectory() && countComponents(i.path) >= MaxPathComponents && len(i.listParents()) > 0
}

// visitDeepDirectories calls visit for each directory at or below top that has hidden children, if the
// path of top had depth components. It reads only the directories whose height bound allows one.
func (r *resolver) visitDeepDirectories(top *item, depth int, visit func(*item) error) error {
	var parents []blob.Ref
	for _, parent := range top.listParents() {
		if depth+r.view.GetHeightBound(parent) > MaxPathComponents {
			parents = append(parents, parent)
		}
	}
	if len(parents) > 0 && depth >= MaxPathComponents {
		return visit(top)
	}
	for group := range r.view.ScanChildren(parents, fold.Listed, "") {
		if directories, _ := partitionChildren(group); len(directories) > 0 {
			if err := r.visitDeepDirectories(top.newChild(group[0].Name, version{members: directories}), depth+1, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkMoveDepth refuses a move that takes a descendant of source further down and below the limit.
func (r *resolver) checkMoveDepth(source *item, destination string) error {
	depth := countComponents(destination)
	if !source.isDirectory() || depth <= countComponents(source.path) {
		return nil
	}
	return r.visitDeepDirectories(source, depth, func(deep *item) error {
		return errcode.TooLarge.Errorf("at destination %.200q, the entries in %.200q would exceed the limit of %d path components", destination, deep.path, MaxPathComponents)
	})
}

package namespace

import (
	"cmp"
	"context"
	"slices"
	"strings"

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
	// Side, if not nil, restricts the file to the versions of these claims, because the path named one conflict copy.
	Side fold.ClaimSet
}

// IncludesVersion reports whether head, an operation with a content value, is a version that the path selects.
func (f FileHistory) IncludesVersion(head *fold.Head) bool {
	return head.Value != nil && (f.Side == nil || f.Side.Contains(head.Claim))
}

// listSideClaims returns the claims of the versions of permanode that have the tree root, those of their
// ancestors from which no other listed version descends, and those of the moves of both.
func listSideClaims(view *fold.View, permanode blob.Ref, root tree.Root) fold.ClaimSet {
	parents, side := map[blob.Ref][]blob.Ref{}, fold.ClaimSet{}
	for _, operation := range slices.Concat(view.ListOperations(permanode, claim.KeyContent), view.ListOperations(permanode, claim.KeyMerge)) {
		if parents[operation.Claim] = operation.Inputs; !operation.IsMerge() {
			parents[operation.Claim] = slices.Concat(operation.Supersedes, operation.Repeats)
		}
		if operation.Value != nil && operation.Content().Root == root {
			side[operation.Claim] = struct{}{}
		}
	}
	moves, ancestors := view.ListOperations(permanode, claim.KeyMovedContent), map[bool]fold.ClaimSet{}
	for _, move := range moves {
		parents[move.Claim] = slices.Concat(parents[move.Claim], move.Repeats)
	}
	for _, isSide := range []bool{false, true} {
		var heads []blob.Ref
		for _, head := range view.ListVersions(permanode) {
			if (head.Content().Root == root) == isSide {
				heads = append(heads, head.Claim)
			}
		}
		ancestors[isSide] = fold.ComputeClosure(heads, func(ref blob.Ref) []blob.Ref { return parents[ref] })
	}
	for ref := range ancestors[true] {
		if !ancestors[false].Contains(ref) {
			side[ref] = struct{}{}
		}
	}
	for _, move := range moves {
		if move.Content().Root == root || slices.ContainsFunc(move.Repeats, side.Contains) {
			side[move.Claim] = struct{}{}
		}
	}
	return side
}

// WalkFileHistories visits each listed or deleted file whose last path is at or below path, in the order of a depth-first listing.
func (n *Namespace) WalkFileHistories(ctx context.Context, project claim.ProjectID, path string, visit func(FileHistory) error) error {
	return n.runQuery(ctx, project, path, func(r *resolver, path string) error {
		// The deleted files from which a bundle was converted must not stand for its members.
		for parent := slashpath.GetParent(path); parent != ""; parent = slashpath.GetParent(parent) {
			if found := r.findItem(parent); found != nil && found.head.Content().IsBundle() {
				return newNotFoundError(path)
			}
		}
		children := r.findAllChildren(path)
		if err := walkHistories(r.view, path, children, func(file FileHistory) error { return cmp.Or(ctx.Err(), visit(file)) }); err != nil {
			return err
		}
		// A conflict copy can have the name of a deleted file.
		found, err := r.requireItem(path)
		if len(children) > 0 && (found == nil || slices.ContainsFunc(children, func(child fold.Child) bool { return child.Permanode == found.members[0].Permanode })) {
			return nil
		} else if err != nil {
			return err
		}
		return walkHistories(r.view, path, found.members, func(file FileHistory) error {
			if found.isConflict && !found.isDirectory() {
				file.Side = listSideClaims(file.View, file.Permanode, found.head.Content().Root)
			}
			return cmp.Or(ctx.Err(), visit(file))
		})
	})
}

// WalkPurgedHistories is WalkFileHistories that also visits the deleted files from which a visited bundle was converted.
// They stay at their path when the bundle moves. It visits each file once.
func (n *Namespace) WalkPurgedHistories(ctx context.Context, project claim.ProjectID, path string, visit func(FileHistory) error) error {
	path, err := NormalizePath(path)
	if err != nil {
		return err
	}
	isConverted := map[blob.Ref]bool{}
	return n.WalkFileHistories(ctx, project, path, func(file FileHistory) error {
		if err := visit(file); err != nil || file.Side != nil {
			return err
		}
		for _, directory := range listConvertedDirectories(file.View, file.Permanode) {
			directoryPath, _ := file.View.GetPath(directory.Permanode)
			if isConverted[directory.Permanode] || slashpath.Contains(path, directoryPath) {
				continue
			}
			isConverted[directory.Permanode] = true
			err := walkHistories(file.View, directoryPath, []fold.Child{directory}, func(member FileHistory) error {
				if len(member.View.ListVersions(member.Permanode)) > 0 {
					return nil // It was restored or edited concurrently, and is a file of its own.
				}
				return cmp.Or(ctx.Err(), visit(member))
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// listConvertedDirectories returns the directories that the command which created the bundle permanode has deleted at its
// location. All claims of a command have one author and one write time.
func listConvertedDirectories(view *fold.View, permanode blob.Ref) (converted []fold.Child) {
	for placed := range view.ScanHistory(permanode, claim.KeyLocation) {
		first, _ := view.GetOperation(permanode, claim.KeyContent, placed.Claim)
		location, err := claim.DecodeLocation(placed.Value)
		if err != nil || !first.Content().IsBundle() {
			continue
		}
		parentPath, _ := view.GetPath(location.Parent)
		parents := []fold.Child{fold.GetRoot()}
		for name := range strings.SplitSeq(slashpath.Join(parentPath, location.Name), "/") {
			parents, _ = partitionChildren(view.LookUpChildren(listPermanodes(parents), fold.Listed|fold.Deleted, name))
		}
		for _, directory := range parents {
			if slices.ContainsFunc(slices.Collect(view.ScanHistory(directory.Permanode, claim.KeyDirectory)), func(head fold.Head) bool {
				return head.Value == nil && head.Author == placed.Author && head.WriteTime == placed.WriteTime
			}) {
				converted = append(converted, directory)
			}
		}
	}
	return converted
}

func walkHistories(view *fold.View, path string, children []fold.Child, visit func(FileHistory) error) error {
	directories, files := partitionChildren(children)
	for _, file := range files {
		if err := visit(FileHistory{View: view, Path: path, Permanode: file.Permanode}); err != nil {
			return err
		}
	}
	for group := range view.ScanChildren(listPermanodes(directories), fold.Listed|fold.Deleted, "") {
		if err := walkHistories(view, slashpath.Join(path, group[0].Name), group, visit); err != nil {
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

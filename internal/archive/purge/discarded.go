package purge

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// formerPath is a path that a purged file had from startTime to endTime, which are write times.
type formerPath struct {
	path               string
	startTime, endTime int64
}

func listFormerPaths(view *fold.View, permanode blob.Ref) (paths []formerPath) {
	for _, move := range view.ListOperations(permanode, claim.KeyLocation) {
		for _, ref := range move.Supersedes {
			placed, _ := view.GetOperation(permanode, claim.KeyLocation, ref)
			if location, err := claim.DecodeLocation(placed.Value); err == nil { // The claim may not have arrived.
				parentPath, _ := view.GetPath(location.Parent)
				paths = append(paths, formerPath{path: slashpath.Join(parentPath, location.Name), startTime: placed.WriteTime, endTime: move.WriteTime})
			}
		}
	}
	return paths
}

// walkDiscardedAdds visits the files at former.path that were deleted while the purged file was there, and so were probably
// its conflict copies. No claim proves that, so a purge must not erase them.
func (s *Service) walkDiscardedAdds(ctx context.Context, project claim.ProjectID, former formerPath, visit func(namespace.FileHistory) error) error {
	err := s.options.Namespace.WalkFileHistories(ctx, project, former.path, func(file namespace.FileHistory) error {
		for head := range file.View.ScanHistory(file.Permanode, claim.KeyContent) {
			if file.Path == former.path && head.Value == nil && head.WriteTime > former.startTime && head.WriteTime < former.endTime {
				return visit(file)
			}
		}
		return nil
	})
	if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Invalid) { // The path may have become too long.
		return nil
	}
	return err
}

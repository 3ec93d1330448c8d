package purge

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// walkSidecars visits the listed and deleted files that may be the log or the journal of a database at the path of purge.
// They are files of their own, which keep its rows.
func (s *Service) walkSidecars(ctx context.Context, purge catalog.Purge, database namespace.FileHistory, visit func(namespace.FileHistory) error) error {
	var image claim.Content
	for head := range database.View.ScanHistory(database.Permanode, claim.KeyContent) {
		if value := head.Content(); sqlitefile.IsDatabaseSize(value.Root.Size) {
			image = value
			break
		}
	}
	if database.Path != purge.Path || image.Root.Size == 0 {
		return nil
	}
	for _, suffix := range []string{sqlitefile.SuffixWAL, sqlitefile.SuffixJournal} {
		err := s.walkSidecarName(ctx, purge.Project, purge.Path+suffix, func(file namespace.FileHistory) error {
			for head := range file.View.ScanHistory(file.Permanode, claim.KeyContent) {
				if bundleview.MayFormImage(s.options.Content.GetTrees(purge.Project), image, head.Content()) {
					return visit(file)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addFileWithSidecars is addWholeFile, also for the stored logs and journals that have rows of file as a database.
func (s *selection) addFileWithSidecars(file namespace.FileHistory) error {
	err := s.addWholeFile(file)
	for _, sidecar := range file.ListAppliedSidecars() {
		if err == nil && !slashpath.Contains(s.order.Path, sidecar.Path) { // Otherwise the walk visits all of its versions.
			err = s.addWholeFile(sidecar)
		}
	}
	return err
}

// walkSidecarName visits the whole histories of the listed and deleted files at path, if there are any.
func (s *Service) walkSidecarName(ctx context.Context, project claim.ProjectID, path string, visit func(namespace.FileHistory) error) error {
	err := s.options.Namespace.WalkFileHistories(ctx, project, path, func(file namespace.FileHistory) error {
		if file.Path != path || file.Side != nil {
			return nil
		}
		return visit(file)
	})
	if errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Invalid) { // The name may be too long.
		return nil
	}
	return err
}

package retention

import (
	"errors"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Overlay is the unpublished data of the writable mount. Its files take bytes from published versions.
type Overlay interface {
	// CheckUnused returns an error that names a file which needs one of roots. A file starts to need a tree only while that is listed.
	CheckUnused(project claim.ProjectID, roots []tree.Root) error
	// CheckEmpty returns an error that names an unpublished file of project.
	CheckEmpty(project claim.ProjectID) error
}

var errOverlayClosed = errors.New("the unpublished files of the drive have not been read yet")

// SetOverlay installs overlay, which is opened after the peer.
func (s *Service) SetOverlay(overlay Overlay) { s.overlay.Store(&overlay) }

func (s *Service) checkOverlay(check func(Overlay) error) error {
	if overlay := s.overlay.Load(); overlay != nil {
		return check(*overlay)
	}
	if s.options.AwaitsOverlay {
		return errOverlayClosed
	}
	return nil
}

// CheckPublished returns an error if the writable mount has unpublished files of project.
func (s *Service) CheckPublished(project claim.ProjectID) error {
	return s.checkOverlay(func(overlay Overlay) error { return overlay.CheckEmpty(project) })
}

package purge

import (
	"context"
	"maps"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
)

// A device that subscribes long after a purge starts a whole delay, in which it would search for versions that nobody has.
// So once other devices have deleted them, it gives up those of which it has no byte. That frees nothing.

// minDeleterCount is the number of other unrevoked devices that must have stated their deletion, if the project has that many.
const minDeleterCount = 2

func (s *Service) isDeletedElsewhere(purge catalog.Purge) (isDeleted bool, err error) {
	err = s.fold.Read(purge.Project, func(view *fold.View) error {
		deleters := view.ListPurgeDeleters(purge.ID)
		maps.DeleteFunc(deleters, func(device claim.DeviceID, _ bool) bool {
			return device == s.options.Self || !s.catalog.IsMember(device)
		})
		isDeleted = len(deleters) > 0 && len(deleters) >= min(minDeleterCount, len(s.catalog.ListSubscribers(purge.Project))-1)
		return nil
	})
	return isDeleted && err == nil, err
}

// forgetAbsentVersions applies that rule to a pending purge, and reports whether no version is left for its delay to protect.
func (s *Service) forgetAbsentVersions(ctx context.Context, purge catalog.Purge) (isEmpty bool, err error) {
	if s.hasStoredVersions[purge.ID] {
		return false, nil
	}
	if isDeleted, err := s.isDeletedElsewhere(purge); !isDeleted {
		return false, err
	}
	storedCount, err := s.options.Retention.ForgetAbsentVersions(ctx, s.newErasure(purge, nil, func() error { return s.checkInForce(purge.ID) }))
	s.hasStoredVersions[purge.ID] = storedCount > 0 && err == nil
	return storedCount == 0 && err == nil, err
}

package purge

import (
	"context"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// StoreInBallast exposes storeInBallast.
func (s *Service) StoreInBallast(ctx context.Context, refused *claim.Claim) error {
	return s.storeInBallast(ctx, refused)
}

// EndDelay ends the delay of one purge.
func (s *Service) EndDelay(id string) error {
	purge, err := s.findPurge(id)
	s.delays.mutex.Lock()
	defer s.delays.mutex.Unlock()
	if s.delays.entries[purge.ID] == nil {
		s.delays.entries[purge.ID] = &delayEntry{}
	}
	s.delays.entries[purge.ID].elapsed, s.delays.isDirty = s.delays.delay, true
	s.erasureDue.Notify()
	return err
}

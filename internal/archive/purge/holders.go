package purge

import (
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

// SyncWithHolders implements namespace.Options.SyncWithHolders. After it, this device has the purges that its neighbors
// have, and they have its claims. It does not require a holder of each entry, because one unavailable file must not
// prevent the restore of its directory.
func (s *Service) SyncWithHolders(ctx context.Context, project claim.ProjectID, entries []namespace.Entry) error {
	others := slices.DeleteFunc(slices.Clone(s.catalog.ListSubscribers(project)), func(subscriber catalog.Subscriber) bool { return subscriber.Device == s.options.Self })
	if len(others) == 0 {
		return nil
	}
	var neighbors []claim.DeviceID
	// The project is last, because it has the lists of the catalog's purges.
	for _, id := range []claim.ProjectID{s.catalog.ProjectID(), project} {
		exchangeContext, cancel := context.WithTimeout(ctx, syncTimeout)
		ready, err := s.options.Engine.SyncWithReadyDevices(exchangeContext, id)
		if cancel(); err != nil {
			return err
		}
		if neighbors = ready; len(neighbors) == 0 {
			return errors.New("no other subscriber of the project is reachable")
		}
	}
	if !slices.ContainsFunc(others, func(other catalog.Subscriber) bool {
		return s.options.Retention.FetchesAll(project, other.Mode) && slices.Contains(neighbors, other.Device)
	}) {
		if err := s.checkAnyHeld(ctx, project, entries); err != nil {
			return err
		}
	}
	return s.listing.updateProject(ctx, project)
}

func (s *Service) checkAnyHeld(ctx context.Context, project claim.ProjectID, entries []namespace.Entry) error {
	for page := range slices.Chunk(entries, copies.MaxQueryVersions) {
		versions := make([]copies.Version, len(page))
		for index, entry := range page {
			versions[index] = copies.Version{Claim: entry.Claim, Permanode: entry.Permanode, Root: entry.Content.Root}
		}
		if counts, err := s.options.Copies.CountHolders(ctx, project, versions, 1, false); err != nil || slices.Max(counts) > 0 {
			return err
		}
	}
	return errors.New("no reachable device holds the content")
}

package purge

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// minIDPrefixLength is the number of hexadecimal digits from which a prefix selects a purge.
const minIDPrefixLength = 8

// CancelPurge cancels the purge whose id starts with idPrefix, and returns it with the devices that have the cancel and what they hold.
func (s *Service) CancelPurge(ctx context.Context, idPrefix string) (apitype.Purge, error) {
	if s.options.IsRevoked() {
		return apitype.Purge{}, errcode.Conflict.Errorf("this device is revoked, so no other device would get its cancel")
	}
	if self, _ := s.catalog.GetDevice(s.options.Self); self.IsGuest {
		return apitype.Purge{}, errcode.Forbidden.Errorf("member %q is a guest, so this device cannot cancel a purge", self.MemberName)
	}
	purge, err := s.findPurge(idPrefix)
	if errors.Is(err, errcode.NotFound) {
		s.syncProjects(ctx, s.catalog.ProjectID())
		purge, err = s.findPurge(idPrefix)
	}
	if err == nil {
		_, err = s.commitCancels(ctx, []catalog.Purge{purge})
	}
	if err != nil {
		return apitype.Purge{}, err
	}
	purge, _ = s.catalog.GetPurge(purge.ID)
	described := s.describePurges([]catalog.Purge{purge})
	err = s.addDevices(ctx, []catalog.Purge{purge}, described, true)
	return described[0], err
}

func (s *Service) findPurge(idPrefix string) (catalog.Purge, error) {
	if idPrefix = strings.ToLower(strings.TrimSpace(idPrefix)); len(idPrefix) < minIDPrefixLength {
		return catalog.Purge{}, errcode.Invalid.Errorf("purge id %q has fewer than %d digits", idPrefix, minIDPrefixLength)
	}
	matches := slices.DeleteFunc(s.listCatalogPurges(claim.ProjectID{}), func(purge catalog.Purge) bool { return !strings.HasPrefix(purge.ID.String(), idPrefix) })
	switch len(matches) {
	case 0:
		return catalog.Purge{}, errcode.NotFound.Errorf(`no purge has the id %.80q; see "pmesh purge --list"`, idPrefix)
	case 1:
		return matches[0], nil
	}
	return catalog.Purge{}, errcode.Conflict.Errorf("%d purges have an id that starts with %q; give more digits", len(matches), idPrefix)
}

// commitCancels also cancels a purge that has only lost its authority, which a recovery could return.
func (s *Service) commitCancels(ctx context.Context, purges []catalog.Purge) (canceledCount int, err error) {
	var bodies []claim.Body
	for _, purge := range purges {
		if purge.CanceledBy == (claim.DeviceID{}) {
			bodies = append(bodies, s.catalog.BuildPurgeCancel(purge.ID, s.options.Now()))
			s.options.Logger.Info("canceling a purge", "purge", purge.ID)
		}
	}
	if len(bodies) > 0 {
		if _, err := s.options.CommitToCatalog(ctx, bodies...); err != nil {
			return 0, err
		}
	}
	for ; len(purges) > 0 && err == nil; purges = purges[1:] {
		err = s.listing.updateProject(ctx, purges[0].Project)
	}
	return len(bodies), err
}

// ListTrustedPurges returns the purges by device that stay in force if it was stolen at the time since. A thief chooses
// any timestamp, so they must also have reached this device before then, and at least one delay ago.
func (s *Service) ListTrustedPurges(device claim.DeviceID, since time.Time) map[blob.Ref]bool {
	isTrusted, cutoff := map[blob.Ref]bool{}, timing.SelectEarliest(since, s.options.Now().Add(-s.options.Delay))
	for _, purge := range s.listCatalogPurges(claim.ProjectID{}) {
		// A later date in the purge shows that the local clock may have been behind at its arrival.
		isOld := purge.Time.Before(cutoff) || (purge.Time.Before(timing.SelectEarliest(since, s.options.Now())) && s.delays.getRemaining(purge.ID) == 0)
		if purge.Author == device && isOld && s.delays.hasArrivedBefore(purge.ID, cutoff) {
			isTrusted[purge.ID] = true
		}
	}
	return isTrusted
}

// CancelDevicePurges cancels the purges by device that ListTrustedPurges omits, in the given projects or else in all.
func (s *Service) CancelDevicePurges(ctx context.Context, device claim.DeviceID, since time.Time, projects []catalog.Project) (canceledCount int, err error) {
	s.syncProjects(ctx, s.catalog.ProjectID())
	isTrusted := s.ListTrustedPurges(device, since)
	return s.commitCancels(ctx, slices.DeleteFunc(s.listCatalogPurges(claim.ProjectID{}), func(purge catalog.Purge) bool {
		isSelected := len(projects) == 0 || slices.ContainsFunc(projects, func(project catalog.Project) bool { return project.ID == purge.Project })
		return purge.Author != device || isTrusted[purge.ID] || !isSelected
	}))
}

package retention

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// maxDropPassCount bounds the passes over the claims that a drop makes while writes continue.
const maxDropPassCount = 8

var errNewClaims = errors.New("claims were added during the confirmation")

// DropProject ends this device's subscription to a project and frees the space of its content and claims.
// Unless enough other devices verify every claim and every version that this device has, it changes
// nothing and returns errcode.Conflict. It keeps the blobs of the versions that partialVersions excludes.
// Repeating an interrupted drop finishes it.
func (s *Service) DropProject(ctx context.Context, project claim.ProjectID) (apitype.Eviction, error) {
	result, err := s.dropProject(ctx, project, false)
	if errors.Is(err, errcode.Conflict) && s.getOwnRole(project) != catalog.RoleWrite && s.CheckPublished(project) == nil {
		err = fmt.Errorf(`%w; "pmesh copies" lists the files that no other device has, and --yes discards those that this one may not send`, err)
	}
	return result, err
}

// DiscardProject is DropProject, except that a reader needs no confirmation of what it may not pass on, and a device
// without access, which counts as no copy, needs none at all.
func (s *Service) DiscardProject(ctx context.Context, project claim.ProjectID) (apitype.Eviction, error) {
	return s.dropProject(ctx, project, true)
}

func (s *Service) getOwnRole(project claim.ProjectID) catalog.Role {
	return s.options.Catalog.GetRole(s.Policy.options.Self, project)
}

// isDiscarded reports whether a version or a claim by author is freed without a confirmation.
func (e *eviction) isDiscarded(author claim.DeviceID) bool {
	s := e.service
	return e.discards && (s.getOwnRole(e.project) == catalog.RoleNone || !s.options.Catalog.MayPassOn(s.Policy.options.Self, author, e.project))
}

func (s *Service) dropProject(ctx context.Context, project claim.ProjectID, discards bool) (apitype.Eviction, error) {
	if err := s.CheckPublished(project); err != nil {
		return apitype.Eviction{}, errcode.Conflict.Errorf("nothing was removed, because %w; close or delete such files in a writable mount", err)
	}
	if known, _ := s.options.Catalog.GetProject(project); known.IsHosted {
		return s.dropHostedProject(ctx, known)
	}
	defer s.updatePinWatch(project)
	return s.runEviction(ctx, project, evictionSteps{
		isDrop: true,
		confirm: func(e *eviction) error {
			e.discards = discards
			return e.unsubscribeProject(ctx)
		},
		record: func(*versionSet) error {
			return s.writeRecord(ctx, record{action: actionDropProject, project: project})
		},
	})
}

// dropHostedProject ends all reasons but the pool's, for which the device goes on following the project.
func (s *Service) dropHostedProject(ctx context.Context, project catalog.Project) (apitype.Eviction, error) {
	steps := s.newPathSteps(ctx, project.ID, "")
	recordEviction, confirmedAll := steps.record, (*versionSet)(nil)
	steps.confirm = func(e *eviction) error {
		confirmedAll = e.versions
		return e.confirmPath(ctx, "")
	}
	steps.record = func(confirmed *versionSet) error {
		// On a full disk, the versions are first recorded one page at a time.
		if err := recordEviction(confirmed); err != nil || confirmed != confirmedAll {
			return err
		}
		if project.OwnMode != catalog.ModeNone {
			if err := s.options.SetModeIf(ctx, project.Name, catalog.ModeNone, ctx.Err); err != nil {
				return err
			}
		}
		return s.writeRecord(ctx, record{action: actionDropHosted, project: project.ID})
	}
	result, err := s.runEviction(ctx, project.ID, steps)
	if err == nil && project.OwnMode != catalog.ModeNone {
		result.Notices = append(result.Notices, "kept the claims and the copies for the pool, because this device is a host of the project")
	}
	return result, err
}

// FollowIfPinned gives a project that this device follows only as its host a subscription of its own, if a pin, a folder or
// the fetch command holds files of it. It reports whether one does.
func (s *Service) FollowIfPinned(ctx context.Context, project catalog.Project) (isPinned bool, err error) {
	isPinned = len(s.getSettings(project.ID).pins) > 0
	err = indexrow.Scan(s.index, encodePrefix(tableHolds, project.ID), func(_, value []byte) bool {
		isPinned = isPinned || Class(value[0])&ClassPinned != 0
		return !isPinned
	})
	if !isPinned || err != nil {
		return false, err
	}
	return true, s.options.SetModeIf(ctx, project.Name, catalog.ModeFollow, ctx.Err)
}

// DropUnlessRequested drops a project that this device has followed as a host, unless the user keeps it, has subscribed
// to it after subscriptionTime, or has pinned files of it.
func (s *Service) DropUnlessRequested(ctx context.Context, id claim.ProjectID, subscriptionTime time.Time) error {
	project, _ := s.options.Catalog.GetProject(id)
	if project.OwnMode == catalog.ModeKeep || s.options.Catalog.IsSubscriptionAfter(id, subscriptionTime) {
		return nil
	}
	if isPinned, err := s.FollowIfPinned(ctx, project); isPinned || err != nil {
		return err
	}
	_, err := s.DropProject(ctx, id)
	return err
}

// unsubscribeProject confirms the whole project, and ends the subscription.
func (e *eviction) unsubscribeProject(ctx context.Context) error {
	s := e.service
	if e.discards && s.getOwnRole(e.project) == catalog.RoleNone {
		return e.confirmAndUnsubscribe(ctx) // It can never catch up.
	}
	if err := s.options.Syncer.WaitUntilReady(ctx, e.project); err != nil && !errors.Is(err, errcode.NotSubscribed) {
		// A project that is not ready can be dropped if nothing of it is here.
		if hasClaims, scanErr := s.hasClaims(e.project); hasClaims || scanErr != nil || ctx.Err() != nil {
			return errors.Join(err, scanErr)
		}
	}
	// The content of a lost claim cannot be confirmed, and only the subscription keeps a reclaim from freeing it.
	if s.options.MayHaveLostClaims(e.project) {
		return errcode.CatchingUp.Errorf(`nothing was removed: this device may hold content of project %q whose claims it has lost; let it catch up, or give them up with "pmesh project accept"`, s.getProjectName(e.project))
	}
	return e.confirmAndUnsubscribe(ctx)
}

// confirmAndUnsubscribe ends the subscription only once every local write is confirmed, so a refusal changes nothing.
// A claim that arrives from another device after the last pass stays, with its content as a cache.
func (e *eviction) confirmAndUnsubscribe(ctx context.Context) error {
	s := e.service
	applied := s.bus.Subscribe(event.Filter{Project: e.project, Types: []event.Type{event.Applied}}, maxWatchedCount)
	defer applied.Close()
	for passCount := 1; ; passCount++ {
		if err := e.confirmNewClaims(ctx); err != nil || s.getMode(e.project) == catalog.ModeNone {
			return err
		}
		err := s.options.SetModeIf(ctx, s.getProjectName(e.project), catalog.ModeNone, func() error {
			events, hasOverflowed := applied.TakeEvents()
			if hasOverflowed || slices.ContainsFunc(events, func(added event.Event) bool { return added.IsLocal || passCount == 1 }) {
				return errNewClaims
			}
			return nil
		})
		if !errors.Is(err, errNewClaims) {
			return err
		}
		if passCount == maxDropPassCount {
			return errcode.Conflict.Errorf("nothing was removed: project %q was written to during each of %d confirmations; stop its writers first", s.getProjectName(e.project), passCount)
		}
	}
}

func (s *Service) hasClaims(project claim.ProjectID) (hasClaims bool, err error) {
	err = s.options.Sets.GetClaimSet(project).Scan(nil, func([]byte) bool {
		hasClaims = true
		return false
	})
	return hasClaims, err
}

// newClaimKey returns the element of eviction.claims for a claim.
func newClaimKey(ref blob.Ref) completeness.Version {
	return completeness.Version{Root: tree.Root{Ref: ref}}
}

// confirmNewClaims confirms the claims that are not in e.claims and their versions, and adds them to it.
func (e *eviction) confirmNewClaims(ctx context.Context) error {
	_, err := e.service.tracker.ScanClaims(ctx, e.project, func(source *claim.Claim) error {
		added, err := e.claims.addVersions(newClaimKey(source.Ref))
		if len(added) == 0 || err != nil {
			return err
		}
		err = visitReferences(source, func(item fileVersion) error {
			if item.Root.IsEmpty() {
				return nil
			}
			added := candidate{Version: item.Version, isMove: item.isMove}
			if e.isDiscarded(item.Author) {
				return e.addCandidate(ctx, added)
			}
			return e.partial.addCandidate(ctx, added)
		})
		if err != nil {
			return err
		}
		if e.isDiscarded(source.Author) {
			return nil
		}
		return e.addCandidate(ctx, candidate{Version: completeness.Version{Claim: source.Ref, Root: tree.GetEmptyRoot()}})
	})
	if err == nil {
		err = e.partial.flushCandidates(ctx)
	}
	if err != nil {
		return err
	}
	return e.confirmCandidates(ctx)
}

func (e *eviction) removeClaims(ctx context.Context) error {
	s := e.service
	if err := s.options.ForgetProject(e.project); errors.Is(err, errcode.Conflict) {
		return nil
	} else if err != nil {
		return err
	}
	if e.discards && s.getOwnRole(e.project) != catalog.RoleWrite {
		if err := s.options.DiscardLastClaims(e.project); err != nil {
			return err
		}
	}
	return s.collector.freeClaims(ctx, completeness.ClaimRemoval{
		Project:      e.project,
		IsConfirmed:  func(ref blob.Ref) (bool, error) { return e.claims.containsVersion(newClaimKey(ref)) },
		IsSubscribed: func() bool { return s.getMode(e.project) != catalog.ModeNone },
		DeleteRows: func(batch *pebble.Batch) error {
			return errors.Join(s.Policy.options.Fold.DeleteProject(batch, e.project), deleteRows(batch, e.project, tableEvicted, tableEvictedRoots, tableReadTimes, tableErasures, tableArrivalTimes))
		},
	})
}

// RetainResubscribedProjects ends the evictions of the dropped projects that this device has subscribed to
// again. Call it at the start and after each change of the catalog.
func (s *Service) RetainResubscribedProjects(ctx context.Context) (err error) {
	if err := s.evictionLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.evictionLock.Release(1)
	for _, project := range s.options.Catalog.ListSubscribedProjects() {
		err = errors.Join(err, s.retainIfResubscribed(ctx, project.ID))
	}
	return err
}

// isResubscribed reports whether the records still have a drop that a subscription has followed.
func (p *Policy) isResubscribed(project claim.ProjectID) bool {
	settings := p.getSettings(project)
	return (settings.isDropped || (settings.isHostedDrop && !p.options.IsHostOnly(project))) && p.options.GetMode(project) != catalog.ModeNone
}

// retainIfResubscribed needs evictionLock.
func (s *Service) retainIfResubscribed(ctx context.Context, project claim.ProjectID) error {
	if !s.isResubscribed(project) {
		return nil
	}
	return s.writeRecord(ctx, record{action: actionRetainProject, project: project})
}

// FollowUnconfirmedDrops follows the projects that have claims here and no subscription, although this
// store has not finished a drop. The drop was interrupted, or the store is from a backup that precedes it,
// so those claims can include acknowledged writes that no other device has. The caller must have waited
// for the commits that began before the subscriptions changed.
func (s *Service) FollowUnconfirmedDrops(ctx context.Context) (err error) {
	if err := s.evictionLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.evictionLock.Release(1)
	for _, project := range s.options.Catalog.ListProjects() {
		if project.Mode != catalog.ModeNone {
			continue
		}
		hasClaims, scanErr := s.hasClaims(project.ID)
		if err = errors.Join(err, scanErr); hasClaims && !s.getSettings(project.ID).isDropped {
			err = errors.Join(err, s.options.FollowAfterDrop(ctx, project))
		}
	}
	return err
}

package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// cacheConfirmations is the number of other devices that must confirm a version before a copy that does not count is freed.
	cacheConfirmations = 1
	// Two devices that free the same bytes refuse each other. Each then withdraws its intent, and tries again
	// after a random part of conflictDelay, which doubles.
	maxAttemptCount = 3
	conflictDelay   = 250 * time.Millisecond
)

// candidate is a version that an eviction may free. One with the empty tree stands for its claim.
type candidate struct {
	completeness.Version
	isMove bool
	// includesAbsent selects the version even if none of it is stored, provided that it would be fetched.
	includesAbsent bool
}

// eviction is one attempt of evict or drop. One version that is not confirmed refuses all of it.
type eviction struct {
	*freeAttempt
	// isDrop is set if the device will not fetch the project again.
	isDrop bool
	// discards is set by DiscardProject.
	discards bool
	// target is the number of confirmations that a complete copy needs.
	target int
	// confirmer is nil until the first query, which follows the wait for the catalog.
	confirmer *copies.Confirmer
	// candidates holds the added versions until confirmCandidates.
	candidates []candidate
	// partial filters the candidates that are file versions.
	partial *partialVersions
	// purged precedes partial, except in a drop.
	purged *purgedVersions
	// claims holds the refs of a drop's claims as roots.
	claims *versionSet
	// releasedCount counts the versions that had not been evicted before.
	releasedCount int
	// earlyFreedBytes is the result of evictWhileSpaceIsShort.
	earlyFreedBytes int64
}

// evictionSteps holds what differs between evict and drop.
type evictionSteps struct {
	// isDrop is set if the device will not fetch the project again. The claims are then removed too.
	isDrop bool
	// confirm passes the versions to addCandidate, and calls confirmCandidates.
	confirm func(*eviction) error
	// record, if not nil, is as in freeSteps.
	record func(confirmed *versionSet) error
}

// runEviction repeats an attempt that another device has refused because it frees the same bytes.
func (s *Service) runEviction(ctx context.Context, project claim.ProjectID, steps evictionSteps) (apitype.Eviction, error) {
	if err := s.store.CheckWritable(); err != nil {
		return apitype.Eviction{}, err
	}
	if err := s.evictionLock.Acquire(ctx, 1); err != nil {
		return apitype.Eviction{}, err
	}
	defer s.evictionLock.Release(1)
	// The end of an earlier drop would otherwise undo this eviction.
	if !steps.isDrop {
		if err := s.retainIfResubscribed(ctx, project); err != nil {
			return apitype.Eviction{}, err
		}
	}
	for attemptCount := 1; ; attemptCount++ {
		e := &eviction{isDrop: steps.isDrop}
		e.partial, e.purged = newPartialVersions(e), &purgedVersions{eviction: e, isKept: map[completeness.Version]bool{}}
		result, err := s.attemptEviction(ctx, project, e, steps)
		if !errors.Is(err, errcode.Conflict) || e.confirmer == nil || !e.confirmer.HasSeenIntent() || attemptCount == maxAttemptCount {
			return result, err
		}
		if timing.Sleep(ctx, rand.N(conflictDelay<<attemptCount)) != nil {
			return result, err
		}
	}
}

func (s *Service) attemptEviction(ctx context.Context, project claim.ProjectID, e *eviction, steps evictionSteps) (result apitype.Eviction, err error) {
	if e.claims, err = s.versionSets.newSet(); err != nil {
		return result, err
	}
	err = s.freeConfirmed(ctx, project, freeSteps{
		coversProject: steps.isDrop, recordsEmptySet: true,
		confirm: func(attempt *freeAttempt) error {
			e.freeAttempt = attempt
			return steps.confirm(e)
		},
		record: func(confirmed *versionSet) ([]completeness.Version, error) {
			if steps.record == nil {
				return nil, nil
			}
			return nil, steps.record(confirmed)
		},
		finish: func(*freeAttempt) error {
			if steps.isDrop {
				return e.removeClaims(ctx)
			}
			return e.publishEvents()
		},
	})
	deleteErr := e.claims.deleteRows()
	if _, hasTakenEffect := errors.AsType[collectionError](err); err != nil && !hasTakenEffect {
		return result, err
	}
	s.cache.watchSpace()
	freedBytes, compactErr := s.compactStore(ctx)
	result = apitype.Eviction{VersionCount: e.releasedCount, FreedBytes: e.earlyFreedBytes + freedBytes, Notices: append(e.partial.listNotices(), e.purged.listNotices()...)}
	if err := cmp.Or(err, deleteErr, compactErr); err != nil {
		result.ReclaimError = err.Error()
	}
	return result, nil
}

// publishEvents makes a synced folder request again the versions that it has yet to write.
func (e *eviction) publishEvents() error {
	return e.versions.visitPages(func(page []completeness.Version) error {
		evicted := event.Event{Type: event.RetentionChanged, Project: e.project}
		for _, version := range page {
			evicted.Permanodes = append(evicted.Permanodes, version.Permanode)
		}
		e.service.bus.Publish(evicted)
		return nil
	})
}

// addCandidate confirms the candidates whenever they fill a query.
func (e *eviction) addCandidate(ctx context.Context, item candidate) error {
	if e.candidates = append(e.candidates, item); len(e.candidates) < copies.MaxQueryVersions {
		return nil
	}
	return e.confirmCandidates(ctx)
}

// confirmCandidates returns errcode.Conflict unless other devices verify all candidates.
func (e *eviction) confirmCandidates(ctx context.Context) error {
	e.target = max(e.target, e.service.getEvictionTarget(e.project)) // The catalog may have caught up since the command began.
	selection, err := e.selectVersions()
	if e.candidates = e.candidates[:0]; err != nil {
		return err
	}
	// A prune could erase the other devices' copies before the overlay has fetched them again.
	err = e.service.checkOverlay(func(overlay Overlay) error { return overlay.CheckUnused(e.project, listRoots(selection.versions)) })
	if err != nil {
		return errcode.Conflict.Errorf("cannot evict yet, because %w", err)
	}
	return e.confirmVersions(selection.versions, func(added []completeness.Version) ([]completeness.Version, error) {
		versionsByTarget := map[int][]completeness.Version{e.service.options.MinCopies: selection.claims}
		for _, version := range added {
			if target := selection.targets[version]; !e.isDiscarded(version.Author) {
				versionsByTarget[target] = append(versionsByTarget[target], version)
			}
			if selection.isReleased[version] {
				e.releasedCount++
			}
		}
		return nil, e.requireConfirmations(ctx, versionsByTarget)
	})
}

// requireConfirmations makes the index lookups first, so that a refusal rarely waits for a verification.
func (e *eviction) requireConfirmations(ctx context.Context, versionsByTarget map[int][]completeness.Version) error {
	if e.confirmer == nil {
		e.confirmer = e.service.options.Copies.NewConfirmer(e.project)
	}
	for _, countCopies := range []countFunction{e.confirmer.CountStored, e.confirmer.CountVerified} {
		for target, versions := range versionsByTarget {
			counts, err := countCopies(ctx, convertVersions(versions), target)
			if err != nil {
				return err
			}
			// The files follow the claims, and their names tell the user more.
			for index, count := range slices.Backward(counts) {
				if count < target {
					return e.newRefusal(versions[index], count, target)
				}
			}
		}
	}
	return e.confirmer.CheckCancels()
}

// countFunction is a method of copies.Confirmer.
type countFunction func(ctx context.Context, versions []copies.Version, target int) ([]int, error)

func convertVersions(versions []completeness.Version) []copies.Version {
	converted := make([]copies.Version, len(versions))
	for index, version := range versions {
		converted[index] = copies.Version{Claim: version.Claim, Permanode: version.Permanode, Root: version.Root}
	}
	return converted
}

// evictionSelection holds the candidates that need a confirmation.
type evictionSelection struct {
	// versions has those with content, and claims those with the empty tree.
	versions, claims []completeness.Version
	// targets has the number of confirmations that each of versions needs.
	targets map[completeness.Version]int
	// isReleased is set for the versions that had not been evicted before.
	isReleased map[completeness.Version]bool
}

func (e *eviction) selectVersions() (selection evictionSelection, err error) {
	s := e.service
	slices.SortStableFunc(e.candidates, func(left, right candidate) int { return compareRoots(left.Root, right.Root) })
	roots := make([]tree.Root, len(e.candidates))
	for index, item := range e.candidates {
		roots[index] = item.Root
	}
	c, classifierErr := s.newClassifier(e.project)
	located, err := s.store.ForProject(e.project).LocateBlobs(tree.ListRefs(roots))
	if err := errors.Join(err, classifierErr); err != nil {
		return selection, err
	}
	selection.targets, selection.isReleased = map[completeness.Version]int{}, map[completeness.Version]bool{}
	for index, item := range e.candidates {
		if item.Root.IsEmpty() {
			selection.claims = append(selection.claims, item.Version)
			continue
		}
		result, err := c.classifyVersion(item.Version, item.isMove)
		if err != nil {
			return selection, err
		}
		if (located[index].IsPresent() && !result.isErased) || (item.includesAbsent && c.isFetched(item.Root, result)) {
			if selection.targets[item.Version], err = e.selectTarget(item.Root, result); err != nil {
				return selection, err
			}
			selection.versions = append(selection.versions, item.Version)
			selection.isReleased[item.Version] = !result.isEvicted && !item.isMove
		}
	}
	return selection, nil
}

// selectTarget returns the number of confirmations that a version needs. A partial download is no copy, so
// one is enough, unless the device could complete it and thereby supply a copy that the version lacks.
func (e *eviction) selectTarget(root tree.Root, result holding) (int, error) {
	s := e.service
	if result.getClass() == ClassCached {
		return cacheConfirmations, nil
	}
	if root.Depth == 0 {
		return e.target, nil
	}
	if isComplete, err := s.tracker.IsComplete(e.project, root); isComplete || (!e.isDrop && s.store.HasSpace(root.Size)) || err != nil {
		return e.target, err
	}
	return cacheConfirmations, nil
}

func (e *eviction) newRefusal(version completeness.Version, count, target int) error {
	s, name := e.service, "claim "+version.Claim.String()
	if path, _, err := s.Policy.options.Fold.GetPath(e.project, version.Permanode); err == nil && path != "" {
		name = strconv.Quote(s.getProjectName(e.project) + "/" + path)
	}
	if isPurged, _ := s.Policy.options.Fold.IsPurged(e.project, version.Permanode, version.Claim); isPurged { // It only labels the error.
		name = "a purged or pruned version of " + name + `, which this device holds until its delay ends (see "pmesh purge --list"),`
	}
	requirement := fmt.Sprint("min_copies is ", target)
	if target > s.options.MinCopies {
		requirement = fmt.Sprintf("the project has %d copies in the pool", target)
	} else if target != s.options.MinCopies {
		requirement = "a cached or partial copy can be the last one, so one other device must confirm it"
	}
	return errcode.Conflict.Errorf("nothing was removed: %s, but the number of other devices that confirmed %s is %d: %s",
		requirement, name, count, e.confirmer.DescribeReasons(target))
}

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
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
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

// eviction is one attempt of evict or drop. Its steps are:
//
//  1. Set the intent.
//  2. Have other devices verify required copies of all versions. One failure refuses the whole attempt.
//  3. Record the decision.
//  4. Run the collector on exactly the confirmed versions.
//  5. Remove the intent, after a failure too.
type eviction struct {
	service *Service
	project claim.ProjectID
	// isDrop is set if the device will not fetch the project again.
	isDrop bool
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
	// versions holds what is confirmed or being confirmed, and claims the refs of a drop's claims as roots.
	versions, claims *versionSet
	// releasedCount counts the versions that had not been evicted before.
	releasedCount int
	// isOutcomeUnknown is set if a record may take effect in the next recovery, so the intent must stay until then.
	isOutcomeUnknown bool
	// earlyFreedBytes is the result of evictWhileSpaceIsShort.
	earlyFreedBytes int64
}

// runEviction calls decide, which does steps 2 and 3, and then step 4 and finish.
func (s *Service) runEviction(ctx context.Context, project claim.ProjectID, isDrop bool, decide, finish func(*eviction) error) (apitype.Eviction, error) {
	// A failure of step 3 would keep the intent, and this device's copies would stop counting.
	if err := s.store.CheckWritable(); err != nil {
		return apitype.Eviction{}, err
	}
	if err := s.evictionLock.Acquire(ctx, 1); err != nil {
		return apitype.Eviction{}, err
	}
	defer s.evictionLock.Release(1)
	// The end of an earlier drop would otherwise undo this eviction.
	if !isDrop {
		if err := s.retainIfResubscribed(ctx, project); err != nil {
			return apitype.Eviction{}, err
		}
	}
	for attemptCount := 1; ; attemptCount++ {
		e := &eviction{service: s, project: project, isDrop: isDrop}
		e.partial, e.purged = newPartialVersions(e), &purgedVersions{eviction: e, isKept: map[completeness.Version]bool{}}
		result, err := e.runSteps(ctx, decide, finish)
		if !errors.Is(err, errcode.Conflict) || e.confirmer == nil || !e.confirmer.HasSeenIntent() || attemptCount == maxAttemptCount {
			return result, err
		}
		if timing.Sleep(ctx, rand.N(conflictDelay<<attemptCount)) != nil {
			return result, err
		}
	}
}

func (e *eviction) runSteps(ctx context.Context, decide, finish func(*eviction) error) (result apitype.Eviction, err error) {
	s := e.service
	var claimsErr error
	e.versions, err = s.versionSets.newSet()
	if e.claims, claimsErr = s.versionSets.newSet(); err != nil || claimsErr != nil {
		return result, cmp.Or(err, claimsErr)
	}
	active := &intent{project: e.project}
	if !e.isDrop {
		active.versions = e.versions
	}
	removeIntent := s.intents.addIntent(active)
	var freeErr error
	if err = decide(e); err == nil {
		if freeErr = s.freeVersions(ctx, e.project, e.versions); freeErr == nil {
			freeErr = finish(e)
		}
		freeErr = errors.Join(freeErr, e.publishEvents())
	}
	if !e.isOutcomeUnknown {
		removeIntent()
		freeErr = errors.Join(freeErr, e.versions.deleteRows(), e.claims.deleteRows())
	}
	if err != nil {
		return result, err
	}
	s.cache.watchSpace()
	freedBytes, compactErr := s.compactStore(ctx)
	result = apitype.Eviction{VersionCount: e.releasedCount, FreedBytes: e.earlyFreedBytes + freedBytes, Notices: append(e.partial.listNotices(), e.purged.listNotices()...)}
	if err := cmp.Or(freeErr, compactErr); err != nil {
		result.ReclaimError = err.Error()
	}
	return result, nil
}

// publishEvents makes a synced folder request again the versions that it has yet to write.
func (e *eviction) publishEvents() error {
	if e.isDrop {
		return nil
	}
	return e.versions.visitPages(func(page []completeness.Version) error {
		evicted := event.Event{Type: event.RetentionChanged, Project: e.project}
		for _, version := range page {
			evicted.Permanodes = append(evicted.Permanodes, version.Permanode)
		}
		e.service.bus.Publish(evicted)
		return nil
	})
}

// freeVersions stops the downloads of confirmed versions, which would store their blobs again, and runs the collector.
// It spares the trees that are held for the pool.
func (s *Service) freeVersions(ctx context.Context, project claim.ProjectID, confirmed *versionSet) error {
	s.poolMutex.Lock()
	defer s.poolMutex.Unlock()
	c, err := s.newClassifier(project)
	if err := errors.Join(err, s.excludePooled(project, confirmed)); err != nil {
		return err
	}
	err = confirmed.visitPages(func(page []completeness.Version) (err error) {
		for _, root := range listRoots(page) {
			if s.options.Downloads.GetDownloadState(project, root) != fetch.DownloadNone && !s.isTreeFetched(c, root) {
				s.options.Downloads.AbortDownload(project, root)
			}
			if s.mayHaveCache(project) {
				err = errors.Join(err, s.deleteReadTime(project, root))
			}
		}
		return err
	})
	return errors.Join(err, s.collector.freeVersions(ctx, project, confirmed))
}

// addCandidate confirms the candidates whenever they fill a query.
func (e *eviction) addCandidate(ctx context.Context, item candidate) error {
	if e.candidates = append(e.candidates, item); len(e.candidates) < copies.MaxQueryVersions {
		return nil
	}
	return e.confirmCandidates(ctx)
}

// confirmCandidates is step 2. The index lookups come first, so a refusal rarely waits for a verification.
func (e *eviction) confirmCandidates(ctx context.Context) error {
	e.target = max(e.target, e.service.getEvictionTarget(e.project)) // The catalog may have caught up since the command began.
	versionsByTarget, err := e.selectVersions()
	if e.candidates = e.candidates[:0]; err != nil {
		return err
	}
	if e.confirmer == nil {
		e.confirmer = e.service.options.Copies.NewConfirmer(e.project)
	}
	for _, countCopies := range []countFunction{e.confirmer.CountStored, e.confirmer.CountVerified} {
		for target, versions := range versionsByTarget {
			counts, err := countCopies(ctx, convertVersions(versions), target)
			if err != nil {
				return err
			}
			if len(counts) > 0 && slices.Min(counts) < target {
				return e.newRefusal(versions[slices.Index(counts, slices.Min(counts))], slices.Min(counts), target)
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

// selectVersions adds the candidates to e.versions, and returns the new ones by the number of confirmations that they need.
func (e *eviction) selectVersions() (map[int][]completeness.Version, error) {
	s := e.service
	slices.SortStableFunc(e.candidates, func(left, right candidate) int { return compareRoots(left.Root, right.Root) })
	roots := make([]tree.Root, len(e.candidates))
	for index, item := range e.candidates {
		roots[index] = item.Root
	}
	c, classifierErr := s.newClassifier(e.project)
	located, err := s.store.LocateBlobs(tree.ListRefs(roots))
	if err := errors.Join(err, classifierErr); err != nil {
		return nil, err
	}
	versionsByTarget, targets, isReleased := map[int][]completeness.Version{}, map[completeness.Version]int{}, map[completeness.Version]bool{}
	var selected []completeness.Version
	for index, item := range e.candidates {
		if item.Root.IsEmpty() {
			versionsByTarget[s.options.MinCopies] = append(versionsByTarget[s.options.MinCopies], item.Version)
			continue
		}
		result, err := c.classifyVersion(item.Version, item.isMove)
		if err != nil {
			return nil, err
		}
		if (located[index].IsPresent() && !result.isErased) || (item.includesAbsent && c.isFetched(item.Root, result)) {
			if targets[item.Version], err = e.selectTarget(item.Root, result); err != nil {
				return nil, err
			}
			selected, isReleased[item.Version] = append(selected, item.Version), !result.isEvicted && !item.isMove
		}
	}
	added, err := e.versions.addVersions(selected...)
	for _, version := range added {
		if versionsByTarget[targets[version]] = append(versionsByTarget[targets[version]], version); isReleased[version] {
			e.releasedCount++
		}
	}
	return versionsByTarget, err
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

// recordDecision is step 3.
func (e *eviction) recordDecision(write func() error) error {
	err := write()
	e.isOutcomeUnknown = err != nil // A record whose fsync failed can still be replayed.
	return err
}

package retention

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
)

// freeSteps holds what differs between the callers of freeConfirmed.
type freeSteps struct {
	// coversProject extends the intent to all versions and claims of the project.
	coversProject bool
	// recordsEmptySet runs record even if no version was confirmed, because the decision also ends pins or a subscription.
	recordsEmptySet bool
	// confirm passes the candidates to freeAttempt.confirmVersions. An error ends the attempt without a change.
	confirm func(*freeAttempt) error
	// record makes the decision durable. It runs with decisionMutex held, and returns those of the confirmed versions
	// whose bytes must stay after all.
	record func(confirmed *versionSet) (kept []completeness.Version, err error)
	// finish, if not nil, follows a successful collection, with the intent still set.
	finish func(*freeAttempt) error
}

// freeAttempt is one run of freeConfirmed.
type freeAttempt struct {
	checkDisks func() error
	service    *Service
	project    claim.ProjectID
	steps      freeSteps
	// versions is the intent. Between two calls of confirmVersions it has only confirmed versions.
	versions *versionSet
	// isOutcomeUnknown is set if a record may take effect in the next recovery, so the intent must stay until then.
	isOutcomeUnknown bool
}

// collectionError is a failure of freeConfirmed after its decision has taken effect.
type collectionError struct{ error }

func (e collectionError) Unwrap() error { return e.error }

// freeConfirmed is the only way in which claimed content leaves this device, apart from a purge. Its steps are:
//
//  1. Set the intent, so that this device confirms none of the bytes to others.
//  2. Have other devices verify their copies.
//  3. Record the decision.
//  4. Run the collector on exactly the confirmed versions.
//  5. Remove the intent, after a failure too.
//
// The caller compacts the store afterwards.
func (s *Service) freeConfirmed(ctx context.Context, project claim.ProjectID, steps freeSteps) (err error) {
	// A failure of step 3 would keep the intent, and this device's copies would stop counting.
	if err := s.store.CheckWritable(); err != nil {
		return err
	}
	// A version on an offline disk looks absent, so it would need no confirmation and would keep none of its chunks.
	checkDisks := s.store.WatchDisks()
	if err := checkDisks(); err != nil {
		return err
	}
	attempt := &freeAttempt{service: s, project: project, steps: steps, checkDisks: checkDisks}
	if attempt.versions, err = s.versionSets.newSet(); err != nil {
		return err
	}
	active := &intent{project: project}
	if !steps.coversProject {
		active.versions = attempt.versions
	}
	removeIntent := s.intents.addIntent(active)
	if err = steps.confirm(attempt); err == nil {
		err = attempt.recordAndCollect(ctx, attempt.versions)
	}
	if err == nil && steps.finish != nil {
		err = wrapCollectionError(steps.finish(attempt))
	}
	if attempt.isOutcomeUnknown {
		return err
	}
	removeIntent()
	if deleteErr := attempt.versions.deleteRows(); err == nil {
		return wrapCollectionError(deleteErr)
	}
	return err
}

func wrapCollectionError(err error) error {
	if err == nil {
		return nil
	}
	return collectionError{err}
}

// confirmFunction asks other devices about versions, and returns those that too few of them have verified.
type confirmFunction func(versions []completeness.Version) (refused []completeness.Version, err error)

// confirmVersions does steps 1 and 2 for those of versions that the attempt does not have yet. An error must end the attempt.
func (a *freeAttempt) confirmVersions(versions []completeness.Version, confirm confirmFunction) error {
	added, err := a.versions.addVersions(versions...)
	if err != nil {
		return err
	}
	refused, err := confirm(added)
	if err != nil {
		return err
	}
	return a.versions.removeVersions(refused)
}

// recordAndCollect does steps 3 and 4 for confirmed, which is a.versions or a subset.
func (a *freeAttempt) recordAndCollect(ctx context.Context, confirmed *versionSet) error {
	if isEmpty, err := confirmed.isEmpty(); err != nil || (isEmpty && !a.steps.recordsEmptySet) {
		return err
	}
	if err := a.checkDisks(); err != nil {
		return err
	}
	s := a.service
	s.decisionMutex.Lock()
	defer s.decisionMutex.Unlock()
	failureCount := s.recordFailureCount.Load()
	kept, err := a.steps.record(confirmed)
	if err != nil {
		a.isOutcomeUnknown = s.recordFailureCount.Load() != failureCount // A record whose fsync failed can still be replayed.
		return err
	}
	if err := confirmed.removeVersions(kept); err != nil {
		return collectionError{err}
	}
	return wrapCollectionError(s.collectVersions(ctx, a.project, confirmed))
}

// collectVersions stops the downloads of confirmed versions, which would store their blobs again, and runs the collector.
// It spares the trees that are held for the pool.
func (s *Service) collectVersions(ctx context.Context, project claim.ProjectID, confirmed *versionSet) error {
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

package purge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// exchangeTimeout bounds the wait for neighbors that do not finish an exchange.
	exchangeTimeout      = 30 * time.Second
	catchUpRetryInterval = time.Second
	maxRetryInterval     = 15 * time.Second
	// An attempt without a suitable neighbor links to maxLinkedCount subscribers. The next one follows after linkDelay,
	// which is shorter than the leases of those links.
	maxLinkedCount = 8
	linkDelay      = 4 * time.Second
	// sweepIdleRatio is the factor of postponeSweep.
	sweepIdleRatio = 20
)

var errCanceled = errors.New("the purge is canceled")

// runEraser does steps 3 and 4, and undoes step 4 for the purges that were canceled.
func (s *Service) runEraser(ctx context.Context) {
	var retry <-chan time.Time
	for {
		select {
		case <-s.erasureDue:
		case <-retry:
		case <-ctx.Done():
			return
		}
		var retryTime time.Time
		for _, project := range s.catalog.ListProjects() {
			var interval time.Duration
			if project.Mode == catalog.ModeNone {
				interval = s.eraseDroppedProject(ctx, project)
			} else {
				interval = s.eraseProject(ctx, project.ID)
			}
			if interval > 0 {
				retryTime = timing.SelectEarliest(retryTime, time.Now().Add(interval))
			}
		}
		if retry = nil; !retryTime.IsZero() {
			retry = time.After(time.Until(retryTime))
		}
	}
}

// repeatErasures carries the finished purges of project out again if roots, which a writer or a download has stored or pinned, include an erased tree.
func (s *Service) repeatErasures(project claim.ProjectID, roots []tree.Root) {
	for _, root := range roots {
		isErased, err := s.options.Retention.IsErasedTree(project, root)
		if s.logFailure("look up a written tree among the erased ones", err); isErased {
			s.repeatedProjects.Store(project, true)
			s.erasureDue.Notify()
			return
		}
	}
}

// eraseProject returns the time until it must be called again, or 0 if the project has no unfinished purge.
func (s *Service) eraseProject(ctx context.Context, project claim.ProjectID) (retryInterval time.Duration) {
	if len(s.catalog.ListPurges(project)) == 0 {
		return 0
	}
	if _, isRepeated := s.repeatedProjects.LoadAndDelete(project); isRepeated {
		s.logFailure("repeat the purges", s.options.Retention.ReopenErasures(project))
	}
	unfinished, err := s.listUnerasedPurges(project)
	if lacksLists := s.fetchRefusedLists(ctx, project); len(unfinished) == 0 && !lacksLists && err == nil {
		return 0
	}
	if s.options.Engine.IsCatchingUp(project) {
		retryInterval = catchUpRetryInterval
	}
	s.endSweepPostponement(ctx, project, unfinished)
	due := slices.DeleteFunc(unfinished, func(purge catalog.Purge) bool {
		if err == nil {
			err = s.examineListed(purge)
		}
		isDue := s.delays.getRemaining(purge.ID) == 0
		if !isDue && err == nil {
			isDue, err = s.forgetAbsentVersions(ctx, purge)
		}
		return !isDue || (errors.Is(s.getObstacle(purge.ID), retention.ErrOrphansKept) && time.Now().Before(s.sweepTimes[project]))
	})
	if !errors.Is(err, errcode.NotFound) && !errors.Is(err, errCanceled) { // A drop may have just removed a list.
		s.logFailure("examine the purges", err)
	}
	if len(due) > 0 && err == nil {
		s.erasePurges(ctx, project, due)
	}
	return cmp.Or(retryInterval, min(s.delays.tickInterval, maxRetryInterval))
}

// eraseDroppedProject is eraseProject for a project without a subscription.
func (s *Service) eraseDroppedProject(ctx context.Context, project catalog.Project) (retryInterval time.Duration) {
	var due []blob.Ref
	for _, purge := range s.catalog.ListPurges(project.ID) {
		if !purge.IsCanceled && s.delays.getRemaining(purge.ID) == 0 {
			due = append(due, purge.ID)
		}
	}
	if len(due) == 0 || !s.options.Retention.IsDropped(project.ID) || s.options.IsRevoked() || s.listing.options.Store.IsReadOnly() {
		return 0
	}
	if startTime := time.Now(); startTime.After(s.sweepTimes[project.ID]) {
		err := s.options.Engine.CheckNoLostClaims(ctx)
		if err == nil {
			err = s.options.Retention.EraseLeftovers(ctx, project, due)
		}
		if s.recordObstacle(due[0], err); err == nil {
			return 0
		}
		s.postponeSweep(project.ID, startTime)
	}
	return min(s.delays.tickInterval, maxRetryInterval)
}

// postponeSweep bounds the share of the time that failed attempts take, each of which may examine the whole store.
func (s *Service) postponeSweep(project claim.ProjectID, startTime time.Time) {
	s.sweepTimes[project] = time.Now().Add(sweepIdleRatio * time.Since(startTime))
}

// examineListed reacts, once for each revision of the fold, to the claims that have listed or unlisted versions of purge.
func (s *Service) examineListed(purge catalog.Purge) error {
	folded, err := s.readFolded(purge.Project)
	previous, isExamined := s.examinedRevisions[purge.ID]
	if err != nil || (isExamined && previous == folded.revision && (!purge.IsPrune || s.delays.hasSparedDigest(purge.ID))) {
		return err
	}
	if _, _, err = s.examineSpared(purge); err == nil {
		err = s.restoreListed(purge)
	}
	if err == nil {
		s.examinedRevisions[purge.ID] = folded.revision
	}
	return err
}

func (s *Service) erasePurges(ctx context.Context, project claim.ProjectID, due []catalog.Purge) {
	// The delays of these purges have ended, so the exchanges begin after them.
	attempt := erasureAttempt{Service: s, project: project, incarnation: s.options.CatchUp.Incarnation()}
	exchangeErr := attempt.exchangeClaims(ctx)
	var erased []blob.Ref
	startTime, needsSweep := time.Now(), map[blob.Ref]bool{}
	for _, purge := range due {
		err := exchangeErr
		if err == nil {
			needsSweep[purge.ID], err = attempt.erasePurge(ctx, purge)
		}
		if err == nil {
			erased = append(erased, purge.ID)
		}
		if err != nil || !errors.Is(s.getObstacle(purge.ID), retention.ErrOrphansKept) {
			s.recordObstacle(purge.ID, err)
		}
	}
	if len(erased) == 0 {
		return
	}
	err := s.freeOrphans(ctx)
	if errors.Is(err, retention.ErrOrphansKept) {
		defer s.postponeSweep(project, startTime)
		erased, err = s.removeUnswept(project, erased, needsSweep, err)
	}
	if err == nil {
		err = s.options.Retention.FinishErasures(ctx, project, erased, attempt.revision[:], func() error { return s.stateDeletion(ctx, project, erased) })
	}
	for _, id := range erased {
		if s.recordObstacle(id, err); err == nil {
			s.options.Logger.Info("deleted the bytes of a purge", "purge", id)
		}
	}
}

// freeOrphans is FreeOrphans, except that it returns ErrOrphansKept only while the author of the version that blocks the sweep
// may still return with it. Otherwise that version may never become complete, so the purges finish, and their reason names it.
func (s *Service) freeOrphans(ctx context.Context) error {
	// An author that answers may have returned just after the sweep asked it, so the sweep is repeated.
	for hasAnswered := map[claim.DeviceID]bool{s.options.Self: true}; ; {
		err := s.options.Retention.FreeOrphans(ctx)
		blocker, isBlocked := errors.AsType[*retention.UnconfirmedVersionError](err)
		switch {
		case !isBlocked:
			return err
		case hasAnswered[blocker.Author]:
			return nil
		case s.isAuthorOffline(ctx, blocker):
			author, _ := s.catalog.GetDevice(blocker.Author)
			return fmt.Errorf("%w, or start or revoke its author %q", err, author.Name)
		}
		hasAnswered[blocker.Author] = true
	}
}

// isAuthorOffline reports whether the author of blocker subscribes to its project and does not answer.
func (s *Service) isAuthorOffline(ctx context.Context, blocker *retention.UnconfirmedVersionError) bool {
	return s.catalog.GetMode(blocker.Author, blocker.Project) != catalog.ModeNone &&
		callDevice[deviceAnswer](ctx, s.options.Transport, blocker.Author, serviceName, queryRequest{}, 0, callTimeout) == nil
}

// endSweepPostponement undoes postponeSweep if the author for which purges wait is no longer offline.
func (s *Service) endSweepPostponement(ctx context.Context, project claim.ProjectID, purges []catalog.Purge) {
	for _, purge := range purges {
		if blocker, isBlocked := errors.AsType[*retention.UnconfirmedVersionError](s.getObstacle(purge.ID)); isBlocked {
			if !s.isAuthorOffline(ctx, blocker) {
				delete(s.sweepTimes, project)
			}
			return
		}
	}
}

// removeUnswept returns erased without the purges whose chunks may be among those that sweepErr reports. Those wait. A
// purge that this device has finished before lacks its nodes for that reason.
func (s *Service) removeUnswept(project claim.ProjectID, erased []blob.Ref, needsSweep map[blob.Ref]bool, sweepErr error) (finished []blob.Ref, err error) {
	err = s.fold.Read(project, func(view *fold.View) error {
		for _, id := range erased {
			if needsSweep[id] && !view.ListPurgeDeleters(id)[s.options.Self] {
				s.recordObstacle(id, sweepErr)
			} else {
				finished = append(finished, id)
			}
		}
		return nil
	})
	return finished, err
}

// listUnerasedPurges omits the purges that lack a list. It first ends the erasures of the purges that are not in force.
func (s *Service) listUnerasedPurges(project claim.ProjectID) ([]catalog.Purge, error) {
	erasures, err := s.options.Retention.ListErasures(project)
	for id := range erasures {
		if s.checkInForce(id) != nil && err == nil {
			if err := s.options.Retention.CancelErasure(s.tasks.Context(), project, id); err != nil {
				return nil, err
			}
			return s.listUnerasedPurges(project)
		}
	}
	folded, readErr := s.readFolded(project)
	var unerased []catalog.Purge
	mayWrite := s.catalog.GetRole(s.options.Self, project) == catalog.RoleWrite
	err = errors.Join(err, readErr, s.fold.Read(project, func(view *fold.View) error {
		unerased = slices.DeleteFunc(s.catalog.ListPurges(project), func(purge catalog.Purge) bool {
			// A new device key has not stated the deletions of the previous one.
			isErased := bytes.Equal(erasures[purge.ID], folded.revision[:]) && (!mayWrite || view.ListPurgeDeleters(purge.ID)[s.options.Self])
			return purge.IsCanceled || !folded.hasAllLists(purge) || isErased
		})
		return nil
	}))
	return unerased, err
}

func (s *Service) checkInForce(id blob.Ref) error {
	if purge, isKnown := s.catalog.GetPurge(id); !isKnown || purge.IsCanceled {
		return errCanceled
	}
	return nil
}

func (s *Service) recordObstacle(id blob.Ref, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		delete(s.obstacles, id)
	} else if previous := s.obstacles[id]; (previous == nil || previous.Error() != err.Error()) && s.tasks.Context().Err() == nil {
		s.obstacles[id] = err
		s.options.Logger.Info("a purge waits", "purge", id, "reason", err)
	}
}

func (s *Service) getObstacle(id blob.Ref) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.obstacles[id]
}

// erasureAttempt is one attempt to erase the due purges of a project.
type erasureAttempt struct {
	*Service
	project     claim.ProjectID
	incarnation catchup.Incarnation
	// catalogDevices and projectDevices were ready in the exchanges. revision is that of the fold after them.
	catalogDevices, projectDevices []claim.DeviceID
	revision                       blob.Ref
}

func (a *erasureAttempt) exchangeClaims(ctx context.Context) (err error) {
	if err := a.checkDevice(ctx); err != nil {
		return err
	}
	// The catalog is last, because it has the cancels.
	if a.projectDevices, err = a.exchangeProject(ctx, a.project); err != nil {
		return err
	}
	if a.catalogDevices, err = a.exchangeProject(ctx, a.catalog.ProjectID()); err != nil {
		return err
	}
	folded, err := a.readFolded(a.project)
	a.revision = folded.revision
	return cmp.Or(err, a.checkDevice(ctx))
}

func (s *Service) exchangeProject(ctx context.Context, project claim.ProjectID) ([]claim.DeviceID, error) {
	if err := s.storeInBallast(ctx, s.options.Engine.ListRefusedClaims(project)...); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	return s.options.Engine.SyncWithReadyDevices(ctx, project)
}

// checkDevice returns an error if this device may lack a cancel that it once had, or could not receive one.
func (a *erasureAttempt) checkDevice(ctx context.Context) error {
	switch engine := a.options.Engine; {
	case a.options.IsRevoked():
		return errors.New("this device is revoked")
	case a.listing.options.Store.IsReadOnly():
		return errors.New("the disk is read-only")
	default:
		return cmp.Or(engine.CheckNoLostClaims(ctx), engine.WaitUntilReady(ctx, a.catalog.ProjectID()), engine.WaitUntilReady(ctx, a.project), ctx.Err())
	}
}

// checkExchanges applies the rule of step 3. A revoked device counts as one that the mesh has had, because a thief can revoke all others.
func (a *erasureAttempt) checkExchanges(purge catalog.Purge) error {
	isOther := func(device claim.DeviceID) bool { return device != a.options.Self && device != purge.Author }
	hasOtherDevice := slices.ContainsFunc(a.catalog.ListDevices(), func(device catalog.Device) bool { return isOther(device.ID) })
	hasOtherSubscriber := slices.ContainsFunc(a.catalog.ListSubscribers(a.project), func(subscriber catalog.Subscriber) bool { return isOther(subscriber.Device) })
	switch {
	case hasOtherSubscriber && !slices.ContainsFunc(a.projectDevices, isOther):
		a.linkSubscribers(a.project, isOther)
		return errors.New("it must first sync with a subscriber of the project other than the purge's author")
	case hasOtherDevice && !slices.ContainsFunc(a.catalogDevices, isOther):
		a.linkSubscribers(a.catalog.ProjectID(), isOther)
		return errors.New("it must first sync with a device other than the purge's author")
	}
	return nil
}

// linkSubscribers links to some of the subscribers of project that accept selects, because the author may be this
// device's only neighbor. The next attempt uses the links.
func (a *erasureAttempt) linkSubscribers(project claim.ProjectID, accept func(claim.DeviceID) bool) {
	if time.Since(a.linkTimes[project]) < min(a.delays.tickInterval, maxRetryInterval) {
		return
	}
	subscribers := slices.DeleteFunc(slices.Clone(a.catalog.ListSubscribers(project)), func(subscriber catalog.Subscriber) bool { return !accept(subscriber.Device) })
	rand.Shuffle(len(subscribers), func(i, j int) { subscribers[i], subscribers[j] = subscribers[j], subscribers[i] })
	for _, subscriber := range subscribers[:min(len(subscribers), maxLinkedCount)] {
		a.options.Engine.LinkDevices(project, subscriber.Device)
	}
	a.linkTimes[project] = time.Now()
	a.tasks.RunAfter(linkDelay, a.erasureDue.Notify)
}

// erasePurge has the results of EraseVersions.
func (a *erasureAttempt) erasePurge(ctx context.Context, purge catalog.Purge) (needsSweep bool, err error) {
	check := func() error {
		if a.options.CatchUp.Incarnation() != a.incarnation || !a.catalog.IsMember(a.options.Self) || !a.listing.isSubscribed(a.project) {
			return errors.New("this device has lost claims, was revoked or has dropped the project")
		}
		return a.checkInForce(purge.ID)
	}
	if err := cmp.Or(check(), a.checkExchanges(purge)); err != nil {
		return false, err
	}
	if err := a.restoreListed(purge); err != nil {
		return false, err
	}
	isSpared, isRestarted, err := a.examineSpared(purge)
	if isRestarted || err != nil {
		return false, cmp.Or(err, errors.New("its delay has started again, because it names versions that were current"))
	}
	return a.options.Retention.EraseVersions(ctx, a.newErasure(purge, isSpared, check))
}

func (s *Service) newErasure(purge catalog.Purge, isSpared map[completeness.Version]bool, check func() error) retention.Erasure {
	return retention.Erasure{
		Project: purge.Project, Purge: purge.ID, Check: check,
		ScanVersions: func(visit func([]retention.ErasedVersion) error) error {
			return s.scanCovered(purge, func(page coveredVersions) error {
				return visit(slices.DeleteFunc(page.unlisted, func(version retention.ErasedVersion) bool { return isSpared[version.Version] }))
			})
		},
	}
}

// restoreListed undoes an earlier erasure of the purge if a late move has made one of its versions listed.
func (s *Service) restoreListed(purge catalog.Purge) error {
	erasures, err := s.options.Retention.ListErasures(purge.Project)
	if _, hasBegun := erasures[purge.ID]; !hasBegun || err != nil {
		return err
	}
	return s.scanCovered(purge, func(page coveredVersions) error {
		for _, version := range page.listed {
			if isErased, err := s.options.Retention.IsErased(purge.Project, version.Version, version.IsMove); err != nil {
				return err
			} else if isErased {
				s.erasureDue.Notify()
				delete(s.hasStoredVersions, purge.ID)
				return s.options.Retention.CancelErasure(s.tasks.Context(), purge.Project, purge.ID)
			}
		}
		return nil
	})
}

// stateDeletion writes the claim by which "purge --list" knows of a device that is offline. A device that may not
// write confirms its deletions only when it is asked.
func (s *Service) stateDeletion(ctx context.Context, project claim.ProjectID, purges []blob.Ref) error {
	if s.catalog.GetRole(s.options.Self, project) != catalog.RoleWrite {
		return nil
	}
	var operations []claim.Operation
	err := s.fold.Read(project, func(view *fold.View) error {
		for _, id := range purges {
			if !view.ListPurgeDeleters(id)[s.options.Self] {
				operations = append(operations, claim.Operation{Permanode: id, Key: claim.KeyPurgeDeleted, Value: []byte{}})
			}
		}
		return nil
	})
	for page := range slices.Chunk(operations, maxListVersions) {
		if err == nil {
			_, err = s.commitToProject(ctx, project, page)
		}
	}
	return err
}

func (s *Service) commitToProject(ctx context.Context, project claim.ProjectID, operations []claim.Operation) (*claim.Claim, error) {
	return s.options.Committer.CommitWithContent(ctx, claim.Body{Project: project, Timestamp: s.options.Now().UnixNano(), Operations: operations}, nil)
}

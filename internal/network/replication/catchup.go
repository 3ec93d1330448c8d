package replication

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// detectOldStore starts a new incarnation if the store lacks a recorded claim of a project that is not
// catching up. The store was then replaced by an older copy.
func (e *Engine) detectOldStore() error {
	if err := e.detectLostDevices(); err != nil {
		return err
	}
	isOld := false
	for id := range e.options.Catalog.ListSubscriptions() {
		hasNewLoss, err := e.checkRecord(id, nil)
		if err != nil {
			return fmt.Errorf("look up the last claims of project %s: %w", id, err)
		}
		if !e.options.CatchUp.HasRecord(id) {
			if err := e.recordNewestClaim(id); err != nil {
				return err
			}
		}
		isOld = isOld || (hasNewLoss && !e.options.CatchUp.GetStatus(id).IsCatchingUp)
	}
	if !isOld {
		return nil
	}
	e.options.Logger.Warn("the store lacks claims that it had, so all projects catch up again")
	return e.options.CatchUp.RecordLoss()
}

// recordNewestClaim lets the next start notice a store that is older than the present one.
func (e *Engine) recordNewestClaim(id claim.ProjectID) error {
	var newest [claim.RankSize]byte
	err := e.options.Sets.GetClaimSet(id).Scan(nil, func(key []byte) bool {
		copy(newest[:], key)
		return true
	})
	if rank := claim.DecodeRank(newest); err == nil && !rank.Ref.IsZero() {
		e.options.CatchUp.RecordRank(id, rank)
	}
	return err
}

// detectLostDevices notices a device that has only its credentials left. Those of the founder name no other
// device, but their subscriptions show that it has run before.
func (e *Engine) detectLostDevices() error {
	modes := e.options.Catalog.ListSubscriptions()
	delete(modes, e.options.Catalog.ProjectID())
	if len(e.options.CatchUp.ListProjects()) > 0 || (len(modes) == 0 && !e.options.Catalog.IsKeepingAll()) || e.options.Catalog.Mesh().Founder != e.options.Self {
		return nil
	}
	for id := range modes {
		if summary, err := e.options.Sets.GetClaimSet(id).Summarize(); err != nil || summary.Count > 0 {
			return err
		}
	}
	e.options.CatchUp.SetLostDevices(true)
	return nil
}

// knowsSubscribers reports whether the catalog can show that a project has no further subscriber.
func (e *Engine) knowsSubscribers() bool {
	return !e.options.CatchUp.GetStatus(e.options.Catalog.ProjectID()).IsAccepted
}

// isSoleSubscriber reports whether a project is known to have no other subscriber.
func (e *Engine) isSoleSubscriber(id claim.ProjectID) bool {
	return e.knowsSubscribers() && len(e.listOtherSubscribers(id)) == 0
}

// checkRecord updates the missing claims of a project. A claim that is only in the claim set is missing.
func (e *Engine) checkRecord(id claim.ProjectID, suspects []claim.Rank) (hasNewLoss bool, err error) {
	return e.options.CatchUp.CheckClaims(id, suspects, func(rank claim.Rank) (bool, error) {
		if isListed, err := e.options.Replica.HasClaim(id, rank); !isListed || err != nil {
			return false, err
		}
		_, isStored, err := e.options.Store.ForProject(id).Stat(rank.Ref)
		return isStored, err
	})
}

func (e *Engine) checkStoredClaims(subscribed *project) error {
	if _, err := e.openClaimSet(subscribed); err != nil {
		return err
	}
	_, err := e.checkRecord(subscribed.id, nil)
	return err
}

// openClaimSet returns the claim set of a project, without the claims that the store has lost.
func (e *Engine) openClaimSet(subscribed *project) (*reconcile.Set, error) {
	err := e.options.Replica.PruneLostClaims(subscribed.id, func(lost []claim.Rank) error {
		_, err := e.checkRecord(subscribed.id, lost)
		return err
	})
	return e.options.Sets.GetClaimSet(subscribed.id), err
}

func (e *Engine) recordStoredClaims(claims []*claim.Claim, isWritten bool) {
	if e.options.CatchUp.RecordClaims(claims, isWritten) {
		e.readinessChanged.Notify()
	}
	for _, stored := range claims {
		if slices.ContainsFunc(stored.Operations, func(operation claim.Operation) bool {
			return operation.Permanode.IsZero() && isPatternKey(operation.Key)
		}) {
			e.options.CatchUp.RecordPatterns(map[claim.ProjectID]bool{stored.Project: true})
		}
	}
}

func isPatternKey(key claim.Key) bool {
	return strings.HasPrefix(string(key), string(claim.KeyPrefixAttribute)+bundle.AttributePrefix)
}

// recordPatterns saves what a put needs to know about ready projects after a loss of their claims.
func (e *Engine) recordPatterns(projects []*project) {
	hasPatterns := map[claim.ProjectID]bool{}
	for _, subscribed := range projects {
		isFound := false
		if err := e.options.Fold.Read(subscribed.id, func(view *fold.View) error {
			for key := range view.ScanMetadata(blob.Ref{}) {
				isFound = isFound || isPatternKey(key)
			}
			return view.Err()
		}); err == nil && e.options.CatchUp.GetStatus(subscribed.id).IsAuthoritative {
			hasPatterns[subscribed.id] = isFound
		}
	}
	e.options.CatchUp.RecordPatterns(hasPatterns)
}

// HadDefaultPatterns implements namespace.Syncer.
func (e *Engine) HadDefaultPatterns(id claim.ProjectID) bool {
	return e.options.CatchUp.HadDefaultPatterns(id)
}

// HandleClaimLoss makes every project catch up. Call it after Tracker.RecordLoss, once the store no longer
// lists the lost claim.
func (e *Engine) HandleClaimLoss() {
	e.subscriptionMutex.Lock()
	defer e.subscriptionMutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.recent = recentClaims{}
	for _, subscribed := range e.projects {
		e.resetReadinessLocked(subscribed)
		for _, channel := range subscribed.channels {
			channel.requestExchangeLocked(0)
		}
	}
	e.publishReadinessLocked()
	e.readinessChanged.Notify()
}

// CreateProjects calls subscribe, which must subscribe to ids in the catalog. If the catalog is caught up,
// the projects that it did not list have no claims anywhere that it knows of, so they are ready at once.
func (e *Engine) CreateProjects(ids []claim.ProjectID, subscribe func() error) error {
	created := e.markCreated(ids)
	err := subscribe()
	if len(created) == 0 {
		return err
	}
	err = errors.Join(err, e.applySubscriptions())
	e.subscriptionMutex.Lock()
	defer e.subscriptionMutex.Unlock()
	var subscribed []*project
	for _, id := range created {
		if delete(e.creating, id); e.projects[id] != nil {
			subscribed = append(subscribed, e.projects[id])
		}
	}
	err = errors.Join(err, e.acceptLostClaims(subscribed)) // An earlier loss has no claim of a new project.
	e.markReady(subscribed)
	return errors.Join(err, e.forgetUnsubscribed())
}

// markCreated precedes the subscription, so that a crash after that cannot leave the projects catching up.
func (e *Engine) markCreated(ids []claim.ProjectID) (created []claim.ProjectID) {
	e.subscriptionMutex.Lock()
	defer e.subscriptionMutex.Unlock()
	isAccepted := !e.knowsSubscribers()
	if !e.catalog.isReadyForOthers() && !isAccepted {
		return nil
	}
	for _, id := range ids {
		if _, isListed := e.options.Catalog.GetProject(id); !isListed {
			created, e.creating[id] = append(created, id), true
		}
	}
	var err error
	if isAccepted {
		// Other devices may have projects of these names.
		for _, id := range created {
			err = errors.Join(err, e.options.CatchUp.AcceptProject(id, false))
		}
	} else {
		err = e.options.CatchUp.MarkReconciled(e.catalog.incarnation, created...)
	}
	if err != nil {
		e.options.Logger.Warn("recording created projects failed; they catch up after a restart", "error", err)
	}
	return created
}

// forgetUnsubscribed needs subscriptionMutex. A project that still has its claims is left to ForgetProject,
// because its drop may yet be refused.
func (e *Engine) forgetUnsubscribed() error {
	if status := e.options.CatchUp.GetStatus(e.options.Catalog.ProjectID()); status.IsCatchingUp && status.WasReconciled {
		return nil // A host's subscriptions return with the catalog.
	}
	return e.options.CatchUp.ForgetProjects(slices.DeleteFunc(e.options.CatchUp.ListProjects(), func(id claim.ProjectID) bool {
		if e.projects[id] != nil || e.creating[id] {
			return true
		}
		summary, err := e.options.Sets.GetClaimSet(id).Summarize()
		return err == nil && summary.Count > 0
	})...)
}

// ForgetProject must precede the removal of an unsubscribed project's claims. Once it has returned nil, a
// new subscription catches up before it answers, also after a crash.
func (e *Engine) ForgetProject(id claim.ProjectID) error {
	if err := e.applySubscriptions(); err != nil {
		return err
	}
	e.subscriptionMutex.Lock()
	defer e.subscriptionMutex.Unlock()
	if e.projects[id] != nil {
		return errcode.Conflict.Errorf("project %s is subscribed again", id)
	}
	return e.options.CatchUp.ForgetProjects(id)
}

// AcceptProject ends the catching-up state and closes the gap of a project, and of the catalog, with the
// local claims. On a disk that cannot record this, it lasts until the peer stops.
func (e *Engine) AcceptProject(id claim.ProjectID) error {
	subscribed, err := e.getProject(id)
	if err != nil {
		return err
	}
	e.subscriptionMutex.Lock()
	defer e.subscriptionMutex.Unlock()
	if subscribed.isSuspended {
		return e.newUpgradeError(id)
	}
	projects := []*project{e.catalog, subscribed}
	for _, accepted := range projects {
		if err := e.checkStoredClaims(accepted); err != nil {
			return err
		}
		summary, err := e.options.Sets.GetClaimSet(accepted.id).Summarize()
		if err != nil {
			return err
		}
		if err := e.recordNewestClaim(accepted.id); err != nil {
			return err
		}
		// Even a wiped catalog has the claims of the credentials.
		hasClaims := summary.Count > 0 && (accepted != e.catalog || e.CountMissingClaims(accepted.id) == 0)
		if err := e.options.CatchUp.AcceptProject(accepted.id, hasClaims); err != nil {
			e.options.Logger.Warn("recording an accepted project failed; it catches up again after a restart", "error", err)
		}
	}
	err = e.acceptLostClaims(projects)
	e.markReady(projects)
	return err
}

// IsCatchingUp reports whether a subscribed project may lack claims and does not answer for that reason.
func (e *Engine) IsCatchingUp(id claim.ProjectID) bool {
	_, err := e.getProject(id)
	return err == nil && e.options.CatchUp.GetStatus(id).IsCatchingUp
}

// CountMissingClaims returns the number of claims of a project that this device is known to have had and
// lacks. Once the project has stopped catching up, they are its gap. More may be missing than are counted.
func (e *Engine) CountMissingClaims(id claim.ProjectID) int {
	return max(e.options.CatchUp.GetStatus(id).MissingCount, e.countLostClaims(id))
}

// MayHaveLostClaims reports whether a subscribed project has missing claims, or has not caught up since a loss.
func (e *Engine) MayHaveLostClaims(id claim.ProjectID) bool {
	_, err := e.getProject(id)
	return err == nil && (e.options.CatchUp.GetStatus(id).MayHaveLostClaims || e.countLostClaims(id) > 0)
}

// CheckNoLostClaims returns errcode.CatchingUp while the store may hold content whose claims it has lost: a
// project or the catalog has a gap, or has not caught up since a loss. A new subscription does not count.
func (e *Engine) CheckNoLostClaims(context.Context) error {
	modes := e.options.Catalog.ListSubscriptions()
	for _, id := range slices.SortedFunc(maps.Keys(modes), claim.ProjectID.Compare) {
		if _, err := e.getProject(id); err != nil || modes[id] == catalog.ModeNone {
			continue
		}
		if status := e.options.CatchUp.GetStatus(id); status.MayHaveLostClaims && status.IsCatchingUp {
			return errcode.CatchingUp.Errorf("%s is catching up after a possible loss of claims", e.describeProject(id))
		} else if status.MayHaveLostClaims || e.countLostClaims(id) > 0 {
			return errcode.CatchingUp.Errorf(`%s lacks claims that this device had; see "pmesh status"`, e.describeProject(id))
		}
	}
	return nil
}

func (e *Engine) describeProject(id claim.ProjectID) string {
	if known, isKnown := e.options.Catalog.GetProject(id); isKnown {
		return fmt.Sprintf("project %q", known.Name)
	}
	return "the catalog"
}

// GetWriteToken implements namespace.Syncer.
func (e *Engine) GetWriteToken(id claim.ProjectID) []byte { return e.options.CatchUp.GetWriteToken(id) }

package peer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxRepeatCount bounds the repetitions after one command, so that two clones of a device with
// different requests do not override each other forever.
const maxRepeatCount = 4

// subscriptionRequests holds the subscriptions that are known to be this device's newest.
//
// Subscriptions are ordered by timestamp. A device restored from a backup has forgotten some of its own,
// and if its clock is now behind them they override a newer request when they sync back. The request is
// then written again, with a later timestamp.
type subscriptionRequests struct {
	// mutex also serializes the commits, which gives them increasing timestamps.
	mutex sync.Mutex
	// current holds the requests of this process.
	current catchup.RequestedModes
	// unsynced holds the requests since the catalog was last synced, and survives a restart. It may come
	// from a backup itself, so it prevails only over a subscription that is dated in the future.
	unsynced    catchup.RequestedModes
	repeatCount int
	added       workqueue.Signal
}

// KeepAllProjects keeps every project, present or future, and returns the ref of the claim.
func (p *Peer) KeepAllProjects(ctx context.Context) (blob.Ref, error) {
	p.waitForCatalog(ctx, nil)
	return p.commitRequest(ctx, nil, catalog.ModeKeep, func(now time.Time) ([]claim.Body, error) {
		return []claim.Body{p.catalog.BuildKeepAll(now)}, nil
	})
}

// commitSubscriptions creates no project.
func (p *Peer) commitSubscriptions(ctx context.Context, names []string, mode catalog.Mode) (blob.Ref, error) {
	return p.commitRequest(ctx, names, mode, func(now time.Time) ([]claim.Body, error) {
		return p.catalog.BuildProvisionalSubscriptions(names, mode, now), nil
	})
}

// requestBuilder returns the claim bodies of a change of this device's subscriptions.
type requestBuilder func(now time.Time) ([]claim.Body, error)

func (p *Peer) commitRequest(ctx context.Context, names []string, mode catalog.Mode, build requestBuilder) (blob.Ref, error) {
	p.requests.mutex.Lock()
	defer p.requests.mutex.Unlock()
	bodies, err := build(p.Now())
	if err != nil {
		return blob.Ref{}, err
	}
	ref, err := p.commitOwnClaims(ctx, bodies...)
	if ref.IsZero() {
		return ref, err
	}
	p.requests.current.AddRequest(names, mode)
	p.requests.repeatCount = 0
	if state := p.replication.GetState(p.catalog.ProjectID()); state != apitype.StateSynced || !p.requests.unsynced.IsEmpty() {
		p.catalog.SetProvisionalVisibility(state == apitype.StateCatchingUp)
		p.requests.unsynced.AddRequest(names, mode)
		p.requests.added.Notify()
	}
	return ref, errors.Join(err, p.saveSubscriptionStateLocked())
}

// followAfterDrop follows a project that has no subscription. A drop that this process did not request may have come
// back after a restore, ahead of the subscription that ended it.
func (p *Peer) followAfterDrop(ctx context.Context, project catalog.Project) error {
	p.commitMutex.Lock()
	defer p.commitMutex.Unlock()
	if p.catalog.MarkHeld(project.ID); p.catalog.GetMode(p.DeviceID(), project.ID) != catalog.ModeNone {
		return nil
	}
	p.requests.mutex.Lock()
	_, isRequested := p.getRequestedModeLocked(project)
	p.requests.mutex.Unlock()
	if body, isDropped := p.catalog.BuildFollowAfterDrop(project.ID); isDropped && !isRequested {
		_, err := p.commitOwnClaims(ctx, body)
		return err
	}
	_, err := p.commitSubscriptions(ctx, []string{project.Name}, catalog.ModeFollow)
	return err
}

// commitOwnClaims makes bodies durable in the store and in the credentials. The ref is zero unless they
// reached the store. A commit that has started is not canceled, so that its outcome is known.
// A full disk does not refuse it, because a drop must end the subscription before it frees anything.
func (p *Peer) commitOwnClaims(ctx context.Context, bodies ...claim.Body) (blob.Ref, error) {
	if err := ctx.Err(); err != nil {
		return blob.Ref{}, err
	}
	if slices.ContainsFunc(bodies, catalog.IsOrder) && p.IsRevoked() {
		return blob.Ref{}, errcode.Conflict.Errorf("this device (%q) is revoked, so no other device would get the change: %s", p.DeviceName(), RevokedAdvice)
	}
	committed, err := p.replica.CommitUsingBallast(context.WithoutCancel(ctx), bodies...)
	if err != nil {
		return blob.Ref{}, err
	}
	return committed[len(committed)-1].Ref, p.saveCredentials()
}

func (p *Peer) repeatOverriddenSubscriptions(ctx context.Context) error {
	p.requests.mutex.Lock()
	defer p.requests.mutex.Unlock()
	return p.repeatOverriddenSubscriptionsLocked(ctx)
}

func (p *Peer) repeatOverriddenSubscriptionsLocked(ctx context.Context) error {
	overriddenNames := map[catalog.Mode][]string{}
	for _, project := range p.catalog.ListProjects() {
		if mode, isRequested := p.getRequestedModeLocked(project); isRequested && mode != project.OwnMode && project.Role != catalog.RoleNone {
			overriddenNames[mode] = append(overriddenNames[mode], project.Name)
		}
	}
	if len(overriddenNames) == 0 || p.requests.repeatCount == maxRepeatCount {
		return nil
	}
	p.requests.repeatCount++
	var bodies []claim.Body
	for mode, names := range overriddenNames {
		bodies = append(bodies, p.catalog.BuildProvisionalSubscriptions(names, mode, p.Now())...)
	}
	_, err := p.commitOwnClaims(ctx, bodies...)
	return err
}

// getRequestedModeLocked returns the request that prevails over the catalog's subscription to project.
func (p *Peer) getRequestedModeLocked(project catalog.Project) (mode catalog.Mode, isRequested bool) {
	if mode, isRequested = p.requests.current.GetMode(project.Name); !isRequested && p.catalog.IsSubscriptionAfter(project.ID, p.Now()) {
		return p.requests.unsynced.GetMode(project.Name)
	}
	return mode, isRequested
}

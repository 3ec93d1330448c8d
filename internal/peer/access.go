package peer

import (
	"context"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// expiryPollInterval is how often the clock is compared with the grants that expire. One timer for the next expiry
// would not count the time in which the machine sleeps.
const expiryPollInterval = time.Second

// ExclusionCheck gets the subscribers, possibly none, that a change would deprive of a project. Its error prevents the change.
type ExclusionCheck func(project catalog.Project, excluded []catalog.Device) error

// CreatePrivateProjects creates projects to which only this device's member has access, and keeps them. A private project
// that exists is only kept.
func (p *Peer) CreatePrivateProjects(ctx context.Context, names []string) (blob.Ref, error) {
	names, err := normalizeProjectNames(names)
	if err != nil {
		return blob.Ref{}, err
	}
	if err := p.syncCatalog(ctx); err != nil {
		return blob.Ref{}, err
	}
	if err := p.checkSubscribable(ctx, names); err != nil {
		return blob.Ref{}, err
	}
	return p.createProjects(ctx, names, func(now time.Time) ([]claim.Body, error) {
		body, err := p.catalog.BuildPrivateProjects(names, now)
		return []claim.Body{body}, err
	})
}

// SetPrivacy makes a project private or open.
func (p *Peer) SetPrivacy(ctx context.Context, projectName string, isPrivate bool, check ExclusionCheck) (blob.Ref, error) {
	return p.changeAccess(ctx, projectName, check, func(normalizedName string) (catalog.AccessChange, error) {
		return p.catalog.BuildPrivacy(normalizedName, isPrivate, p.Now())
	})
}

// SetGrant sets the role of a member in a project.
func (p *Peer) SetGrant(ctx context.Context, granted catalog.Grant, check ExclusionCheck) (_ blob.Ref, err error) {
	if granted.MemberName, err = catalog.NormalizeName("member", granted.MemberName); err != nil {
		return blob.Ref{}, err
	}
	return p.changeAccess(ctx, granted.ProjectName, check, func(normalizedName string) (catalog.AccessChange, error) {
		granted.ProjectName = normalizedName
		return p.catalog.BuildGrant(granted, p.Now())
	})
}

// changeAccess syncs the catalog first, because a setting supersedes only those that its author knows. It repeats
// check if further subscribers appear during it.
func (p *Peer) changeAccess(
	ctx context.Context, projectName string, check ExclusionCheck, build func(normalizedName string) (catalog.AccessChange, error),
) (blob.Ref, error) {
	if err := p.syncCatalog(ctx); err != nil {
		return blob.Ref{}, err
	}
	id, err := p.ResolveProject(ctx, projectName)
	if err != nil {
		return blob.Ref{}, err
	}
	project, _ := p.catalog.GetProject(id)
	var checked []catalog.Device
	for checkCount := range maxRemovalCheckCount + 1 {
		change, err := build(project.Name)
		if err != nil {
			return blob.Ref{}, err
		}
		isUnchecked := func(device catalog.Device) bool { return !slices.Contains(checked, device) }
		if checkCount > 0 && !slices.ContainsFunc(change.ExcludedDevices, isUnchecked) {
			return p.commitOwnClaims(ctx, change.Body)
		}
		if err := check(project, change.ExcludedDevices); err != nil {
			return blob.Ref{}, err
		}
		checked = change.ExcludedDevices
	}
	return blob.Ref{}, errcode.Conflict.Errorf("nothing was changed: project %q has gained subscribers during each check", project.Name)
}

// checkSubscribable refuses the known projects in which this device has no role. It syncs the catalog first if it
// would, because a grant may just have been made elsewhere.
func (p *Peer) checkSubscribable(ctx context.Context, names []string) error {
	findRefusal := func() error {
		for _, name := range names {
			project, isKnown := p.catalog.GetProject(p.computeProjectID(name))
			if isKnown && !project.IsProvisional && project.Mode == catalog.ModeNone && project.Role == catalog.RoleNone {
				return p.catalog.CheckOwnRole(project.ID, catalog.RoleRead)
			}
		}
		return nil
	}
	if findRefusal() == nil {
		return nil
	}
	if err := p.syncCatalog(ctx); err != nil {
		return err
	}
	return findRefusal()
}

// markHeldProjects tells the catalog of which projects the store has claims.
func (p *Peer) markHeldProjects() error {
	for _, project := range p.catalog.ListProjects() {
		claims, err := p.sets.GetClaimSet(project.ID).Summarize()
		if err != nil {
			return err
		}
		if claims.Count > 0 {
			p.catalog.MarkHeld(project.ID)
		}
	}
	return nil
}

// expireGrants gives the catalog the time, for as long as any grant has an expiry.
func (p *Peer) expireGrants(ctx context.Context) {
	changed := workqueue.NewSignal()
	p.catalog.AddChangeHandler(func(changes []catalog.Change) {
		if slices.ContainsFunc(changes, catalog.Change.IsAccessChange) {
			changed.Notify()
		}
	})
	for ctx.Err() == nil {
		var timeout <-chan time.Time
		if hasExpiry := p.catalog.SetTime(p.Now()); hasExpiry {
			timeout = time.After(expiryPollInterval)
		}
		select {
		case <-timeout:
		case <-changed:
		case <-ctx.Done():
		}
	}
}

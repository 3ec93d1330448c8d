package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// catalogTimeout bounds how long a project command waits for the catalog to sync.
	catalogTimeout      = 3 * time.Second
	projectPollInterval = 20 * time.Millisecond
)

// CreateProjects keeps the named projects, which creates those that do not exist. It returns the ref of
// the last claim; the names share one claim if they fit.
func (p *Peer) CreateProjects(ctx context.Context, names []string) (blob.Ref, error) {
	names, err := normalizeProjectNames(names)
	if err != nil {
		return blob.Ref{}, err
	}
	isCaughtUp := p.waitForCatalog(ctx, nil)
	if self := p.Device(); self.IsGuest && slices.ContainsFunc(names, p.isUnknownProject) {
		return blob.Ref{}, errcode.Forbidden.Errorf("member %q is a guest, so it cannot create a project: ask an administrator", self.MemberName)
	}
	if err := p.checkSubscribable(ctx, names); err != nil {
		return blob.Ref{}, err
	}
	return p.createProjects(ctx, names, func(now time.Time) ([]claim.Body, error) {
		if !isCaughtUp {
			return p.catalog.BuildUnsyncedSubscriptions(names, catalog.ModeKeep, now), nil
		}
		return p.catalog.BuildSubscriptions(names, catalog.ModeKeep, now), nil
	})
}

// createProjects commits the result of build, which keeps the named projects.
func (p *Peer) createProjects(ctx context.Context, names []string, build requestBuilder) (ref blob.Ref, err error) {
	ids := make([]claim.ProjectID, len(names))
	for index, name := range names {
		ids[index] = p.computeProjectID(name)
	}
	err = p.replication.CreateProjects(ids, func() (err error) {
		ref, err = p.commitRequest(ctx, names, catalog.ModeKeep, build)
		return err
	})
	return ref, err
}

// Subscribe sets this device's subscription to the named projects and returns the ref of the last claim.
// An unknown name is refused with errcode.NotFound, unless the catalog is still catching up. The
// subscription is then provisional.
func (p *Peer) Subscribe(ctx context.Context, names []string, mode catalog.Mode) (blob.Ref, error) {
	names, err := normalizeProjectNames(names)
	if err != nil {
		return blob.Ref{}, err
	}
	isCaughtUp := p.waitForCatalog(ctx, names)
	if index := slices.IndexFunc(names, p.isUnknownProject); index >= 0 && isCaughtUp {
		return blob.Ref{}, newUnknownProjectError(names[index])
	}
	if err := p.checkSubscribable(ctx, names); err != nil {
		return blob.Ref{}, err
	}
	return p.commitSubscriptions(ctx, names, mode)
}

// ResolveProject returns the id of the project with the name that a user gave. An unknown name is
// errcode.NotFound, or errcode.CatchingUp while the catalog is.
func (p *Peer) ResolveProject(ctx context.Context, name string) (claim.ProjectID, error) {
	name, err := catalog.NormalizeName("project name", name)
	if err != nil {
		return claim.ProjectID{}, err
	}
	if p.isUnknownProject(name) {
		err = p.replication.WaitUntilReady(ctx, p.catalog.ProjectID())
	}
	switch {
	case !p.isUnknownProject(name):
		return p.computeProjectID(name), nil
	case errors.Is(err, errcode.CatchingUp):
		return claim.ProjectID{}, errcode.CatchingUp.Errorf("project %.80q is not known yet: the catalog is catching up", name)
	case err != nil:
		return claim.ProjectID{}, err
	default:
		return claim.ProjectID{}, newUnknownProjectError(name)
	}
}

// waitForCatalog waits up to catalogTimeout until the catalog is ready and has the named projects.
func (p *Peer) waitForCatalog(ctx context.Context, names []string) (isCaughtUp bool) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	// After a timeout the caller continues with the local catalog.
	_ = timing.PollUntil(ctx, projectPollInterval, projectPollInterval, func() bool {
		isCaughtUp = isCaughtUp || p.replication.WaitUntilReady(ctx, p.catalog.ProjectID()) == nil
		return !slices.ContainsFunc(names, p.isUnknownProject)
	})
	return isCaughtUp
}

func (p *Peer) computeProjectID(name string) claim.ProjectID {
	return claim.ComputeProjectID(p.catalog.MeshID(), name)
}

func (p *Peer) isUnknownProject(name string) bool {
	_, isKnown := p.catalog.GetProject(p.computeProjectID(name))
	return !isKnown
}

func newUnknownProjectError(name string) error {
	return errcode.NotFound.Errorf(`project %.80q does not exist (names are case-sensitive; see "pmesh project list")`, name)
}

func normalizeProjectNames(names []string) (normalized []string, err error) {
	if len(names) == 0 {
		return nil, errcode.Invalid.Errorf("the list of project names is empty")
	}
	normalized = make([]string, len(names))
	for index, name := range names {
		if normalized[index], err = catalog.NormalizeName("project name", name); err != nil {
			return nil, err
		}
	}
	slices.Sort(normalized)
	return slices.Compact(normalized), nil
}

package peer

import (
	"context"
	"errors"
	"io/fs"
	"math"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Copies returns the queries that count copies.
func (p *Peer) Copies() *copies.Service { return p.copies }

// Retention returns the decisions about what this device holds, and the commands that change them.
func (p *Peer) Retention() *retention.Service { return p.retention }

func (p *Peer) newRetentionPolicy() *retention.Policy {
	self := p.DeviceID()
	return retention.NewPolicy(retention.PolicyOptions{
		Self: self, Store: p.store, Fold: p.fold, Now: p.Now, Logger: p.logger, PoolQueue: p.poolQueue,
		IsHosted: func(id claim.ProjectID) bool {
			project, _ := p.catalog.GetProject(id)
			return project.IsHosted && p.catalog.GetHosting(self).Accepted.Contains(project.Name)
		},
		IsHostOnly: func(id claim.ProjectID) bool {
			project, _ := p.catalog.GetProject(id)
			return project.IsHosted && project.OwnMode == catalog.ModeNone
		},
		GetMode: func(project claim.ProjectID) catalog.Mode { return p.catalog.GetMode(self, project) },
	})
}

func (p *Peer) startRetention() {
	p.copies = copies.New(copies.Options{
		ExpediteHosts: p.replication.ExpediteHosts,
		Self:          p.DeviceID(), MinCopies: p.config.MinCopies, Catalog: p.catalog, Content: p.content, Holdings: p.fetchPlanner, Namespace: p.namespace,
		Replica: p.replica, Sets: p.sets, Syncer: p.replication, Transport: p.transport, CatchUp: p.CatchUp(), GetDiskIdentity: p.DiskIdentity,
	})
	_, driveErr := p.fileSystem.Stat(p.fileSystem.PathJoin(p.directory, config.DriveDirectoryName))
	p.retention = retention.Start(retention.Options{
		AwaitsOverlay: !errors.Is(driveErr, fs.ErrNotExist),
		MinCopies:     p.config.MinCopies, CacheBytes: p.config.CacheBytes, Planner: p.fetchPlanner, Catalog: p.catalog, Copies: p.copies, Namespace: p.namespace, Sets: p.sets,
		Syncer: p.replication, Downloads: p.replication, ForgetProject: p.replication.ForgetProject, CheckClaims: p.replication.CheckNoLostClaims,
		MayHaveLostClaims: p.replication.MayHaveLostClaims,
		DiscardLastClaims: p.catchUp.DiscardLastClaims,
		SetModeIf:         p.setModeIf,
		FollowAfterDrop:   p.followAfterDrop,
		Recovery:          p.recovery,
	})
	p.addCloser(p.retention.Close)
	p.runOnCatalogChange(func(ctx context.Context) { // It must not wait for an eviction, as the next task does.
		p.logFailure("record the subscription modes", p.retention.RecordSubscriptions(ctx))
	})
	checkedVersion := uint64(math.MaxUint64)
	p.runOnCatalogChange(func(ctx context.Context) {
		p.logFailure("retain the content of resubscribed projects", p.retention.RetainResubscribedProjects(ctx))
		if current := p.catalog.CredentialsVersion(); current != checkedVersion {
			p.commitMutex.Lock() // Waits for the commits that saw the previous subscriptions.
			checkedVersion = current
			p.commitMutex.Unlock()
			p.logFailure("follow the projects of unconfirmed drops", p.retention.FollowUnconfirmedDrops(ctx))
		}
	})
}

func (p *Peer) setModeIf(ctx context.Context, name string, mode catalog.Mode, check func() error) error {
	p.commitMutex.Lock()
	defer p.commitMutex.Unlock()
	if err := check(); err != nil {
		return err
	}
	_, err := p.commitSubscriptions(ctx, []string{name}, mode)
	return err
}

package peer

import (
	"context"

	"github.com/permanode-mesh/pmesh/internal/archive/purge"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

// Purges returns purging, pruning and the use of space.
func (p *Peer) Purges() *purge.Service { return p.purges }

func (p *Peer) newPurgeListing() *purge.Listing {
	return purge.NewListing(purge.ListingOptions{
		Bus: &p.bus, Catalog: p.catalog, Fold: p.fold, Planner: p.fetchPlanner, Replica: p.replica, Store: p.store, Syncer: p.replication,
	})
}

func (p *Peer) startPurges(listing *purge.Listing) {
	p.purges = purge.Start(purge.Options{
		Self: p.DeviceID(), Directory: p.directory, Delay: p.config.PurgeDelay, MinCopies: p.config.MinCopies, Listing: listing, CatchUp: p.catchUp,
		Content: p.content, Copies: p.copies, Engine: p.replication, Namespace: p.namespace, Retention: p.retention, Transport: p.transport,
		Committer: subscribedCommitter{p}, CommitToCatalog: p.commitOwnClaims, IsRevoked: p.IsRevoked, Now: p.Now, Logger: p.logger,
	})
	p.addCloser(p.purges.Close)
}

// syncWithHolders lets the namespace, which is opened first, call the purge service.
func (p *Peer) syncWithHolders(ctx context.Context, project claim.ProjectID, entries []namespace.Entry) error {
	return p.purges.SyncWithHolders(ctx, project, entries)
}

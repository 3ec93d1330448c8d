package peer

import (
	"context"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Pool returns the hosts, the health of the copies and the status of the devices.
func (p *Peer) Pool() *pool.Service { return p.pool }

func (p *Peer) startPool(release string) {
	p.pool = pool.Start(pool.Options{
		Key: p.key, Catalog: p.catalog, Content: p.content, Copies: p.copies, Engine: p.replication, Fold: p.fold,
		Queue: p.poolQueue, Replica: p.replica,
		Retention: p.retention, Sets: p.sets, Store: p.store, Transport: p.transport, Logger: p.logger, CommitClaim: p.commitPoolClaim,
		Now: p.Now, MinCopies: p.config.MinCopies, RepairAfter: p.config.RepairAfter, Release: release, GetDiskIdentity: p.DiskIdentity,
	})
	p.addCloser(p.pool.Close)
}

// commitPoolClaim waits for the local writes, like a drop, because the claim may end a subscription.
func (p *Peer) commitPoolClaim(ctx context.Context, build func(time.Time) (claim.Body, error)) (blob.Ref, error) {
	p.waitForCatalog(ctx, nil)
	p.commitMutex.Lock()
	defer p.commitMutex.Unlock()
	p.requests.mutex.Lock()
	defer p.requests.mutex.Unlock()
	body, err := build(p.Now())
	if err != nil {
		return blob.Ref{}, err
	}
	return p.commitOwnClaims(ctx, body)
}

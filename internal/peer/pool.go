package peer

import (
	"context"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Pool returns the hosts, the health of the copies and the status of the devices.
func (p *Peer) Pool() *pool.Service { return p.pool }

func (p *Peer) startPool(release string) {
	p.pool = pool.Start(pool.Options{
		Key: p.key, Bus: &p.bus, Catalog: p.catalog, Content: p.content, Copies: p.copies, Engine: p.replication, Fold: p.fold, Replica: p.replica,
		Retention: p.retention, Sets: p.sets, Store: p.store, Transport: p.transport, Logger: p.logger, CommitClaim: p.commitPoolClaim,
		MinCopies: p.config.MinCopies, RepairAfter: p.config.RepairAfter, Release: release,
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

// ListMemberDevices returns the devices that RemoveMember would revoke.
func (p *Peer) ListMemberDevices(ctx context.Context, memberName string) ([]catalog.Device, error) {
	memberName, err := catalog.NormalizeName("member", memberName)
	if err != nil {
		return nil, err
	}
	if err := p.checkNotRevoked(); err != nil {
		return nil, err
	}
	if err := p.syncCatalog(ctx); err != nil {
		return nil, err
	}
	return p.catalog.ListRemovableDevices(memberName)
}

// RemoveMember revokes devices, a result of ListMemberDevices, and the admissions that they have issued for their own member.
func (p *Peer) RemoveMember(ctx context.Context, devices []catalog.Device) error {
	bodies := make([]claim.Body, len(devices))
	for index, device := range devices {
		var err error
		if bodies[index], err = p.catalog.BuildRevocation(catalog.RevocationOptions{Device: device.ID, RemovedMember: device.MemberName}, p.Now()); err != nil {
			return err
		}
	}
	_, err := p.commitOwnClaims(ctx, bodies...)
	return err
}

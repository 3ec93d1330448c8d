package peer

import "github.com/permanode-mesh/pmesh/internal/network/forwarding"

// Forwarding returns the client through which a new subscription reads.
func (p *Peer) Forwarding() *forwarding.Client { return p.forwarding }

func (p *Peer) getForwardingOptions() forwarding.Options {
	return forwarding.Options{
		Self: p.DeviceID(), Catalog: p.catalog, CatchUp: p.catchUp, Engine: p.replication, Fold: p.fold, Replica: p.replica,
		Store: p.store, Transport: p.transport, Logger: p.logger, CheckAccess: p.catalog.CheckAccess,
	}
}

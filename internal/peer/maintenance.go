package peer

import (
	"context"

	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
)

// runOnCatalogChange runs task once now and again after changes of the catalog, which may be merged.
func (p *Peer) runOnCatalogChange(task func(ctx context.Context)) {
	ctx, changed := p.tasks.Context(), workqueue.NewSignal()
	p.catalog.AddChangeHandler(func([]catalog.Change) { changed.Notify() })
	p.tasks.Go(func() {
		for ctx.Err() == nil {
			task(ctx)
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	})
}

func (p *Peer) startMaintenance() {
	var credentialsVersion uint64
	revocationsChanged := p.watchMembership()
	p.runOnCatalogChange(func(context.Context) { p.transport.UpdateMembership() })
	p.runOnCatalogChange(func(ctx context.Context) {
		p.logFailure("save credentials", p.saveCredentials())
		p.logFailure("save the subscription state", p.saveSubscriptionState())
		if current := p.catalog.CredentialsVersion(); current != credentialsVersion {
			credentialsVersion = current
			p.logFailure("repeat overridden subscriptions", p.repeatOverriddenSubscriptions(ctx))
		}
	})
	p.tasks.Go(func() { p.expireGrants(p.tasks.Context()) })
	p.tasks.Go(func() { p.settleSubscriptions(p.tasks.Context()) })
	p.tasks.Go(func() { p.probeWhileIsolated(p.tasks.Context(), revocationsChanged) })
}

// saveCredentials returns once the catalog's current credentials are durable.
func (p *Peer) saveCredentials() error {
	return p.credentials.saveVersion(p.catalog.CredentialsVersion())
}

func (p *Peer) encodeCredentials() (data []byte, version uint64, err error) {
	version = p.catalog.CredentialsVersion()
	return p.catalog.GetCredentials().Encode(), version, nil
}

// logFailure logs the error of a background operation, unless the peer is closing.
func (p *Peer) logFailure(operation string, err error) {
	if err != nil && p.tasks.Context().Err() == nil {
		p.logger.Error(operation, "error", err)
	}
}

package peer

import (
	"github.com/permanode-mesh/pmesh/internal/archive/scrub"
)

// Scrubber returns the verifier of the store.
func (p *Peer) Scrubber() *scrub.Scrubber { return p.scrubber }

func (p *Peer) startScrubber() {
	p.scrubber = scrub.Start(scrub.Options{
		Catalog: p.catalog, Content: p.content, Retention: p.retention, Fold: p.fold, Store: p.store, Syncer: p.replication, Logger: p.logger,
		RecoveredDamage: p.recovery.Damaged, BytesPerSecond: p.config.ScrubRate,
	})
	p.addCloser(p.scrubber.Close)
}

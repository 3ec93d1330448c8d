package peer

import (
	"github.com/permanode-mesh/pmesh/internal/archive/scrub"
	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Scrubber returns the verifier of the store.
func (p *Peer) Scrubber() *scrub.Scrubber { return p.scrubber }

func (p *Peer) startScrubber() {
	p.scrubber = scrub.Start(scrub.Options{
		Catalog: p.catalog, Content: p.content, Retention: p.retention, Fold: p.fold, Store: p.store, Syncer: p.replication, Logger: p.logger,
		RecoveredDamage: p.recovery.Damaged, BytesPerSecond: p.config.ScrubRate, CountMissingClaims: p.replication.CountMissingClaims,
	})
	p.addCloser(p.scrubber.Close)
}

// CheckDirectory returns atomicfile.ErrDirectoryReplaced once the path of the peer directory no longer leads to the
// directory that the peer has locked. The process should then exit without Close, which writes state files.
func (p *Peer) CheckDirectory() error { return p.directoryPin.Check() }

// pinDirectory runs once the directory is locked.
func (p *Peer) pinDirectory() (err error) {
	if p.directoryPin, err = atomicfile.PinDirectory(p.directory); err == nil {
		p.addCloser(p.directoryPin.Release)
	}
	return err
}

// repeatAcceptances follows the rebuild that the acceptance of lost claims has requested. That rebuild starts a new
// incarnation, so that synced folders publish their files again instead of reverting them.
func (p *Peer) repeatAcceptances() {
	for _, scope := range p.recovery.AcceptedScopes {
		p.logFailure("accept a project again", p.replication.AcceptProject(claim.ProjectID(scope)))
	}
}

// listClaimChunks implements store.Options.ListClaimChunks.
func listClaimChunks(data []byte) (chunks []blob.Ref) {
	decoded, err := claim.Decode(data)
	if err != nil {
		return nil
	}
	for _, reference := range decoded.ListReferences() {
		if reference.Root.Depth > 0 {
			return nil
		}
		chunks = append(chunks, reference.Root.Ref)
	}
	return chunks
}

// isClaim implements store.Options.IsClaim.
func isClaim(data []byte) bool {
	_, _, err := claim.PeekRank(data) // It also accepts later format versions.
	return err == nil
}

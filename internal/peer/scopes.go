package peer

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// getPrivacy implements store.Options.GetPrivacy. A project that is open again keeps its own scope, so no blob
// depends on the order in which a device learns of the changes.
func (p *Peer) getPrivacy(project store.ClaimScope) store.Privacy {
	wasCreatedOpen, wasPrivate := p.catalog.WasCreatedOpen(claim.ProjectID(project)), p.catalog.WasEverPrivate(claim.ProjectID(project))
	switch {
	case wasCreatedOpen && wasPrivate:
		return store.PrivacyAfterCreation
	case wasCreatedOpen:
		return store.PrivacyNever
	case wasPrivate:
		return store.PrivacyFromCreation
	}
	return store.PrivacyUnknown
}

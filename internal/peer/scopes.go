package peer

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// getPrivacy implements store.Options.GetPrivacy. A project that is open again keeps its own scope, so no blob
// depends on the order in which a device learns of the changes.
func (p *Peer) getPrivacy(project store.ClaimScope) store.Privacy {
	id := claim.ProjectID(project)
	wasCreatedOpen, wasPrivate := p.catalog.WasCreatedOpen(id), p.catalog.WasEverPrivate(id)
	switch {
	case wasCreatedOpen && !wasPrivate:
		return store.PrivacyNever
	case wasCreatedOpen:
		return store.PrivacyAfterCreation
	case p.catalog.WasSubscribedUnsynced(id):
		// New blobs may be private, and those from before the loss of the catalog may be in the open scope.
		return store.PrivacyAfterCreation
	case wasPrivate:
		return store.PrivacyFromCreation
	}
	return store.PrivacyUnknown
}

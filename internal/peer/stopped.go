package peer

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
)

// openStopped locks a peer directory and opens its store and its whole catalog, without any link.
func openStopped(directory string) (*Peer, error) {
	return Open(Options{Directory: directory, isStopped: true})
}

// replaceIdentity makes successor, whose key is the pending key, the identity of a stopped peer, and
// cancels the open invites. The credentials are first replaced by ones that hold both identities, so
// renaming the key is the commit point.
func (p *Peer) replaceIdentity(successor identity) error {
	if err := p.fetchPlanner.RequireWrittenVersions(p.tasks.Context()); err != nil {
		return fmt.Errorf("record the versions of the previous device key: %w", err)
	}
	if err := successor.copySubscriptions(p.catalog, p.DeviceID()); err != nil {
		return err
	}
	credentials := successor.catalog.GetCredentials()
	credentials.Claims = append(credentials.Claims, p.catalog.GetCredentials().Claims...)
	if err := os.RemoveAll(filepath.Join(p.directory, invitesFileName)); err != nil {
		return err
	}
	if err := atomicfile.Write(filepath.Join(p.directory, credentialsFileName), credentials.Encode()); err != nil {
		return err
	}
	return atomicfile.Rename(filepath.Join(p.directory, pendingKeyFileName), filepath.Join(p.directory, deviceKeyFileName))
}

package peer

import (
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/storage/disk"
)

// DiskIdentity returns the physical disks of the store. Copies on devices that share one count once.
func (p *Peer) DiskIdentity() disk.Identity {
	identity := p.diskIdentity
	if !p.hasOwnDisk {
		for _, added := range p.store.ListDiskIdentities() {
			identity = identity.Union(added)
		}
	}
	return identity
}

// identifyDisks runs once the store is open.
func (p *Peer) identifyDisks(options Options) (err error) {
	if p.hasOwnDisk = options.HasOwnDisk; p.hasOwnDisk {
		p.diskIdentity = disk.Simulate(p.DeviceID().String())
		return nil
	}
	p.diskIdentity, err = disk.Identify(filepath.Join(p.readOnly.originalDirectory, "store"))
	return err
}

package peer

import (
	"fmt"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/locking"
)

// Locking returns the service that takes and ends the locks of files.
func (p *Peer) Locking() *locking.Service { return p.locking }

func (p *Peer) startLocking() {
	p.locking = locking.New(locking.Options{Self: p.DeviceID(), Catalog: p.catalog, Namespace: p.namespace, Transport: p.transport})
}

func (p *Peer) formatMemberDevice(id claim.DeviceID) string {
	device, isKnown := p.catalog.GetDevice(id)
	if !isKnown {
		return "device " + id.String()
	}
	return fmt.Sprintf("%s (%s)", device.MemberName, device.Name)
}

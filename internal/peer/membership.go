package peer

import (
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// watchMembership closes the links of revoked devices. The result is notified after each revocation or
// reinstatement of a device.
func (p *Peer) watchMembership() workqueue.Signal {
	ctx, changed, linksClosed := p.tasks.Context(), workqueue.NewSignal(), workqueue.NewSignal()
	p.catalog.AddChangeHandler(func(changes []catalog.Change) {
		for _, change := range changes {
			if change.Kind == catalog.DeviceRevoked || change.Kind == catalog.DeviceReinstated {
				changed.Notify()
			}
		}
	})
	p.tasks.Go(func() {
		for ctx.Err() == nil {
			p.transport.CloseUnauthorizedLinks()
			linksClosed.Notify()
			if p.Device().IsRevoked {
				p.logger.Error("this device is revoked: other peers refuse its connections")
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	})
	return linksClosed
}

// logReinstatedByUpgrade is a migration step.
func (p *Peer) logReinstatedByUpgrade() error {
	for _, device := range p.catalog.ListReinstatedByUpgrade() {
		p.logger.Warn("device is a member again after the upgrade, because only an ordinary device of another member had revoked it",
			"name", device.Name, "member", device.MemberName, "device", device.ID)
	}
	return nil
}

func (p *Peer) logMembershipChanges(changes []catalog.Change) {
	for _, change := range changes {
		p.logMembershipChange(change)
	}
}

func (p *Peer) logMembershipChange(change catalog.Change) {
	switch change.Kind {
	case catalog.RevocationAdded:
		p.logger.Info("stored a revocation", "claim", change.Claim, "target", p.formatDevice(change.Device), "author", p.formatDevice(change.Author))
	case catalog.RecoveryAdded:
		p.logger.Warn("stored a recovery statement", "claim", change.Claim, "target", p.formatDevice(change.Device))
	case catalog.DeviceRevoked:
		device, _ := p.catalog.GetDevice(change.Device)
		p.logger.Warn("device is revoked", "name", device.Name, "member", device.MemberName, "device", device.ID,
			"can_admit_other_members", p.catalog.IsAuthorityInForce(device.ID, device.Admission, blob.Ref{}))
	case catalog.DeviceReinstated:
		device, _ := p.catalog.GetDevice(change.Device)
		p.logger.Warn("device is reinstated", "name", device.Name, "member", device.MemberName, "device", device.ID)
	default:
	}
}

// formatDevice returns the name and id of a device, or only the id if its admission has not arrived.
func (p *Peer) formatDevice(id claim.DeviceID) string {
	if device, isKnown := p.catalog.GetDevice(id); isKnown {
		return device.Name + " (" + id.String() + ")"
	}
	return id.String()
}

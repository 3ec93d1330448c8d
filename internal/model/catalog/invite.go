package catalog

import (
	"encoding/hex"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// InviteID is the prefix of the nonce of each admission that one invite has caused. An issuer whose
// directory was restored from a backup finds the later uses of the invite by it.
type InviteID [8]byte

// ComputeInviteID returns the id of the invite with secret. The id does not reveal secret.
func ComputeInviteID(secret claim.Nonce) InviteID {
	hash := blob.ComputeRef(secret[:])
	return InviteID(hash[:])
}

// String returns the id in hexadecimal.
func (id InviteID) String() string { return hex.EncodeToString(id[:]) }

// NewNonce returns a nonce for an admission that uses the invite.
func (id InviteID) NewNonce() claim.Nonce {
	nonce := claim.NewNonce()
	return claim.Nonce(slices.Concat(id[:], nonce[len(id):]))
}

// ListInvitedDevices returns the devices that this device has admitted with an invite, revoked ones included.
func (c *Catalog) ListInvitedDevices(id InviteID) (devices []claim.DeviceID) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, admitted := range c.orderedGrants {
		if admitted.inviteID == id && admitted.author == c.self.id {
			devices = append(devices, admitted.Device)
		}
	}
	return devices
}

// BuildInviteCancel returns the claim body from which this device relearns a cancellation after a restore.
func (c *Catalog) BuildInviteCancel(id InviteID, now time.Time) claim.Body {
	return c.buildBody(now.UnixNano(), claim.Operation{Key: keyCancelInvite, Value: id[:]})
}

func (c *Catalog) applyInviteCancel(signed *claim.Claim) {
	if value := signed.Operations[0].Value; signed.Author == c.self.id && len(value) == len(InviteID{}) {
		c.canceledInvites[InviteID(value)] = true
	}
}

// IsInviteCanceled reports whether the catalog has this device's cancellation of an invite.
func (c *Catalog) IsInviteCanceled(id InviteID) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.canceledInvites[id]
}

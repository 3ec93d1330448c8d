package catalog

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// minIDPrefixLength is the number of hexadecimal digits from which a prefix selects a device.
const minIDPrefixLength = 8

// Device describes an admitted device.
type Device struct {
	ID              claim.DeviceID
	Name            string
	MemberName      string
	IsAdministrator bool
	IsGuest         bool
	IsRevoked       bool
	// Admission is the ref of the admission that the other fields describe.
	Admission blob.Ref
	// Issuer and AdmissionTime, which is by the issuer's clock, are zero for the founder.
	Issuer        claim.DeviceID
	AdmissionTime time.Time
}

// WasAdmitted reports whether id can be the author of valid claims: it was ever admitted, or is the recovery key. An administrator's
// revocation stands in for an admission that every device has lost. The result never changes from true to false.
func (c *Catalog) WasAdmitted(id claim.DeviceID) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.wasAdmittedLocked(id)
}

func (c *Catalog) wasAdmittedLocked(id claim.DeviceID) bool {
	entry := c.devices[id]
	return (entry != nil && len(entry.grants) > 0) || id == c.mesh.RecoveryKey ||
		slices.ContainsFunc(c.revocationsByTarget[id], func(r *revocation) bool { return c.isByAdministrator(r.origin) })
}

// IsRevoked reports whether id is known to be no member. That is not so if its admission is lost and a recovery has
// voided the revocations of it.
func (c *Catalog) IsRevoked(id claim.DeviceID) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if entry := c.devices[id]; entry != nil && len(entry.grants) > 0 {
		return !entry.isMember()
	}
	return len(c.recoveriesByTarget[id]) > 0 ||
		slices.ContainsFunc(c.revocationsByTarget[id], func(r *revocation) bool {
			return c.isByAdministrator(r.origin) && !c.grants[r.authority].isVoidFor(r.ref)
		})
}

// ListUnadmittedAuthors returns, in order of id, the devices whose subscriptions are stored but whose admission is lost.
func (c *Catalog) ListUnadmittedAuthors() (ids []claim.DeviceID) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for id := range c.devices {
		if !c.wasAdmittedLocked(id) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, claim.DeviceID.Compare)
	return ids
}

// IsMember reports whether id is admitted and not revoked.
func (c *Catalog) IsMember(id claim.DeviceID) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.devices[id].isMember()
}

// GetDevice describes the device id, if it was ever admitted.
func (c *Catalog) GetDevice(id claim.DeviceID) (Device, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry := c.devices[id]
	if entry == nil || len(entry.grants) == 0 {
		return Device{}, false
	}
	return entry.describe(), true
}

// ListDevices returns every device that was ever admitted, ordered by member, name and id.
func (c *Catalog) ListDevices() []Device {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.listDevicesLocked()
}

func (c *Catalog) listDevicesLocked() []Device {
	devices := make([]Device, 0, len(c.devices))
	for _, entry := range c.devices {
		if len(entry.grants) > 0 {
			devices = append(devices, entry.describe())
		}
	}
	return sortDevices(devices)
}

// ListAccomplices returns, in order of id, the devices of which every admission is voided by a recovery
// statement against another device.
func (c *Catalog) ListAccomplices() (accomplices []claim.DeviceID) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if len(c.recoveries) == 0 {
		return nil
	}
	for id, entry := range c.devices {
		isValid := func(g *grant) bool { return len(g.voidedBy) == len(c.recoveriesByTarget[id]) }
		if len(entry.grants) > 0 && !slices.ContainsFunc(entry.grants, isValid) {
			accomplices = append(accomplices, id)
		}
	}
	slices.SortFunc(accomplices, claim.DeviceID.Compare)
	return accomplices
}

func sortDevices(devices []Device) []Device {
	slices.SortFunc(devices, func(a, b Device) int {
		return cmp.Or(cmp.Compare(a.MemberName, b.MemberName), cmp.Compare(a.Name, b.Name), a.ID.Compare(b.ID))
	})
	return devices
}

// FindDevice returns the one device that text selects: by id, else by name or by a prefix of its id.
// Names are not unique, so an ambiguous one is refused with the ids to choose from.
func (c *Catalog) FindDevice(text string) (Device, error) {
	var id claim.DeviceID
	if id.UnmarshalText([]byte(text)) == nil {
		if found, ok := c.GetDevice(id); ok {
			return found, nil
		}
	}
	name, err := NormalizeName("device", text)
	if err != nil {
		return Device{}, err
	}
	matches := slices.DeleteFunc(c.ListDevices(), func(d Device) bool {
		return d.Name != name && (len(name) < minIDPrefixLength || !strings.HasPrefix(d.ID.String(), strings.ToLower(name)))
	})
	switch len(matches) {
	case 0:
		return Device{}, errcode.NotFound.Errorf("no device has the name or id %.80q", name)
	case 1:
		return matches[0], nil
	default:
		return Device{}, errcode.Conflict.Errorf("device %.80q matches %d devices, among them %s and %s: select one by id",
			name, len(matches), matches[0].ID, matches[1].ID)
	}
}

// describe needs a device that has an admission.
func (d *device) describe() Device { return slices.MinFunc(d.grants, compareGrants).describeDevice() }

func (g *grant) describeDevice() Device {
	described := Device{
		ID: g.Device, Name: g.DeviceName, MemberName: g.MemberName,
		IsAdministrator: g.IsAdministrator, IsGuest: g.IsGuest, IsRevoked: !g.isInForce(), Admission: g.ref, Issuer: g.author,
	}
	if g.parent != nil {
		described.AdmissionTime = time.Unix(0, g.timestamp).UTC()
	}
	return described
}

// compareGrants orders the grants of one device; the first describes it. A grant issued by an
// administrator precedes one issued by a member, who could otherwise relabel other members' devices.
func compareGrants(a, b *grant) int {
	return cmp.Or(
		orderTrueFirst(a.isInForce(), b.isInForce()),
		orderTrueFirst(a.IsAdministrator, b.IsAdministrator),
		orderTrueFirst(!a.IsGuest, !b.IsGuest),
		orderTrueFirst(a.parent == nil || a.parent.IsAdministrator, b.parent == nil || b.parent.IsAdministrator),
		cmp.Compare(a.depth, b.depth),
		cmp.Compare(b.timestamp, a.timestamp),
		a.ref.Compare(b.ref),
	)
}

func orderTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}

// selectOwnGrant returns the grant under which this device acts: the first whose chain it can present.
func (c *Catalog) selectOwnGrant() (selected *grant) {
	for _, own := range c.self.grants {
		if _, isComplete := own.listChain(); isComplete && (selected == nil || compareGrants(own, selected) < 0) {
			selected = own
		}
	}
	return selected
}

// ListChainDevices returns this device, the one that admitted it, and so on.
func (c *Catalog) ListChainDevices() (chain []claim.DeviceID) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for g := c.selectOwnGrant(); g != nil; g = g.parent {
		chain = append(chain, g.Device)
	}
	return chain
}

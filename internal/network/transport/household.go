package transport

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// findHousehold returns the id that most direct links outside the LAN yield. It keeps current while any of them does.
// IPv4 has precedence, because a device may lack IPv6. A device without such links takes a LAN neighbor's id.
func (t *Transport) findHousehold(links []*Link, prefixes []netip.Prefix, current HouseholdID) HouseholdID {
	isIPv4 := func(link *Link) bool { return link.observedAddress.Addr().Is4() }
	external := slices.DeleteFunc(slices.Clone(links), func(link *Link) bool { return link.path != apitype.PathDirect })
	if slices.ContainsFunc(external, isIPv4) {
		external = slices.DeleteFunc(external, func(link *Link) bool { return !isIPv4(link) })
	}
	var votes []HouseholdID
	for _, link := range external {
		votes = append(votes, link.computeHousehold(prefixes))
	}
	for _, link := range links {
		if len(external) == 0 && current == 0 && link.IsLAN() {
			votes = append(votes, t.GetProfile(link.remote).Household)
		}
	}
	counts, best := map[HouseholdID]int{}, current
	for _, household := range votes {
		if household == 0 {
			continue
		}
		if household == current {
			return current
		}
		if counts[household]++; counts[household] > counts[best] {
			best = household
		}
	}
	return best
}

// computeHousehold returns 0 if the link's local address is not among prefixes.
func (l *Link) computeHousehold(prefixes []netip.Prefix) HouseholdID {
	local := l.socket.LocalAddress().Addr()
	index := slices.IndexFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Addr() == local })
	if index < 0 || !l.observedAddress.IsValid() {
		return 0
	}
	return computeHousehold(prefixes[index], l.observedAddress.Addr())
}

// computeHousehold hashes the subnet of local, and the external IP if a NAT has replaced the local one. The subnet
// separates some of the households behind a provider's NAT.
func computeHousehold(local netip.Prefix, external netip.Addr) HouseholdID {
	data := getSubnet(local).Masked().AppendTo(nil)
	if external != local.Addr() {
		data = external.AppendTo(append(data, ' '))
	}
	digest := blob.ComputeRef(data)
	return HouseholdID(binary.BigEndian.Uint64(digest[:]))
}

// listHouseholdMembers returns the other members whose records name this device's household.
func (t *Transport) listHouseholdMembers() []claim.DeviceID {
	members := t.book.ListHousehold(t.location.getState().profile.Household)
	return slices.DeleteFunc(members, func(device claim.DeviceID) bool { return device == t.self })
}

func (l *Link) isInOwnHousehold() bool {
	t := l.transport
	household := t.GetProfile(l.remote).Household
	return household != 0 && household == t.GetProfile(t.self).Household
}

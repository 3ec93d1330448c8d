package transport

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/endpoint"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

// republishInterval bounds how often two processes with one key overwrite each other's record.
const republishInterval = time.Minute

// locationState is what the address record is derived from.
type locationState struct {
	// prefixes are the addresses and subnets of the network interfaces.
	prefixes []netip.Prefix
	// mappedAddress was granted by the router, and confirmedAddress reached by a dial-back.
	mappedAddress, confirmedAddress netip.AddrPort
	relays                          []claim.DeviceID
	// reportedEndpoint is where a member last reached this device with ConnectEndpoint.
	reportedEndpoint endpoint.Endpoint
	profile          Profile
}

// ownLocation tracks how this device can be reached, and keeps its address record current.
type ownLocation struct {
	transport *Transport

	mutex         sync.Mutex
	state         locationState
	published     addressbook.Location
	republishTime time.Time
}

// restoreState starts from the cached record, so a restart on the same network publishes nothing.
func (o *ownLocation) restoreState() error {
	prefixes, err := o.transport.listInterfacePrefixes()
	if err != nil {
		return err
	}
	cached := o.transport.book.Lookup(o.transport.self)
	o.updateState(func(state *locationState) {
		state.prefixes, state.reportedEndpoint, state.profile = prefixes, cached.Reported, cached.Profile
		if !o.transport.isLoopback() {
			state.relays = cached.Relays
		}
		if len(cached.Addresses) > 0 && isPublicAddress(cached.Addresses[0]) && slices.Equal(cached.Addresses[1:], o.listAddressesLocked()) {
			state.confirmedAddress = cached.Addresses[0]
		}
	})
	return nil
}

// updateState applies change and publishes the result.
func (o *ownLocation) updateState(change func(*locationState)) {
	o.mutex.Lock()
	change(&o.state)
	o.mutex.Unlock()
	o.publishRecord()
}

func (o *ownLocation) getState() locationState {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.state
}

func (o *ownLocation) getPublished() addressbook.Location {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.published
}

// GetLocation returns what this device publishes about itself. The slices must not be changed.
func (t *Transport) GetLocation() addressbook.Location { return t.location.getPublished() }

func (t *Transport) isLoopback() bool { return t.host.ListenAddress().Addr().IsLoopback() }

// classifyPath returns the path of a connection to ip, which is invalid for a relay circuit.
func (o *ownLocation) classifyPath(ip netip.Addr) apitype.Path {
	switch {
	case !ip.IsValid():
		return apitype.PathRelayed
	case ip.IsLoopback() || needsZone(ip) || slices.ContainsFunc(o.getState().prefixes, func(prefix netip.Prefix) bool { return getSubnet(prefix).Contains(ip) }):
		return apitype.PathLAN
	default:
		return apitype.PathDirect
	}
}

// listBoundAddresses returns the local addresses on which the listener accepts connections.
func (o *ownLocation) listBoundAddresses() []netip.AddrPort {
	return listBoundAddresses(o.transport.host.ListenAddress(), o.getState().prefixes)
}

func listBoundAddresses(listen netip.AddrPort, prefixes []netip.Prefix) (addresses []netip.AddrPort) {
	if !listen.Addr().IsUnspecified() {
		return []netip.AddrPort{listen}
	}
	for _, prefix := range prefixes {
		if prefix.Addr().Is4() || listen.Addr().Is6() {
			addresses = append(addresses, netip.AddrPortFrom(prefix.Addr(), listen.Port()))
		}
	}
	if len(addresses) == 0 {
		return []netip.AddrPort{netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), listen.Port())}
	}
	return addresses
}

// listAddressesLocked returns the external address, if there is one, and then the bound addresses.
func (o *ownLocation) listAddressesLocked() []netip.AddrPort {
	addresses := listBoundAddresses(o.transport.host.ListenAddress(), o.state.prefixes)
	external := cmp.Or(o.transport.options.PublicAddress.AddrPort(), o.state.confirmedAddress, o.state.mappedAddress)
	if external.IsValid() && !slices.Contains(addresses, external) {
		addresses = slices.Insert(addresses, 0, external)
	}
	return addresses[:min(len(addresses), addressbook.MaxAddressCount)]
}

// getExternalPort returns the router's port that is most likely to lead to the listener.
func (o *ownLocation) getExternalPort() uint16 {
	state := o.getState()
	return cmp.Or(o.transport.options.PublicAddress.Port, cmp.Or(state.mappedAddress, state.confirmedAddress, o.transport.host.ListenAddress()).Port())
}

func (o *ownLocation) hasPublishedIP(ip netip.Addr) bool {
	return slices.ContainsFunc(o.getPublished().Addresses, func(address netip.AddrPort) bool { return address.Addr() == ip })
}

func (o *ownLocation) hasPublicIPv4() bool {
	return slices.ContainsFunc(o.listBoundAddresses(), isPublicIPv4)
}

// acceptsIPv4 reports whether the device has a known way to accept connections over IPv4 from the internet.
func (o *ownLocation) acceptsIPv4() bool {
	location := o.getPublished()
	return location.HostName.IsValid() || slices.ContainsFunc(location.Addresses, isPublicIPv4)
}

// publishRecord signs a new record unless the book has the current location. The book's record
// differs after a change here, and after a neighbor sent a record from before a disk restore.
func (o *ownLocation) publishRecord() {
	t := o.transport
	o.mutex.Lock()
	defer o.mutex.Unlock()
	location := addressbook.Location{Addresses: o.listAddressesLocked(), Relays: o.state.relays, Reported: o.state.reportedEndpoint, Profile: o.state.profile}
	if !t.options.PublicAddress.AddrPort().IsValid() {
		location.HostName = t.options.PublicAddress
	}
	isUnchanged := location.Equal(o.published)
	o.published = location
	if location.Equal(t.book.Lookup(t.self)) || (isUnchanged && time.Since(o.republishTime) < republishInterval) {
		return
	}
	if isUnchanged {
		o.republishTime = time.Now()
	}
	if err := t.book.Publish(t.options.Key, location); err != nil {
		t.options.Logger.Error("address record is not published", "error", err)
		return
	}
	t.gossip.queueRecords(nil, addressbook.MergeResult{Changed: []claim.DeviceID{t.self}})
}

func isPublicAddress(address netip.AddrPort) bool { return p2phost.IsPublic(address.Addr()) }

func isPublicIPv4(address netip.AddrPort) bool {
	return address.Addr().Is4() && isPublicAddress(address)
}

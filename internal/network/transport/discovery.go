package transport

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
)

const (
	maxDiscoveredCount        = 1024
	maxDiscoveredAddressCount = addressbook.MaxAddressCount + maxLinkLocalCount*maxLinkLocalCount
	// maxNonMemberBackoff bounds the delay between the dials of a discovered device that the catalog lacks.
	maxNonMemberBackoff = 30 * time.Second
)

// runMDNS restarts the service after a failure, and when the link-local addresses change.
func (t *Transport) runMDNS(ctx context.Context) {
	serviceName := fmt.Sprintf("_pmesh-%.8s._udp", t.options.MeshID)
	for t.options.EnableMDNS && ctx.Err() == nil {
		linkLocalIPs, addresses := t.listLinkLocalIPs(), t.location.listBoundAddresses()
		addresses = addresses[:min(len(addresses), addressbook.MaxAddressCount)]
		for _, ip := range linkLocalIPs {
			addresses = append(addresses, netip.AddrPortFrom(ip.WithZone(""), t.host.ListenAddress().Port()))
		}
		serviceCtx, cancel := context.WithCancel(ctx)
		t.tasks.Go(func() {
			if err := t.host.RunMDNS(serviceCtx, serviceName, addresses, t.handleDiscovery); err != nil {
				t.options.Logger.Debug("mDNS is not available", "error", err)
				_ = timing.Sleep(serviceCtx, maxNonMemberBackoff)
			}
			cancel()
		})
		_ = timing.PollUntil(serviceCtx, interfacePollInterval, interfacePollInterval, func() bool { return !slices.Equal(linkLocalIPs, t.listLinkLocalIPs()) })
		cancel()
	}
}

// selectLANAddresses returns the announced addresses that are in a subnet of this device, and the link-local ones on
// each interface, because an announcement does not say where it arrived. A shared subnet may be that of two container bridges.
func (t *Transport) selectLANAddresses(announced []netip.AddrPort) (addresses []netip.AddrPort) {
	var linkLocal []netip.AddrPort
	for _, address := range announced {
		if ip := address.Addr(); needsZone(ip) {
			linkLocal = append(linkLocal, address)
		} else if !ip.IsLoopback() && t.location.classifyPath(ip) == apitype.PathLAN {
			addresses = append(addresses, address)
		}
	}
	for _, ownIP := range t.listLinkLocalIPs() {
		for _, address := range linkLocal {
			addresses = append(addresses, netip.AddrPortFrom(address.Addr().WithZone(ownIP.Zone()), address.Port()))
		}
	}
	return addresses
}

func (t *Transport) handleDiscovery(device claim.DeviceID, announced []netip.AddrPort) {
	addresses := t.selectLANAddresses(announced)
	if len(addresses) == 0 || !t.discovered.setAddresses(device, addresses) {
		return
	}
	if t.options.Authenticator.IsMember(device) {
		t.reportReachability(device)
	} else if _, isDialed := t.discovered.dialedNonMembers.LoadOrStore(device, true); !isDialed {
		t.tasks.Go(func() { t.connectNonMember(device) })
	}
}

// connectNonMember dials a discovered device until it links, becomes a member or is forgotten. Nothing else dials a
// device that joined after this one last received the catalog.
func (t *Transport) connectNonMember(device claim.DeviceID) {
	defer t.discovered.dialedNonMembers.Delete(device)
	_ = timing.PollUntil(t.ctx, time.Second, maxNonMemberBackoff, func() bool {
		if t.discovered.getAddresses(device) == nil || t.options.Authenticator.IsMember(device) {
			return true
		}
		_, err := t.connectDirect(t.ctx, device)
		return err == nil
	})
}

// ListLANDevices returns, in ascending order, the devices that mDNS has found on the current network, and those whose
// records name this household. The reachability handler is called after a member was added, and after the network changed.
func (t *Transport) ListLANDevices() []claim.DeviceID {
	devices := t.listHouseholdMembers()
	t.discovered.mutex.Lock()
	defer t.discovered.mutex.Unlock()
	devices = slices.AppendSeq(devices, maps.Keys(t.discovered.addresses))
	slices.SortFunc(devices, claim.DeviceID.Compare)
	return slices.Compact(devices)
}

// discoveredAddresses holds the results of mDNS. They are not signed, so they are only dialed,
// never passed on. The zero value is empty.
type discoveredAddresses struct {
	mutex     sync.Mutex
	addresses map[claim.DeviceID][]netip.AddrPort
	// dialedNonMembers has a claim.DeviceID key for each running connectNonMember.
	dialedNonMembers sync.Map
}

// setAddresses returns false if the table is full.
func (d *discoveredAddresses) setAddresses(device claim.DeviceID, addresses []netip.AddrPort) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.addresses == nil {
		d.addresses = map[claim.DeviceID][]netip.AddrPort{}
	}
	if len(d.addresses) >= maxDiscoveredCount && d.addresses[device] == nil {
		return false
	}
	d.addresses[device] = addresses[:min(len(addresses), maxDiscoveredAddressCount)]
	return true
}

func (d *discoveredAddresses) getAddresses(device claim.DeviceID) []netip.AddrPort {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.addresses[device]
}

func (d *discoveredAddresses) clearAddresses() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.addresses = nil
}

package transport

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
)

const maxDiscoveredCount = 1024

func (t *Transport) runMDNS(ctx context.Context) {
	if !t.options.EnableMDNS {
		return
	}
	serviceName := fmt.Sprintf("_pmesh-%.8s._udp", t.options.MeshID)
	service, err := t.host.StartMDNS(serviceName, t.location.listBoundAddresses(), t.handleDiscovery)
	if err != nil {
		t.options.Logger.Debug("mDNS is not available", "error", err)
		return
	}
	<-ctx.Done()
	_ = service.Close()
}

func (t *Transport) handleDiscovery(device claim.DeviceID, addresses []netip.AddrPort) {
	addresses = slices.DeleteFunc(addresses, func(address netip.AddrPort) bool {
		return address.Addr().IsLoopback() || t.location.classifyPath(address.Addr()) != apitype.PathLAN
	})
	if len(addresses) == 0 || !t.discovered.setAddresses(device, addresses) {
		return
	}
	if t.options.Authenticator.IsMember(device) {
		t.reportReachability(device)
		return
	}
	// Nothing else dials a device that joined after this one last received the catalog.
	t.tasks.Go(func() { _, _ = t.connectDirect(t.ctx, device) })
}

// ListLANDevices returns, in ascending order, the devices that mDNS has found on the current network. The reachability
// handler is called after a member was added, and after the network changed.
func (t *Transport) ListLANDevices() []claim.DeviceID {
	t.discovered.mutex.Lock()
	defer t.discovered.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(t.discovered.addresses), claim.DeviceID.Compare)
}

// discoveredAddresses holds the results of mDNS. They are not signed, so they are only dialed,
// never passed on. The zero value is empty.
type discoveredAddresses struct {
	mutex     sync.Mutex
	addresses map[claim.DeviceID][]netip.AddrPort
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
	d.addresses[device] = addresses[:min(len(addresses), addressbook.MaxAddressCount)]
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

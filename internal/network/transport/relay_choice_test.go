package transport

import (
	"net/netip"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestOnlyFastPublicDevicesArePreferredAsRelays(t *testing.T) {
	peer := newPeer(t, 0) // It is not started, so it dials nothing.
	addDevice := func(index int, uploadRate int64, relays ...claim.DeviceID) claim.DeviceID {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, 0, 0, byte(index)}), 7440)
		location := addressbook.Location{Addresses: []netip.AddrPort{address}, Relays: relays, Profile: Profile{UploadRate: uploadRate}}
		testutil.RequireNoError(t, peer.book.Publish(createKey(index), location))
		return claim.GetDeviceID(createKey(index))
	}
	choosePreferred := func() []claim.DeviceID {
		return peer.reachability.chooseCandidates(peer.reachability.findFastRelayRate())
	}
	slow := addDevice(1, 512<<10)
	addDevice(2, 64<<20, slow)
	testutil.RequireEqual(t, []claim.DeviceID{slow}, choosePreferred())
	faster := addDevice(3, 2<<20)
	testutil.RequireEqual(t, []claim.DeviceID{faster}, choosePreferred())
	addDevice(4, sufficientRelayRate)
	addDevice(5, 8*sufficientRelayRate)
	testutil.RequireIdentical(t, "number of devices with a sufficient rate", 2, len(choosePreferred()))
}

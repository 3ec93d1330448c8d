package peertest

import (
	"net"
	"net/netip"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// addressPool holds loopback addresses outside the ephemeral port range, so no other socket takes the
// port of a stopped peer. All tests of a process share it, because ports are reserved in blocks.
var addressPool struct {
	mutex    sync.Mutex
	loopback network.Loopback
	free     []string
}

// reserveAddress returns a HOST:PORT that belongs to the test until it ends.
func reserveAddress(t testing.TB) string {
	addressPool.mutex.Lock()
	defer addressPool.mutex.Unlock()
	// A socket of an ended test can still be bound, as in a child process that has not finished its exec.
	for len(addressPool.free) > 0 && !isBindable(addressPool.free[0]) {
		addressPool.free = addressPool.free[1:]
	}
	if len(addressPool.free) == 0 {
		endpoint, err := addressPool.loopback.AllocateEndpoint(0)
		testutil.RequireNoError(t, err)
		addressPool.free = []string{endpoint.Listen.String(), endpoint.API.String()}
	}
	address := addressPool.free[0]
	addressPool.free = addressPool.free[1:]
	t.Cleanup(func() {
		addressPool.mutex.Lock()
		defer addressPool.mutex.Unlock()
		addressPool.free = append(addressPool.free, address)
	})
	return address
}

func isBindable(address string) bool {
	_, err := platform.ProbePort(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	return err == nil
}

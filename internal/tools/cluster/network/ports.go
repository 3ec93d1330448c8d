package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

// The range lies below the default ephemeral ports of Linux, macOS and Windows, so that no outgoing
// connection takes the port of a stopped peer.
const (
	firstPort     = 20480
	lastPort      = 32767
	portBlockSize = 64
)

// portAllocator reserves loopback ports in blocks. A listener on the first port of a block is the
// lock on that block: it excludes the allocators of all processes and ends with its process.
type portAllocator struct {
	mutex      sync.Mutex
	nextOffset int
	blockLocks []net.Listener
}

func (a *portAllocator) allocateAddress() (netip.AddrPort, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for firstPort+a.nextOffset <= lastPort {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(firstPort+a.nextOffset))
		isBlockLock := a.nextOffset%portBlockSize == 0
		a.nextOffset++
		if !isBlockLock {
			if _, err := platform.ProbePort(net.TCPAddrFromAddrPort(address)); err == nil {
				return address, nil
			}
		} else if listener, err := net.Listen("tcp4", address.String()); err == nil {
			a.blockLocks = append(a.blockLocks, listener)
		} else {
			a.nextOffset += portBlockSize - 1
		}
	}
	return netip.AddrPort{}, fmt.Errorf("no free port on 127.0.0.1 between %d and %d", firstPort, lastPort)
}

func (a *portAllocator) releaseBlocks() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var err error
	for _, listener := range a.blockLocks {
		err = errors.Join(err, listener.Close())
	}
	a.blockLocks = nil
	return err
}

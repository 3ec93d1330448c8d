package transport

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// faultProxy forwards TCP connections to a peer, slowly or not at all on request.
type faultProxy struct {
	address netip.AddrPort
	isCut   atomic.Bool
	// chunkDelay is the time.Duration that each chunk of up to 4 KiB takes towards the peer.
	chunkDelay atomic.Int64
}

func startProxy(t *testing.T, target *testPeer) *faultProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	ctx, proxy := t.Context(), &faultProxy{address: netip.MustParseAddrPort(listener.Addr().String())}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", target.host.ListenAddress().String()); err == nil {
				go proxy.forwardBytes(ctx, server, client, &proxy.chunkDelay)
				go proxy.forwardBytes(ctx, client, server, &atomic.Int64{})
			}
		}
	}()
	return proxy
}

func (p *faultProxy) forwardBytes(ctx context.Context, destination, source net.Conn, delay *atomic.Int64) {
	defer destination.Close()
	for buffer := make([]byte, 4096); ; {
		count, readErr := source.Read(buffer)
		time.Sleep(time.Duration(delay.Load()))
		for p.isCut.Load() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

// routeThroughProxy gives p a record of other that names only a new proxy, and outranks the real one.
func (p *testPeer) routeThroughProxy(t *testing.T, other *testPeer) *faultProxy {
	proxy := startProxy(t, other)
	p.learnAddress(t, other)
	testutil.RequireNoError(t, p.book.Publish(other.options.Key, addressbook.Location{Addresses: []netip.AddrPort{proxy.address}}))
	return proxy
}

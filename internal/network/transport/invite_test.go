package transport

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestInviteIsRetriedAfterTheIssuerDropsAConnection(t *testing.T) {
	t.Parallel()
	issuer := startPeer(t, 0)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	var proxy faultProxy
	var connectionCount atomic.Int64
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if connectionCount.Add(1) == 1 {
				_ = client.Close()
			} else if server, err := net.Dial("tcp", issuer.host.ListenAddress().String()); err == nil {
				go proxy.forwardBytes(t.Context(), server, client, &proxy.chunkDelay)
				go proxy.forwardBytes(t.Context(), client, server, &proxy.chunkDelay)
			}
		}
	}()
	request := InviteRequest{Key: createKey(2), Issuer: issuer.self, Addresses: []string{listener.Addr().String()}, Directory: t.TempDir()}
	_, err = RedeemInvite(t.Context(), request)
	testutil.RequireErrorText(t, "invite has expired", err)
	testutil.RequireIdentical(t, "connections, with no retry after the refusal", 2, connectionCount.Load())
}

func TestInviteBypassesAPausedForwarder(t *testing.T) {
	t.Parallel()
	issuer, paused := startPeer(t, 0), startPeer(t, 1)
	paused.SetPaused(true)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	var proxy faultProxy
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			time.AfterFunc(3*forwarderDelay, func() { // The forwarder answers first.
				if server, err := net.Dial("tcp", issuer.host.ListenAddress().String()); err == nil {
					go proxy.forwardBytes(t.Context(), server, client, &proxy.chunkDelay)
					go proxy.forwardBytes(t.Context(), client, server, &proxy.chunkDelay)
				}
			})
		}
	}()
	addresses := []string{listener.Addr().String(), fmt.Sprintf("%s@%s", paused.self, paused.host.ListenAddress())}
	_, err = RedeemInvite(t.Context(), InviteRequest{Key: createKey(2), Issuer: issuer.self, Addresses: addresses, Directory: t.TempDir()})
	testutil.RequireErrorText(t, "invite has expired", err)
}

func TestInviteOmitsARevokedRelay(t *testing.T) {
	t.Parallel()
	issuer, relay := startPeer(t, 0), startPeer(t, 1)
	issuer.learnAddress(t, relay)
	expected := issuer.ListAddresses()
	issuer.location.updateState(func(state *locationState) { state.relays = append(state.relays, relay.self) })
	testutil.RequireEqual(t, len(expected)+1, len(issuer.ListAddresses()))
	issuer.revoked.Store(relay.self, true)
	testutil.RequireEqual(t, expected, issuer.ListAddresses())
}

package transport

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/endpoint"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (p *testPeer) getEndpoint() endpoint.Endpoint {
	return endpoint.Endpoint{Host: "localhost", Port: p.host.ListenAddress().Port()}
}

func TestConnectedEndpointSurvivesRestarts(t *testing.T) {
	laptop, server := startPeer(t, 0), startPeer(t, 1)
	link, err := laptop.ConnectEndpoint(t.Context(), server.getEndpoint())
	testutil.RequireNoError(t, err)
	requireDelivery(t, link, server)
	saved, err := addressbook.Open(laptop.options.Directory, addressbook.AcceptAll)
	testutil.RequireNoError(t, err)
	testutil.RequireIdentical(t, "saved endpoint", server.getEndpoint(), saved.Lookup(server.self).Reported)
	testutil.RequireNoError(t, server.Close())
	restarted := startPeer(t, 1, func(options *Options) { options.Directory = server.options.Directory })
	testutil.RequireIdentical(t, "published endpoint", server.getEndpoint(), restarted.GetLocation().Reported)
}

func TestConnectEndpointRefusesNonMembers(t *testing.T) {
	peer, revoked := startPeer(t, 0), startPeer(t, 1)
	stranger := startPeer(t, 2, func(options *Options) { options.MeshID = blob.Ref{1} })
	peer.revoked.Store(revoked.self, true)
	peer.revoked.Store(stranger.self, true)
	for expected, target := range map[string]*testPeer{"itself": peer, "revoked": revoked, "different meshes": stranger} {
		_, err := peer.ConnectEndpoint(t.Context(), target.getEndpoint())
		testutil.RequireErrorText(t, expected, err)
	}
	testutil.RequireIdentical(t, "known devices", 0, len(peer.ListKnownDevices()))
	testutil.RequireIdentical(t, "proofs that the stranger received", 0, stranger.verifyCount.Load())
}

package transport

import (
	"errors"
	"testing"

	"github.com/libp2p/go-libp2p/core/protocol"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDialerOfEarlierProtocolIsToldToUpgrade(t *testing.T) {
	for _, id := range []protocol.ID{"/pmesh/link/1", "/pmesh/invite/1", "/pmesh/link/2", "/pmesh/invite/2", "/pmesh/link/3", "/pmesh/invite/3", "/pmesh/link/4", "/pmesh/invite/4", "/pmesh/link/5", "/pmesh/invite/5", "/pmesh/link/6", "/pmesh/invite/6"} {
		peer := startPeer(t, 0)
		_, conn := dialWithoutHandshake(t, peer)
		_, err := sendRequest(t.Context(), conn, id, []byte("request"))
		testutil.RequireErrorText(t, "upgrade pmesh on this device", err)
		outdated := claim.GetDeviceID(createKey(99))
		_, err = peer.Connect(t.Context(), outdated)
		testutil.RequireErrorText(t, "no address is known", err)
		testutil.RequireErrorIs(t, p2phost.ErrOutdatedPeer, peer.GetDialError(outdated))

		startPeer(t, 99).connectTo(t, peer)
		testutil.RequireNoError(t, peer.GetDialError(outdated))
	}
}

func TestLinkHasTheFeaturesOfBothEnds(t *testing.T) {
	older := startPeer(t, 0, func(options *Options) { options.Features = []string{"removed", "shared"} })
	newer := startPeer(t, 1, func(options *Options) { options.Features = []string{"shared", "later"} })
	for _, link := range []*Link{older.connectTo(t, newer), newer.waitForLink(t, older)} {
		testutil.RequireEqual(t, []bool{false, true, false}, []bool{link.HasFeature("removed"), link.HasFeature("shared"), link.HasFeature("later")})
	}
}

func TestHelloTakesLaterFields(t *testing.T) {
	data := codec.AppendField(hello{proof: []byte("proof"), features: []string{"first"}}.encode(), 77, "later")
	data = protowire.AppendVarint(protowire.AppendTag(data, 78, protowire.VarintType), 1<<40)
	data = codec.AppendField(data, featureField, "second")
	decoded, err := decodeHello(data)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, []string{"first", "second"}, decoded.features)
	_, err = decodeHello(data[:len(data)-1])
	testutil.RequireErrorIs(t, codec.ErrMalformed, err)
}

func TestOnlyARemoteRefusalMeansThatThisDeviceIsRevoked(t *testing.T) {
	for _, isDialerRevoked := range []bool{false, true} {
		dialer, listener := startPeer(t, 0), startPeer(t, 1)
		dialer.learnAddress(t, listener)
		if isDialerRevoked {
			listener.revoked.Store(dialer.self, true)
		} else {
			dialer.revoked.Store(listener.self, true)
		}
		_, err := dialer.Connect(t.Context(), listener.self)
		testutil.RequireErrorText(t, "revoked", err)
		_, isRevoked := errors.AsType[RevokedError](err)
		testutil.RequireIdentical(t, "error is a RevokedError", isDialerRevoked, isRevoked)
	}
}

package transport

import (
	"context"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRelayForwardsTheQueryOfARevokedDevice(t *testing.T) {
	t.Parallel()
	requester, relay, pausedRelay := startPeer(t, 0), startPeer(t, 1), startPeer(t, 2)
	responder := startPeer(t, 3, func(options *Options) {
		options.AnswerQuery = func(_ context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
			return slices.Concat(remote[:], request), nil
		}
	})
	responder.connectTo(t, relay).SetNeeded(true)
	pausedRelay.SetPaused(true)
	for _, other := range []*testPeer{responder, relay, pausedRelay} {
		requester.learnAddress(t, other)
		other.revoked.Store(requester.self, true)
	}
	testutil.RequireNoError(t, requester.book.Publish(responder.options.Key, addressbook.Location{Relays: []claim.DeviceID{relay.self, pausedRelay.self}}))
	response, err := requester.QueryDevice(t.Context(), responder.self, []byte("query"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, append(requester.self[:], "query"...), response)
}

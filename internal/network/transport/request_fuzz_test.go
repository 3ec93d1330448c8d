package transport

import (
	"context"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// FuzzRequests sends each input as a call and as an invite request. The peer must answer or refuse it.
func FuzzRequests(f *testing.F) {
	a, b := startPeer(f, 0), startPeer(f, 1)
	a.connectTo(f, b)
	for service := range b.services {
		f.Add(append(codec.AppendBytes(nil, service), a.self[:]...), false)
		f.Add(append(codec.AppendBytes(nil, service), 1), false)
	}
	f.Add(slices.Concat(b.options.MeshID[:], b.self[:], make([]byte, 64)), true)
	f.Add(slices.Concat(b.options.MeshID[:], a.self[:]), true)
	f.Fuzz(func(t *testing.T, request []byte, isInvite bool) {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		link := a.connectTo(t, b)
		if isInvite {
			_, _ = sendRequest(ctx, link.conn, inviteProtocol, request)
			link.Close(nil) // The peer closes the connection after an invite request.
		} else {
			_, _ = sendRequest(ctx, link.conn, callProtocol, request)
		}
		testutil.RequireIdentical(t, "timeout", false, ctx.Err() != nil)
	})
}

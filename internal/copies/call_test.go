package copies_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/claim"
	"github.com/permanode-mesh/pmesh/internal/errcode"
	"github.com/permanode-mesh/pmesh/internal/transport"
)

func TestQueryIsRepeatedAfterItsLinkCloses(t *testing.T) {
	f := newFixture(t, 2, 2)
	f.replicateFile("clip", []byte("footage"))
	remote := f.nodes[1].Transport()
	var hasClosedLinks atomic.Bool
	remote.HandleCalls("copies/2", func(ctx context.Context, _ claim.DeviceID, request []byte) ([]byte, error) {
		if len(request) == 0 {
			return nil, nil
		}
		if !hasClosedLinks.Swap(true) {
			for _, link := range remote.ListLinks() {
				link.Close(transport.ErrClosed)
			}
			<-ctx.Done()
		}
		return nil, errcode.CatchingUp
	})
	f.expectRefusal(f.evictPath(0, "clip"), `"peer1" is catching up`)
}

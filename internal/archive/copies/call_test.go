package copies_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestQueryIsRepeatedAfterItsLinkCloses(t *testing.T) {
	f := newFixture(t, 2, 2)
	f.replicateFile("clip", []byte("footage"))
	remote := f.nodes[1].Transport()
	var hasClosedLinks atomic.Bool
	remote.HandleCalls("copies/3", func(ctx context.Context, _ claim.DeviceID, request []byte) ([]byte, error) {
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

func TestRefusalOfARevokedDeviceIsQuotedWhole(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.replicateFile("clip", []byte("footage"))
	administrator, lost := f.nodes[0], f.nodes[1]
	lost.Stop()
	device, err := administrator.Catalog().FindDevice("peer1")
	testutil.RequireNoError(t, err)
	_, err = administrator.RevokeDevice(t.Context(), catalog.RevocationOptions{Device: device.ID})
	testutil.RequireNoError(t, err)
	lost.Start()
	testutil.WaitUntil(t, func() error {
		if err := f.evictPath(1, "clip"); !strings.Contains(fmt.Sprint(err), "is not a member: it is revoked)") {
			return fmt.Errorf("expected the whole refusal, actual %w", err)
		}
		return nil
	})
}

func TestProbeThatIsQueuedBehindALargeQueryDoesNotTimeOut(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.replicateFile("clip", []byte("footage"))
	// The query and the probes arrive after the 5 s in which a device must answer.
	arrivalTime := time.Now().Add(7 * time.Second)
	f.nodes[1].Transport().HandleCalls("copies/3", func(ctx context.Context, _ claim.DeviceID, request []byte) ([]byte, error) {
		if err := timing.Sleep(ctx, time.Until(arrivalTime)); len(request) == 0 || err != nil {
			return nil, err
		}
		return nil, errcode.CatchingUp
	})
	confirmer := f.nodes[0].Copies().NewConfirmer(f.project)
	_, err := confirmer.CountStored(t.Context(), make([]copies.Version, copies.MaxQueryVersions), 1)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, `"peer1" is catching up`, confirmer.DescribeReasons(1))
}

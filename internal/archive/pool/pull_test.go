package pool_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPullWithoutBudgetGetsOnlyTheNewsThatRecordsRemain(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("ab", ample)
	f.writeFiles(1)
	f.waitForCopies(hosts, 2, 2)
	testutil.RequireEqual(t, []byte{1}, f.pullOwnLog(hosts[0], hosts[1], 0))
}

func TestHostWhoseRecordsAreLimitedTakesNothingAndAsksAgain(t *testing.T) {
	f := newFixture(t)
	f.setCopies(1)
	holder := f.addHosts("a", ample)[0]
	f.writeFiles(10)
	f.waitForCopies([]*apitest.Server{holder}, 1, 1)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
	const requestSubscribe = 10
	var subscriptionCount atomic.Int64
	holder.Node.Transport().HandleCalls("pool/2", func(_ context.Context, _ claim.DeviceID, request []byte) ([]byte, error) {
		if request[0] == requestSubscribe {
			subscriptionCount.Add(1)
		}
		return []byte{1}, nil
	})
	newcomer := f.join(f.addDevice("b"), ample)
	testutil.WaitUntil(t, func() error {
		if actual := subscriptionCount.Load(); actual < 3 {
			return fmt.Errorf("expected 3 subscriptions, actual %d", actual)
		}
		return nil
	})
	testutil.RequireEqual(t, 0, f.countCopies([]*apitest.Server{newcomer}))
}

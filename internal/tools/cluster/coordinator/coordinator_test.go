package coordinator

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func startTestServer(t *testing.T, machineCount int) (server *Server, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	server = StartServer(listener, machineCount)
	t.Cleanup(func() { testutil.RequireNoError(t, server.Close()) })
	return server, listener.Addr().String()
}

func TestEachMachineGetsItsInvite(t *testing.T) {
	for expected, invites := range map[string][]string{"second": {"first", "second"}, "shared": {"shared"}} {
		server, address := startTestServer(t, 3)
		go server.PublishInvites(invites)
		actual, err := Client{address, 2}.WaitForInvite(t.Context())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, expected, actual)
		if _, err := (Client{address, 3}).WaitForInvite(t.Context()); err == nil {
			t.Error("expected a refusal of machine index 3")
		}
	}
}

func TestStartTimeWaitsForAllMachines(t *testing.T) {
	_, address := startTestServer(t, 2)
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		_, err := Client{address, 0}.WaitForStartTime(ctx)
		cancel()
		testutil.RequireErrorIs(t, context.DeadlineExceeded, err)
	}
	readyTime, startTimes := time.Now(), make(chan time.Time, 2)
	for index := range 2 {
		go func() {
			startTime, _ := Client{address, index}.WaitForStartTime(t.Context())
			startTimes <- startTime
		}()
	}
	if first, second := <-startTimes, <-startTimes; !first.Equal(second) || !first.After(readyTime) {
		t.Errorf("expected one start time after %s, actual %s and %s", readyTime, first, second)
	}
}

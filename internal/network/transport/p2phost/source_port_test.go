package p2phost

import (
	"net/netip"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRetriesOfAnUnansweredDialShareOneSourcePort(t *testing.T) {
	const listenPort = 7440
	var ports sourcePorts
	remote, now := netip.MustParseAddrPort("192.0.2.1:7440"), time.Unix(1e9, 0)
	testutil.RequireIdentical(t, "first port", listenPort, ports.choosePort(remote, listenPort, now))
	used := map[uint16]bool{}
	for end := now.Add(retryPortLifetime - time.Minute); now.Before(end); now = now.Add(15 * time.Second) {
		ports.recordDial(remote, false, now)
		used[ports.choosePort(remote, listenPort, now.Add(15*time.Second))] = true
	}
	testutil.RequireIdentical(t, "ports of the retries", 1, len(used))
	testutil.RequireIdentical(t, "a retry used any port or the listening one", false, used[0] || used[listenPort])

	ports.recordDial(remote, true, now)
	testutil.RequireIdentical(t, "port after an answer", listenPort, ports.choosePort(remote, listenPort, now))
	testutil.RequireIdentical(t, "port of a quick redial", 0, ports.choosePort(remote, listenPort, now.Add(time.Second)))
}

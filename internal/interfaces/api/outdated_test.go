package api_test

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// dialWithEarlierProtocol lets the stopped device of outdated open a link as the last release does.
func dialWithEarlierProtocol(t *testing.T, outdated, target *apitest.Server) {
	key, err := peer.ReadKey(filepath.Join(outdated.Node.Options.Directory, "device.key"))
	testutil.RequireNoError(t, err)
	host, err := p2phost.New(key)
	testutil.RequireNoError(t, err)
	defer host.Close()
	address := netip.MustParseAddrPort(target.Node.Transport().ListAddresses()[0])
	conn, err := host.DialDirect(t.Context(), target.Node.DeviceID(), []netip.AddrPort{address})
	testutil.RequireNoError(t, err)
	stream, err := p2phost.OpenStream(t.Context(), conn, "/pmesh/link/6")
	testutil.RequireNoError(t, err)
	_, err = stream.Read(make([]byte, 1)) // The refusal
	testutil.RequireNoError(t, err)
}

func TestProjectIsNotSyncedWhileASubscriberRunsAnEarlierRelease(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 3)
	upgraded, outdated := servers[0], servers[2]
	outdated.Stop()
	dialWithEarlierProtocol(t, outdated, upgraded)
	hasWarning := func() bool {
		status, err := upgraded.GetStatus(t.Context())
		testutil.RequireNoError(t, err)
		return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.HasSuffix(warning, "upgrade pmesh on peer2") })
	}
	testutil.RequireEqual(t, true, hasWarning())
	testutil.WaitUntil(t, func() error {
		_, err := upgraded.WaitUntilSynced(t.Context(), apitype.WaitRequest{Timeout: "500ms"})
		if err == nil {
			t.Fatal("expected the wait to fail, actual success")
		} else if !strings.Contains(err.Error(), "waiting for the upgrade") {
			return fmt.Errorf("expected the upgrade as the reason, actual: %w", err)
		}
		return nil
	})

	outdated.Restart()
	upgraded.SyncProjects()
	testutil.RequireEqual(t, false, hasWarning())
}

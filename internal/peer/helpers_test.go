package peer_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func requireError(t *testing.T, actual, expectedClass error, expectedText string) {
	t.Helper()
	if !errors.Is(actual, expectedClass) || !strings.Contains(actual.Error(), expectedText) {
		t.Fatalf("expected an error of class %q with %q, actual %v", expectedClass, expectedText, actual)
	}
}

func createInvite(t testing.TB, issuer *peertest.Node, options peer.InviteOptions) string {
	t.Helper()
	invite, err := issuer.CreateInvite(options)
	testutil.RequireNoError(t, err)
	return invite
}

func joinMesh(t testing.TB, directory, invite string) error {
	_, err := peer.Join(t.Context(), peer.JoinOptions{Directory: directory, Invite: invite, DeviceName: filepath.Base(directory), Config: peertest.NewConfig()})
	return err
}

func readKeyFile(t *testing.T, path string) ed25519.PrivateKey {
	t.Helper()
	key, err := peer.ReadKey(path)
	testutil.RequireNoError(t, err)
	return key
}

// cloneNode copies the directory of source, which is stopped meanwhile, to a new stopped node.
func cloneNode(t *testing.T, source *peertest.Node) *peertest.Node {
	t.Helper()
	clone := peertest.NewNode(t, "clone")
	source.Stop()
	testutil.RequireNoError(t, os.CopyFS(clone.Options.Directory, os.DirFS(source.Options.Directory)))
	clone.SetListenAddress("127.0.0.1:0")
	source.Start()
	return clone
}

func waitForMode(t *testing.T, observer, subscriber *peertest.Node, projectName string, expected catalog.Mode) {
	t.Helper()
	project := claim.ComputeProjectID(observer.Catalog().MeshID(), projectName)
	testutil.WaitUntil(t, func() error {
		if actual := observer.Catalog().GetMode(subscriber.DeviceID(), project); actual != expected {
			return fmt.Errorf("mode of %s for project %q: expected %v, actual %v", subscriber.DeviceName(), projectName, expected, actual)
		}
		return nil
	})
}

func listNames(devices []catalog.Device) (names []string) {
	for _, device := range devices {
		names = append(names, device.Name)
	}
	slices.Sort(names)
	return names
}

func waitForMembers(t *testing.T, observer *peertest.Node, expected ...string) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		members := slices.DeleteFunc(observer.Catalog().ListDevices(), func(d catalog.Device) bool { return d.IsRevoked })
		if actual := listNames(members); !slices.Equal(expected, actual) {
			return fmt.Errorf("members on %s: expected %v, actual %v", observer.DeviceName(), expected, actual)
		}
		return nil
	})
}

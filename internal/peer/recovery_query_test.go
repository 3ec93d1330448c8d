package peer_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// missedRevocation is a mesh whose desktop was off while the stolen peer0 admitted peer4 and revoked peer3. The thief has
// then revoked the desktop. Only the desktop and the server, which refuses it, are running.
type missedRevocation struct {
	t               *testing.T
	keyPath         string
	desktop, server *peertest.Node
	removed         *peertest.Node
	removedID       claim.DeviceID
	removedProof    []byte
	options         catalog.RecoveryOptions
}

func newMissedRevocation(t *testing.T) *missedRevocation {
	mesh := peertest.NewMesh(t, 4)
	stolen, desktop, server, removed := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2], mesh.Nodes[3]
	waitForMembers(t, desktop, "peer0", "peer1", "peer2", "peer3")
	waitForAddress(t, desktop, server)
	waitForAddress(t, desktop, removed)
	m := &missedRevocation{
		t: t, keyPath: mesh.RecoveryKeyPath, desktop: desktop, server: server,
		removed: removed, removedID: removed.DeviceID(), removedProof: removed.Catalog().GetProof(),
	}
	desktopID := desktop.DeviceID()
	desktop.Stop()
	removed.Stop()
	mesh.AddNode(stolen, peer.InviteOptions{}).Stop()
	revokeDevice(t, stolen, catalog.RevocationOptions{Device: m.removedID})
	m.options = catalog.RecoveryOptions{Device: stolen.DeviceID(), Since: time.Now()}
	revokeDevice(t, stolen, catalog.RevocationOptions{Device: desktopID})
	waitForMembers(t, server, "peer0", "peer2", "peer4")
	stolen.Stop()
	desktop.Start()
	testutil.WaitUntil(t, func() error {
		if !desktop.IsRevoked() {
			return errors.New("expected a refusal by the server")
		}
		return nil
	})
	return m
}

func (m *missedRevocation) recoverMesh(isDryRun bool) peer.MembershipChange {
	change, err := m.desktop.RecoverMesh(m.t.Context(), readKeyFile(m.t, m.keyPath), m.options, isDryRun)
	testutil.RequireNoError(m.t, err)
	return change
}

func TestRecoveryKeepsAnEarlierRevocationThatItDidNotKnow(t *testing.T) {
	t.Parallel()
	m := newMissedRevocation(t)
	change := m.recoverMesh(false)
	testutil.RequireEqual(t, []string{"peer3"}, listNames(change.StillRevoked))
	testutil.RequireEqual(t, false, change.MayLackRevocations)
	waitForMembers(t, m.server, "peer1", "peer2", "peer4")
	testutil.RequireNoError(t, checkRefused(t, m.server, m.removed, m.removedProof))
	testutil.RequireEqual(t, 0, len(m.desktop.ListUnexpectedlyReinstated()))
}

// The revocation has the same bytes as one that the thief has backdated.
func TestRecoveryPreviewsAndCanVoidARevocationThatItDidNotKnow(t *testing.T) {
	t.Parallel()
	m := newMissedRevocation(t)
	testutil.RequireEqual(t, []string{"peer3"}, listNames(m.recoverMesh(true).StillRevoked))
	m.options.Trusted = []claim.DeviceID{m.removedID}
	testutil.RequireEqual(t, []string{"peer3"}, listNames(m.recoverMesh(false).Reinstated))
	waitForMembers(t, m.server, "peer1", "peer2", "peer3", "peer4")
}

// recoverWhileServerIsOff returns once the server has the recovery.
func (m *missedRevocation) recoverWhileServerIsOff() {
	m.server.Stop()
	testutil.RequireEqual(m.t, true, m.recoverMesh(false).MayLackRevocations)
	m.desktop.Stop()
	m.server.Start()
	m.desktop.Start()
	testutil.WaitUntil(m.t, func() error {
		if !m.server.Catalog().IsMember(m.desktop.DeviceID()) {
			return errors.New("expected the recovery on the server")
		}
		return nil
	})
}

func TestRecoveryNamesTheDevicesWhoseEarlierRevocationsItDidNotKnow(t *testing.T) {
	t.Parallel()
	m := newMissedRevocation(t)
	m.recoverWhileServerIsOff()
	testutil.WaitUntil(t, func() error {
		if actual := listNames(m.desktop.ListUnexpectedlyReinstated()); !slices.Equal(actual, []string{"peer3"}) {
			return fmt.Errorf("expected peer3, actual %v", actual)
		}
		return nil
	})
	m.options.Trusted = []claim.DeviceID{m.removedID}
	m.recoverMesh(false)
	testutil.RequireEqual(t, 0, len(m.desktop.ListUnexpectedlyReinstated()))
}

func TestRecoveryKeepsAnEarlierRevocationThatNoRunningDeviceHas(t *testing.T) {
	t.Parallel()
	m := newMissedRevocation(t)
	m.recoverWhileServerIsOff()
	testutil.ExpectFailure(t, checkRefused(t, m.server, m.removed, m.removedProof))
}

func TestRecoveryWarnsIfOnlyTheRemovedDeviceAnswers(t *testing.T) {
	t.Parallel()
	m := newMissedRevocation(t)
	m.server.Stop()
	m.removed.Start()
	testutil.RequireEqual(t, true, m.recoverMesh(true).MayLackRevocations)
}

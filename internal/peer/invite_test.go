package peer_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestInviteUseCountAndExpirySurviveRestart(t *testing.T) {
	issuer := peertest.NewMesh(t, 1).Nodes[0]
	used, expired := createInvite(t, issuer, peer.InviteOptions{}), createInvite(t, issuer, peer.InviteOptions{Lifetime: time.Hour})
	testutil.RequireNoError(t, joinMesh(t, t.TempDir(), strings.ToUpper(used[:70]+"\r\n  "+used[70:])))
	issuer.WipeStore()
	issuer.Options.ClockOffset = 2 * time.Hour
	issuer.Start()
	directory := filepath.Join(t.TempDir(), "refused")
	requireError(t, joinMesh(t, directory, used), errcode.Unauthorized, "already used")
	requireError(t, joinMesh(t, directory, expired), errcode.Unauthorized, "expired")
	requireError(t, joinMesh(t, directory, expired[:len(expired)-8]), errcode.Invalid, "truncated")
	requireAbsent(t, directory)
}

func TestUsedInviteStaysUsedAfterRestoreOfItsIssuer(t *testing.T) {
	mesh := peertest.NewMesh(t, 2)
	issuer := mesh.Nodes[0]
	invite := createInvite(t, issuer, peer.InviteOptions{UseCount: 2})
	mesh.CreateProject("film", mesh.Nodes...)
	restore := issuer.BackUpDirectory()
	testutil.RequireNoError(t, joinMesh(t, filepath.Join(t.TempDir(), "first"), invite))
	waitForMembers(t, mesh.Nodes[1], "first", "peer0", "peer1")
	restore()
	testutil.RequireEqual(t, 1, joinConcurrently(t, invite, 3))
}

func TestRepeatedJoinTakesOneUse(t *testing.T) {
	issuer, node := peertest.NewMesh(t, 1).Nodes[0], peertest.NewNode(t, "retried")
	invite := createInvite(t, issuer, peer.InviteOptions{})
	blockingPath := filepath.Join(node.Options.Directory, "credentials.tmp")
	testutil.RequireNoError(t, os.MkdirAll(blockingPath, 0o700))
	if err := joinMesh(t, node.Options.Directory, invite); err == nil {
		t.Fatal("expected a write error after the admission")
	}
	testutil.RequireNoError(t, os.Remove(blockingPath))
	requireError(t, joinMesh(t, t.TempDir(), invite), errcode.Unauthorized, "already used")
	testutil.RequireNoError(t, joinMesh(t, node.Options.Directory, invite))
	node.Start()
	waitForMembers(t, issuer, "peer0", "retried")
}

// joinConcurrently returns how many of attemptCount joins were admitted.
func joinConcurrently(t testing.TB, invite string, attemptCount int) int {
	var admittedCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(32)
	parentDirectory := t.TempDir()
	for index := range attemptCount {
		group.Go(func() error {
			err := joinMesh(t, filepath.Join(parentDirectory, fmt.Sprint(index)), invite)
			if err == nil {
				admittedCount.Add(1)
			} else if !errors.Is(err, errcode.Unauthorized) {
				return err
			}
			return nil
		})
	}
	testutil.RequireNoError(t, group.Wait())
	return int(admittedCount.Load())
}

func TestConcurrentJoinsTakeExactlyTheAllowedUses(t *testing.T) {
	const expected = 25
	issuer := peertest.NewMesh(t, 1).Nodes[0]
	actual := joinConcurrently(t, createInvite(t, issuer, peer.InviteOptions{UseCount: expected}), 40)
	if deviceCount := len(issuer.Catalog().ListDevices()); actual != expected || deviceCount != expected+1 {
		t.Fatalf("expected %d admissions, actual %d, with %d devices", expected, actual, deviceCount)
	}
}

func TestMemberInvitesOnlyOwnOrdinaryDevices(t *testing.T) {
	mesh := peertest.NewMesh(t, 1)
	member := mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{MemberName: "bob"})
	for _, options := range []peer.InviteOptions{{MemberName: "eve"}, {IsAdministrator: true}} {
		_, err := member.CreateInvite(options)
		requireError(t, err, errcode.Invalid, "not an administrator")
	}
	// The founder never meets the issuer again, so only the handshake proof can admit the new device.
	mesh.Nodes[0].Stop()
	second := mesh.AddNode(member, peer.InviteOptions{})
	member.Stop()
	mesh.Nodes[0].Start()
	waitForMembers(t, mesh.Nodes[0], "peer0", "peer1", "peer2")
	if actual := second.Device(); actual.MemberName != "bob" || actual.IsAdministrator {
		t.Fatalf("expected an ordinary device of bob, actual %+v", actual)
	}
}

func BenchmarkJoin1000(b *testing.B) {
	const expected = 1000
	for b.Loop() {
		issuer := peertest.NewNode(b, "issuer")
		issuer.Options.Logger = nil
		testutil.RequireNoError(b, initMesh(issuer.Options.Directory, peertest.ChunkSize))
		issuer.Start()
		if actual := joinConcurrently(b, createInvite(b, issuer, peer.InviteOptions{UseCount: expected}), expected); actual != expected {
			b.Fatalf("expected %d admissions, actual %d", expected, actual)
		}
	}
}

package peer_test

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func subscribeProject(t *testing.T, node *peertest.Node, name string, mode catalog.Mode) {
	t.Helper()
	_, err := node.Subscribe(t.Context(), []string{name}, mode)
	testutil.RequireNoError(t, err)
}

func TestKeepAllIncludesFutureProjects(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	author, archive := mesh.Nodes[0], mesh.Nodes[1]
	_, err := archive.KeepAllProjects(t.Context())
	testutil.RequireNoError(t, err)
	expected := mesh.CreateProject("caf\u00e9", author)
	author.PutFile(expected, "a.txt", []byte("text"))
	archive.WaitForFile(expected, "a.txt", []byte("text"))
	if actual, err := archive.ResolveProject(t.Context(), "cafe\u0301"); err != nil || actual != expected {
		t.Fatalf("expected project %s, actual %s, error %v", expected, actual, err)
	}
	_, err = author.Subscribe(t.Context(), []string{"absent"}, catalog.ModeFollow)
	requireError(t, err, errcode.NotFound, `"absent"`)
}

func TestWipedDeviceKeepsSubscriptionsAndSubscribesWhileCatchingUp(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	wiped, other := mesh.Nodes[0], mesh.Nodes[1]
	project := mesh.CreateProject("shared")
	mesh.CreateProject("forgotten", other)
	other.PutFile(project, "a.txt", []byte("text"))
	other.Stop()
	mesh.CreateProject("never-sent", wiped)
	wiped.WipeStore()
	wiped.Start()

	_, err := wiped.ReadFile(project, "a.txt")
	requireError(t, err, errcode.CatchingUp, "")
	_, err = wiped.ResolveProject(t.Context(), "forgotten")
	requireError(t, err, errcode.CatchingUp, `"forgotten"`)
	subscribeProject(t, wiped, "forgotten", catalog.ModeFollow)

	other.Start()
	wiped.WaitForFile(project, "a.txt", []byte("text"))
	for name, expected := range map[string]catalog.Mode{"shared": catalog.ModeKeep, "never-sent": catalog.ModeKeep, "forgotten": catalog.ModeFollow} {
		waitForMode(t, other, wiped, name, expected)
	}
}

func TestRequestAfterRestoreOverridesForgottenSubscriptionWithLaterTimestamp(t *testing.T) {
	t.Parallel()
	t.Run("same process", func(t *testing.T) { checkRequestAfterRestore(t, 0) })
	t.Run("restart before the first sync", func(t *testing.T) { checkRequestAfterRestore(t, 2) })
}

func checkRequestAfterRestore(t *testing.T, restartCount int) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	observer, original := mesh.Nodes[0], mesh.Nodes[1]
	mesh.CreateProject("film")
	original.Options.ClockOffset = 365 * 24 * time.Hour
	restored := cloneNode(t, original)
	subscribeProject(t, original, "film", catalog.ModeFollow)
	waitForMode(t, observer, original, "film", catalog.ModeFollow)
	original.Stop()
	observer.Stop()

	restored.Start()
	subscribeProject(t, restored, "film", catalog.ModeKeep)
	for range restartCount {
		restored.Stop()
		restored.Start()
	}
	observer.Start()
	waitForMode(t, observer, restored, "film", catalog.ModeKeep)
}

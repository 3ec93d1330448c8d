package web_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestDriveIsTurnedOnAndOff(t *testing.T) {
	testutil.FindProgram(t, "chromium")
	testutil.FindProgram(t, "fusermount3")
	t.Parallel()
	mountPoint := filepath.Join(t.TempDir(), markup)
	cluster := clustertest.Start(t, 1, launcher.Options{})
	cluster.CreateProject("film")
	peer := cluster.Peer(0).Client()
	_, err := peer.PutFile(t.Context(), "film/script", strings.NewReader("Scene 1"), client.PutOptions{})
	testutil.RequireNoError(t, err)
	link, err := peer.CreateSignInLink(t.Context())
	testutil.RequireNoError(t, err)
	page := startBrowser(t)
	page.runActions(chromedp.Navigate(link.URL))
	page.activateControls("Folders and drive", "Turn on the drive")
	page.waitForText("dialog", "free)")
	page.submitText("dialog [name=local]", cluster.Peer(0).Directory)
	page.waitForText("dialog", "is not empty")
	page.submitText("dialog [name=local]", mountPoint)
	page.waitForText("#view", "The projects are in", markup)
	page.checkView("drive")
	waitForLocalFile(t, filepath.Join(mountPoint, "film/script"), "Scene 1")

	page.activateControls("Turn off the drive", "Turn off")
	page.waitForText("#toasts", "The drive is off")
	testutil.WaitUntil(t, func() error { return os.Remove(mountPoint) })
}

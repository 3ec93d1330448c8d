package web_test

import (
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDirectoryUploadSkipsAPeerDirectory(t *testing.T) {
	server, directory := startPeers(t, 1)[0], t.TempDir()
	for _, name := range []string{"router/device.key", "peer/device.key", "peer/recovery.key", "peer/store/pack"} {
		writeLocalFile(t, directory, "home/"+name, "content")
	}
	for path, content := range peertest.CreateSecretFiles(t) {
		writeLocalFile(t, directory, "home/"+path, content)
	}
	page := openPage(t, server, "film")
	page.runActions(chromedp.SetUploadFiles(chromedp.CSS("input[webkitdirectory]"), []string{filepath.Join(directory, "home")}))
	page.waitForText("dialog", "home/peer", "secret keys")
	page.activateControls("Upload the rest")
	page.waitForText("#uploads", "1 file saved")
	testutil.RequireEqual(t, "content", server.ReadFile("film/home/router/device.key"))
	_, err := server.GetEntry(t.Context(), "film/home/peer", client.ListOptions{})
	testutil.RequireErrorText(t, "does not exist", err)
}

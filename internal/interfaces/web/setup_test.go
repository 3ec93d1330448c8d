package web_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/permanode-mesh/pmesh/internal/interfaces/cli"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startSetup runs "pmesh setup" until the test ends, and returns its sign-in link.
func startSetup(t *testing.T, directory string) string {
	ctx, cancel := context.WithCancel(context.Background())
	reader, writer := io.Pipe()
	exitCode := make(chan int)
	go func() {
		arguments := []string{"setup", "--dir", directory, "--no-browser", "--no-mdns", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0"}
		code := cli.Run(ctx, arguments, cli.Streams{Stdout: writer, Stderr: t.Output()})
		writer.Close()
		exitCode <- code
	}()
	t.Cleanup(func() {
		cancel()
		testutil.RequireEqual(t, 0, <-exitCode)
	})
	link, err := bufio.NewReader(reader).ReadString('\n')
	testutil.RequireNoError(t, err)
	return strings.TrimSpace(link)
}

// openSetup returns a browser on the setup page of a new peer directory.
func openSetup(t *testing.T) (page *tab, directory string) {
	directory = filepath.Join(t.TempDir(), "peer")
	link := startSetup(t, directory)
	page = startBrowser(t)
	page.runActions(chromedp.Navigate(link))
	return page, directory
}

// setValue sets an input, a text area, a select or, with "true" or "false", a checkbox.
func (p *tab) setValue(selector, value string) {
	p.t.Helper()
	p.waitForResult("true", `(selector, value) => {
		const control = document.querySelector(selector);
		if (control.type === 'checkbox') control.checked = value === 'true';
		else control.value = value;
		control.dispatchEvent(new Event('input', { bubbles: true }));
		return control.type === 'checkbox' || control.value === value;
	}`, selector, value)
}

func (p *tab) startPeer(keepsAll bool) {
	p.t.Helper()
	p.setValue("[name=installs_service]", "false")
	p.setValue("[name=keeps_all]", fmt.Sprint(keepsAll))
	p.activateControls("Start")
	p.waitForText("#view", "Projects")
}

func (p *tab) createInvite(member, role string) string {
	p.t.Helper()
	p.activateControls("Devices", "Invite a device")
	p.setValue("dialog [name=role]", role)
	p.submitText("dialog [name=member]", member)
	p.waitForText("dialog", "The invite is ready")
	invite := p.evaluateScript(`() => document.querySelector('textarea').value`)
	p.activateControls("Close")
	return invite
}

func joinThroughSetup(t *testing.T, invite, deviceName string, keepsAll bool) *tab {
	page, _ := openSetup(t)
	page.activateControls("I have an invite")
	page.setValue("[name=invite]", invite[:len(invite)-5])
	page.submitText("[name=device_name]", deviceName)
	page.waitForText("[role=alert]", "nvite")
	page.setValue("[name=invite]", invite)
	page.activateControls("Join")
	page.startPeer(keepsAll)
	return page
}

func (p *tab) addFolder(remotePath string) (localPath string) {
	p.t.Helper()
	localPath = filepath.Join(p.t.TempDir(), "Harbor")
	p.activateControls("Projects")
	p.waitForText("#view", "harbor")
	p.activateControls("Folders and drive", "Sync a folder")
	p.waitForText("dialog", "free)")
	p.setValue("dialog [name=path]", remotePath)
	p.submitText("dialog [name=local]", localPath)
	p.waitForText("#view", localPath, "Up to date")
	return localPath
}

func waitForLocalFile(t *testing.T, path, expected string) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		actual, err := os.ReadFile(path)
		if err == nil && string(actual) != expected {
			return fmt.Errorf("%s: expected %q, actual %q", path, expected, actual)
		}
		return err
	})
}

func TestThreeMembersFinishTheFirstDayWithOnlyTheSetupCommand(t *testing.T) {
	testutil.FindProgram(t, "chromium")
	t.Setenv("PMESH_DISK_IDENTITY", "directory")
	producer, directory := openSetup(t)
	producer.waitForText("#setup", "Set up pmesh")
	producer.checkView("setup")
	producer.activateControls("Create a new mesh")
	producer.setValue("[name=member_name]", "producer")
	producer.submitText("[name=device_name]", "producer-laptop")
	producer.waitForText("#setup", "Put the recovery key away", "free)")
	producer.checkView("setup-key")
	stick := t.TempDir()
	producer.submitText("[name=local]", stick)
	producer.startPeer(false)
	_, movedErr := os.Stat(filepath.Join(stick, "recovery.key"))
	_, originalErr := os.Stat(filepath.Join(directory, "recovery.key"))
	testutil.RequireEqual(t, true, movedErr == nil && os.IsNotExist(originalErr))
	producer.activateControls("New project")
	producer.submitText("dialog input", "harbor")
	producer.waitForText("#view", "Kept by 1 device")

	editor := joinThroughSetup(t, producer.createInvite("editor", "member"), "editor-laptop", false)
	archivist := joinThroughSetup(t, producer.createInvite("archivist", "admin"), "archive", true)
	producerFolder, editorFolder := producer.addFolder("edit"), editor.addFolder("edit")
	editor.checkView("folders")
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(producerFolder, "script.txt"), []byte("Scene 1"), 0o644))
	waitForLocalFile(t, filepath.Join(editorFolder, "script.txt"), "Scene 1")

	testutil.RequireNoError(t, os.Remove(filepath.Join(editorFolder, "script.txt")))
	editor.activateControls("harbor/edit", "Deleted files", "Restore script.txt")
	waitForLocalFile(t, filepath.Join(editorFolder, "script.txt"), "Scene 1")

	editor.activateControls("Projects", "Keep harbor")
	card := filepath.Join(t.TempDir(), "A001")
	testutil.RequireNoError(t, os.Mkdir(card, 0o755))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(card, "clip.mov"), testutil.GenerateBytes(1, 100_000), 0o644))
	producer.activateControls("Projects", "harbor")
	producer.waitForText("#view", "edit")
	producer.dropFiles(card)
	producer.activateControls("Verify copies")
	producer.waitForText("#uploads", "Safe to erase")

	for _, page := range []*tab{producer, editor, archivist} {
		page.activateControls("Pool", "Become a host")
		page.submitText("dialog [name=capacity]", "1")
		page.waitForText("#toasts", "lends up to")
	}
	archivist.activateControls("Health")
	archivist.waitForText("#view", "harbor", "3 of 3")
	archivist.activateControls("Devices", "Check editor-laptop")
	archivist.waitForText("dialog", "Online now", "Up to date")
	archivist.checkView("device")
}

func TestSetupRefusesRequestsWithoutItsSession(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "peer")
	address, ticket, _ := strings.Cut(startSetup(t, directory), "/assets/setup.html#ticket=")
	for _, test := range []struct{ route, token, site string }{
		{"/v1/setup/device", "", ""}, {"/v1/setup/device", ticket, ""}, {"/v1/web/sessions", ticket, "cross-site"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, address+test.route, strings.NewReader(`{"device_name": "laptop"}`))
		testutil.RequireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+test.token)
		request.Header.Set("Sec-Fetch-Site", test.site)
		response, err := http.DefaultClient.Do(request)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, response.Body.Close())
		testutil.RequireEqual(t, http.StatusUnauthorized, response.StatusCode)
	}
	_, err := os.Stat(directory)
	testutil.RequireErrorIs(t, os.ErrNotExist, err)
}

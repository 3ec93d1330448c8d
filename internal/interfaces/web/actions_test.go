package web_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

type point struct{ x, y float64 }

// findCenter scrolls the first element that matches selector into view, and returns its center.
func (p *tab) findCenter(selector string) (center point) {
	p.t.Helper()
	p.waitForResult("true", `(selector) => Boolean(document.querySelector(selector))`, selector)
	_, err := fmt.Sscan(p.evaluateScript(`(selector) => {
		const element = document.querySelector(selector);
		element.scrollIntoView({ block: 'nearest' });
		const { x, y, width, height } = element.getBoundingClientRect();
		return [x + width / 2, y + height / 2].join(' ');
	}`, selector), &center.x, &center.y)
	testutil.RequireNoError(p.t, err)
	return center
}

// clickPoint sends the click with the given number within a multiple click.
func (p *tab) clickPoint(target point, clickCount int64) {
	p.t.Helper()
	for _, step := range []input.DispatchMouseEventType{input.DispatchMouseEventTypeMousePressed, input.DispatchMouseEventTypeMouseReleased} {
		_, err := chromedp.Call(p.ctx, input.DispatchMouseEvent, input.DispatchMouseEventParams{Type: step, X: target.x, Y: target.y, Button: input.MouseButtonLeft, ClickCount: clickCount})
		testutil.RequireNoError(p.t, err)
	}
}

// doubleClickSlowly clicks twice at the first match of selector, and lets another match move there in between.
// It fails if the second click starts a command.
func (p *tab) doubleClickSlowly(selector string) {
	p.t.Helper()
	center := p.findCenter(selector)
	p.evaluateScript(`(selector) => { window.clicked = document.querySelector(selector); }`, selector)
	p.clickPoint(center, 1)
	p.waitForResult("true", `(selector) => !window.clicked.isConnected && Boolean(document.querySelector(selector))`, selector)
	center = p.findCenter(selector)
	p.evaluateScript(`() => {
		const fetchResource = window.fetch;
		window.changeCount = 0;
		window.fetch = (url, options) => {
			if (options.method && options.method !== 'GET') window.changeCount++;
			return fetchResource(url, options);
		};
	}`)
	p.clickPoint(center, 2)
	testutil.RequireEqual(p.t, "0", p.evaluateScript(`() => window.changeCount`))
}

// createConflicts writes each of paths on both servers while they are apart, and waits until the first lists both versions.
func createConflicts(t *testing.T, servers []*apitest.Server, left, right string, paths ...string) {
	t.Helper()
	setPaused(t, servers[0], true)
	for _, path := range paths {
		servers[0].WriteFile(path, left)
		servers[1].WriteFile(path, right)
	}
	setPaused(t, servers[0], false)
	testutil.WaitUntil(t, func() error {
		entries := getEntry(t, servers[0], "film").Entries
		if count := len(slices.DeleteFunc(entries, func(entry apitype.Entry) bool { return !entry.Conflict || !entry.Complete })); count != len(paths) {
			return fmt.Errorf("expected %d conflict copies, actual %d", len(paths), count)
		}
		return nil
	})
	servers[0].SyncProjects()
}

func TestDoubleClickActsOnlyOnItsFirstTarget(t *testing.T) {
	server := startPeers(t, 1)[0]
	for _, name := range []string{"a", "b"} {
		server.WriteFile("film/"+name, name)
		_, err := server.Delete(t.Context(), "film/"+name, client.DeleteOptions{})
		testutil.RequireNoError(t, err)
	}
	page := openPage(t, server, "film", "Deleted files")
	page.doubleClickSlowly("td button")
	testutil.RequireEqual(t, []string{"a"}, listNames(t, server, "film"))

	_, err := server.UpdateMetadata(t.Context(), "film/a", apitype.MetadataUpdate{AddTags: []string{"one", "two"}})
	testutil.RequireNoError(t, err)
	page.activateControls("Back to files", "a")
	page.waitForText("#details", "Full copy", "two")
	page.doubleClickSlowly(".tags button")
	testutil.RequireEqual(t, []string{"two"}, getEntry(t, server, "film/a").Tags)
}

func TestCommandsOnAVersionThatWasReplacedLeaveTheNewOne(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/cut.edl", "first cut")
	server.WriteFile("film/cut.edl", "second cut")
	page := openPage(t, server, "film", "cut.edl", "Preview the version of ")
	server.WriteFile("film/cut.edl", "third cut")
	page.activateControls("Restore this version")
	page.waitForText("dialog", "was changed, moved or deleted meanwhile")
	page.activateControls("Cancel")

	page.waitForText("#details .preview", "third cut")
	page.activateControls("Rename")
	server.WriteFile("film/cut.edl", "fourth cut")
	page.submitText("dialog input", "final.edl")
	page.waitForText("dialog", "was changed, moved or deleted meanwhile")
	page.activateControls("Cancel")

	page.waitForText("#details .preview", "fourth cut")
	page.activateControls("Delete")
	server.WriteFile("film/cut.edl", "fifth cut")
	page.activateControls("Delete")
	page.waitForText("#toasts", "“cut.edl” is still there")
	testutil.RequireEqual(t, "fifth cut", server.ReadFile("film/cut.edl"))
}

func TestRestoreInAConflictCopyLeavesNoDuplicate(t *testing.T) {
	servers := startPeers(t, 2)
	servers[0].WriteFile("film/cut.edl", "base")
	servers[1].SyncProjects()
	createConflicts(t, servers, "left", "right", "film/cut.edl")
	page := openPage(t, servers[0], "Conflicts", "Other version")
	page.waitForText("#details ol", "Current")
	expected := servers[0].ReadFile("film/cut.edl")
	page.activateControls("Restore the version of ") // It is the newest one, which has the real name.
	page.waitForText("#view", "No conflicts")
	testutil.RequireEqual(t, []string{"cut.edl"}, listNames(t, servers[0], "film"))
	testutil.RequireEqual(t, expected, servers[0].ReadFile("film/cut.edl"))
}

func TestConflictShowsItsDifferencesAndKeepsBothUnderTheSuggestedName(t *testing.T) {
	servers := startPeers(t, 2)
	const start, end = "FADE IN\n\nEXT. PIER - DUSK\n\nMara waits by the rail.\n\nMARA\n", "\nThe ferry horn sounds.\n"
	createConflicts(t, servers, start+"You are late.\n"+end, start+"I thought you had left.\n"+markup+"\n"+end, "film/scene 4.fountain")
	page := openPage(t, servers[0], "Conflicts")
	page.waitForText(".diff", "4 unchanged lines", "You are late.", "I thought you had left.", markup)
	page.waitForResult("3", `() => document.querySelectorAll('.diff .added, .diff .removed').length`)
	page.checkView("conflict-differences")
	names := listNames(t, servers[0], "film")
	page.activateControls("Keep both")
	page.runActions(chromedp.KeyEvent(kb.Enter))
	page.waitForText("#view", "No conflicts")
	testutil.RequireEqual(t, slices.Sorted(slices.Values(names)), slices.Sorted(slices.Values(listNames(t, servers[0], "film"))))
}

func TestConflictOffersOnlyResolutionsThatWork(t *testing.T) {
	servers := startPeers(t, 2)
	servers[0].WriteFile("film/release.pdf", "form")
	servers[1].SyncProjects()
	setPaused(t, servers[0], true)
	servers[0].WriteFile("film/a/clip", "clip")
	servers[1].WriteFile("film/a", "a file with the name of a directory")
	for index, value := range []string{"withdrawn", "signed"} {
		_, err := servers[index].UpdateMetadata(t.Context(), "film/release.pdf", apitype.MetadataUpdate{Attributes: map[string]*string{"consent": &value}})
		testutil.RequireNoError(t, err)
	}
	setPaused(t, servers[0], false)
	page := openPage(t, servers[0], "Conflicts")
	page.waitForText("#view", "A folder", "withdrawn", "signed")
	page.waitForResult("Keep current,Keep both,Use other value,Keep current value", `() => [...document.querySelectorAll('#view button')].map((button) => button.innerText)`)
	page.checkView("conflict-kinds")
	other := map[string]string{"withdrawn": "signed", "signed": "withdrawn"}[getEntry(t, servers[0], "film/release.pdf").Attributes["consent"]]
	page.activateControls("Use other value", "Keep current")
	page.waitForText("#view", "No conflicts")
	testutil.RequireEqual(t, other, getEntry(t, servers[0], "film/release.pdf").Attributes["consent"])
}

func TestExistingProjectIsNeitherCreatedNorKept(t *testing.T) {
	servers := startPeers(t, 2)
	_, err := servers[1].CreateProjects(t.Context(), "archive")
	testutil.RequireNoError(t, err)
	page := openPage(t, servers[0])
	page.waitForText("#view", "archive")
	page.activateControls("New project")
	page.submitText("dialog input", " archive ")
	page.waitForText("dialog", "already exists")
	_, err = servers[0].GetProject(t.Context(), "archive")
	testutil.RequireErrorIs(t, apitype.CodeNotSubscribed, err)
}

func TestRevokedDeviceIsNotToldThatItsChangesAreSentLater(t *testing.T) {
	servers := startPeers(t, 2)
	page := openPage(t, servers[1], "film")
	_, err := servers[0].RevokeDevice(t.Context(), apitype.RevokeRequest{Device: "peer1"})
	testutil.RequireNoError(t, err)
	page.waitForText("#header", "Revoked")
	page.activateControls("Activity")
	page.waitForText("#view", "are not sent to anyone")
	for _, label := range []string{"Activity", "film"} {
		page.activateControls(label)
		page.waitForResult("false", `() => document.body.innerText.includes('sent later') || document.body.innerText.includes('Loading')`)
	}
	page.checkView("revoked")
}

func TestFrozenPeerDoesNotLookLive(t *testing.T) {
	page, gate := openGatedPage(t, startPeers(t, 2)[0], "Activity")
	page.waitForText("body", "1 device connected", "Nothing is waiting", "Local network")
	gate.holdRequests(isAnyRequest)
	page.waitForText("#header", "pmesh is not answering")
	page.waitForResult("", `() => document.querySelectorAll('.success').length || ''`)
	page.checkView("frozen")
	gate.releaseRequests()
	page.waitForText("body", "1 device connected", "Nothing is waiting", "Local network")
}

func TestProjectsWithOneCopyOrNoneDoNotLookHealthy(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/clip", "clip")
	page := openPage(t, server)
	page.waitForText("#view", "Only one keeper")
	page.waitForResult("0", `() => document.querySelectorAll('#view .success, #sidebar .success').length`)
	page.checkView("projects-at-risk")
	page.activateControls("Follow film", "Follow only")
	page.waitForText("#view", "No keeper", "No device keeps this project")
	page.activateControls("Activity")
	page.waitForText("#view", "No keeper")
}

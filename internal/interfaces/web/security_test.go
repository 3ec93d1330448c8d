package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	// reboundHost resolves to 127.0.0.1 in the test browser, as a site's name does after DNS rebinding.
	reboundHost = "rebound.test"
	signScript  = `async (url) => (await import('/assets/api.js')).signUrl(url)`
)

func TestSignInLinkWorksOnceAndLeavesNoCredentialInTheHistory(t *testing.T) {
	server := startPeers(t, 1)[0]
	page, link := startBrowser(t), createSignInLink(t, server)
	// "pmesh web" opens the link through a local file, which makes the navigation cross-site.
	page.runActions(chromedp.Navigate("file://" + writeLocalFile(t, t.TempDir(), "empty.html", "")))
	page.evaluateScript(`(link) => location.replace(link)`, link)
	page.waitForText("#view", "film")
	history, err := chromedp.Run(page.ctx, chromedp.NavigationEntries())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "http://"+server.Address()+"/", history.Entries[history.CurrentIndex].URL)
	testutil.RequireEqual(t, false, strings.Contains(link+page.evaluateScript(`() => JSON.stringify(localStorage)`), server.Token))

	page.runActions(chromedp.Reload())
	page.activateControls("Sign out")
	page.waitForText("main", "Sign in to pmesh")
	page.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(link))
	page.waitForText("main", "Sign in to pmesh")
	page.checkView("signed-out")
	page.evaluateScript(`(link) => location.assign(link)`, createSignInLink(t, server)) // Only the fragment changes.
	page.waitForText("#view", "film")
}

func TestStoredDocumentsRunNoScript(t *testing.T) {
	server := startPeers(t, 1)[0]
	const script = `<script>localStorage.setItem('executed', 'true')</script>`
	const image = `<svg xmlns="http://www.w3.org/2000/svg" width="40" height="40">` + script + `</svg>`
	server.WriteFile("film/page.html", script)
	server.WriteFile("film/image.svg", image)
	server.WriteFile("film/script.js", `localStorage.setItem('executed', 'true')`)
	page := openPage(t, server, "film", "page.html")
	page.waitForText(".preview", script)
	page.activateControls("image.svg")
	page.waitForResult("40", `() => document.querySelector('.preview img')?.naturalWidth`)
	page.evaluateScript(`() => location.assign(document.querySelector('.preview img').src)`)
	testutil.RequireEqual(t, image, page.takeDownload(".svg"))
	page.evaluateScript(`(url) => location.assign(url)`, page.evaluateScript(signScript, "/v1/files/film/page.html"))
	testutil.RequireEqual(t, script, page.takeDownload(".html"))
	testutil.RequireContains(t, page.evaluateScript(`(url) => import(url).catch(String)`, page.evaluateScript(signScript, "/v1/files/film/script.js")), "TypeError")
	testutil.RequireEqual(t, "null", page.evaluateScript(`() => localStorage.getItem('executed')`))

	testutil.RequireContains(t, page.evaluateScript(`() => { try { document.body.innerHTML = '<b>'; } catch (error) { return error; } }`), "TrustedHTML")
	testutil.RequireEqual(t, server.Address(), page.evaluateScript(
		`() => [...new Set(performance.getEntriesByType('resource').map((resource) => new URL(resource.name).host))]`))
}

func TestOtherOriginGetsNoCredentialAndCannotUseOne(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/image.svg", `<svg xmlns="http://www.w3.org/2000/svg" width="1" height="1"/>`)
	otherSite := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, "<!doctype html><body>received [%s%s%s]", request.Header.Get("Cookie"), request.Header.Get("Authorization"), request.Referer())
	}))
	t.Cleanup(otherSite.Close)
	page, origin := openPage(t, server), "http://"+server.Address()
	session := page.evaluateScript(`() => localStorage.getItem('pmesh-session')`)
	imageURL := origin + page.evaluateScript(signScript, "/v1/files/film/image.svg?media_type=image/svg%2Bxml")
	const loadImage = `(src) => Object.assign(new Image(), { src }).decode().then(() => 'loaded', () => 'refused')`
	const createProject = `(origin, session, mode, name) => fetch(origin + '/v1/projects', {
		method: 'POST', mode, credentials: 'include', headers: { Authorization: 'Bearer ' + session }, body: JSON.stringify({ names: [name] }),
	}).then((response) => response.status, () => 'refused')`
	testutil.RequireEqual(t, "loaded", page.evaluateScript(loadImage, imageURL))
	testutil.RequireEqual(t, "200", page.evaluateScript(createProject, origin, session, "cors", "allowed"))

	page.evaluateScript(`(url) => location.assign(url)`, otherSite.URL)
	page.waitForText("body", "received []")
	testutil.RequireEqual(t, "0", page.evaluateScript(`() => localStorage.length + document.cookie.length`))
	testutil.RequireEqual(t, "refused", page.evaluateScript(loadImage, imageURL))
	for _, mode := range []string{"cors", "no-cors"} {
		testutil.RequireEqual(t, "refused", page.evaluateScript(createProject, origin, session, mode, mode))
	}
	projects, err := server.ListProjects(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 2, len(projects))

	page.evaluateScript(`(url) => location.assign(url)`, strings.Replace(createSignInLink(t, server), "127.0.0.1", reboundHost, 1))
	page.waitForText("body", `"unauthorized"`)
}

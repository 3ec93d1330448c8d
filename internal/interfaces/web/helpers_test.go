package web_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// markup is a valid name or tag. It throws if it is parsed as HTML, and breaks a URL in which it is not escaped.
const markup = `<img src=x onerror="throw 1">'&amp;#?%2e é`

// tab is the only tab of a headless Chromium. Its methods wait for their precondition, and fail the test on an error.
type tab struct {
	t                 testing.TB
	ctx               context.Context
	downloadDirectory string
}

// startPeers marks the test as parallel and starts peers that keep the project "film".
func startPeers(t *testing.T, peerCount int) []*apitest.Server {
	testutil.FindProgram(t, "chromium")
	t.Parallel()
	return apitest.StartMesh(t, peerCount)
}

// startBrowser fails the test if a page throws an uncaught exception or violates its script policy.
func startBrowser(t testing.TB) *tab {
	page := &tab{t: t, downloadDirectory: t.TempDir()}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(testutil.FindProgram(t, "chromium")), chromedp.DisableGPU,
		chromedp.Env("LC_ALL=C.UTF-8"), // Without a UTF-8 locale, dropping files with non-ASCII names fails.
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("host-resolver-rules", "MAP "+reboundHost+" 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-proxy-server", true))
	allocator, stopAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, stopTab := chromedp.NewContext(allocator)
	page.ctx = ctx
	var watcher sync.WaitGroup
	t.Cleanup(func() {
		stopTab()
		stopAllocator()
		watcher.Wait()
	})
	page.runActions(chromedp.EmulateViewport(1360, 860))
	_, err := chromedp.Call(ctx, emulation.SetLocaleOverride, emulation.SetLocaleOverrideParams{Locale: "en-US"})
	testutil.RequireNoError(t, err)
	_, err = chromedp.CallBrowser(ctx, browser.SetDownloadBehavior,
		browser.SetDownloadBehaviorParams{Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: page.downloadDirectory})
	testutil.RequireNoError(t, err)
	messages := chromedp.Console(ctx)
	watcher.Go(func() {
		for message, err := range messages {
			if err == nil && (message.IsException() || strings.Contains(message.Text, "-src '")) {
				t.Errorf("expected no script error, actual %s", message)
			}
		}
	})
	return page
}

// openPage signs a new browser in to server, and activates the controls with the given labels.
func openPage(t testing.TB, server *apitest.Server, labels ...string) *tab {
	t.Helper()
	page := startBrowser(t)
	page.runActions(chromedp.Navigate(createSignInLink(t, server)))
	page.waitForText("#view", "Projects")
	page.activateControls(labels...)
	return page
}

func createSignInLink(t testing.TB, server *apitest.Server) string {
	link, err := server.CreateSignInLink(t.Context())
	testutil.RequireNoError(t, err)
	return link.URL
}

func getEntry(t *testing.T, server *apitest.Server, remotePath string) apitype.Entry {
	t.Helper()
	entry, err := server.GetEntry(t.Context(), remotePath, client.ListOptions{})
	testutil.RequireNoError(t, err)
	return entry
}

func listNames(t *testing.T, server *apitest.Server, remotePath string) (names []string) {
	t.Helper()
	for _, entry := range getEntry(t, server, remotePath).Entries {
		names = append(names, entry.Name)
	}
	return names
}

func (p *tab) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	testutil.RequireNoError(p.t, chromedp.Do(p.ctx, actions...))
}

// callScript calls a JavaScript function, which may be async, and converts its result to a string.
func (p *tab) callScript(function string, arguments ...string) (string, error) {
	encoded, err := json.Marshal(append([]string{}, arguments...))
	if err != nil {
		return "", err
	}
	return chromedp.Run(p.ctx, chromedp.Evaluate[string](fmt.Sprintf("(async () => String(await (%s)(...%s)))()", function, encoded), chromedp.EvalAwaitPromise))
}

func (p *tab) evaluateScript(function string, arguments ...string) string {
	p.t.Helper()
	result, err := p.callScript(function, arguments...)
	testutil.RequireNoError(p.t, err)
	return result
}

func (p *tab) waitForResult(expected, function string, arguments ...string) {
	p.t.Helper()
	testutil.WaitUntil(p.t, func() error {
		actual, err := p.callScript(function, arguments...)
		if err == nil && actual != expected {
			return fmt.Errorf("arguments %q: expected %q, actual %.1500q", arguments, expected, actual)
		}
		return err
	})
}

// waitForText waits until the visible text of the element contains all of expected.
func (p *tab) waitForText(selector string, expected ...string) {
	p.t.Helper()
	p.waitForResult("true", `(selector, ...expected) => {
		const element = document.querySelector(selector);
		const actual = element?.checkVisibility() ? element.innerText : '';
		return expected.every((text) => actual.includes(text)) || actual;
	}`, append([]string{selector}, expected...)...)
}

func (p *tab) waitForEntries(expected ...string) {
	p.t.Helper()
	p.waitForResult(strings.Join(expected, ","), `() => [...document.querySelectorAll('.entry-name')].map((link) => link.textContent)`)
}

// activateControls uses the keyboard on the first button or link with each label in turn. A label that ends with a
// space is a prefix.
func (p *tab) activateControls(labels ...string) {
	p.t.Helper()
	for _, label := range labels {
		p.waitForResult("true", `(label) => [...document.querySelectorAll('a, button:not([aria-busy])')].some((control) => {
			const name = control.ariaLabel ?? control.innerText.split('\n')[0];
			if (label.endsWith(' ') ? !name.startsWith(label) : name !== label) return false;
			control.focus();
			return document.activeElement === control;
		}) || document.body.innerText`, label)
		p.runActions(chromedp.KeyEvent(kb.Enter))
		// A link's hashchange event is a later task. The call fails if the control has reloaded the page.
		_, _ = p.callScript(`() => new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)))`)
	}
}

// submitText replaces the text of an input and presses Enter.
func (p *tab) submitText(selector, text string) {
	p.t.Helper()
	p.waitForResult("true", `(selector) => {
		const input = document.querySelector(selector);
		input?.focus();
		input?.select();
		return document.activeElement === input;
	}`, selector)
	p.runActions(chromedp.KeyEvent(text + kb.Enter))
}

// takeDownload waits for the only downloaded file, removes it and returns its content.
func (p *tab) takeDownload(extension string) string {
	p.t.Helper()
	var content []byte
	testutil.WaitUntil(p.t, func() error {
		paths, err := filepath.Glob(filepath.Join(p.downloadDirectory, "*"))
		if err != nil || len(paths) != 1 || filepath.Ext(paths[0]) != extension {
			return fmt.Errorf("expected one %s file, actual %q", extension, paths)
		}
		if content, err = os.ReadFile(paths[0]); err != nil {
			return err
		}
		return os.Remove(paths[0])
	})
	return string(content)
}

// checkView requires a name for every control, and no horizontal overflow in a narrow or a wide window.
// If PMESH_SCREENSHOT_DIR is set, it also saves a screenshot of each there.
func (p *tab) checkView(name string) {
	p.t.Helper()
	p.waitForResult("", `() => [...document.querySelectorAll('a, button, input:not([hidden]), select, textarea')]
		.filter((control) => !control.ariaLabel && !control.labels?.length && !control.textContent).map((control) => control.outerHTML)`)
	for _, variant := range []struct {
		width  int64
		scheme string
	}{{390, "dark"}, {1360, "light"}} {
		_, err := chromedp.Call(p.ctx, emulation.SetEmulatedMedia,
			emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: variant.scheme}}})
		testutil.RequireNoError(p.t, err)
		p.runActions(chromedp.EmulateViewport(variant.width, 860))
		p.waitForResult("", `() => [...document.querySelectorAll('html, main, aside, dialog, .card')]
			.filter((element) => element.scrollWidth > element.clientWidth + 1).map((element) => element.cloneNode().outerHTML)`)
		if directory := os.Getenv("PMESH_SCREENSHOT_DIR"); directory != "" {
			image, err := chromedp.Run(p.ctx, chromedp.CaptureScreenshot())
			testutil.RequireNoError(p.t, err)
			testutil.RequireNoError(p.t, os.WriteFile(filepath.Join(directory, name+"-"+variant.scheme+".png"), image, 0o644))
		}
	}
}

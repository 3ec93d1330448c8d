package web_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
)

// gate is a proxy between a page and its peer, which can leave requests unanswered.
type gate struct {
	mutex    sync.Mutex
	isHeld   func(*http.Request) bool
	released chan struct{}
}

// openGatedPage is openPage through a new gate.
func openGatedPage(t *testing.T, server *apitest.Server, labels ...string) (*tab, *gate) {
	t.Helper()
	g, proxy := &gate{}, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Address()})
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		g.mutex.Lock()
		isHeld, released := g.isHeld != nil && g.isHeld(request), g.released
		g.mutex.Unlock()
		if isHeld {
			<-released
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(listener.Close)
	t.Cleanup(g.releaseRequests)
	page := startBrowser(t)
	page.runActions(chromedp.Navigate(strings.Replace(createSignInLink(t, server), server.Address(), listener.Listener.Addr().String(), 1)))
	page.waitForText("#view", "Projects")
	page.activateControls(labels...)
	return page, g
}

// holdRequests delays the requests for which isHeld is true, until releaseRequests or its next call.
func (g *gate) holdRequests(isHeld func(*http.Request) bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isHeld != nil {
		close(g.released)
	}
	g.isHeld, g.released = isHeld, make(chan struct{})
}

func (g *gate) releaseRequests() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isHeld != nil {
		g.isHeld = nil
		close(g.released)
	}
}

func isAnyRequest(*http.Request) bool { return true }

// isLargeUpload is true for the request of a file that the page sends by itself.
func isLargeUpload(request *http.Request) bool { return request.ContentLength > 1_000_000 }

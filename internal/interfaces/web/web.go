// Package web has the embedded web page, and the credentials with which a browser calls the API.
package web

import (
	"cmp"
	"embed"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"strings"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy allows the page's own files only. Trusted Types without a policy make every DOM API that
// parses a string as HTML or script throw.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; media-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

// ServeAsset answers a request for the page or one of its files, and reports false for any other request.
// The files hold no data of the peer, so they need no credential.
func ServeAsset(writer http.ResponseWriter, request *http.Request) bool {
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		return false
	}
	name := cmp.Or(strings.TrimPrefix(request.URL.Path, "/"), "assets/index.html")
	data, err := assets.ReadFile(name)
	if err != nil || !IsTrustedHost(request.Host) {
		return false
	}
	header := writer.Header()
	header.Set("Content-Type", selectContentType(name))
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Referrer-Policy", "same-origin")
	_, _ = writer.Write(data) // It fails only if the client is gone.
	return true
}

// selectContentType does not use mime.TypeByExtension, whose answer the Windows registry can change.
func selectContentType(name string) string {
	switch path.Ext(name) {
	case ".js":
		return "text/javascript; charset=utf-8"
	case ".css":
		return "text/css; charset=utf-8"
	case ".svg":
		return "image/svg+xml"
	}
	return "text/html; charset=utf-8"
}

// IsTrustedHost reports whether a Host header is an IP address or localhost. Any other name may belong to a site
// that has rebound it to this machine.
func IsTrustedHost(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	_, err := netip.ParseAddr(name)
	return err == nil || strings.EqualFold(name, "localhost")
}

package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// setSecurityHeaders keeps a browser from running stored bytes, and from giving a response to another site.
func setSecurityHeaders(header http.Header) {
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Content-Security-Policy", "default-src 'none'; sandbox")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Cache-Control", "private, no-cache")
}

func (g *gateway) authorizeRequest(request *http.Request) error {
	if isCrossOrigin(request) {
		return errcode.Unauthorized.Errorf("requests from other web sites are not allowed")
	}
	if request.URL.Path == peerProofRoute {
		return nil
	}
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = ""
	}
	// Comparing digests hides the token's length too.
	digest := sha256.Sum256([]byte(strings.TrimSpace(token)))
	if subtle.ConstantTimeCompare(digest[:], g.tokenDigest[:]) != 1 && !g.hasWebCredential(request, token) {
		return errcode.Unauthorized.Errorf(`the Authorization header is not "Bearer" followed by the contents of this peer's api.token`)
	}
	return nil
}

func isCrossOrigin(request *http.Request) bool {
	if site := request.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none"
	}
	origin := request.Header.Get("Origin")
	return origin != "" && origin != "http://"+request.Host
}

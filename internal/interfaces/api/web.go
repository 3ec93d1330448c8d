package api

import (
	"fmt"
	"mime"
	"net/http"
	"net/url"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/web"
)

const (
	ticketRoute  = "/v1/web/tickets"
	sessionRoute = "/v1/web/sessions"
)

// hasWebCredential reports whether a ticket, a session or a signed link authorizes request.
func (g *gateway) hasWebCredential(request *http.Request, bearerToken string) bool {
	switch {
	case !web.IsTrustedHost(request.Host) || !strings.HasPrefix(request.URL.Path, "/v1/"):
		return false
	case request.URL.Path == ticketRoute || request.URL.Path == sessionRoute: // A session must not extend itself.
		return request.Method == http.MethodPost && request.URL.Path == sessionRoute && g.authority.RedeemTicket(bearerToken)
	case (request.Method == http.MethodGet || request.Method == http.MethodHead) && g.authority.VerifyLink(request.URL):
		return true
	}
	return g.authority.VerifySession(bearerToken)
}

func (s *Server) createTicket(*call) (apitype.WebTicket, error) {
	return apitype.WebTicket{Ticket: s.authority.IssueTicket()}, nil
}

func (g *gateway) createSession(*call) (apitype.WebSession, error) {
	return apitype.WebSession{Session: g.authority.IssueSession()}, nil
}

func isSignable(target string) bool {
	return strings.HasPrefix(target, "/v1/files/") || strings.HasPrefix(target, "/v1/trees/")
}

func (s *Server) signLink(_ *call, request apitype.WebLink) (apitype.WebLink, error) {
	link, err := url.ParseRequestURI(request.URL)
	if err != nil || !isSignable(request.URL) {
		return apitype.WebLink{}, errcode.Invalid.Errorf("field url is %.200q, not a URL that starts with /v1/files/ or /v1/trees/", request.URL)
	}
	return apitype.WebLink{URL: s.authority.SignLink(link)}, nil
}

// parseMediaType accepts the types that an img, video or audio element shows.
func parseMediaType(text string) (string, error) {
	mediaType, _, err := mime.ParseMediaType(text)
	if class, _, hasSubtype := strings.Cut(mediaType, "/"); err != nil || !hasSubtype || (class != "image" && class != "video" && class != "audio") {
		return "", fmt.Errorf("%.80q is not an image, video or audio type", text)
	}
	return mediaType, nil
}

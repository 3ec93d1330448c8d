package web_test

import (
	"errors"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/web"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func verifyLink(authority *web.Authority, text string) bool {
	link, err := url.ParseRequestURI(text)
	return err == nil && authority.VerifyLink(link)
}

func TestCredentialsEndWithTheirLifetimeAndWithTheToken(t *testing.T) {
	signLink := func(authority *web.Authority) string {
		return authority.SignLink(&url.URL{Path: "/v1/files/film/" + markup})
	}
	for _, credential := range []struct {
		lifetime time.Duration
		issue    func(*web.Authority) string
		verify   func(*web.Authority, string) bool
	}{
		{web.TicketLifetime, (*web.Authority).IssueTicket, (*web.Authority).RedeemTicket},
		{web.SessionLifetime, (*web.Authority).IssueSession, (*web.Authority).VerifySession},
		{web.LinkLifetime, signLink, verifyLink},
	} {
		now := time.Unix(1e9, 0)
		getTime := func() time.Time { return now }
		authority := web.NewAuthority("token", getTime)
		first, second := credential.issue(authority), credential.issue(authority)
		testutil.RequireEqual(t, false, credential.verify(web.NewAuthority("other token", getTime), first))
		now = now.Add(credential.lifetime - time.Second)
		testutil.RequireEqual(t, true, credential.verify(authority, first))
		now = now.Add(time.Second)
		testutil.RequireEqual(t, false, credential.verify(authority, second))
	}
}

func FuzzOnlyTheIssuedSessionIsAccepted(f *testing.F) {
	authority := web.NewAuthority("token", func() time.Time { return time.Unix(1e9, 0) })
	session := authority.IssueSession()
	_, linkSignature, _ := strings.Cut(authority.SignLink(&url.URL{Path: "session"}), "signature=")
	for _, seed := range []string{session, "", ".", "9" + session, "+" + session, session[:len(session)-1], linkSignature} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, candidate string) {
		testutil.RequireEqual(t, candidate == session, authority.VerifySession(candidate))
	})
}

// A program that has the port of a stopped peer can read the session of a browser that visits it.
func TestSessionThatLeaksWhileThePeerIsStoppedIsInvalid(t *testing.T) {
	var violation error
	if session := web.NewAuthority("secret", time.Now).IssueSession(); web.NewAuthority("secret", time.Now).VerifySession(session) {
		violation = errors.New("the session is valid after the restart")
	}
	testutil.ExpectFailure(t, violation)
}

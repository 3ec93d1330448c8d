package web

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
)

// The lifetimes of the credentials.
const (
	TicketLifetime  = 5 * time.Minute
	SessionLifetime = 30 * 24 * time.Hour
	LinkLifetime    = 12 * time.Hour
)

const sessionSubject = "session"

// SignatureParameter is the query parameter that authorizes a signed link.
const SignatureParameter = "signature"

// Authority issues and verifies a browser's credentials, none of which reveals the API token. Sessions and links
// are signed with that token, so they survive a restart and end when it is replaced. It is safe for concurrent use.
// journal/web-credentials.md says why there is no cookie.
type Authority struct {
	key []byte
	now func() time.Time

	mutex sync.Mutex
	// ticketExpiries is keyed by digest, so the time of a lookup says nothing about a ticket.
	ticketExpiries map[[sha256.Size]byte]time.Time
}

// NewAuthority returns an authority that signs with apiToken and reads the time from now.
func NewAuthority(apiToken string, now func() time.Time) *Authority {
	return &Authority{key: []byte(apiToken), now: now, ticketExpiries: map[[sha256.Size]byte]time.Time{}}
}

// IssueTicket returns a secret that RedeemTicket accepts once.
func (a *Authority) IssueTicket() string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	ticket, now := rand.Text(), a.now()
	maps.DeleteFunc(a.ticketExpiries, func(_ [sha256.Size]byte, expiry time.Time) bool { return now.After(expiry) })
	a.ticketExpiries[sha256.Sum256([]byte(ticket))] = now.Add(TicketLifetime)
	return ticket
}

// RedeemTicket reports whether ticket is valid, and invalidates it.
func (a *Authority) RedeemTicket(ticket string) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	digest := sha256.Sum256([]byte(ticket))
	defer delete(a.ticketExpiries, digest)
	return a.now().Before(a.ticketExpiries[digest])
}

// IssueSession returns a bearer token for a browser.
func (a *Authority) IssueSession() string {
	return a.signSubject(sessionSubject, a.now().Add(SessionLifetime).Unix())
}

// VerifySession reports whether session is an unexpired result of IssueSession.
func (a *Authority) VerifySession(session string) bool {
	return a.verifySignature(sessionSubject, session)
}

// SignLink returns the path and query of link with a signature that covers both.
func (a *Authority) SignLink(link *url.URL) string {
	query := link.Query()
	query.Set(SignatureParameter, a.signSubject(formatLinkSubject(link), a.now().Add(LinkLifetime).Unix()))
	return link.EscapedPath() + "?" + query.Encode()
}

// VerifyLink reports whether link is an unchanged and unexpired result of SignLink.
func (a *Authority) VerifyLink(link *url.URL) bool {
	return a.verifySignature(formatLinkSubject(link), link.Query().Get(SignatureParameter))
}

func formatLinkSubject(link *url.URL) string {
	query := link.Query()
	query.Del(SignatureParameter)
	return fmt.Sprintf("link %q %s", link.Path, query.Encode())
}

// signSubject returns EXPIRY.MAC. expiry is in Unix seconds.
func (a *Authority) signSubject(subject string, expiry int64) string {
	mac := hmac.New(sha256.New, a.key)
	fmt.Fprintf(mac, "%d %s", expiry, subject)
	return fmt.Sprintf("%d.%x", expiry, mac.Sum(nil))
}

func (a *Authority) verifySignature(subject, signature string) bool {
	expiryText, _, _ := strings.Cut(signature, ".")
	expiry, err := strconv.ParseInt(expiryText, 10, 64)
	return err == nil && a.now().Unix() < expiry && hmac.Equal([]byte(signature), []byte(a.signSubject(subject, expiry)))
}

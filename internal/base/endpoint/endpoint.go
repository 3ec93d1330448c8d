// Package endpoint parses the HOST:PORT at which a peer can be dialed.
package endpoint

import (
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// MaxLength bounds the text of an endpoint, so that it fits an address record.
const MaxLength = 200

// The last label starts with a letter, so that a mistyped IP is not taken for a name.
var hostNamePattern = regexp.MustCompile(`^([a-z0-9_][a-z0-9_-]{0,62}\.)*[a-z][a-z0-9_-]{0,62}\.?$`)

// Endpoint is a host name in lower case or a canonical IP, and a port. The zero value means none.
type Endpoint struct {
	Host string
	Port uint16
}

// Parse ignores surrounding white space and letter case. Its error has the class errcode.Invalid.
func Parse(text string) (Endpoint, error) {
	host, portText, splitErr := net.SplitHostPort(strings.ToLower(strings.TrimSpace(text)))
	port, portErr := strconv.ParseUint(portText, 10, 16)
	isValidHost := hostNamePattern.MatchString(host)
	if ip, err := netip.ParseAddr(host); err == nil {
		ip = ip.Unmap()
		host, isValidHost = ip.String(), ip.Zone() == "" && !ip.IsUnspecified() && !ip.IsMulticast()
	}
	parsed := Endpoint{Host: host, Port: uint16(port)}
	if splitErr != nil || portErr != nil || port == 0 || !isValidHost || len(parsed.String()) > MaxLength {
		return Endpoint{}, errcode.Invalid.Errorf(
			`address %.80q is not a HOST:PORT of at most %d ASCII characters, such as "nas.example.org:7440", "203.0.113.5:7440" or "[2001:db8::5]:7440"`,
			text, MaxLength)
	}
	return parsed, nil
}

// IsValid reports whether e is not the zero value.
func (e Endpoint) IsValid() bool { return e != Endpoint{} }

// AddrPort returns an invalid address unless Host is an IP.
func (e Endpoint) AddrPort() netip.AddrPort {
	address, _ := netip.ParseAddrPort(e.String())
	return address
}

func (e Endpoint) String() string { return net.JoinHostPort(e.Host, strconv.Itoa(int(e.Port))) }

package config

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/endpoint"
)

// minLimit is the lowest rate limit, in bytes per second. Below it the acknowledgments of a peer's
// links would wait long enough for its neighbors to close them.
const minLimit = 16_000

// ParseLimit is ParseRate for an upload or download limit.
func ParseLimit(text string) (int64, error) {
	limit, err := ParseRate(text)
	if err == nil && limit > 0 && limit < minLimit {
		return 0, fmt.Errorf(`limit %.80q is below the minimum of %s; "pmesh pause" stops all transfers`, text, formatRate(minLimit))
	}
	return limit, err
}

func parsePublicAddress(text string) (string, error) {
	if text = strings.TrimSpace(text); text == "" {
		return "", nil
	}
	address, err := endpoint.Parse(text)
	if ip := address.AddrPort().Addr(); ip.IsValid() && !ip.IsGlobalUnicast() {
		return "", fmt.Errorf("address %.80q cannot be reached from another network", text)
	}
	if err != nil {
		return "", err
	}
	return address.String(), nil
}

// ParsePublicAddress returns PublicAddress, or the zero value if that is empty.
func (c Config) ParsePublicAddress() endpoint.Endpoint {
	address, _ := endpoint.Parse(c.PublicAddress)
	return address
}

func parseAddress(text string) (string, error) {
	address := strings.TrimSpace(text)
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil || strings.ContainsFunc(address, func(r rune) bool { return r <= ' ' || r > '~' || r == '/' }) {
		return "", fmt.Errorf("address %.80q is not HOST:PORT with a port from 0 to 65535", text)
	}
	return address, nil
}

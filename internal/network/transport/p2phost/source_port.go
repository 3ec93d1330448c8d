package p2phost

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

const (
	// portReuseInterval is how long a NAT remembers a half-open connection.
	portReuseInterval = 2 * time.Minute
	// retryPortLifetime bounds the time for which a router that blocks one pair of ports can fail the dials to an address.
	retryPortLifetime = 10 * time.Minute
	// Retries start from a port in IANA's dynamic range.
	minRetryPort, retryPortCount = 49152, 16384
)

// sourcePorts chooses the source port of each dial. The retries of an unanswered dial all start from one port, so
// they share one entry in the router's NAT table, however often a sleeping device is dialed. The zero value is empty.
type sourcePorts struct {
	mutex sync.Mutex
	// listenPortTimes has the time of each address's last dial from the listening port, for portReuseInterval.
	listenPortTimes map[netip.AddrPort]time.Time
	retryPorts      map[netip.AddrPort]retryPort
	pruneTime       time.Time
}

type retryPort struct {
	port uint16
	// chooseTime is when port was chosen, and failureTime when the last dial went unanswered.
	chooseTime, failureTime time.Time
}

// choosePort returns the source port of a dial to remote, or 0 for any. listenPort is 0 unless dials should start from
// it. A quick redial does not: with the ports of an aborted connection it can stall in the NAT.
func (p *sourcePorts) choosePort(remote netip.AddrPort, listenPort uint16, now time.Time) uint16 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if retry, isRetry := p.retryPorts[remote]; isRetry && now.Sub(retry.failureTime) < portReuseInterval {
		return retry.port
	}
	if listenPort == 0 || now.Sub(p.listenPortTimes[remote]) < portReuseInterval {
		return 0
	}
	p.pruneLocked(now)
	p.listenPortTimes[remote] = now
	return listenPort
}

// recordDial takes the result of a dial. A refusal is an answer.
func (p *sourcePorts) recordDial(remote netip.AddrPort, isAnswered bool, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isAnswered {
		delete(p.retryPorts, remote)
		return
	}
	p.pruneLocked(now)
	retry := p.retryPorts[remote]
	if now.Sub(retry.chooseTime) >= retryPortLifetime {
		retry.port, retry.chooseTime = minRetryPort+rand.N[uint16](retryPortCount-1), now
	}
	retry.failureTime = now
	p.retryPorts[remote] = retry
}

func (p *sourcePorts) pruneLocked(now time.Time) {
	if p.retryPorts == nil {
		p.listenPortTimes, p.retryPorts = map[netip.AddrPort]time.Time{}, map[netip.AddrPort]retryPort{}
	}
	if now.Sub(p.pruneTime) >= portReuseInterval {
		p.pruneTime = now
		maps.DeleteFunc(p.listenPortTimes, func(_ netip.AddrPort, dialTime time.Time) bool { return now.Sub(dialTime) >= portReuseInterval })
		maps.DeleteFunc(p.retryPorts, func(_ netip.AddrPort, retry retryPort) bool { return now.Sub(retry.failureTime) >= portReuseInterval })
	}
}

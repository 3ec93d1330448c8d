package netlab

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// GetHost returns the host of a peer whose endpoint is allocated.
func (n *Network) GetHost(peer int) *Node {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.hosts[peer]
}

// DropAllPackets makes the node silent for good, like a machine that is off.
func (n *Node) DropAllPackets() error {
	return n.runScript("nft",
		"add table inet silence",
		"add chain inet silence input { type filter hook input priority filter; policy drop; }",
		"add chain inet silence output { type filter hook output priority filter; policy drop; }")
}

// CountUplinkBytes returns the size of all packets that the node has sent and received on its uplink.
func (n *Node) CountUplinkBytes() (int64, error) {
	receivedBytes, sentBytes, err := n.ReadUplinkCounters()
	return receivedBytes + sentBytes, err
}

// ReadUplinkCounters is CountUplinkBytes for each direction.
func (n *Node) ReadUplinkCounters() (receivedBytes, sentBytes int64, err error) {
	const receivedIndex, sentIndex = 1, 9
	var table []byte
	err = n.RunInside(func() (err error) {
		table, err = os.ReadFile("/proc/thread-self/net/dev")
		return err
	})
	if err != nil {
		return 0, 0, err
	}
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > sentIndex && fields[0] == "uplink:" {
			receivedBytes, err := strconv.ParseInt(fields[receivedIndex], 10, 64)
			if err != nil {
				return 0, 0, err
			}
			sentBytes, err := strconv.ParseInt(fields[sentIndex], 10, 64)
			return receivedBytes, sentBytes, err
		}
	}
	return 0, 0, fmt.Errorf("no interface uplink in %q", table)
}

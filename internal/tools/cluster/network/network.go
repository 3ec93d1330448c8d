// Package network assigns socket addresses to the peers of a test cluster and partitions their traffic.
package network

import (
	"errors"
	"net/netip"
	"os/exec"
)

// ErrNoPartitions means that the operating system or the process's privileges do not allow packet filtering.
var ErrNoPartitions = errors.New("partitions need Linux with nftables, and root or unprivileged user namespaces")

// Endpoint holds the socket addresses of one peer. They stay reserved while the peer is stopped.
type Endpoint struct {
	// Listen receives connections from other peers.
	Listen netip.AddrPort
	// Forwarded, if valid, is the public address that a router forwards to Listen.
	Forwarded netip.AddrPort
	// API receives HTTP requests from this process. Partitions do not affect it.
	API netip.AddrPort
}

// Network is a topology that peers run in. Its methods are safe for concurrent use.
type Network interface {
	// AllocateEndpoint reserves the addresses of peer. It is called once for each peer.
	AllocateEndpoint(peer int) (Endpoint, error)
	// StartProcess starts command with the network identity of peer. command.SysProcAttr is not nil.
	StartProcess(peer int, command *exec.Cmd) error
	// Partition silently drops the traffic between groups, of which the unlisted peers form one more.
	// It replaces the previous partition, so that an empty list heals the network.
	Partition(groups [][]int) error
	// Close releases the addresses and removes the packet filter.
	Close() error
}

// Loopback puts every peer on 127.0.0.1. It is portable, needs no privileges and cannot partition.
// The zero value is ready to use.
type Loopback struct {
	ports portAllocator
}

// AllocateEndpoint implements Network.
func (l *Loopback) AllocateEndpoint(int) (Endpoint, error) {
	listen, err := l.ports.allocateAddress()
	if err != nil {
		return Endpoint{}, err
	}
	api, err := l.ports.allocateAddress()
	return Endpoint{Listen: listen, API: api}, err
}

// StartProcess implements Network.
func (l *Loopback) StartProcess(_ int, command *exec.Cmd) error { return command.Start() }

// Partition returns ErrNoPartitions unless groups is empty.
func (l *Loopback) Partition(groups [][]int) error {
	if len(groups) > 0 {
		return ErrNoPartitions
	}
	return nil
}

// Close implements Network.
func (l *Loopback) Close() error { return l.ports.releaseBlocks() }

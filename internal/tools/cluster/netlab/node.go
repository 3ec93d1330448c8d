package netlab

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
)

// Node is a host or a router with its own network namespace. Its interface towards the router or
// the internet is called "uplink".
type Node struct {
	lab *Lab
	// namespace is nil for the internet, which is the namespace of this process.
	namespace *os.File
	index     int
	// PublicIP is the source address of the node's packets on the internet.
	PublicIP netip.Addr
	// lanIP is a router's address in its /24 subnet, and lastLeasedIP the last one that it gave a host.
	lanIP, lastLeasedIP netip.Addr
	// lanSwitch, if not nil, has the bridge of a router's LAN.
	lanSwitch *Node
	// mappings is nil until EnablePortMapping.
	mappings *portMappings
}

// RunInside runs task on a thread in the node's namespace. Sockets and processes that task creates
// on that thread stay in the namespace.
func (n *Node) RunInside(task func() error) error {
	if n.namespace == nil {
		return task()
	}
	return runInNamespace(n.namespace, task)
}

// runScript gives lines to one of the programs ip, tc and nft.
func (n *Node) runScript(program string, lines ...string) error {
	command := exec.Command(program, "-batch", "-")
	if program == "nft" {
		command = exec.Command(program, "-f", "-")
	}
	command.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	return n.RunInside(func() error {
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%s %.500q: %w: %s", program, lines, err, output)
		}
		return nil
	})
}

// SetParameter sets a kernel parameter of the node's namespace, such as "ipv4/ip_forward".
func (n *Node) SetParameter(name, value string) error {
	return n.RunInside(func() error { return os.WriteFile("/proc/sys/net/"+name, []byte(value), 0) })
}

// addCable joins the interface name of n to the uplink of other.
func (n *Node) addCable(name string, other *Node) error {
	return n.runScript("ip", fmt.Sprintf("link add %s type veth peer name uplink netns /proc/%d/fd/%d", name, os.Getpid(), other.namespace.Fd()))
}

// ForwardPort makes a loopback address of this process lead to the same address in the node,
// without an interface that the node's programs could see.
func (n *Node) ForwardPort(address netip.AddrPort) error {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return err
	}
	n.lab.addResource(listener)
	n.lab.tasks.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			n.lab.tasks.Go(func() { n.forwardConnection(client, address) })
		}
	})
	return nil
}

func (n *Node) forwardConnection(client net.Conn, address netip.AddrPort) {
	defer client.Close()
	var server net.Conn
	err := n.RunInside(func() (err error) {
		server, err = net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(address))
		return err
	})
	if err != nil {
		return
	}
	defer n.lab.addResource(client)()
	n.lab.tasks.Go(func() {
		defer server.Close()
		defer n.lab.addResource(server)()
		_, _ = io.Copy(server, client)
	})
	_, _ = io.Copy(client, server)
}

package netlab

import "fmt"

// SetRouteCongestionControl selects the algorithm, such as "cubic", of a public host's future TCP connections to the internet.
func (n *Node) SetRouteCongestionControl(name string) error {
	return n.runScript("ip", fmt.Sprintf("route change default via %s congctl lock %s", n.PublicIP.Prev(), name))
}

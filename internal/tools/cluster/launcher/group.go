package launcher

import (
	"os/exec"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
)

// StartCommand starts command as a member. The caller waits for it.
func (g *ProcessGroup) StartCommand(command *exec.Cmd) error {
	return g.startMember(command, command.Start)
}

// StartCommandAs is StartCommand with the identity of peer in peerNetwork.
func (g *ProcessGroup) StartCommandAs(peerNetwork network.Network, peer int, command *exec.Cmd) error {
	return g.startMember(command, func() error { return peerNetwork.StartProcess(peer, command) })
}

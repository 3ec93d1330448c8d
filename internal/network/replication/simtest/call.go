package simtest

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// HandleCalls implements forwarding.Caller.
func (n network) HandleCalls(service string, handler transport.CallHandler) {
	n.node.services.Store(service, handler)
}

// Call implements forwarding.Caller for a device that has a link. One that sleeps never answers.
func (n network) Call(ctx context.Context, device claim.DeviceID, service string, request []byte) ([]byte, error) {
	local, m := n.node, n.node.mesh
	var remote *Node
	m.connectionMutex.Lock()
	for _, node := range m.Nodes {
		if node.ID == device && local.findLinkLocked(node) != nil {
			remote = node
		}
	}
	m.connectionMutex.Unlock()
	if remote == nil {
		return nil, errors.New("the device has no link")
	}
	if remote.isAsleep.Load() {
		<-ctx.Done()
	}
	if err := timing.Sleep(ctx, m.getConditions(local, remote).Delay); err != nil {
		return nil, err
	}
	handler, _ := remote.services.Load(service)
	response, err := handler.(transport.CallHandler)(ctx, local.ID, request)
	return response, errors.Join(err, timing.Sleep(ctx, m.getConditions(remote, local).Delay))
}

// Call sends a request to a service of destination, to which the node must be linked.
func (n *Node) Call(ctx context.Context, destination *Node, service string, request []byte) ([]byte, error) {
	return network{n}.Call(ctx, destination.ID, service, request)
}

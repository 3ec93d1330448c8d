package replication

import (
	"context"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// Link is the part of transport.Link that the engine uses, with the same contracts.
type Link interface {
	fetch.Link
	QueuedBytes(class transport.Class) int
	WaitForCapacity(ctx context.Context, class transport.Class) error
	CheckControlBacklog() error
	Ping()
	LastHeard() time.Time
	SetGossip(isEnabled bool)
	SetNeeded(isNeeded bool)
}

// Network is the part of transport.Transport that the engine uses, with the same contracts. It passes
// each link to Engine.AttachLink before Connect returns.
type Network interface {
	// Connect returns nil once a link to device is open. The engine ignores the first result.
	Connect(ctx context.Context, device claim.DeviceID) (*transport.Link, error)
	ListKnownDevices() []claim.DeviceID
	ListLANDevices() []claim.DeviceID
	GetProfile(device claim.DeviceID) transport.Profile
	SetReachabilityHandler(handler func(claim.DeviceID))
}

// OpenSession implements transport.Handler.
func (e *Engine) OpenSession(link *transport.Link) transport.Session { return e.AttachLink(link) }

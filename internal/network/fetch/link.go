package fetch

import (
	"context"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
)

// Link is the part of transport.Link that the content protocol uses, with the same contracts.
type Link interface {
	Remote() claim.DeviceID
	Relay() claim.DeviceID
	RoundTrip() time.Duration
	MinRoundTrip() time.Duration
	IsSlow() bool
	IsLAN() bool
	LastReceived(class transport.Class) time.Time
	LastBacklogProgress() time.Time
	IsThrottled() bool
	QueuedBytes(class transport.Class) int
	WaitForCapacity(ctx context.Context, class transport.Class) error
	Send(class transport.Class, message []byte)
	SendAndRelease(class transport.Class, message []byte)
	SendUrgent(message []byte)
	PauseBulk() (resume func())
	LimitRelaying(duration time.Duration)
	Close(cause error)
}
